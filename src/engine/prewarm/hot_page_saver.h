#pragma once

#include "engine/prewarm/hot_page_file.h"
#include "engine/prewarm/index_loader.h"

namespace fstore {

// Loads a HotPageFile, and then keeps it current: it follows the sampled keys through the pages in memory, loads the
// interior pages of their tables, and appends those that the file lacks. Its work per second is fixed, whatever the
// sizes of the memory and the database.
class HotPageSaver {
 public:
  HotPageSaver(Engine& engine, PageFetcher& fetcher, DiskDevice& device, const HotPageOptions& options,
               Executor& helper)
      : engine_(engine),
        cache_(fetcher.get_cache()),
        file_(device, options, cache_, helper),
        max_index_bytes_(options.capacity_bytes / 4 * 3),
        index_loader_(engine, fetcher) {}

  Task<> run();
  // Thread-safe.
  [[nodiscard]] bool is_loading(TimePoint now) const { return file_.is_loading(now); }
  // Afterwards the file holds only pages of the checkpoint that is installed at the call, or of later ones.
  Future<Status> erase_pages() { return erasures_.emplace_back().get_future(); }

 private:
  Task<Status> save_next_keys();
  Task<Status> save_next_index_pages();
  void collect_path(const Tree& tree, const HashedKey& key, std::vector<PagePointer>& pages);
  [[nodiscard]] bool is_stable(PackId pack) const;

  Engine& engine_;
  PageCache& cache_;
  HotPageFile file_;
  const size_t max_index_bytes_;  // With more, each pass would overwrite its own pages in the file.
  IndexLoader index_loader_;
  IndexLoader::ReadCounts read_counts_;  // Of the keys that were followed since the last pass began.
  TimePoint next_index_pass_time_ = kDistantPast;
  std::vector<Promise<Status>> erasures_;
  size_t slot_index_ = 0;
  uint64_t visited_sample_count_ = 0;
  // The newest pack seen so far, at the start of the current period, and at the start of the previous one.
  PackId newest_pack_ = 0;
  PackId period_pack_ = 0;
  PackId stable_pack_ = 0;
  TimePoint period_end_time_ = kDistantPast;
};

}  // namespace fstore
