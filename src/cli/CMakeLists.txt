fstore_add_library(cli
  absl::strings
  CLI11::CLI11
  fstore_base
  fstore_bench
  fstore_monitoring
  fstore_page_store
  fstore_server
  fstore_transfer
)

add_executable(fstore main.cc)
target_compile_definitions(fstore PRIVATE FSTORE_VERSION="${PROJECT_VERSION}")
target_link_libraries(fstore PRIVATE fstore_cli)
if(NOT FSTORE_SANITIZERS)
  target_link_libraries(fstore PRIVATE PkgConfig::jemalloc)
endif()
