#pragma once

#include <fcntl.h>

#include <atomic>
#include <span>
#include <string>

#include "runtime/base/file_descriptor.h"
#include "runtime/base/result.h"

namespace fstore::transfer {

inline constexpr int kInterruptPollMs = 100;

// Blocking I/O whose errors name the file.
class File {
 public:
  File() = default;
  File(FileDescriptor descriptor, std::string name) : descriptor_(std::move(descriptor)), name_(std::move(name)) {}

  static Result<File> open_file(const std::string& path, int flags, mode_t mode = 0600);
  // It has no name, so it disappears with the process.
  static Result<File> create_temporary(const std::string& directory);

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] bool is_regular() const;
  // 0 unless it is a regular file.
  [[nodiscard]] uint64_t get_size() const;

  // Waits for the poll() `events`. Fails once `is_interrupted` is set, which a blocked read or write would not notice.
  [[nodiscard]] Status wait_for_events(int16_t events, const std::atomic<bool>& is_interrupted) const;
  // Returns the byte count, which is 0 only at the end of the file.
  [[nodiscard]] Result<size_t> read_some(std::span<char> buffer) const;
  [[nodiscard]] Status write_bytes(std::string_view bytes) const;
  [[nodiscard]] Status read_at(uint64_t offset, std::span<char> buffer) const;
  [[nodiscard]] Status write_at(uint64_t offset, std::string_view bytes) const;
  [[nodiscard]] Status truncate_to(uint64_t size) const;
  [[nodiscard]] Status sync_data() const;

  // Describes errno.
  [[nodiscard]] tl::unexpected<Error> make_errno_error(std::string_view action) const;

 private:
  FileDescriptor descriptor_;
  std::string name_;
};

}  // namespace fstore::transfer
