#pragma once

#include <array>
#include <atomic>
#include <boost/intrusive/list.hpp>
#include <mutex>
#include <vector>

#include "base/prefetch.h"
#include "base/reclaimer.h"
#include "cache/cached_page.h"

namespace fstore {

// The memory cache. Pages are immutable and keyed by identity, so nothing in it is ever invalidated.
//
// Hits take no lock: they probe an open-addressing table whose pages are kept alive by the Reclaimer. A probe that
// races with a removal can report a false miss, which the locked lookup on the miss path corrects.
//
// Eviction is S3-FIFO (Yang et al., SOSP 2023): a page enters a small probation queue, and only a further hit there,
// or a return soon after eviction, admits it to the protected queue. A scan therefore cannot displace the hot set.
class PageCache {
 public:
  enum class Admission : uint8_t { kProbation, kProtected };

  PageCache(size_t capacity_bytes, Reclaimer& reclaimer);
  ~PageCache();

  // Lock-free; counts as a hit. The view is valid until the caller's ReadSection closes.
  [[nodiscard]] PageView find_page(const PageKey& key) const {
    CachedPage* page = probe_slots(key).page;
    if (page == nullptr) return {};
    if (const uint8_t frequency = page->frequency_.load(std::memory_order_relaxed); frequency < kMaxFrequency) {
      page->frequency_.store(frequency + 1, std::memory_order_relaxed);
    }
    return page->get_view();
  }
  // Hints for the CPU cache, in the order in which find_page() reads: the slot, then the start of the page.
  void prefetch_page_start(const PageKey& key, size_t byte_count) const {
    const uint64_t hash = hash_value(key);
    size_t index = hash & slot_mask_;
    uint64_t slot = slots_[index];
    for (; slot != 0 && (slot ^ hash) > kAddressMask; slot = slots_[index]) index = (index + 1) & slot_mask_;
    if (slot != 0) prefetch_bytes(get_slot_page(slot), sizeof(CachedPage) + byte_count);
  }
  void prefetch_slot(const PageKey& key) const { __builtin_prefetch(&slots_[hash_value(key) & slot_mask_]); }

  // The remaining methods are thread-safe, take a mutex, and do not count as hits.
  [[nodiscard]] PagePointer pin_page(const PageKey& key) const;
  // True if the page is cached and readers have used it.
  [[nodiscard]] bool is_page_hot(const PageKey& key) const;
  // Does nothing if the key is cached already, or the page is too large for the cache.
  void insert_page(const PagePointer& page, Admission admission);
  // Makes a page that the newest checkpoint no longer references the first to be evicted.
  void mark_obsolete(const PageKey& key);

  [[nodiscard]] size_t get_capacity_bytes() const { return capacity_bytes_; }
  [[nodiscard]] size_t get_used_bytes() const;

 private:
  static constexpr uint8_t kMaxFrequency = 3;
  // A slot holds a page's address below 16 bits of its key's hash.
  static constexpr uint64_t kAddressMask = (uint64_t{1} << 48) - 1;

  enum QueueIndex : uint8_t { kProbationQueue, kProtectedQueue, kObsoleteQueue, kQueueCount };
  struct Queue {
    boost::intrusive::list<CachedPage> pages;
    size_t byte_count = 0;
  };
  struct Probe {
    size_t slot_index;  // Of the page, or of the empty slot that ended the search.
    CachedPage* page;
  };

  static CachedPage* get_slot_page(uint64_t slot) {
    return reinterpret_cast<CachedPage*>(slot & kAddressMask);  // NOLINT(performance-no-int-to-ptr)
  }

  [[nodiscard]] Probe probe_slots(const PageKey& key) const {
    const uint64_t hash = hash_value(key);
    for (size_t index = hash & slot_mask_;; index = (index + 1) & slot_mask_) {
      const uint64_t slot = slots_[index];
      if (slot == 0) return {index, nullptr};
      if ((slot ^ hash) > kAddressMask) continue;
      CachedPage* page = get_slot_page(slot);
      __builtin_prefetch(reinterpret_cast<const char*>(page) + 64);
      if (page->key_ == key) return {index, page};
    }
  }

  static size_t get_charge(const CachedPage& page);
  [[nodiscard]] size_t sum_queue_bytes() const;
  uint32_t& get_ghost(const PageKey& key);
  void enqueue_page(CachedPage& page, QueueIndex queue_index);
  void dequeue_page(CachedPage& page);
  void run_eviction_step();
  void evict_page(CachedPage& page);

  const size_t capacity_bytes_;
  Reclaimer& reclaimer_;
  std::vector<std::atomic<uint64_t>> slots_;
  const size_t slot_mask_;

  alignas(64) mutable std::mutex mutex_;
  std::array<Queue, kQueueCount> queues_;
  std::vector<uint32_t> ghosts_;  // Fingerprints of pages recently evicted from probation.
};

}  // namespace fstore
