# Builds <name>.cc with the product's libraries and allocator. A short run with the further arguments is its test: each
# program checks its own results.
function(fstore_add_microbenchmark name)
  add_executable(${name} ${name}.cc)
  get_target_property(product_libraries fstore LINK_LIBRARIES)
  target_link_libraries(${name} PRIVATE ${product_libraries})
  add_test(NAME microbenchmarks.${name} COMMAND ${name} ${ARGN})
endfunction()

fstore_add_microbenchmark(adoption_cost --adoptions 5 --max-tables 1000 --eviction-mib 1)
fstore_add_microbenchmark(table_layout smoke)
target_link_libraries(table_layout PRIVATE fstore_support)
fstore_add_microbenchmark(write_amplification --divisor 500 --minutes 1)
target_link_libraries(write_amplification PRIVATE fstore_cluster)

pkg_check_modules(zstd IMPORTED_TARGET libzstd)
if(zstd_FOUND)
  fstore_add_microbenchmark(page_compression 800)
  target_link_libraries(page_compression PRIVATE PkgConfig::zstd)
endif()

fstore_add_microbenchmark(synthetic_database ${CMAKE_CURRENT_BINARY_DIR}/synthetic-database --packs 10)
target_link_libraries(synthetic_database PRIVATE fstore_support CLI11::CLI11)

pkg_check_modules(liburing IMPORTED_TARGET liburing)
if(liburing_FOUND)
  fstore_add_microbenchmark(disk_queues --file-mib 4 --reads 200 --rounds 1)
  target_link_libraries(disk_queues PRIVATE PkgConfig::liburing)
endif()

fstore_add_microbenchmark(device_reads --merchants 20 --data-mib 16 --cache-mib 1 --aging-seconds 2 --seconds 2)
target_link_libraries(device_reads PRIVATE fstore_support CLI11::CLI11)

fstore_add_microbenchmark(quorum_commit --seconds 0.1)
target_link_libraries(quorum_commit PRIVATE fstore_quorum_client CLI11::CLI11)
