#include "cache/memory/entry_heap.h"

#include <sys/mman.h>

#include <bit>
#include <new>

#include "runtime/base/result.h"

namespace fstore {
namespace {

// One chunk of it is lost to alignment.
constexpr size_t kMappingBytes = 33 * EntryHeap::kChunkBytes;

void* get_address(EntryHeap::ChunkAddress chunk) {
  return reinterpret_cast<void*>(chunk);  // NOLINT(performance-no-int-to-ptr)
}

}  // namespace

EntryHeap::~EntryHeap() {
  for (void* mapping : mappings_) munmap(mapping, kMappingBytes);
}

void* EntryHeap::allocate(size_t byte_count) {
  FSTORE_CHECK(byte_count <= kMaxAllocationBytes);
  const size_t block_bytes = get_block_bytes(byte_count);
  MutexLock lock(mutex_);
  free_deferred_allocations();
  Block* block = find_smallest_free_block(block_bytes);
  if (block == nullptr) {
    constexpr size_t kUsableBytes = kChunkBytes - kUnitBytes;
    const ChunkAddress chunk = take_unused_chunk();
    lock.unlock();  // The page fault can take milliseconds.
    block = new (&get_first_block(chunk)) Block();
    new (&get_block(block, kUsableBytes)) Block();
    lock.lock();
    active_chunks_.push_back(chunk);
    add_free_block(*block, kUsableBytes);
  }
  remove_free_block(*block);
  if (const size_t rest_bytes = block->byte_count - block_bytes; rest_bytes >= kMinBlockBytes) {
    block->byte_count = static_cast<uint32_t>(block_bytes);
    add_free_block(*new (&get_block(block, block->byte_count)) Block{.previous_byte_count = block->byte_count},
                   rest_bytes);
  }
  allocated_bytes_.store(get_allocated_bytes() + block->byte_count, std::memory_order_relaxed);
  return &get_block(block, kHeaderBytes);
}

void EntryHeap::deallocate(void* address) {
  if (mutex_.try_lock()) {
    const MutexLock lock(mutex_, std::adopt_lock);
    return free_allocation(address);
  }
  void*& next = *new (address) void*(deferred_allocations_.load(std::memory_order_relaxed));
  while (!deferred_allocations_.compare_exchange_weak(next, address)) {
  }
}

// Taking the oldest makes repeated calls compact every chunk in turn.
size_t EntryHeap::start_evacuation(size_t byte_count, size_t kept_free_bytes) {
  while (true) {
    const MutexLock lock(mutex_);
    free_deferred_allocations();
    if (evacuated_chunks_.size() * kChunkBytes >= byte_count ||
        active_chunks_.size() * kChunkBytes < get_allocated_bytes() + kept_free_bytes + kChunkBytes) {
      return evacuated_chunks_.size() * kChunkBytes;
    }
    size_t& allocated_bytes = evacuated_chunks_[active_chunks_.front()];
    for (Block* block = &get_first_block(active_chunks_.front()); block->byte_count > 0;
         block = &get_block(block, block->byte_count)) {
      if (block->is_free) {
        remove_free_block(*block);
      } else {
        allocated_bytes += block->byte_count;
      }
    }
    active_chunks_.pop_front();
  }
}

EntryHeap::ChunkSet EntryHeap::release_evacuated_chunks() {
  std::vector<ChunkAddress> empty_chunks;
  ChunkSet other_chunks;
  MutexLock lock(mutex_);
  free_deferred_allocations();
  for (const auto& [chunk, allocated_bytes] : evacuated_chunks_) {
    if (allocated_bytes == 0) {
      empty_chunks.push_back(chunk);
    } else {
      other_chunks.insert(chunk);
    }
  }
  for (const ChunkAddress chunk : empty_chunks) evacuated_chunks_.erase(chunk);
  lock.unlock();
  for (const ChunkAddress chunk : empty_chunks) madvise(get_address(chunk), kChunkBytes, MADV_DONTNEED);
  lock.lock();
  unused_chunks_.insert(unused_chunks_.end(), empty_chunks.begin(), empty_chunks.end());
  resident_bytes_ -= empty_chunks.size() * kChunkBytes;
  return other_chunks;
}

EntryHeap::Block& EntryHeap::get_block(void* base, ptrdiff_t offset) {
  return *reinterpret_cast<Block*>(static_cast<char*>(base) + offset);
}

EntryHeap::Block& EntryHeap::get_first_block(ChunkAddress chunk) {
  return get_block(get_address(chunk), kUnitBytes - kHeaderBytes);
}

EntryHeap::Block* EntryHeap::find_smallest_free_block(size_t min_block_bytes) {
  const size_t min_index = get_list_index(min_block_bytes);
  size_t word_index = min_index / kMaskBits;
  uint64_t mask = list_masks_[word_index] & UINT64_MAX << min_index % kMaskBits;
  if (mask == 0) {
    const uint64_t later_words = word_mask_ & UINT64_MAX << word_index << 1;
    if (later_words == 0) return nullptr;
    word_index = static_cast<size_t>(std::countr_zero(later_words));
    mask = list_masks_[word_index];
  }
  return &free_lists_[word_index * kMaskBits + static_cast<size_t>(std::countr_zero(mask))].front();
}

void EntryHeap::add_free_block(Block& block, size_t block_bytes) {
  const Block header{static_cast<uint32_t>(block_bytes), 1, block.previous_byte_count};
  get_block(&block, header.byte_count).previous_byte_count = header.byte_count;
  const size_t index = get_list_index(block_bytes);
  free_lists_[index].push_front(*new (&block) FreeBlock{header});
  list_masks_[index / kMaskBits] |= uint64_t{1} << index % kMaskBits;
  word_mask_ |= uint64_t{1} << index / kMaskBits;
}

void EntryHeap::remove_free_block(Block& block) {
  const size_t index = get_list_index(block.byte_count);
  block.is_free = 0;
  free_lists_[index].erase(FreeList::s_iterator_to(static_cast<FreeBlock&>(block)));
  if (!free_lists_[index].empty()) return;
  list_masks_[index / kMaskBits] &= ~(uint64_t{1} << index % kMaskBits);
  if (list_masks_[index / kMaskBits] == 0) word_mask_ &= ~(uint64_t{1} << index / kMaskBits);
}

void EntryHeap::free_allocation(void* address) {
  Block* block = &get_block(address, -ptrdiff_t{kHeaderBytes});
  size_t block_bytes = block->byte_count;
  allocated_bytes_.store(get_allocated_bytes() - block_bytes, std::memory_order_relaxed);
  if (const auto chunk = evacuated_chunks_.find(get_chunk(address)); chunk != evacuated_chunks_.end()) {
    chunk->second -= block_bytes;
    return;
  }
  if (Block& next = get_block(block, block->byte_count); next.is_free) {
    remove_free_block(next);
    block_bytes += next.byte_count;
  }
  // The first block finds itself, which is not free.
  if (Block& previous = get_block(block, -ptrdiff_t{block->previous_byte_count}); previous.is_free) {
    remove_free_block(previous);
    block_bytes += previous.byte_count;
    block = &previous;
  }
  add_free_block(*block, block_bytes);
}

void EntryHeap::free_deferred_allocations() {
  for (void* address = deferred_allocations_.exchange(nullptr); address != nullptr;) {
    free_allocation(std::exchange(address, *static_cast<void**>(address)));
  }
}

EntryHeap::ChunkAddress EntryHeap::take_unused_chunk() {
  if (unused_chunks_.empty()) {
    void* mapping = mmap(nullptr, kMappingBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    FSTORE_CHECK(mapping != MAP_FAILED);
    madvise(mappings_.emplace_back(mapping), kMappingBytes, MADV_HUGEPAGE);
    for (size_t offset = kMappingBytes - kChunkBytes; offset > 0; offset -= kChunkBytes) {
      unused_chunks_.push_back(get_chunk(mapping) + offset);
    }
  }
  const ChunkAddress chunk = unused_chunks_.back();
  unused_chunks_.pop_back();
  resident_bytes_ += kChunkBytes;
  return chunk;
}

EntryHeap& get_entry_heap() {
  static auto* const kHeap = new EntryHeap();
  return *kHeap;
}

}  // namespace fstore
