fstore_add_library(metadata fstore_format absl::time)
