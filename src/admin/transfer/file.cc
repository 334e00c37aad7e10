#include "admin/transfer/file.h"

#include <poll.h>
#include <sys/stat.h>

#include <cerrno>

namespace fstore::transfer {

Result<File> File::open_file(const std::string& path, int flags, mode_t mode) {
  File file({}, path);
  file.descriptor_ = FileDescriptor(open(path.c_str(), flags | O_CLOEXEC, mode));
  if (!file.descriptor_.is_open()) return file.make_errno_error("open");
  return file;
}

Result<File> File::create_temporary(const std::string& directory) {
  std::string path = directory + "/fstore-XXXXXX";
  File file({}, "a temporary file in " + directory + " (--temp-dir)");
  file.descriptor_ = FileDescriptor(mkostemp(path.data(), O_CLOEXEC));
  if (!file.descriptor_.is_open() || unlink(path.c_str()) != 0) return file.make_errno_error("create");
  return file;
}

uint64_t File::get_size() const {
  struct stat status{};
  return fstat(get_descriptor(), &status) == 0 && S_ISREG(status.st_mode) ? static_cast<uint64_t>(status.st_size) : 0;
}

bool File::is_regular() const {
  struct stat status{};
  return fstat(get_descriptor(), &status) == 0 && S_ISREG(status.st_mode);
}

Status File::wait_for_events(int16_t events, const std::atomic<bool>& is_interrupted) const {
  for (pollfd request{get_descriptor(), events, 0}; !is_interrupted;) {
    // poll() ignores an invalid descriptor, which the caller's next operation reports.
    if (request.fd < 0 || poll(&request, 1, kInterruptPollMs) > 0) return {};
  }
  return make_error(ErrorCode::kUnavailable, "interrupted");
}

Result<size_t> File::read_some(std::span<char> buffer) const {
  const ssize_t count = read(get_descriptor(), buffer.data(), buffer.size());
  if (count < 0) return make_errno_error("read");
  return static_cast<size_t>(count);
}

Status File::write_bytes(std::string_view bytes) const {
  while (!bytes.empty()) {
    const ssize_t count = write(get_descriptor(), bytes.data(), bytes.size());
    if (count < 0) return make_errno_error("write");
    bytes.remove_prefix(static_cast<size_t>(count));
  }
  return {};
}

Status File::read_at(uint64_t offset, std::span<char> buffer) const {
  while (!buffer.empty()) {
    const ssize_t count = pread(get_descriptor(), buffer.data(), buffer.size(), static_cast<off_t>(offset));
    if (count < 0) return make_errno_error("read");
    if (count == 0) return make_error(ErrorCode::kCorrupt, "{} ends before offset {}", name_, offset);
    buffer = buffer.subspan(static_cast<size_t>(count));
    offset += static_cast<size_t>(count);
  }
  return {};
}

Status File::write_at(uint64_t offset, std::string_view bytes) const {
  while (!bytes.empty()) {
    const ssize_t count = pwrite(get_descriptor(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (count < 0) return make_errno_error("write");
    bytes.remove_prefix(static_cast<size_t>(count));
    offset += static_cast<size_t>(count);
  }
  return {};
}

Status File::truncate_to(uint64_t size) const {
  if (ftruncate(get_descriptor(), static_cast<off_t>(size)) != 0) return make_errno_error("truncate");
  return {};
}

Status File::sync_data() const {
  if (fdatasync(get_descriptor()) != 0) return make_errno_error("write");
  return {};
}

tl::unexpected<Error> File::make_errno_error(std::string_view action) const {
  return make_error(ErrorCode::kInvalidArgument, "cannot {} {}: {}", action, name_, describe_errno(errno));
}

}  // namespace fstore::transfer
