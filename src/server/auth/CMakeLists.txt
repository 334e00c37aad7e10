fstore_add_library(auth fstore_client absl::flat_hash_map absl::strings OpenSSL::Crypto)
