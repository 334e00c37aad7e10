fstore_add_library(monitoring fstore_auth fstore_node fstore_reads fstore_resp absl::strings)
target_compile_definitions(fstore_monitoring PRIVATE FSTORE_VERSION="${PROJECT_VERSION}")
