fstore_add_library(resp fstore_format absl::strings)
