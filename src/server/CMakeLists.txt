fstore_add_library(server fstore_auth fstore_client fstore_disk_cache fstore_http fstore_node fstore_object_store
  absl::strings OpenSSL::Crypto)
target_compile_definitions(fstore_server PRIVATE FSTORE_VERSION="${PROJECT_VERSION}")
