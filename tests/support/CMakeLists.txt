fstore_add_library(support fstore_base absl::function_ref)
