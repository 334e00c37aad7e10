#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "quorum/member/disk_scanner.h"
#include "runtime/base/task_group.h"
#include "runtime/metrics/duration_histogram.h"

namespace fstore::quorum {

// The space of a log node's file. A frame is written only to blocks that were zeroed and synced before. Its sync then
// changes no metadata of the file system, and no free block holds a row.
//
// After a write has failed for another reason than space, the kernel no longer tells what is durable. So that operation
// never completes, and get_failure() becomes ready. The process then has to exit, which seals its generations.
class FrameFile {
 public:
  // The file grows on demand, up to `capacity_bytes`.
  FrameFile(LogDisk& disk, uint64_t capacity_bytes) : disk_(disk), capacity_bytes_(capacity_bytes) {}

  // The first call. The result has a `disk_id`, which is `new_disk_id` if the file had none.
  Task<Result<DiskContents>> open_file(uint64_t new_disk_id);

  // Returns nothing while the space is lacking. get_space_signal() is notified when there is more.
  std::optional<Extent> allocate_extent(uint64_t byte_count);
  Signal& get_space_signal() { return space_changed_; }
  // These two complete once the change is durable.
  Task<> write_extent(Extent extent, std::string blocks);
  Task<> erase_extents(std::vector<Extent> extents);
  Future<Result<std::string>> read_extent(Extent extent) { return disk_.read_blocks(extent); }

  [[nodiscard]] Future<Error> get_failure() const { return failure_.get_future(); }
  [[nodiscard]] uint64_t get_capacity_bytes() const { return std::max(capacity_bytes_, file_bytes_); }
  [[nodiscard]] uint64_t get_used_bytes() const { return file_bytes_ - free_bytes_; }
  // True while an allocation lacks space and the file cannot grow, or the file system has no space for a write.
  [[nodiscard]] bool is_full() const {
    return blocked_write_count_ > 0 || (requested_bytes_ > 0 && (!can_grow() || is_file_system_full_));
  }
  [[nodiscard]] const HistogramCounts& get_sync_durations() const { return sync_durations_; }

 private:
  [[nodiscard]] bool can_grow() const { return file_bytes_ + kBlockBytes <= capacity_bytes_; }
  [[nodiscard]] bool has_free_extent(uint64_t byte_count) const;
  void add_free_extent(Extent extent);
  Task<> grow_file();
  Task<> overwrite_blocks(absl::FunctionRef<Future<Status>()> start_write);
  Task<> stop_on_failure(Status status);

  LogDisk& disk_;
  const uint64_t capacity_bytes_;
  uint64_t file_bytes_ = 0;
  std::map<uint64_t, uint64_t> free_extents_;  // Byte counts by offset. None are adjacent.
  uint64_t free_bytes_ = 0;
  uint64_t requested_bytes_ = 0;  // The smallest allocation that has failed and still would, or 0.
  bool is_file_system_full_ = false;
  size_t blocked_write_count_ = 0;
  HistogramCounts sync_durations_;
  Promise<Error> failure_;
  Signal space_changed_;
  Signal space_needed_;
  TaskGroup tasks_;
};

}  // namespace fstore::quorum
