# These designs replace private functions, so they build only against commit 0a95955. scripts/build_released.sh copies
# this directory into that commit's tree.
set(adopter_source ${PROJECT_SOURCE_DIR}/src/adoption/adopter.cc)
if(NOT EXISTS ${adopter_source})
  return()
endif()

# Each design is the product's executable with one function replaced and four wrapped. If the signature of a wrapped
# function changes, the link fails until its mangled name is updated here.
set(APPLY_SEGMENT _ZN6fstore6Engine13apply_segmentERKNS_7SegmentEPKNS_10TableNamesE)
set(COLLECT_INFO _ZN6fstore12collect_infoERNS_14SessionContextE)
set(COMPLETE_READ _ZN6fstore13SessionReader13complete_readERKNS0_4ReadEbRNS_12OutputBufferE)
string(CONCAT TRY_READ _ZN6fstore13SessionReader8try_readERKNS0_4ReadENSt6chrono10time_pointINS_9BootClockENS4_8duration
  IlSt5ratioILl1ELl1000000000EEEEEERNSt7__cxx1112basic_stringIcSt11char_traitsIcESaIcEEE)

# The linker takes the first definition of Adopter::adopt_checkpoint(), so adopt_checkpoint.cc precedes adopter.cc.
# Semantic interposition keeps the compiler from inlining the product's definition into its caller.
add_library(adoption_designs OBJECT
  adopt_checkpoint.cc open_handles.cc schema_lock.cc wrappers.cc ${adopter_source} ${PROJECT_SOURCE_DIR}/src/cli/main.cc)
set_source_files_properties(${adopter_source} PROPERTIES COMPILE_OPTIONS "-fPIC;-fsemantic-interposition")
target_link_options(adoption_designs INTERFACE LINKER:--allow-multiple-definition)
target_compile_definitions(adoption_designs PRIVATE FSTORE_VERSION="${PROJECT_VERSION}")
target_include_directories(adoption_designs PUBLIC ${PROJECT_SOURCE_DIR}/experiments)
get_target_property(product_libraries fstore LINK_LIBRARIES)
target_link_libraries(adoption_designs PUBLIC ${product_libraries})
foreach(function APPLY_SEGMENT COLLECT_INFO COMPLETE_READ TRY_READ)
  target_compile_definitions(adoption_designs PRIVATE ${function}="${${function}}")
  target_link_options(adoption_designs INTERFACE LINKER:--wrap=${${function}})
endforeach()

function(fstore_add_adoption_design name planning invalidates_all_handles)
  add_executable(fstore-${name} design.cc)
  target_compile_definitions(fstore-${name} PRIVATE
    FSTORE_PLANNING=${planning} FSTORE_INVALIDATES_ALL_HANDLES=${invalidates_all_handles})
  target_link_libraries(fstore-${name} PRIVATE adoption_designs)
endfunction()

fstore_add_adoption_design(locked-walk kLockedWalk true)
fstore_add_adoption_design(invalidate-all kRebasedDiff true)
fstore_add_adoption_design(retry-walk kRepeatedWalk false)
fstore_add_adoption_design(retry-diff kRepeatedDiff false)
