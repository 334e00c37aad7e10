#pragma once

#include <atomic>
#include <span>

#include "cache/disk/cache_tiers.h"
#include "cache/fetch/page_fetcher.h"
#include "engine/core/engine.h"
#include "engine/prewarm/hot_page_saver.h"
#include "engine/prewarm/hot_set.h"
#include "storage/object_store/concurrency_limit.h"

namespace fstore {

// Fills the memory cache after the node has loaded a checkpoint: with everything that fits if the database is small,
// and otherwise with the search paths of the saved hot set, and then the interior pages of its tables. Failures only
// leave pages cold.
//
// It descends all trees level by level, so that the pages of many tables share a few large reads of each pack.
class Prewarmer {
 public:
  Prewarmer(Engine& engine, ObjectStore& store, PageFetcher& fetcher, const CacheTiers& tiers, std::string hot_set_key);

  // Prewarms after each restart from a checkpoint, including the first. `hot_pages` may be null.
  Task<> run(const HotPageSaver* hot_pages);
  // Thread-safe. True once the latest prewarming has finished, the node's disk is filled, and its peers either cover
  // the rest or have stopped filling.
  [[nodiscard]] bool is_warm() const { return warm_restart_count_ == get_restart_count(); }
  // Thread-safe. From 0 to 1, which means that the latest prewarming has filled the memory, however long that took.
  [[nodiscard]] double get_progress() const { return progress_; }
  [[nodiscard]] bool is_memory_filled() const { return progress_ >= 1; }
  [[nodiscard]] const std::string& get_hot_set_key() const { return hot_set_key_; }

 private:
  struct Target {
    Subtree subtree;
    bool is_run = false;
    std::span<const SampledKey> keys;  // Those of the subtree.
  };

  enum class Extent : uint8_t {
    kSampled,  // The search paths of the targets' keys.
    kIndex,    // The interior pages and the runs: few bytes that nearly every read needs.
    kAll,
  };

  struct Pass {
    size_t budget_bytes;  // What remains for pages, cached or not.
    size_t fetched_bytes = 0;
    // The lowest interior pages whose unsampled leaves are likely to be read too, and would then need the store.
    std::vector<Target> dense_parents;
  };

  [[nodiscard]] uint64_t get_restart_count() const;
  [[nodiscard]] size_t get_budget_bytes() const;
  Task<> limit_read_requests();
  [[nodiscard]] bool awaits_disks() const;
  Task<> fill_memory_cache(const HotPageSaver* hot_pages);
  Task<> load_index(const HotSet& hot_set);
  Task<> load_index_pages(IndexLoader& loader);
  Task<> warm_sampled_keys(const HotSet& hot_set, Pass& pass);
  Task<std::vector<Target>> list_all_trees();
  Task<> warm_subtrees(std::vector<Target> targets, Extent extent, Pass& pass);
  Task<size_t> fetch_pages(std::vector<PageReference> pages, PageCache::Admission admission);
  [[nodiscard]] bool awaits_fill(const PageReference& page) const;
  Task<> fetch_range(PackRange range, PageCache::Admission admission, const TaskGroup& requests);

  Engine& engine_;
  ObjectStore& store_;
  PageFetcher& fetcher_;
  PageCache& cache_;
  const CacheTiers& tiers_;
  const std::string hot_set_key_;
  const DiskCache* disk_ = tiers_.get_disk();
  std::atomic<double> progress_ = 0;
  size_t expected_bytes_ = 0;                        // Those that a small database takes in memory; 0 for a large one.
  TimePoint fill_priority_end_time_ = kDistantPast;  // Until then, even a node without peers waits for its disk.
  std::atomic<uint64_t> warm_restart_count_ = UINT64_MAX;
  ConcurrencyLimit concurrency_;
  TimePoint read_limit_end_time_ = kDistantPast;
  size_t in_flight_bytes_ = 0;
  bool has_failed_request_ = false;
  bool is_store_unavailable_ = false;  // In the current pass.
};

}  // namespace fstore
