fstore_add_library(format fstore_base absl::btree PkgConfig::lz4 PkgConfig::xxhash)
