fstore_add_library(support fstore_base absl::function_ref)
target_include_directories(fstore_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
