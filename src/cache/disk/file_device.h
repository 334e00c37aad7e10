#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <filesystem>

#include "cache/disk/aio_queue.h"
#include "cache/disk/block_queue_limits.h"

namespace fstore {

// The disk cache's two files. The data file bypasses the kernel's page cache where the file system allows that. Every
// system call that can block runs on the device's own threads, so a disk that is slow, full or gone blocks nobody.
class FileDevice final : public DiskDevice {
 public:
  static constexpr std::string_view kDataFileName = "fstore-cache.packs";
  static constexpr std::string_view kIndexFileName = "fstore-cache.directory";

  explicit FileDevice(std::filesystem::path directory);
  // Called after the attached loops have stopped. Drops the queued operations.
  ~FileDevice() override;

  // Lets `loop`, which is not running yet, have up to `depth` asynchronous reads. Other executors' reads use threads,
  // as all do where the kernel refuses AIO.
  void attach_loop(EventLoop& loop, size_t depth);

  Future<Result<Contents>> open_files(uint64_t max_data_bytes, uint64_t max_index_bytes) override;
  Future<Result<bool>> recreate_deleted_files() override;
  Future<Status> grow_data(uint64_t old_byte_count, uint64_t new_byte_count) override;
  Future<Status> reserve_index(uint64_t byte_count) override;
  Future<Status> write_data(uint64_t offset, std::string_view bytes, SharedBytes owner) override;
  Future<Status> write_index(uint64_t offset, std::string bytes) override;
  Future<Status> sync_data() override;
  [[nodiscard]] size_t get_max_read_depth() const override;
  void start_read(DiskRead& read) override;

 private:
  template <typename Operation>
  auto run_on_write_thread(Operation operation);
  Result<Contents> open_files_blocking(uint64_t max_data_bytes, uint64_t max_index_bytes);
  [[nodiscard]] Status recreate_file(std::string_view name, const FileDescriptor& file, bool is_direct) const;
  Status write_data_blocking(uint64_t offset, std::string_view bytes);
  // Of the calling executor, or null.
  [[nodiscard]] AioQueue* find_queue() const;
  void start_blocking_read(DiskRead& read);

  const std::filesystem::path directory_;
  FileDescriptor data_file_;
  FileDescriptor index_file_;
  bool is_direct_ = false;
  TimePoint deletion_time_ = kNoDeadline;  // When a file was first found deleted. Used on the write thread.
  BlockQueueLimits limits_;
  boost::unordered_flat_map<const Executor*, std::unique_ptr<AioQueue>> queues_;
  std::atomic<bool> has_recent_read_ = false;  // Since the last write started.
  std::atomic<size_t> blocking_read_count_ = 0;
  std::array<EventLoop, 8> read_threads_;
  EventLoop write_thread_;
};

}  // namespace fstore
