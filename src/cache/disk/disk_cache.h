#pragma once

#include <array>
#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <mutex>
#include <optional>
#include <thread>

#include "cache/disk/block_writer.h"
#include "cache/memory/secondary_cache.h"
#include "runtime/base/event_loop.h"

namespace fstore {

struct DiskCacheOptions {
  static constexpr size_t kMinCapacityBytes = 4 * kMiB;

  std::filesystem::path directory;
  size_t capacity_bytes = 8 * kGiB;  // Of both files. At least kMinCapacityBytes.
  // The sustained limit. The cache may write its capacity at full speed first, and saves up to that much again.
  size_t write_bytes_per_second = 32 * kMiB;
};

// Pages on a local disk. It needs no fsync and no invalidation: each read is verified against the checksum in the
// page's reference, so a torn, corrupt, old or foreign file yields misses. Every system call that can block runs on the
// cache's own threads, behind bounded queues, so a disk that is slow, full or gone blocks nobody.
class DiskCache final : public SecondaryCache {
 public:
  // Starts the threads, which open the directory and retry until they can.
  explicit DiskCache(DiskCacheOptions options);
  // Drops the queued reads and writes.
  ~DiskCache() override;

  [[nodiscard]] bool is_loading() const override { return is_loading_; }
  [[nodiscard]] bool contains_page(const PageKey& key) const override;
  PagePointer try_read_page(const PageReference& reference) override;
  Future<std::vector<PagePointer>> read_pages(std::vector<PageReference> references, Priority priority) override;
  bool offer_page(const PagePointer& page, Urgency urgency) override;
  void erase_page(const PageKey& key) override { index_.erase_page(hash_value(key)); }
  [[nodiscard]] SecondaryCacheStatistics get_statistics() const override;

 private:
  struct ReadThread {
    EventLoop loop;
    std::atomic<size_t> request_count = 0;                    // Queued or running.
    std::atomic<Duration> mean_request_time{};                // A moving average.
    std::atomic<TimePoint> request_start_time = kNoDeadline;  // Of the running request.

    [[nodiscard]] Duration estimate_wait_time(TimePoint now) const;
  };

  std::vector<PagePointer> read_pages_blocking(std::span<const PageReference> references);
  PagePointer read_page_blocking(const PageReference& reference);
  void run_writer(const std::stop_token& stop);
  void write_offered_pages(BlockWriter& writer, const std::stop_token& stop);
  std::vector<PagePointer> take_offered_pages(const std::stop_token& stop);
  void pause_writer(Duration duration, const std::stop_token& stop);
  void report_error(const Error& error);

  const DiskCacheOptions options_;
  const size_t block_count_;
  mutable DiskIndex index_;
  std::unique_ptr<const CacheFiles> files_;  // Set before is_open_, and before the index has an entry.
  std::atomic<bool> is_open_ = false;
  std::atomic<bool> is_loading_ = true;
  std::atomic<uint64_t> hit_count_ = 0;
  std::atomic<uint64_t> written_bytes_ = 0;
  std::atomic<uint64_t> error_count_ = 0;
  std::atomic<TimePoint> last_warning_time_ = kDistantPast;

  std::mutex mutex_;
  std::condition_variable_any offered_;
  std::vector<PagePointer> offered_pages_;  // Guarded by mutex_, like the next one.
  size_t offered_bytes_ = 0;

  std::array<ReadThread, 8> client_read_threads_;
  std::array<ReadThread, 2> background_read_threads_;
  std::jthread writer_thread_;
};

}  // namespace fstore
