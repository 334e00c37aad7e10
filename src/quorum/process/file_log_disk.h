#pragma once

#include <filesystem>
#include <memory>

#include "quorum/member/log_disk.h"
#include "runtime/base/event_loop.h"

namespace fstore::quorum {

// The file `fstore-log` of a directory, with one thread for frames and one for everything else. It bypasses the page
// cache where the file system allows that. The caller's loop then submits a small frame itself, which saves three
// wakeups per commit. See journal/commit-latency.md.
class FileLogDisk final : public LogDisk {
 public:
  // Creates the directory and the file durably if they are missing. Fails if another process has the file open.
  static Result<std::unique_ptr<FileLogDisk>> open_directory(const std::filesystem::path& directory);
  ~FileLogDisk() override;

  // The other methods are then called on `loop`, which does not run during this call and the destructor.
  void attach_loop(EventLoop& loop);

  // Fails if a restart would not find what has been written, because the file was deleted, replaced or truncated.
  Future<Status> check_file();

  [[nodiscard]] uint64_t get_initial_bytes() const override { return initial_bytes_; }
  Future<Status> write_blocks(uint64_t offset, std::string bytes) override;
  Future<Status> zero_blocks(Extent extent) override;
  Future<Result<std::string>> read_blocks(Extent extent) override;

 private:
  class AsynchronousWriter;

  FileLogDisk(FileDescriptor file, FileDescriptor frame_file, std::string path, uint64_t initial_bytes);

  void start_blocking_write(uint64_t offset, std::string bytes, Promise<Status> promise);
  // Writes `bytes`, and zeros up to the end of `extent`.
  [[nodiscard]] Status write_and_sync(const FileDescriptor& file, Extent extent, std::string_view bytes) const;
  [[nodiscard]] Result<std::string> read_extent(Extent extent) const;
  [[nodiscard]] Status compare_file_with_path();

  const FileDescriptor file_;
  // The kernel reports a failed write-back once per open file, so the two threads must not share one.
  const FileDescriptor frame_file_;
  const std::string path_;
  const uint64_t initial_bytes_;
  uint64_t min_file_bytes_ = initial_bytes_;  // The last observed size. Used on `background_loop_`.
  EventLoop frame_loop_;
  EventLoop background_loop_;
  std::unique_ptr<AsynchronousWriter> asynchronous_writer_;  // May be null.
};

}  // namespace fstore::quorum
