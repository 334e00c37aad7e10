#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <array>
#include <optional>
#include <utility>

#include "runtime/base/bytes.h"

namespace fstore {

// The unit of allocation in the data file.
inline constexpr size_t kDiskBlockBytes = 16 * kKiB;
inline constexpr uint64_t kMaxDiskBlockCount = UINT32_MAX;

constexpr uint64_t round_up(uint64_t value, uint64_t unit) { return (value + unit - 1) / unit * unit; }

// The blocks of one pack, in order. Unused extents are last and have no blocks.
struct Extents {
  static constexpr size_t kMaxCount = 6;

  std::array<uint32_t, kMaxCount> first_blocks{};
  std::array<uint16_t, kMaxCount> block_counts{};

  [[nodiscard]] bool is_empty() const { return block_counts[0] == 0; }
  [[nodiscard]] uint64_t get_byte_count() const {
    uint64_t block_count = 0;
    for (const uint16_t count : block_counts) block_count += count;
    return block_count * kDiskBlockBytes;
  }
  // Calls `visit(file_offset, length)` for the contiguous parts of a range of the pack, in order.
  void visit_range(uint64_t offset, uint64_t length, auto visit) const {
    for (size_t index = 0; index < kMaxCount && length > 0; ++index) {
      const uint64_t extent_bytes = block_counts[index] * kDiskBlockBytes;
      if (offset >= extent_bytes) {
        offset -= extent_bytes;
        continue;
      }
      const uint64_t part_bytes = std::min(length, extent_bytes - offset);
      visit(first_blocks[index] * kDiskBlockBytes + std::exchange(offset, 0), part_bytes);
      length -= part_bytes;
    }
  }
  bool operator==(const Extents&) const = default;
};

// The free blocks of the data file. A pack gets the smallest free extent that holds it, or else several, so packs of
// mixed sizes can fill the file almost completely.
class ExtentAllocator {
 public:
  std::optional<Extents> allocate_extents(uint64_t byte_count);
  void release_extents(const Extents& extents);
  void add_free_blocks(uint32_t first_block, uint32_t block_count);

 private:
  void insert_extent(uint32_t first_block, uint32_t block_count);
  void erase_extent(uint32_t first_block, uint32_t block_count);

  absl::btree_map<uint32_t, uint32_t> block_counts_;        // By first block. No two extents are adjacent.
  absl::btree_set<std::pair<uint32_t, uint32_t>> by_size_;  // The block count and the first block.
};

}  // namespace fstore
