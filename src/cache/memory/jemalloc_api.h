// The parts of jemalloc's interface that are in use. They are weak, so that a program also links without jemalloc.
#pragma once

#include <cstddef>

extern "C" [[gnu::weak]] int mallctl(const char* name, void* old_value, size_t* old_size, void* new_value,
                                     size_t new_size);
extern "C" [[gnu::weak]] void* mallocx(size_t size, int flags);

namespace fstore {

inline bool has_jemalloc() { return &mallctl != nullptr; }

// MALLOCX_ARENA(arena_index) | MALLOCX_TCACHE_NONE
constexpr int get_uncached_arena_flags(unsigned arena_index) {
  return static_cast<int>((arena_index + 1) << 20 | 1U << 8);
}

}  // namespace fstore
