fstore_add_library(engine fstore_table absl::function_ref)
