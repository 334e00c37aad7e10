#include "cache/disk/file_device.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <cerrno>
#include <csignal>
#include <cstring>

#include "cache/disk/extent_allocator.h"

namespace fstore {
namespace {

// Submitting a longer read would occupy a reader's thread with the page faults of its buffer.
constexpr size_t kMaxAsynchronousReadBytes = 256 * kKiB;
constexpr Duration kMaxWritePause = 1ms;
// A recursive deletion of the directory would fail if a file reappeared before its end.
constexpr Duration kRecreationDelay = 500ms;

tl::unexpected<Error> make_file_error(std::string_view operation, int error_number) {
  return make_error(ErrorCode::kUnavailable, "cannot {}: {}", operation, describe_errno(error_number));
}

Status create_cache_directory(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error) return make_file_error("create the directory " + directory.string(), error.value());
  return {};
}

bool is_deleted(const FileDescriptor& file) {
  struct stat status{};
  return fstat(file.get(), &status) == 0 && status.st_nlink == 0;
}

// Returns the size of the file, after truncating it to at most `max_size`.
Result<uint64_t> open_locked_file(const std::filesystem::path& path, uint64_t max_size, FileDescriptor& file) {
  const std::string name = path.filename();
  file = FileDescriptor(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK, S_IRUSR | S_IWUSR));
  struct stat status{};
  if (!file.is_open() || fstat(file.get(), &status) != 0) return make_file_error("open " + name, errno);
  if (!S_ISREG(status.st_mode)) return make_error(ErrorCode::kUnavailable, "{} is not a regular file", name);
  if (flock(file.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno == EWOULDBLOCK) return make_error(ErrorCode::kUnavailable, "{} is locked by another process", name);
    return make_file_error("lock " + name, errno);
  }
  // A read that updates the access time can wait for the file system's journal.
  fcntl(file.get(), F_SETFL, O_NOATIME);
  const auto size = static_cast<uint64_t>(status.st_size);
  if (size > max_size && ftruncate(file.get(), static_cast<off_t>(max_size)) != 0) {
    return make_file_error("truncate " + name, errno);
  }
  return std::min(size, max_size);
}

// Returns the alignment that reads need from then on, or nothing if the file remains buffered.
std::optional<size_t> enable_direct_io(const FileDescriptor& file) {
  size_t alignment = DiskDevice::kMaxAlignment;
  struct statx status{};
  if (statx(file.get(), "", AT_EMPTY_PATH, STATX_DIOALIGN, &status) == 0 && (status.stx_mask & STATX_DIOALIGN) != 0) {
    alignment = std::max(status.stx_dio_offset_align, status.stx_dio_mem_align);
  }
  if (alignment == 0 || alignment > DiskDevice::kMaxAlignment) return std::nullopt;
  if (fcntl(file.get(), F_SETFL, fcntl(file.get(), F_GETFL) | O_DIRECT) != 0) return std::nullopt;
  return alignment;
}

// Returns the byte count, which is short only at the end of the file, or a negated errno value.
int64_t read_bytes(const FileDescriptor& file, uint64_t offset, std::span<char> output, size_t chunk_bytes = SIZE_MAX) {
  for (size_t position = 0; position < output.size();) {
    const size_t length = std::min(chunk_bytes, output.size() - position);
    const ssize_t read_count = pread(file.get(), &output[position], length, static_cast<off_t>(offset + position));
    if (read_count < 0) return -errno;
    position += static_cast<size_t>(read_count);
    if (std::cmp_less(read_count, length)) return static_cast<int64_t>(position);
  }
  return std::ssize(output);
}

Status write_bytes(const FileDescriptor& file, uint64_t offset, std::string_view bytes, size_t chunk_bytes = SIZE_MAX) {
  while (!bytes.empty()) {
    const ssize_t written_count =
        pwrite(file.get(), bytes.data(), std::min(chunk_bytes, bytes.size()), static_cast<off_t>(offset));
    if (written_count <= 0) return make_file_error("write", written_count == 0 ? ENOSPC : errno);
    bytes.remove_prefix(static_cast<size_t>(written_count));
    offset += static_cast<size_t>(written_count);
  }
  return {};
}

// Exceeding RLIMIT_FSIZE must fail the write, not end the process.
void block_file_size_signal() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGXFSZ);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

}  // namespace

FileDevice::FileDevice(std::filesystem::path directory) : directory_(std::move(directory)) {
  for (EventLoop& thread : read_threads_) thread.start_thread("disk-read");
  write_thread_.post(block_file_size_signal);
  write_thread_.start_thread("disk-write");
}

FileDevice::~FileDevice() {
  write_thread_.stop();
  for (EventLoop& thread : read_threads_) thread.stop();
}

void FileDevice::attach_loop(EventLoop& loop, size_t depth) {
  Result<std::unique_ptr<AioQueue>> queue =
      AioQueue::create(loop, depth, [this](DiskRead& read) { start_blocking_read(read); });
  if (!queue) return spdlog::warn("the disk cache reads through threads, which is slower: {}", queue.error().message);
  queues_.emplace(&loop, std::move(*queue));
}

template <typename Operation>
auto FileDevice::run_on_write_thread(Operation operation) {
  Promise<decltype(operation())> promise;
  write_thread_.post([promise, operation = std::move(operation)]() mutable { promise.set_value(operation()); });
  return promise.get_future();
}

Future<Result<DiskDevice::Contents>> FileDevice::open_files(uint64_t max_data_bytes, uint64_t max_index_bytes) {
  return run_on_write_thread([=, this] { return open_files_blocking(max_data_bytes, max_index_bytes); });
}

Result<DiskDevice::Contents> FileDevice::open_files_blocking(uint64_t max_data_bytes, uint64_t max_index_bytes) {
  FSTORE_RETURN_IF_ERROR(create_cache_directory(directory_));
  FileDescriptor index_file;
  FileDescriptor data_file;
  const Result<uint64_t> index_bytes = open_locked_file(directory_ / kIndexFileName, max_index_bytes, index_file);
  FSTORE_RETURN_IF_ERROR(index_bytes);
  const Result<uint64_t> data_bytes = open_locked_file(directory_ / kDataFileName, max_data_bytes, data_file);
  FSTORE_RETURN_IF_ERROR(data_bytes);
  // The cache of version 0.1.0 would take the space of this one.
  for (const char* name : {"fstore-cache.blocks", "fstore-cache.index"}) unlink((directory_ / name).c_str());

  Contents contents{std::string(*index_bytes, '\0'), *data_bytes, kMaxAlignment};
  contents.index.resize(static_cast<size_t>(std::max<int64_t>(read_bytes(index_file, 0, contents.index), 0)));
  if (const std::optional<size_t> alignment = enable_direct_io(data_file)) {
    is_direct_ = true;
    contents.read_alignment = *alignment;
  } else {
    spdlog::warn("the disk cache reads through threads, which is slower: {} has no direct I/O", directory_.string());
    posix_fadvise(data_file.get(), 0, 0, POSIX_FADV_RANDOM);
  }
  limits_ = read_block_queue_limits(data_file.get());
  index_file_ = std::move(index_file);
  data_file_ = std::move(data_file);
  return contents;
}

Future<Result<bool>> FileDevice::recreate_deleted_files() {
  return run_on_write_thread([this]() -> Result<bool> {
    if (!is_deleted(index_file_) && !is_deleted(data_file_)) return false;
    deletion_time_ = std::min(deletion_time_, BootClock::now());
    if (BootClock::now() - deletion_time_ < kRecreationDelay) return false;
    FSTORE_RETURN_IF_ERROR(create_cache_directory(directory_));
    if (is_deleted(index_file_))
      FSTORE_RETURN_IF_ERROR(recreate_file(kIndexFileName, index_file_, /*is_direct=*/false));
    if (is_deleted(data_file_)) FSTORE_RETURN_IF_ERROR(recreate_file(kDataFileName, data_file_, is_direct_));
    deletion_time_ = kNoDeadline;
    return true;
  });
}

// Other threads use the descriptor meanwhile, so it keeps its number.
Status FileDevice::recreate_file(std::string_view name, const FileDescriptor& file, bool is_direct) const {
  FileDescriptor new_file;
  FSTORE_RETURN_IF_ERROR(open_locked_file(directory_ / name, /*max_size=*/0, new_file));
  if (is_direct) enable_direct_io(new_file);
  struct stat status{};
  if (fstat(file.get(), &status) != 0 || ftruncate(new_file.get(), status.st_size) != 0 ||
      dup3(new_file.get(), file.get(), O_CLOEXEC) < 0) {
    return make_file_error(fmt::format("recreate {}", name), errno);
  }
  // The deleted file's space is free only now. If this fails, each write allocates its own blocks or reports the error.
  std::ignore = fallocate(file.get(), 0, 0, status.st_size);
  return {};
}

// A write that extends the file or allocates blocks would keep the readers from the inode's lock.
Future<Status> FileDevice::grow_data(uint64_t old_byte_count, uint64_t new_byte_count) {
  return run_on_write_thread([=, this]() -> Status {
    const auto offset = static_cast<off_t>(old_byte_count);
    const auto size = static_cast<off_t>(new_byte_count);
    if (fallocate(data_file_.get(), 0, offset, size - offset) == 0) return {};
    if (errno == EOPNOTSUPP && ftruncate(data_file_.get(), size) == 0) return {};
    const int error_number = errno;
    std::ignore = ftruncate(data_file_.get(), offset);  // Returns the part that was allocated.
    return make_file_error(fmt::format("extend {} to {} bytes", kDataFileName, new_byte_count), error_number);
  });
}

Future<Status> FileDevice::reserve_index(uint64_t byte_count) {
  return run_on_write_thread([=, this]() -> Status {
    if (fallocate(index_file_.get(), FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(byte_count)) == 0 ||
        errno == EOPNOTSUPP)
      return {};
    const int error_number = errno;
    return make_file_error(fmt::format("allocate {} bytes for {}", byte_count, kIndexFileName), error_number);
  });
}

Future<Status> FileDevice::write_data(uint64_t offset, std::string_view bytes, SharedBytes owner) {
  return run_on_write_thread([=, this, owner = std::move(owner)] { return write_data_blocking(offset, bytes); });
}

// While there are readers, the device is theirs alone for at least as long as each write took. The pace of the writes
// thus follows the device's latency.
Status FileDevice::write_data_blocking(uint64_t offset, std::string_view bytes) {
  const size_t length = round_up(bytes.size(), kMaxAlignment);
  const AlignedBuffer buffer = allocate_aligned_buffer(kMaxAlignment, length);
  std::memcpy(buffer.get(), bytes.data(), bytes.size());
  std::memset(buffer.get() + bytes.size(), 0, length - bytes.size());
  const TimePoint start_time = BootClock::now();
  const Status status = write_bytes(data_file_, offset, {buffer.get(), length}, limits_.max_request_bytes);
  if (has_recent_read_.exchange(false, std::memory_order_relaxed)) {
    std::this_thread::sleep_for(std::min<Duration>(BootClock::now() - start_time, kMaxWritePause));
  }
  return status;
}

Future<Status> FileDevice::write_index(uint64_t offset, std::string bytes) {
  return run_on_write_thread([=, this, bytes = std::move(bytes)] { return write_bytes(index_file_, offset, bytes); });
}

Future<Status> FileDevice::sync_data() {
  return run_on_write_thread([this]() -> Status {
    if (fdatasync(data_file_.get()) == 0) return {};
    return make_file_error(fmt::format("synchronize {}", kDataFileName), errno);
  });
}

AioQueue* FileDevice::find_queue() const {
  const auto queue = queues_.find(&Executor::get_current());
  return queue != queues_.end() ? queue->second.get() : nullptr;
}

size_t FileDevice::get_max_read_depth() const {
  const AioQueue* queue = find_queue();
  if (queue == nullptr) return read_threads_.size();
  // A quarter of the kernel's queue is left to this device's threads, which have one request each, and to others.
  return std::clamp<size_t>(limits_.request_count * 3 / 4 / queues_.size(), 1, queue->get_depth());
}

void FileDevice::start_read(DiskRead& read) {
  if (!has_recent_read_.load(std::memory_order_relaxed)) has_recent_read_.store(true, std::memory_order_relaxed);
  const bool is_one_request = read.buffer.size() <= std::min(kMaxAsynchronousReadBytes, limits_.max_request_bytes);
  AioQueue* queue = is_direct_ && is_one_request ? find_queue() : nullptr;
  queue != nullptr ? queue->start_read(data_file_.get(), read) : start_blocking_read(read);
}

void FileDevice::start_blocking_read(DiskRead& read) {
  read_threads_[blocking_read_count_++ % read_threads_.size()].post([this, &read, &executor = Executor::get_current()] {
    const int64_t result = read_bytes(data_file_, read.offset, read.buffer, limits_.max_request_bytes);
    executor.post([&read, result] { read.finish_read(result); });
  });
}

}  // namespace fstore
