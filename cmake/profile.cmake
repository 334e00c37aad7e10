# Profile-guided optimization of the libraries that execute a read. scripts/update_profile.py records the profile.
# A function that has changed since, or is not in the profile, is optimized as usual. See journal/miss-cpu.md.
set(FSTORE_PROFILE use CACHE STRING "What to do with the read path's profile: use, generate or ignore")
if(FSTORE_PROFILE STREQUAL "ignore" OR FSTORE_SANITIZERS OR NOT CMAKE_CXX_COMPILER_ID STREQUAL "Clang"
   OR CMAKE_CXX_COMPILER_VERSION VERSION_LESS 19)
  return()
endif()

# Names a function with internal linkage by its file's name, not by a path that depends on the checkout.
set(profile_options "SHELL:-mllvm -static-func-full-module-prefix=false")
if(FSTORE_PROFILE STREQUAL "generate")
  list(APPEND profile_options -fprofile-generate)
  target_link_options(fstore_base INTERFACE -fprofile-generate)
else()
  set(profile_path ${CMAKE_CURRENT_LIST_DIR}/read_path.profdata)
  # The compiler does not report the profile as a dependency, so its hash is part of the command.
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${profile_path})
  file(MD5 ${profile_path} profile_hash)
  # With a relative path, checkouts share compiler cache entries. Only Ninja runs every command in one directory.
  if(CMAKE_GENERATOR STREQUAL "Ninja")
    file(RELATIVE_PATH profile_path ${CMAKE_BINARY_DIR} ${profile_path})
  endif()
  # Without -pgso=false, code that the training rarely ran would be optimized for size.
  list(APPEND profile_options -fprofile-use=${profile_path} -DFSTORE_PROFILE_HASH=${profile_hash} -Wno-backend-plugin
       "SHELL:-mllvm -pgso=false")
endif()

foreach(library connection session resp reads engine table disk_cache fetch memory_cache admission format net metrics base)
  target_compile_options(fstore_${library} PRIVATE ${profile_options})
endforeach()
