add_compile_options(-Wall -Wextra -Wshadow -Werror -Wno-missing-field-initializers -fno-omit-frame-pointer)
add_compile_options($<$<COMPILE_LANG_AND_ID:CXX,Clang>:-Wthread-safety>)
if(FSTORE_SANITIZERS)
  add_compile_options(-fsanitize=${FSTORE_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${FSTORE_SANITIZERS})
endif()

# Adds each child and grandchild of `parent` that has a CMakeLists.txt.
function(fstore_add_subdirectories parent)
  file(GLOB list_files CONFIGURE_DEPENDS ${parent}/*/CMakeLists.txt ${parent}/*/*/CMakeLists.txt)
  foreach(list_file IN LISTS list_files)
    get_filename_component(directory ${list_file} DIRECTORY)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# Builds the current directory as the library fstore_<name>. Further arguments are its dependencies.
function(fstore_add_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_library(fstore_${name} STATIC ${sources})
  target_include_directories(fstore_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
  target_link_libraries(fstore_${name} PUBLIC ${ARGN})
endfunction()

# Builds the current directory as the GoogleTest program <name>_test. Further arguments are its dependencies.
function(fstore_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${ARGN} fstore_test_main)
  # CTest starts tests in descending order of cost. The longest tests of these suites would otherwise finish last.
  set(cost 0)
  if(name MATCHES "^(prewarm|router)$")
    set(cost 200)
  elseif(name MATCHES "^(checkpoint|membership|quorum|table)$")
    set(cost 100)
  endif()
  gtest_discover_tests(${name}_test TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                       PROPERTIES COST ${cost})
endfunction()
