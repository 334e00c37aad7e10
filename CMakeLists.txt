cmake_minimum_required(VERSION 3.25)
project(fstore VERSION 0.6.0 LANGUAGES C CXX)

if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU" AND CMAKE_CXX_COMPILER_VERSION VERSION_LESS 13)
  message(FATAL_ERROR "GCC ${CMAKE_CXX_COMPILER_VERSION} destroys temporaries in co_await expressions twice. "
                      "Use Clang 19, as `cmake --preset release` does.")
endif()
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

option(FSTORE_BUILD_TESTS "Build the tests and experiments" ON)
set(FSTORE_SANITIZERS "" CACHE STRING "Value of -fsanitize=, such as address,undefined")

include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

fstore_add_subdirectories(src)
fstore_add_subdirectories(tools)
include(cmake/profile.cmake)

add_executable(fstore src/main.cc)
target_compile_definitions(fstore PRIVATE FSTORE_VERSION="${PROJECT_VERSION}")
target_link_libraries(fstore PRIVATE fstore_cli fstore_tool_commands)
if(NOT FSTORE_SANITIZERS)
  target_link_libraries(fstore PRIVATE PkgConfig::jemalloc)
endif()

add_subdirectory(packaging)
if(FSTORE_SANITIZERS)
  # Optimizing CLI11's instrumented templates takes two thirds of each file's compile time, and they run once.
  target_compile_options(fstore_cli PRIVATE -O0)
  target_compile_options(fstore_tool_commands PRIVATE -O0)
  target_compile_options(fstore PRIVATE -O0)
endif()
if(FSTORE_BUILD_TESTS)
  enable_testing()
  add_library(fstore_test_main STATIC tests/main.cc)
  target_link_libraries(fstore_test_main PUBLIC GTest::gmock spdlog::spdlog)
  fstore_add_subdirectories(tests)
  fstore_add_subdirectories(experiments)
endif()
