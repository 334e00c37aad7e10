#pragma once

#include <memory>

#include "cache/memory/memory_limiter.h"

namespace fstore {

// Of this process.
size_t get_resident_bytes();
// As of the last Heap::measure_and_trim(); 0 without jemalloc.
size_t get_allocated_bytes();

// Returns null if the program is not linked with jemalloc, as in sanitizer builds.
std::unique_ptr<Heap> open_jemalloc_heap();

}  // namespace fstore
