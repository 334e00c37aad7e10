// The parts of jemalloc's interface that are in use. They are weak, so that a program also links without jemalloc.
#pragma once

#include <cstddef>

extern "C" [[gnu::weak]] int mallctl(const char* name, void* old_value, size_t* old_size, void* new_value,
                                     size_t new_size);

namespace fstore {

inline bool has_jemalloc() { return &mallctl != nullptr; }

}  // namespace fstore
