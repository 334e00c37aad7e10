fstore_add_library(client fstore_net absl::function_ref absl::strings)
