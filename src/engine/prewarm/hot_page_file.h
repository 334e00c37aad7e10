#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_set.hpp>
#include <vector>

#include "cache/disk/disk_device.h"
#include "cache/memory/page_cache.h"
#include "runtime/base/task_group.h"

namespace fstore {

struct HotPageOptions {
  // The result is 0 for a small disk cache.
  static uint64_t choose_capacity(size_t memory_bytes, uint64_t disk_cache_bytes);

  uint64_t capacity_bytes = 0;
  size_t chunk_bytes = 256 * kKiB;
};

// A ring of chunks on the local disk, with pages in the memory cache's own encoding. A starting node reads it
// sequentially while it waits for the catalog and the log. Pages are immutable and keyed by their checksums, so an
// outdated chunk costs only memory. A hot page is appended again soon after it is overwritten, so the hottest pages
// stay near the start. Used on one executor. See journal/restart-under-load.md.
class HotPageFile {
 public:
  // `helper` is idle during a start, and shares the loading.
  HotPageFile(DiskDevice& device, const HotPageOptions& options, PageCache& cache, Executor& helper);

  // Opens the file, and inserts its pages into the cache. The other methods need a success.
  Task<Status> load_pages();
  // Thread-safe. False while the disk delivers nothing.
  [[nodiscard]] bool is_loading(TimePoint now) const { return now < load_deadline_.load(); }

  [[nodiscard]] bool contains_page(const PageKey& key) const { return page_hashes_.contains(hash_value(key)); }
  [[nodiscard]] bool is_full() const { return next_sequence_ >= chunk_pages_.size(); }
  // These three do not overlap. A page is written once its chunk is full, and displaces the oldest ones.
  Task<Status> append_page(PagePointer page);
  Task<Status> erase_pages();
  // Starts an empty file if the open one was deleted. Checks that at most once a second.
  Task<> recreate_deleted_file();

 private:
  void clear_pages();
  Task<> load_chunks_concurrently(Promise<Status> promise);
  Task<> load_chunks();
  void restore_chunk(size_t index, std::string_view bytes);
  Task<Status> write_chunk(std::vector<PagePointer> pages);

  DiskDevice& device_;
  const size_t chunk_bytes_;
  PageCache& cache_;
  Executor& helper_;
  uint64_t file_bytes_ = 0;
  TimePoint next_deletion_check_time_ = kDistantPast;
  // For each chunk, the hashes of its pages' keys. While loading, an element belongs to the executor that reads it.
  std::vector<std::vector<size_t>> chunk_pages_;
  std::vector<uint64_t> loaded_end_sequences_;
  std::atomic<size_t> next_loaded_index_ = 0;
  std::atomic<TimePoint> load_deadline_ = kDistantPast;
  boost::unordered_flat_set<size_t> page_hashes_;  // Of all chunks and the pending pages.
  uint64_t next_sequence_ = 0;
  std::vector<PagePointer> pending_pages_;
  size_t pending_bytes_ = 0;
  TaskGroup helper_tasks_;
};

}  // namespace fstore
