fstore_add_library(metadata fstore_format fstore_object_store absl::time)
