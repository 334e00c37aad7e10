#include "quorum/process/file_log_disk.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <array>
#include <cerrno>

#include "cache/disk/aio_queue.h"

namespace fstore::quorum {
namespace {

constexpr std::string_view kFileName = "fstore-log";
constexpr size_t kTransferBytes = kMiB;
// Copying a larger frame would delay the loop's replies to probes by more than a handover costs.
constexpr size_t kMaxAsynchronousBytes = 256 * kKiB;

// Direct I/O needs aligned memory.
char* get_thread_buffer() {
  struct alignas(kBlockBytes) Buffer {
    std::array<char, kTransferBytes> bytes;
  };
  thread_local auto buffer = std::make_unique<Buffer>();
  return buffer->bytes.data();
}

tl::unexpected<Error> make_file_error(std::string_view action, const std::string& path) {
  const bool is_full = errno == ENOSPC || errno == EDQUOT || errno == EFBIG;
  return make_error(is_full ? ErrorCode::kStoreFull : ErrorCode::kUnavailable, "cannot {} {}: {}", action, path,
                    describe_errno(errno));
}

// An earlier process may have created any of the entries without syncing it, so this is done at every start.
Status sync_directories(std::filesystem::path directory) {
  for (bool is_required = true;; directory = directory.parent_path(), is_required = false) {
    const FileDescriptor descriptor(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    // An ancestor may be unreadable, or on a read-only file system.
    if ((!descriptor.is_open() || fsync(descriptor.get()) != 0) && (is_required || errno == EIO)) {
      return make_file_error("sync", directory);
    }
    if (directory == directory.root_path()) return {};
  }
}

}  // namespace

// Writes and syncs one frame at a time through Linux AIO. If the kernel refuses or fails either step, the frame's
// thread repeats both, which is safe because a direct write leaves no state in the page cache.
class FileLogDisk::AsynchronousWriter final : private DiskRead {
 public:
  explicit AsynchronousWriter(FileLogDisk& disk) : disk_(disk) {}

  Status create_queue(EventLoop& loop) {
    const auto repeat_write = [this](DiskRead& /*transfer*/) {
      disk_.start_blocking_write(offset, {memory_.get(), byte_count_}, take_promise());
    };
    return AioQueue::create(loop, 1, repeat_write).map([this](std::unique_ptr<AioQueue> queue) {
      queue_ = std::move(queue);
    });
  }

  [[nodiscard]] bool is_idle() const { return !promise_; }
  void start_write(uint64_t file_offset, std::string_view bytes, Promise<Status> promise) {
    promise_ = std::move(promise);
    byte_count_ = bytes.copy(memory_.get(), bytes.size());
    offset = file_offset;
    buffer = {memory_.get(), byte_count_};
    queue_->start_write(disk_.frame_file_.get(), *this);
  }

 private:
  void finish_read(int64_t /*result*/) override {
    if (buffer.empty()) return take_promise().set_value({});
    buffer = {};
    queue_->start_sync(disk_.frame_file_.get(), *this);
  }
  Promise<Status> take_promise() {
    FSTORE_CHECK(promise_);
    Promise<Status> promise = std::move(*promise_);
    promise_.reset();
    return promise;
  }

  FileLogDisk& disk_;
  const AlignedBuffer memory_ = allocate_aligned_buffer(kBlockBytes, kMaxAsynchronousBytes);
  size_t byte_count_ = 0;
  std::optional<Promise<Status>> promise_;
  std::unique_ptr<AioQueue> queue_;
};

Result<std::unique_ptr<FileLogDisk>> FileLogDisk::open_directory(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  const std::filesystem::path resolved = error ? directory : std::filesystem::canonical(directory, error);
  if (error) return make_error(ErrorCode::kUnavailable, "cannot create {}: {}", directory.string(), error.message());
  const std::string path = resolved / kFileName;
  FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file.is_open()) return make_file_error("open", path);
  if (flock(file.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno == EWOULDBLOCK) return make_error(ErrorCode::kUnavailable, "another log node uses {}", path);
    return make_file_error("lock", path);
  }
  struct stat attributes{};
  if (fstat(file.get(), &attributes) != 0 || fsync(file.get()) != 0) return make_file_error("sync", path);
  FSTORE_RETURN_IF_ERROR(sync_directories(resolved));
  FileDescriptor frame_file(open(path.c_str(), O_RDWR | O_CLOEXEC));
  if (!frame_file.is_open()) return make_file_error("open", path);
  for (const int descriptor : {file.get(), frame_file.get()}) (void)fcntl(descriptor, F_SETFL, O_DIRECT);
  const uint64_t initial_bytes = static_cast<uint64_t>(attributes.st_size) / kBlockBytes * kBlockBytes;
  return std::unique_ptr<FileLogDisk>(new FileLogDisk(std::move(file), std::move(frame_file), path, initial_bytes));
}

FileLogDisk::FileLogDisk(FileDescriptor file, FileDescriptor frame_file, std::string path, uint64_t initial_bytes)
    : file_(std::move(file)),
      frame_file_(std::move(frame_file)),
      path_(std::move(path)),
      initial_bytes_(initial_bytes) {
  frame_loop_.start_thread("log-sync");
  background_loop_.start_thread("log-erase");
}

FileLogDisk::~FileLogDisk() {
  frame_loop_.stop();
  background_loop_.stop();
}

void FileLogDisk::attach_loop(EventLoop& loop) {
  if ((fcntl(frame_file_.get(), F_GETFL) & O_DIRECT) == 0) return;
  auto writer = std::make_unique<AsynchronousWriter>(*this);
  const Status status = writer->create_queue(loop);
  if (!status) return spdlog::warn("the log is written through a thread, which is slower: {}", status.error().message);
  asynchronous_writer_ = std::move(writer);
}

Future<Status> FileLogDisk::write_blocks(uint64_t offset, std::string bytes) {
  const Promise<Status> promise;
  if (asynchronous_writer_ && asynchronous_writer_->is_idle() && bytes.size() <= kMaxAsynchronousBytes) {
    asynchronous_writer_->start_write(offset, bytes, promise);
  } else {
    start_blocking_write(offset, std::move(bytes), promise);
  }
  return promise.get_future();
}

void FileLogDisk::start_blocking_write(uint64_t offset, std::string bytes, Promise<Status> promise) {
  frame_loop_.post([this, promise = std::move(promise), offset, bytes = std::move(bytes)]() mutable {
    promise.set_value(write_and_sync(frame_file_, {offset, bytes.size()}, bytes));
  });
}

Future<Status> FileLogDisk::zero_blocks(Extent extent) {
  Promise<Status> promise;
  background_loop_.post([this, promise, extent]() mutable {
    // Extending the file would hide a truncation.
    const Status status = compare_file_with_path().and_then([&] { return write_and_sync(file_, extent, ""); });
    promise.set_value(status.and_then([&] { return compare_file_with_path(); }));
  });
  return promise.get_future();
}

Future<Status> FileLogDisk::check_file() {
  Promise<Status> promise;
  background_loop_.post([this, promise]() mutable { promise.set_value(compare_file_with_path()); });
  return promise.get_future();
}

Status FileLogDisk::compare_file_with_path() {
  struct stat opened{};
  struct stat named{};
  if (fstat(file_.get(), &opened) != 0) return make_file_error("inspect", path_);
  if (stat(path_.c_str(), &named) != 0) {
    if (errno != ENOENT && errno != ENOTDIR) return make_file_error("inspect", path_);
    return make_error(ErrorCode::kCorrupt, "{} has been deleted", path_);
  }
  if (named.st_dev != opened.st_dev || named.st_ino != opened.st_ino) {
    return make_error(ErrorCode::kCorrupt, "{} has been replaced", path_);
  }
  if (std::cmp_less(opened.st_size, min_file_bytes_))
    return make_error(ErrorCode::kCorrupt, "{} has been truncated", path_);
  min_file_bytes_ = opened.st_size;
  return {};
}

Future<Result<std::string>> FileLogDisk::read_blocks(Extent extent) {
  Promise<Result<std::string>> promise;
  background_loop_.post([this, promise, extent]() mutable { promise.set_value(read_extent(extent)); });
  return promise.get_future();
}

Status FileLogDisk::write_and_sync(const FileDescriptor& file, Extent extent, std::string_view bytes) const {
  char* buffer = get_thread_buffer();
  for (uint64_t written_bytes = 0; written_bytes < extent.byte_count;) {
    const size_t byte_count = std::min<uint64_t>(kTransferBytes, extent.byte_count - written_bytes);
    const size_t copied_bytes = bytes.copy(buffer, byte_count, std::min<uint64_t>(written_bytes, bytes.size()));
    std::fill(buffer + copied_bytes, buffer + byte_count, '\0');
    const ssize_t result = pwrite(file.get(), buffer, byte_count, static_cast<off_t>(extent.offset + written_bytes));
    if (result < 0 && errno != EINTR) return make_file_error("write", path_);
    written_bytes += std::max<ssize_t>(result, 0);
  }
  if (fdatasync(file.get()) != 0) return make_file_error("sync", path_);
  return {};
}

Result<std::string> FileLogDisk::read_extent(Extent extent) const {
  char* buffer = get_thread_buffer();
  std::string bytes;
  bytes.reserve(extent.byte_count);
  while (bytes.size() < extent.byte_count) {
    const size_t byte_count = std::min<uint64_t>(kTransferBytes, extent.byte_count - bytes.size());
    const ssize_t result = pread(file_.get(), buffer, byte_count, static_cast<off_t>(extent.offset + bytes.size()));
    if (result < 0 && errno != EINTR) return make_file_error("read", path_);
    if (result == 0) return make_error(ErrorCode::kCorrupt, "{} has been truncated", path_);
    bytes.append(buffer, std::max<ssize_t>(result, 0));
  }
  return bytes;
}

}  // namespace fstore::quorum
