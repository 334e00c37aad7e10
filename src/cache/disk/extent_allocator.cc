#include "cache/disk/extent_allocator.h"

namespace fstore {

std::optional<Extents> ExtentAllocator::allocate_extents(uint64_t byte_count) {
  uint64_t remaining_count = round_up(byte_count, kDiskBlockBytes) / kDiskBlockBytes;
  if (remaining_count == 0 || remaining_count > UINT16_MAX) return std::nullopt;
  Extents extents;
  for (size_t index = 0; index < Extents::kMaxCount && !by_size_.empty(); ++index) {
    auto extent = by_size_.lower_bound({static_cast<uint32_t>(remaining_count), 0});
    if (extent == by_size_.end()) --extent;
    const auto [free_count, first_block] = *extent;
    const auto used_count = static_cast<uint16_t>(std::min<uint64_t>(free_count, remaining_count));
    erase_extent(first_block, free_count);
    insert_extent(first_block + used_count, free_count - used_count);
    extents.first_blocks[index] = first_block;
    extents.block_counts[index] = used_count;
    remaining_count -= used_count;
    if (remaining_count == 0) return extents;
  }
  release_extents(extents);
  return std::nullopt;
}

void ExtentAllocator::release_extents(const Extents& extents) {
  for (size_t index = 0; index < Extents::kMaxCount; ++index) {
    add_free_blocks(extents.first_blocks[index], extents.block_counts[index]);
  }
}

void ExtentAllocator::add_free_blocks(uint32_t first_block, uint32_t block_count) {
  if (block_count == 0) return;
  if (const auto next = block_counts_.find(first_block + block_count); next != block_counts_.end()) {
    block_count += next->second;
    erase_extent(next->first, next->second);
  }
  if (auto previous = block_counts_.lower_bound(first_block); previous != block_counts_.begin()) {
    if (const auto [previous_block, previous_count] = *--previous; previous_block + previous_count == first_block) {
      first_block = previous_block;
      block_count += previous_count;
      erase_extent(previous_block, previous_count);
    }
  }
  insert_extent(first_block, block_count);
}

void ExtentAllocator::insert_extent(uint32_t first_block, uint32_t block_count) {
  if (block_count == 0) return;
  block_counts_.emplace(first_block, block_count);
  by_size_.emplace(block_count, first_block);
}

void ExtentAllocator::erase_extent(uint32_t first_block, uint32_t block_count) {
  block_counts_.erase(first_block);
  by_size_.erase({block_count, first_block});
}

}  // namespace fstore
