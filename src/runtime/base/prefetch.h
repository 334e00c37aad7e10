#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>

namespace fstore {

// Starts loading the CPU cache lines of a range, which need not be valid memory.
inline void prefetch_bytes(const void* address, size_t byte_count) {
  constexpr size_t kLineBytes = 64;
  const auto begin = reinterpret_cast<uintptr_t>(address);
  for (uintptr_t line = begin - begin % kLineBytes; line < begin + byte_count; line += kLineBytes) {
    __builtin_prefetch(reinterpret_cast<const void*>(line));  // NOLINT(performance-no-int-to-ptr)
  }
}

// Collects addresses, and prefetches them in a loop that does nothing else. A prefetch cannot retire before its TLB
// miss is resolved, so only those that fit into the CPU's reorder buffer together overlap.
class PrefetchQueue {  // NOLINT(cppcoreguidelines-pro-type-member-init): only count_ addresses are read.
 public:
  void add_address(const void* address) {
    if (count_ == addresses_.size()) prefetch_addresses();
    addresses_[count_++] = address;
  }
  void prefetch_addresses() {
    for (const void* address : std::span(addresses_).first(std::exchange(count_, 0))) __builtin_prefetch(address);
  }

 private:
  std::array<const void*, 64> addresses_;
  size_t count_ = 0;
};

}  // namespace fstore
