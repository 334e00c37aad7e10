# The fuzzers rely on AddressSanitizer to detect errors, so only the asan preset builds them.
if(NOT FSTORE_SANITIZERS MATCHES "address")
  return()
endif()

# Builds <name>_fuzzer.cc and registers a short seeded run, with <name>.dict if it exists. Further arguments are the
# sources under test, which are compiled again with coverage instrumentation.
function(fstore_add_fuzzer name)
  add_executable(${name}_fuzzer ${name}_fuzzer.cc ${ARGN})
  target_compile_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  target_link_libraries(${name}_fuzzer PRIVATE fstore_format)
  file(GLOB dictionary ${name}.dict)
  list(TRANSFORM dictionary PREPEND -dict=)
  add_test(NAME fuzz.${name} COMMAND ${name}_fuzzer -seed=1 -runs=20000 -max_len=512 ${dictionary})
endfunction()

set(format_directory ${PROJECT_SOURCE_DIR}/src/storage/format)
fstore_add_fuzzer(object ${format_directory}/catalog.cc ${format_directory}/coding.cc
                  ${format_directory}/log_segment.cc ${format_directory}/object_keys.cc)
fstore_add_fuzzer(page ${format_directory}/page.cc ${format_directory}/page_compression.cc)
fstore_add_fuzzer(peer ${PROJECT_SOURCE_DIR}/src/cache/peer/peer_protocol.cc)
fstore_add_fuzzer(link ${PROJECT_SOURCE_DIR}/src/server/resp/link_frames.cc)
fstore_add_fuzzer(request ${PROJECT_SOURCE_DIR}/src/server/resp/request_parser.cc)
target_link_libraries(request_fuzzer PRIVATE absl::strings)
fstore_add_fuzzer(log_read ${PROJECT_SOURCE_DIR}/src/server/session/log_read_parser.cc)
target_link_libraries(log_read_fuzzer PRIVATE fstore_session)
file(GLOB log_node_sources ${PROJECT_SOURCE_DIR}/src/quorum/member/*.cc)
fstore_add_fuzzer(log_node ${log_node_sources})
target_link_libraries(log_node_fuzzer PRIVATE fstore_metrics fstore_quorum_protocol fstore_support)
file(GLOB string_command_sources ${PROJECT_SOURCE_DIR}/src/server/session/string_*.cc)
fstore_add_fuzzer(string_command ${string_command_sources} ${PROJECT_SOURCE_DIR}/src/engine/reads/glob_pattern.cc)
target_link_libraries(string_command_fuzzer PRIVATE fstore_session)
