#pragma once

#include <filesystem>
#include <memory>

#include "quorum/member/log_disk.h"
#include "runtime/base/event_loop.h"

namespace fstore::quorum {

// The file `fstore-log` of a directory, with one thread for frames and one for everything else. It bypasses the page
// cache where the file system allows that.
class FileLogDisk final : public LogDisk {
 public:
  // Creates the directory and the file durably if they are missing. Fails if another process has the file open.
  static Result<std::unique_ptr<FileLogDisk>> open_directory(const std::filesystem::path& directory);
  ~FileLogDisk() override;

  [[nodiscard]] uint64_t get_initial_bytes() const override { return initial_bytes_; }
  Future<Status> write_blocks(uint64_t offset, std::string bytes) override;
  Future<Status> zero_blocks(Extent extent) override;
  Future<Result<std::string>> read_blocks(Extent extent) override;

 private:
  FileLogDisk(FileDescriptor file, FileDescriptor frame_file, std::string path, uint64_t initial_bytes);

  // Writes `bytes`, and zeros up to the end of `extent`.
  [[nodiscard]] Status write_and_sync(const FileDescriptor& file, Extent extent, std::string_view bytes) const;
  [[nodiscard]] Result<std::string> read_extent(Extent extent) const;

  const FileDescriptor file_;
  // The kernel reports a failed write-back once per open file, so the two threads must not share one.
  const FileDescriptor frame_file_;
  const std::string path_;
  const uint64_t initial_bytes_;
  EventLoop frame_loop_;
  EventLoop background_loop_;
};

}  // namespace fstore::quorum
