#pragma once

#include <cstddef>

namespace fstore {

// Starts loading the CPU cache lines of a range, which need not be valid memory.
inline void prefetch_bytes(const void* address, size_t byte_count) {
  constexpr size_t kLineBytes = 64;
  const char* bytes = static_cast<const char*>(address);
  for (size_t offset = 0; offset < byte_count; offset += kLineBytes) __builtin_prefetch(bytes + offset);
  __builtin_prefetch(bytes + byte_count - 1);
}

}  // namespace fstore
