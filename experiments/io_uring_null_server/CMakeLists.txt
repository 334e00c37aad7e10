pkg_check_modules(liburing REQUIRED IMPORTED_TARGET liburing)

add_executable(io_uring_null_server main.cc)
target_link_libraries(io_uring_null_server PRIVATE fstore_cli PkgConfig::liburing)
