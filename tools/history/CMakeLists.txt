fstore_add_library(history fstore_client absl::btree absl::flat_hash_map absl::inlined_vector Boost::json PkgConfig::xxhash)
