find_library(CSV_LIBRARY csv REQUIRED)
fstore_add_library(transfer fstore_admission fstore_bulk_load absl::flat_hash_map absl::strings Boost::json ${CSV_LIBRARY})
