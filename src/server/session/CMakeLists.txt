fstore_add_library(session fstore_auth fstore_node fstore_resp absl::strings OpenSSL::Crypto)
target_compile_definitions(fstore_session PRIVATE FSTORE_VERSION="${PROJECT_VERSION}")
