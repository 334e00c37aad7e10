fstore_add_library(support fstore_object_store absl::function_ref)
target_include_directories(fstore_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
