#pragma once

#include <array>
#include <atomic>
#include <boost/intrusive/list.hpp>
#include <vector>

#include "cache/memory/cached_row.h"
#include "runtime/base/mutex.h"
#include "runtime/base/prefetch.h"
#include "runtime/base/reclaimer.h"

namespace fstore {

// The memory cache. Pages are immutable and keyed by identity, so nothing in it is ever invalidated.
//
// Hits take no lock: they probe an open-addressing table whose pages are kept alive by the Reclaimer. A probe that
// races with a removal can report a false miss, which costs a second lookup or at worst a fetch. Low-priority threads
// take the mutex and may be preempted while they hold it, so nothing that a reader waits for blocks on it.
//
// Eviction is S3-FIFO (SOSP 2023): only a hit in a small probation queue, or a return soon after eviction,
// admits a page to the protected queue. Before probation a page passes an entry queue whose hits are discarded, because
// a scan or a crawler hits each page several times right after fetching it. Neither can therefore displace the hot set.
// Interior pages are not evicted while they take less than a quarter of the capacity, and those in use may take three
// quarters. Those above level 1 are kept longest, so that a miss needs at most two sequential fetches.
//
// A full cache also holds single rows from pages that are cheap to read again, in the same table. A row
// entry has the value of one checkpoint, and is replaced before any later checkpoint that changes the row is adopted.
// It therefore serves every snapshot from its own checkpoint to the newest, however the row's page is rewritten. Rows
// have a queue of their own, in which they outlast a protected page by the ratio of the sizes.
class PageCache {
 public:
  enum class Admission : uint8_t {
    kProbation,
    kProtected,
    kNone,
    kRowsFirst,  // Like kProbation, for the pages of a read that will offer its rows.
  };
  enum class PageUse : uint8_t {
    kAbsent,
    kCold,       // With no sign of reuse.
    kProtected,  // Admitted as likely to be used, but not hit since.
    kHot,        // Hit by a reader.
  };

  PageCache(size_t max_capacity_bytes, Reclaimer& reclaimer);
  ~PageCache();

  // Lock-free; counts as a hit. The view is valid until the caller's ReadSection closes.
  [[nodiscard]] PageView find_page(const PageKey& key) const {
    CachedPage* page = probe_slots(key).page;
    if (page == nullptr) return {};
    count_hit(*page);
    return page->get_view();
  }
  // The same for the value that a row has in the trees of checkpoint `checkpoint_id`. Nothing means a miss.
  [[nodiscard]] std::optional<std::string_view> find_row(TableId table, const HashedKey& key,
                                                         uint64_t checkpoint_id) const;
  [[nodiscard]] bool has_rows() const { return has_rows_.load(std::memory_order_relaxed); }
  // Addresses to prefetch, in the order in which find_page() reads them: the slot, and then what is probably the page,
  // which must not be dereferenced.
  [[nodiscard]] const void* get_slot_address(const PageKey& key) const { return &slots_[hash_value(key) & slot_mask_]; }
  [[nodiscard]] const char* guess_page_address(const PageKey& key) const {
    const uint64_t hash = hash_value(key);
    size_t index = hash & slot_mask_;
    uint64_t slot = slots_[index];
    for (; slot != 0 && (slot ^ hash) > kAddressMask; slot = slots_[index]) index = (index + 1) & slot_mask_;
    return reinterpret_cast<const char*>(get_slot_page(slot));
  }

  // Lock-free, and does not count as a hit.
  [[nodiscard]] PagePointer pin_page(const PageKey& key, const ReadSection& /*section*/) const {
    return probe_slots(key).page;
  }
  // Lock-free. For a page that is nearly as cheap to read again as to cache: true if it displaces nothing, is an
  // interior page, or has been missed often enough recently.
  [[nodiscard]] bool should_admit_cheap_page(const CachedPage& page, Admission admission);
  // Lock-free. For a row that was just read from such a page: true if it was missed recently too, or is sampled.
  [[nodiscard]] bool should_admit_row(TableId table, const HashedKey& key);
  // Like insert_page(), but returns false instead of waiting for the mutex.
  [[nodiscard]] bool try_insert_page(const PagePointer& page, Admission admission);

  // The remaining methods are thread-safe, take a mutex, and do not count as hits.
  [[nodiscard]] PagePointer pin_page(const PageKey& key) const;
  [[nodiscard]] PageUse get_page_use(const PageKey& key) const;
  [[nodiscard]] bool contains_page(const PageKey& key) const { return get_page_use(key) != PageUse::kAbsent; }
  // Does nothing if the key is cached already, or the page is too large for the cache.
  void insert_page(const PagePointer& page, Admission admission);
  // Makes a page that the newest checkpoint no longer references the first to be evicted.
  void mark_obsolete(const PageKey& key);
  // An adoption calls these three in order, update_row() for each row that its checkpoints write, oldest version
  // first. The first returns false if the second is unnecessary. Without them, the new checkpoint uses no cached row. A
  // restart has no old checkpoint.
  bool start_row_update(std::optional<uint64_t> old_checkpoint_id, uint64_t new_checkpoint_id);
  void update_row(TableId table, const Row& row);
  void finish_row_update();
  // Evicts down to the new capacity, which is at most the maximum.
  void set_capacity_bytes(size_t capacity_bytes);

  [[nodiscard]] Reclaimer& get_reclaimer() const { return reclaimer_; }
  [[nodiscard]] size_t get_capacity_bytes() const { return capacity_bytes_; }
  // A full cache is always slightly below its capacity, so the last eighth does not count. Lock-free.
  [[nodiscard]] size_t get_free_bytes() const;
  // Lock-free, because INFO calls it on a reader thread, and a low-priority thread may hold the mutex.
  [[nodiscard]] size_t get_used_bytes() const { return used_bytes_.load(std::memory_order_relaxed); }

 private:
  friend struct PageCacheTestPeer;

  static constexpr uint8_t kMaxFrequency = 3;
  // A slot holds a page's address below 16 bits of its key's hash.
  static constexpr uint64_t kAddressMask = (uint64_t{1} << 48) - 1;

  enum QueueIndex : uint8_t {
    kEntryQueue,
    kProbationQueue,
    kProtectedQueue,
    kRowQueue,
    kParentQueue,  // Pages of level 1.
    kUpperQueue,   // Pages of higher levels.
    kObsoleteQueue,
    kQueueCount
  };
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
      if (page->key_ == key) return {index, page};
    }
  }

  static void count_hit(CachedPage& page) {
    if (const uint8_t frequency = page.frequency_.load(std::memory_order_relaxed); frequency < kMaxFrequency) {
      page.frequency_.store(frequency + 1, std::memory_order_relaxed);
    }
  }
  static size_t get_charge(const CachedPage& page);
  static PageUse get_page_use(const CachedPage& page);
  std::atomic<uint32_t>& get_ghost(const PageKey& key);
  void insert_page_locked(const PagePointer& page, Admission admission) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void enqueue_page(CachedPage& page, QueueIndex queue_index) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void dequeue_page(CachedPage& page) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void move_page(CachedPage& page, QueueIndex queue_index) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  [[nodiscard]] QueueIndex choose_eviction_queue() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void run_eviction_step() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void evict_page(CachedPage& page) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const size_t max_capacity_bytes_;
  Reclaimer& reclaimer_;
  std::vector<std::atomic<uint64_t>> slots_;
  const size_t slot_mask_;
  // Rows are valid from their own checkpoint, if it is at least the first of these, up to the second.
  std::atomic<uint64_t> min_row_checkpoint_id_ = 0;
  std::atomic<uint64_t> max_row_checkpoint_id_ = 0;
  std::atomic<bool> has_rows_ = false;  // Stays set.

  alignas(64) mutable Mutex mutex_;
  std::atomic<size_t> capacity_bytes_;  // Changed under the mutex.
  std::array<Queue, kQueueCount> queues_ ABSL_GUARDED_BY(mutex_);
  std::atomic<size_t> used_bytes_ = 0;  // The sum over queues_.
  // Negative while the row queue has had more than its share of the eviction steps.
  int64_t row_step_credit_ ABSL_GUARDED_BY(mutex_) = 0;
  bool is_interior_step_ ABSL_GUARDED_BY(mutex_) = false;
  size_t entry_count_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t updated_checkpoint_id_ ABSL_GUARDED_BY(mutex_) = 0;  // A row from another one may have missed an update.
  // Fingerprints of pages recently evicted from probation, or not admitted, with their miss counts.
  std::vector<std::atomic<uint32_t>> ghosts_;
  std::vector<std::atomic<uint32_t>> row_ghosts_;  // The same for rows that were not admitted.
  std::atomic<size_t> first_row_miss_count_ = 0;
};

}  // namespace fstore
