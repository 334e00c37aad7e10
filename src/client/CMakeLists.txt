fstore_add_library(client fstore_base absl::function_ref absl::strings)
