fstore_add_library(session fstore_monitoring absl::strings OpenSSL::Crypto)
target_compile_definitions(fstore_session PRIVATE FSTORE_VERSION="${PROJECT_VERSION}")
