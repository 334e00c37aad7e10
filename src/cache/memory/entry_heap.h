#pragma once

#include <array>
#include <atomic>
#include <boost/intrusive/list.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <vector>

#include "runtime/base/bytes.h"
#include "runtime/base/mutex.h"

namespace fstore {

// The allocator of the memory cache's entries: best fit with boundary tags, in chunks of one huge page.
//
// A cache replaces its entries for ever, in a mix of sizes that shifts. Size classes then waste a fifth of the memory,
// and a general allocator can stay within a limit only by returning scattered small pages, which splits the huge ones
// and interrupts the readers. The cache can move its entries, so this heap returns only whole chunks that it has had
// evacuated. See journal/entry-heap.md.
//
// Thread-safe.
class EntryHeap {
 public:
  static constexpr size_t kChunkBytes = 2 * kMiB;
  static constexpr size_t kMaxAllocationBytes = 63 * kKiB;

  using ChunkAddress = uintptr_t;
  using ChunkSet = boost::unordered_flat_set<ChunkAddress>;

  static ChunkAddress get_chunk(const void* address) { return reinterpret_cast<uintptr_t>(address) & -kChunkBytes; }

  EntryHeap() = default;
  ~EntryHeap();

  // The result is aligned to 16 bytes. It may wait for a mutex and for page faults.
  [[nodiscard]] void* allocate(size_t byte_count);
  // Never waits for the mutex, so a reader may call it.
  void deallocate(void* address);

  // Stops allocating in the oldest chunks, as far as `kept_free_bytes` remain free once their allocations have moved,
  // and until `byte_count` bytes are being evacuated. Returns how many are.
  size_t start_evacuation(size_t byte_count, size_t kept_free_bytes);
  // Returns the chunks that have become empty to the operating system. The result has those that have not yet.
  ChunkSet release_evacuated_chunks();

  [[nodiscard]] size_t get_allocated_bytes() const { return allocated_bytes_.load(std::memory_order_relaxed); }
  [[nodiscard]] size_t get_resident_bytes() const { return resident_bytes_.load(std::memory_order_relaxed); }

  // The memory that an allocation takes.
  static constexpr size_t get_block_bytes(size_t byte_count) {
    return std::max((byte_count + kHeaderBytes + kUnitBytes - 1) / kUnitBytes * kUnitBytes, kMinBlockBytes);
  }

 private:
  static constexpr size_t kUnitBytes = 16;
  static constexpr size_t kHeaderBytes = 8;
  static constexpr size_t kMinBlockBytes = 32;
  static constexpr size_t kMaskBits = 64;
  // One for each size. The last has all larger blocks.
  static constexpr size_t kFreeListCount = kMaskBits * kMaskBits;

  using Hook = boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::normal_link>>;
  // The blocks of a chunk are contiguous, and the last has a size of 0.
  struct Block {
    uint32_t byte_count : 31;
    uint32_t is_free : 1;
    uint32_t previous_byte_count;  // 0 for the first.
  };
  struct FreeBlock : Block {
    Hook hook;
  };
  using FreeList = boost::intrusive::list<FreeBlock, boost::intrusive::member_hook<FreeBlock, Hook, &FreeBlock::hook>,
                                          boost::intrusive::constant_time_size<false>>;

  static Block& get_block(void* base, ptrdiff_t offset);
  static Block& get_first_block(ChunkAddress chunk);
  static size_t get_list_index(size_t block_bytes) { return std::min(block_bytes / kUnitBytes, kFreeListCount - 1); }
  // Returns null if there is none.
  [[nodiscard]] Block* find_smallest_free_block(size_t min_block_bytes) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void add_free_block(Block& block, size_t block_bytes) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void remove_free_block(Block& block) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void free_allocation(void* address) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void free_deferred_allocations() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  ChunkAddress take_unused_chunk() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Mutex mutex_;
  std::atomic<size_t> allocated_bytes_ = 0;
  std::atomic<size_t> resident_bytes_ = 0;
  // A stack of the allocations that were deallocated while another thread held the mutex. Each points to the next.
  std::atomic<void*> deferred_allocations_ = nullptr;
  // A bit for each list that is not empty, and one for each word of those that is not 0.
  std::array<uint64_t, kMaskBits> list_masks_ ABSL_GUARDED_BY(mutex_){};
  uint64_t word_mask_ ABSL_GUARDED_BY(mutex_) = 0;
  std::array<FreeList, kFreeListCount> free_lists_ ABSL_GUARDED_BY(mutex_);
  std::deque<ChunkAddress> active_chunks_ ABSL_GUARDED_BY(mutex_);  // Oldest first.
  // With their allocated bytes.
  boost::unordered_flat_map<ChunkAddress, size_t> evacuated_chunks_ ABSL_GUARDED_BY(mutex_);
  std::vector<ChunkAddress> unused_chunks_ ABSL_GUARDED_BY(mutex_);  // Mapped, but not resident.
  std::vector<void*> mappings_ ABSL_GUARDED_BY(mutex_);
};

// The heap of all cached pages. It is never destroyed.
EntryHeap& get_entry_heap();

}  // namespace fstore
