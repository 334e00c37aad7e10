#include "admin/transfer/export_output.h"

#include <absl/strings/numbers.h>
#include <poll.h>
#include <sys/param.h>

#include <cerrno>
#include <climits>
#include <filesystem>
#include <optional>
#include <random>

#include "admin/transfer/file.h"
#include "admin/transfer/record.h"

namespace fstore::transfer {
namespace {

namespace fs = std::filesystem;

constexpr mode_t kFileMode = 0666;

class FileOutput final : public ExportOutput {
 public:
  explicit FileOutput(fs::path path)
      : path_(std::move(path)),
        partial_path_(fmt::format("{}.{:08x}.partial", path_.string(), std::random_device()())) {}
  ~FileOutput() override { unlink(partial_path_.c_str()); }
  FileOutput(const FileOutput&) = delete;
  FileOutput& operator=(const FileOutput&) = delete;

  // The file has no name, so that a kill leaves nothing, except on a file system without O_TMPFILE, such as NFS.
  Status create_file() {
    FileDescriptor descriptor(open(path_.parent_path().c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, kFileMode));
    has_name_ = !descriptor.is_open();
    if (has_name_) {
      descriptor = FileDescriptor(open(partial_path_.c_str(), O_CREAT | O_EXCL | O_WRONLY | O_CLOEXEC, kFileMode));
    }
    file_ = File(std::move(descriptor), path_);
    if (file_.get_descriptor() < 0) return file_.make_errno_error("create");
    return {};
  }

  Status write_records(std::string_view records) override {
    FSTORE_RETURN_IF_ERROR(file_.write_bytes(records));
    // Starts the writeback, which the final sync would otherwise do all at once.
    sync_file_range(file_.get_descriptor(), size_, static_cast<off_t>(records.size()), SYNC_FILE_RANGE_WRITE);
    size_ += static_cast<off_t>(records.size());
    return {};
  }

  Status finish_output() override {
    std::error_code error;
    if (const fs::file_status replaced = fs::status(path_, error); fs::exists(replaced)) {
      fs::permissions(get_descriptor_path(), replaced.permissions(), error);
    }
    FSTORE_RETURN_IF_ERROR(file_.sync_data());
    const bool has_name = has_name_ || linkat(AT_FDCWD, get_descriptor_path().c_str(), AT_FDCWD, partial_path_.c_str(),
                                              AT_SYMLINK_FOLLOW) == 0;
    if (!has_name || rename(partial_path_.c_str(), path_.c_str()) != 0) return file_.make_errno_error("create");
    return File::open_file(path_.parent_path(), O_RDONLY | O_DIRECTORY).and_then(&File::sync_data);
  }

 private:
  [[nodiscard]] std::string get_descriptor_path() const {
    return fmt::format("/proc/self/fd/{}", file_.get_descriptor());
  }

  fs::path path_;
  std::string partial_path_;
  File file_;
  bool has_name_ = false;
  off_t size_ = 0;
};

// A regular file that the caller opened. A full disk, a kill or a power failure can truncate it at any offset, so its
// first bytes are written last.
class RedirectedOutput final : public ExportOutput {
 public:
  explicit RedirectedOutput(File file) : file_(std::move(file)) {}

  Status write_records(std::string_view records) override {
    if (first_bytes_.empty() && !records.empty()) {
      first_bytes_ = records.substr(0, kIncompleteExportMarker.size());
      records.remove_prefix(first_bytes_.size());
      FSTORE_RETURN_IF_ERROR(file_.write_bytes(kIncompleteExportMarker.substr(0, first_bytes_.size())));
      const off_t offset = lseek(file_.get_descriptor(), 0, SEEK_CUR);
      if (offset < 0) return file_.make_errno_error("seek in");
      start_offset_ = static_cast<uint64_t>(offset) - first_bytes_.size();
    }
    return file_.write_bytes(records);
  }

  Status finish_output() override {
    FSTORE_RETURN_IF_ERROR(file_.sync_data());
    // With O_APPEND, Linux ignores the offset of pwrite().
    const int flags = fcntl(file_.get_descriptor(), F_GETFL);
    if (fcntl(file_.get_descriptor(), F_SETFL, flags & ~O_APPEND) != 0) return file_.make_errno_error("seek in");
    const Status status = file_.write_at(start_offset_, first_bytes_);
    fcntl(file_.get_descriptor(), F_SETFL, flags);
    return status.and_then([&] { return file_.sync_data(); });
  }

 private:
  File file_;
  std::string first_bytes_;
  uint64_t start_offset_ = 0;
};

// Each write is short enough to be atomic in a pipe, and stops inside a record.
class StreamOutput final : public ExportOutput {
 public:
  StreamOutput(File file, const std::atomic<bool>& is_interrupted)
      : file_(std::move(file)), is_interrupted_(is_interrupted) {}

  Status write_records(std::string_view records) override {
    std::string_view rest = pending_.append(records);
    while (rest.size() > PIPE_BUF) {
      const size_t line_end = rest.rfind('\n', PIPE_BUF - 2);
      const size_t length = line_end != std::string_view::npos ? line_end + 2 : PIPE_BUF - kMaxEncodingBytes;
      FSTORE_RETURN_IF_ERROR(write_block(rest.substr(0, length)));
      rest.remove_prefix(length);
    }
    pending_.erase(0, pending_.size() - rest.size());
    return {};
  }

  Status finish_output() override { return write_block(pending_); }

 private:
  // A CSV record that stops before its last field is incomplete.
  static constexpr size_t kMaxEncodingBytes = 128;

  Status write_block(std::string_view bytes) {
    return file_.wait_for_events(POLLOUT, is_interrupted_).and_then([&] { return file_.write_bytes(bytes); });
  }

  File file_;
  const std::atomic<bool>& is_interrupted_;
  std::string pending_;
};

// A blocking open() of a FIFO without a reader would not notice `is_interrupted`.
Result<File> open_stream(const std::string& path, const std::atomic<bool>& is_interrupted) {
  for (; !is_interrupted; poll(nullptr, 0, kInterruptPollMs)) {
    std::error_code error;
    if (!fs::is_fifo(path, error)) return File::open_file(path, O_WRONLY);
    FileDescriptor descriptor(open(path.c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC));
    if (descriptor.is_open() && fcntl(descriptor.get(), F_SETFL, 0) == 0) return File(std::move(descriptor), path);
    if (errno != ENXIO) return File({}, path).make_errno_error("open");
  }
  return make_error(ErrorCode::kUnavailable, "interrupted");
}

// Returns the open descriptor that `path` names, as /dev/stdout does. Its file belongs to the caller, who may append to
// it.
std::optional<int> find_descriptor(fs::path path) {
  if (path.empty() || path == "-") return STDOUT_FILENO;
  std::error_code error;
  for (int link_count = 0; link_count < MAXSYMLINKS && fs::is_symlink(path, error); ++link_count) {
    const fs::path directory = fs::absolute(path, error).parent_path();
    int descriptor = 0;
    if (fs::equivalent(directory, "/proc/self/fd", error) && absl::SimpleAtoi(path.filename().string(), &descriptor))
      return descriptor;
    path = directory / fs::read_symlink(path, error);
  }
  return std::nullopt;
}

}  // namespace

Result<std::unique_ptr<ExportOutput>> ExportOutput::open_output(const std::string& path,
                                                                const std::atomic<bool>& is_interrupted) {
  if (const std::optional<int> descriptor = find_descriptor(path)) {
    File file(FileDescriptor(dup(*descriptor)), *descriptor == STDOUT_FILENO ? "standard output" : path);
    if (file.is_regular()) return std::make_unique<RedirectedOutput>(std::move(file));
    return std::make_unique<StreamOutput>(std::move(file), is_interrupted);
  }
  std::error_code error;
  if (const fs::file_status status = fs::status(path, error); fs::exists(status) && !fs::is_regular_file(status)) {
    return open_stream(path, is_interrupted).map([&](File file) -> std::unique_ptr<ExportOutput> {
      return std::make_unique<StreamOutput>(std::move(file), is_interrupted);
    });
  }
  const fs::path target = fs::weakly_canonical(fs::absolute(path), error);
  if (error) return make_error(ErrorCode::kInvalidArgument, "cannot create {}: {}", path, error.message());
  auto output = std::make_unique<FileOutput>(target);
  FSTORE_RETURN_IF_ERROR(output->create_file());
  return output;
}

}  // namespace fstore::transfer
