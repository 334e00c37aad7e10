#pragma once

#include <memory>

#include "cache/memory_limiter.h"

namespace fstore {

// Of this process.
size_t get_resident_bytes();

// Returns null if the program is not linked with jemalloc, as in sanitizer builds.
std::unique_ptr<Heap> open_jemalloc_heap();

}  // namespace fstore
