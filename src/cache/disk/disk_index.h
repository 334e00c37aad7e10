#pragma once

#include <array>
#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>
#include <optional>

#include "cache/memory/cached_page.h"
#include "runtime/base/bytes.h"

namespace fstore {

inline constexpr size_t kDiskBlockBytes = 2 * kMiB;
inline constexpr size_t kMaxDiskBlockCount = size_t{1} << 21;

struct DiskLocation {
  uint64_t block_index : 21 = 0;
  uint64_t offset : 21 = 0;  // Within the block.
  uint64_t length : 21 = 0;
  uint64_t is_used : 1 = 0;  // Read, or hot in memory, since the writer last passed the block.

  [[nodiscard]] bool is_at(size_t other_block_index, size_t other_offset) const {
    return block_index == other_block_index && offset == other_offset;
  }
};

// Where a page can be read: at most one of the two is set.
struct DiskLookup {
  std::optional<DiskLocation> location;
  PagePointer unwritten_page;  // Only its bytes are meaningful.

  explicit operator bool() const { return location || unwritten_page; }
};

// Maps the hash of a page's key to its location, in 16 bytes. A collision is harmless, because every read is verified.
// Thread-safe. Sharding keeps the pause of a rehash short.
class DiskIndex {
 public:
  [[nodiscard]] std::optional<DiskLocation> find_page(uint64_t key_hash) const;
  // For the paths that a client waits for. It finds nothing instead of waiting for a thread that was preempted while
  // it held a lock.
  [[nodiscard]] DiskLookup try_find_page(uint64_t key_hash, bool marks_used);
  // Returns the location as it was before.
  std::optional<DiskLocation> set_used_flag(uint64_t key_hash, bool is_used);
  void insert_page(uint64_t key_hash, DiskLocation location);
  void erase_page(uint64_t key_hash);
  // A page that waits for the writer stays readable from memory. Adding returns false if it is there already.
  bool add_unwritten_page(uint64_t key_hash, const PagePointer& page);
  void remove_unwritten_page(uint64_t key_hash);

  [[nodiscard]] uint64_t get_live_bytes() const { return live_bytes_; }

 private:
  static constexpr size_t kShardCount = 1024;
  struct alignas(64) Shard {
    std::mutex mutex;
    boost::unordered_flat_map<uint64_t, DiskLocation> locations;
    boost::unordered_flat_map<uint64_t, PagePointer> unwritten_pages;
  };

  Shard& get_shard(uint64_t key_hash) const { return shards_[key_hash % kShardCount]; }

  mutable std::array<Shard, kShardCount> shards_;
  std::atomic<uint64_t> live_bytes_ = 0;
};

}  // namespace fstore
