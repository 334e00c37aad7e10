#include "cache/memory/entry_heap.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <span>
#include <thread>

namespace fstore {
namespace {

// Allocations that are each filled with one byte, which is checked when they are freed.
class Allocations {
 public:
  Allocations(EntryHeap& heap, uint64_t seed) : heap_(heap), random_(seed) {}
  ~Allocations() { shrink_to(0); }

  void grow_to(size_t total_bytes, size_t min_bytes, size_t max_bytes) {
    while (total_bytes_ < total_bytes) spans_.push_back(allocate(min_bytes + random_() % (max_bytes - min_bytes + 1)));
  }
  void shrink_to(size_t total_bytes) {
    for (; total_bytes_ > total_bytes; spans_.pop_back()) {
      std::swap(spans_[random_() % spans_.size()], spans_.back());
      deallocate(spans_.back());
    }
  }
  // Replaces about three times the total.
  void replace_randomly(size_t min_bytes, size_t max_bytes) {
    const size_t total_bytes = total_bytes_;
    for (int count = 0; count < 300; ++count) {
      shrink_to(total_bytes / 100 * 99);
      grow_to(total_bytes, min_bytes, max_bytes);
    }
  }
  void move_out_of(const EntryHeap::ChunkSet& chunks) {
    for (std::span<char>& span : spans_) {
      if (chunks.contains(EntryHeap::get_chunk(span.data()))) deallocate(std::exchange(span, allocate(span.size())));
    }
  }

 private:
  std::span<char> allocate(size_t byte_count) {
    const std::span span(static_cast<char*>(heap_.allocate(byte_count)), byte_count);
    EXPECT_EQ(reinterpret_cast<uintptr_t>(span.data()) % 16, 0);
    std::ranges::fill(span, static_cast<char>(random_()));
    total_bytes_ += byte_count;
    return span;
  }
  void deallocate(std::span<char> span) {
    EXPECT_TRUE(std::equal(span.begin() + 1, span.end(), span.begin()));
    total_bytes_ -= span.size();
    heap_.deallocate(span.data());
  }

  EntryHeap& heap_;
  std::mt19937_64 random_;
  std::vector<std::span<char>> spans_;
  size_t total_bytes_ = 0;
};

TEST(EntryHeapTest, WastesLittleWhenTheSizesChange) {
  EntryHeap heap;
  Allocations allocations(heap, 1);
  allocations.grow_to(32 * kMiB, 2000, 8200);
  allocations.replace_randomly(150, 1000);
  allocations.replace_randomly(150, 8200);
  EXPECT_LT(heap.get_allocated_bytes(), 33 * kMiB);
  EXPECT_LE(heap.get_resident_bytes(), 48 * kMiB);
}

TEST(EntryHeapTest, ReleasesChunksOnceTheirAllocationsHaveMoved) {
  EntryHeap heap;
  Allocations allocations(heap, 1);
  allocations.grow_to(32 * kMiB, 150, 8200);
  allocations.shrink_to(8 * kMiB);
  heap.start_evacuation(SIZE_MAX, /*kept_free_bytes=*/kMiB);
  const EntryHeap::ChunkSet chunks = heap.release_evacuated_chunks();
  EXPECT_GE(heap.get_resident_bytes(), 32 * kMiB);
  allocations.move_out_of(chunks);
  EXPECT_TRUE(heap.release_evacuated_chunks().empty());
  EXPECT_EQ(heap.get_resident_bytes(), 10 * kMiB);
  allocations.grow_to(32 * kMiB, 150, 8200);
}

TEST(EntryHeapTest, ConcurrentAllocationsNeverOverlapAndAreAllReturned) {
  EntryHeap heap;
  std::vector<std::jthread> threads;
  for (const size_t max_bytes : {size_t{1000}, 8 * kKiB, EntryHeap::kMaxAllocationBytes}) {
    threads.emplace_back([&heap, max_bytes] {
      Allocations allocations(heap, max_bytes);
      allocations.grow_to(4 * kMiB, 1, max_bytes);
      for (int count = 0; count < 3; ++count) {
        allocations.replace_randomly(1, max_bytes);
        heap.start_evacuation(SIZE_MAX, /*kept_free_bytes=*/0);
        allocations.move_out_of(heap.release_evacuated_chunks());
      }
    });
  }
  threads.clear();
  heap.start_evacuation(SIZE_MAX, /*kept_free_bytes=*/0);
  EXPECT_TRUE(heap.release_evacuated_chunks().empty());
  EXPECT_EQ(heap.get_allocated_bytes(), 0);
  EXPECT_EQ(heap.get_resident_bytes(), 0);
}

}  // namespace
}  // namespace fstore
