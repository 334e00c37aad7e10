#pragma once

#include <atomic>
#include <cstdint>

namespace fstore {

// `struct aio_ring` of the kernel's fs/aio.c, to which an io_context_t points. The events follow it.
struct AioRing {
  static constexpr uint32_t kMagic = 0xa10a10a1;

  uint32_t id;
  uint32_t event_count;
  std::atomic<uint32_t> head;
  std::atomic<uint32_t> tail;
  uint32_t magic;
  uint32_t compatible_features;
  uint32_t incompatible_features;
  uint32_t header_bytes;
};

}  // namespace fstore
