#pragma once

#include <atomic>
#include <span>

#include "cache/disk/cache_tiers.h"
#include "cache/fetch/page_fetcher.h"
#include "engine/core/engine.h"
#include "engine/prewarm/hot_set.h"
#include "storage/object_store/concurrency_limit.h"

namespace fstore {

// Fills the memory cache after the node has loaded a checkpoint: with the saved hot set, hottest tables first, and
// with everything that fits if the database is small or no hot set was saved. Failures only leave pages cold.
//
// It descends all trees level by level, so that the pages of many tables share a few large reads of each pack.
class Prewarmer {
 public:
  Prewarmer(Engine& engine, ObjectStore& store, PageFetcher& fetcher, const CacheTiers& tiers);

  // Prewarms after each restart from a checkpoint, including the first.
  Task<> run();
  // Thread-safe. True once the latest prewarming has finished, the node's disk is filled, and its peers either cover
  // the rest or have stopped filling.
  [[nodiscard]] bool is_warm() const { return warm_restart_count_ == get_restart_count(); }
  // Called on its executor. True once the latest prewarming has filled the memory, however long that took.
  [[nodiscard]] bool is_memory_filled() const { return is_memory_filled_; }

 private:
  // A tree to warm: all of it if `filter` is null, and otherwise what intersects the filter's ranges.
  struct Target {
    Subtree root;
    bool is_run = false;
    const HotTable* filter = nullptr;
  };

  // kIndex is the interior pages and the runs: few bytes that nearly every read needs.
  enum class Extent : uint8_t { kIndex, kAll };

  [[nodiscard]] uint64_t get_restart_count() const;
  [[nodiscard]] size_t get_budget_bytes() const;
  Task<> limit_read_requests();
  [[nodiscard]] bool awaits_disks() const;
  Task<> fill_memory_cache();
  Task<HotSet> read_hot_set();
  // These three return the bytes that they had to fetch. They stop at `budget_bytes` of pages, cached or not.
  Task<size_t> warm_hot_tables(std::span<const HotTable> tables, Extent extent, size_t budget_bytes);
  Task<size_t> warm_all_tables(Extent extent, size_t budget_bytes);
  Task<size_t> warm_subtrees(std::vector<Target> targets, Extent extent, size_t budget_bytes,
                             PageCache::Admission admission);
  Task<size_t> fetch_pages(std::vector<PageReference> pages, PageCache::Admission admission);
  [[nodiscard]] bool awaits_fill(const PageReference& page) const;
  Task<> fetch_range(PackRange range, PageCache::Admission admission, const TaskGroup& requests);

  Engine& engine_;
  ObjectStore& store_;
  PageFetcher& fetcher_;
  PageCache& cache_;
  const CacheTiers& tiers_;
  const DiskCache* disk_ = tiers_.get_disk();
  bool is_memory_filled_ = false;
  TimePoint fill_priority_end_time_ = kDistantPast;  // Until then, even a node without peers waits for its disk.
  std::atomic<uint64_t> warm_restart_count_ = UINT64_MAX;
  ConcurrencyLimit concurrency_;
  TimePoint read_limit_end_time_ = kDistantPast;
  size_t in_flight_bytes_ = 0;
  bool has_failed_request_ = false;
  bool is_store_unavailable_ = false;  // In the current pass.
};

}  // namespace fstore
