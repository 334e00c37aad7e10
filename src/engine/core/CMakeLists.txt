fstore_add_library(engine fstore_metrics fstore_table absl::function_ref)
