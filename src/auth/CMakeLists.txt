fstore_add_library(auth fstore_base absl::flat_hash_map absl::strings OpenSSL::Crypto)
