#pragma once

#include <array>
#include <atomic>

#include "cache/memory/cache_counters.h"
#include "cache/memory/cached_row.h"
#include "cache/memory/entry_heap.h"
#include "cache/memory/entry_table.h"
#include "cache/memory/eviction_policy.h"
#include "cache/memory/miss_history.h"
#include "cache/memory/row_compressor.h"
#include "runtime/base/mutex.h"
#include "runtime/base/prefetch.h"
#include "runtime/base/reclaimer.h"

namespace fstore {

// The memory cache. Pages are immutable and keyed by identity, so none of them is ever invalidated.
//
// Hits take no lock: they probe a table whose entries are kept alive by the Reclaimer. A probe that races with a
// removal can report a false miss, which costs a second lookup or at worst a fetch. Low-priority threads take the mutex
// and may be preempted while they hold it, so nothing that a reader waits for blocks on it.
//
// A full cache keeps its hot entries plain and the others encoded; EvictionPolicy decides.
//
// A full cache also holds single rows from pages that are cheap to read again, in the same table. A row entry has the
// value of one checkpoint, and is replaced before any later checkpoint that changes the row is adopted. It therefore
// serves every snapshot from its own checkpoint to the newest, however the row's page is rewritten.
class PageCache {
 public:
  enum class Admission : uint8_t {
    kProbation,
    kProtected,
    kNone,
    kRowsFirst,  // Like kProbation, for the pages of a read that will offer its rows.
    kEncoded,    // Like kProtected, and encoded if the cache is full.
  };
  enum class PageUse : uint8_t {
    kAbsent,
    kCold,       // With no sign of reuse.
    kProtected,  // Admitted as likely to be used, but not hit since.
    kHot,        // Hit by a reader.
  };

  PageCache(size_t max_capacity_bytes, Reclaimer& reclaimer);

  // These take no lock. An entry is valid until the caller's ReadSection closes, and may be encoded. Null is a miss.
  [[nodiscard]] CachedPage* find_entry(const PageKey& key) const { return table_.find_entry(key); }
  // Finds the row as it is in the trees of checkpoint `checkpoint_id`.
  [[nodiscard]] CachedPage* find_row_entry(TableId table, const HashedKey& key, uint64_t checkpoint_id) const;
  // Returns true if the entry is encoded and hot. The caller then has it inserted again, which decodes it.
  [[nodiscard]] bool count_hit(CachedPage& entry) const {
    counters_.count_hit(entry);
    return EvictionPolicy::count_hit(entry);
  }
  [[nodiscard]] CacheCounters& get_counters() const { return counters_; }
  [[nodiscard]] bool has_rows() const { return has_rows_.load(std::memory_order_relaxed); }
  [[nodiscard]] const void* get_slot_address(const PageKey& key) const { return table_.get_slot_address(key); }
  [[nodiscard]] const void* get_miss_history_address(const PageKey& key) const { return misses_.get_address(key); }
  [[nodiscard]] const char* guess_page_address(const PageKey& key) const { return table_.guess_entry_address(key); }

  // Lock-free, and does not count as a hit. The result is plain: a transient copy if the cached page is encoded.
  [[nodiscard]] PagePointer pin_page(const PageKey& key, const ReadSection& section) const;
  // Lock-free. For a page that a reader got from a disk, where it has `stored_length` bytes: true if there is spare
  // memory, or it is an interior page, displaces nothing and is needed for more than a row, or has been missed often
  // enough recently.
  [[nodiscard]] bool should_admit_page(const CachedPage& page, size_t stored_length, Admission admission);
  // Lock-free. For a row that was read from such a page: true if there is no spare memory for the page, and the row
  // displaces nothing or was missed recently too.
  [[nodiscard]] bool should_admit_row(TableId table, const HashedKey& key, const Row& row);
  // Like insert_page(), but returns false instead of waiting for the mutex.
  [[nodiscard]] bool try_insert_page(const PagePointer& page, Admission admission);

  // The remaining methods are thread-safe, take a mutex, and do not count as hits.
  [[nodiscard]] PagePointer pin_page(const PageKey& key) const;
  [[nodiscard]] PageUse get_page_use(const PageKey& key) const;
  [[nodiscard]] bool contains_page(const PageKey& key) const { return get_page_use(key) != PageUse::kAbsent; }
  // Returns kEncoded if one of the pages is encoded, and otherwise kProtected.
  [[nodiscard]] Admission choose_successor_admission(std::span<const PageKey> replaced_pages) const;
  // Does nothing if the key is cached already, if the page is too large for the cache, or if a bounded number of
  // eviction steps finds only entries in use. If `page` is an encoded entry of this cache, its plain form replaces it.
  void insert_page(const PagePointer& page, Admission admission);
  // Inserts a page of an earlier process as it is, possibly encoded. It may be obsolete, so it stays only if it is hit.
  void restore_page(PagePointer page);
  // Ends the page's probation. Returns its entry, which may be encoded, or null if it is not cached.
  PagePointer protect_page(const PageKey& key);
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
  // Called periodically. From now on, hits count for the pages that were fetched before the previous call.
  void age_new_entries();
  // Copies the entries in `chunks` elsewhere. Each call continues through a bounded part of the cache.
  void relocate_entries(const EntryHeap::ChunkSet& chunks);
  // Of its plain pages. Lock-free.
  void set_database_bytes(uint64_t database_bytes);

  [[nodiscard]] Reclaimer& get_reclaimer() const { return reclaimer_; }
  // The sizes are lock-free, because INFO reads them on a reader thread, and a low-priority thread may hold the mutex.
  [[nodiscard]] size_t get_capacity_bytes() const { return policy_.get_capacity_bytes(); }
  // The spare memory, which may hold pages that nobody has asked for twice. A full cache is always slightly below its
  // capacity, so the last eighth does not count. With a database far beyond the capacity there is none.
  [[nodiscard]] size_t get_free_bytes() const;
  [[nodiscard]] bool is_full() const;
  [[nodiscard]] size_t get_used_bytes() const { return policy_.get_used_bytes(); }
  [[nodiscard]] size_t get_used_bytes(EntryKind kind) const { return policy_.get_used_bytes(kind); }
  [[nodiscard]] size_t get_encoded_bytes() const { return policy_.get_encoded_bytes(); }

 private:
  friend struct PageCacheTestPeer;

  // Does the part of an insertion that needs no mutex. Allocating can take page faults of milliseconds.
  [[nodiscard]] PagePointer prepare_entry(const PagePointer& page, Admission admission) const;
  // `entry` is the result of prepare_entry().
  void insert_entry(const CachedPage& page, PagePointer entry, Admission admission)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  [[nodiscard]] bool should_protect(const CachedPage& entry, Admission admission) const;
  // Returns false if the row is of another checkpoint than the newest.
  bool prepare_row_insertion(const CachedPage& row) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  [[nodiscard]] bool should_encode(const CachedPage& page, Admission admission) const;
  // Returns null if the entry does not compress.
  PagePointer encode_entry(const CachedPage& entry) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns true once another entry of `length` bytes fits.
  bool free_space(size_t length) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void run_eviction_step() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void replace_entry(CachedPage& entry, PagePointer replacement) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void evict_entry(CachedPage& entry) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const size_t max_capacity_bytes_;
  Reclaimer& reclaimer_;
  // Rows are valid from their own checkpoint, if it is at least the first of these, up to the second.
  std::atomic<uint64_t> min_row_checkpoint_id_ = 0;
  std::atomic<uint64_t> max_row_checkpoint_id_ = 0;
  std::atomic<bool> has_rows_ = false;  // Stays set.
  std::atomic<bool> is_database_large_ = false;
  mutable CacheCounters counters_;
  MissHistory misses_;
  EntryTable table_;       // Changed under the mutex, like the policy.
  EvictionPolicy policy_;  // Has one reference to each entry.

  alignas(64) mutable Mutex mutex_;
  RowCompressor row_compressor_ ABSL_GUARDED_BY(mutex_);
  size_t relocated_shard_count_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t updated_checkpoint_id_ ABSL_GUARDED_BY(mutex_) = 0;  // A row from another one may have missed an update.
};

}  // namespace fstore
