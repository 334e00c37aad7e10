#include "cache/disk/cache_files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <cerrno>

namespace fstore {
namespace {

tl::unexpected<Error> make_file_error(std::string_view operation, int error_number) {
  const bool is_full = error_number == ENOSPC || error_number == EDQUOT || error_number == EFBIG;
  return make_error(is_full ? ErrorCode::kPreconditionFailed : ErrorCode::kUnavailable, "cannot {}: {}", operation,
                    describe_errno(error_number));
}

// Returns the size of the file, after truncating it to at most `max_size`.
Result<size_t> open_locked_file(const std::filesystem::path& path, size_t max_size, FileDescriptor& file) {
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
  const auto size = static_cast<size_t>(status.st_size);
  if (size > max_size && ftruncate(file.get(), static_cast<off_t>(max_size)) != 0) {
    return make_file_error("truncate " + name, errno);
  }
  return std::min(size, max_size);
}

Status write_bytes(const FileDescriptor& file, size_t offset, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t written_count = pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (written_count <= 0) return make_file_error("write", written_count == 0 ? ENOSPC : errno);
    bytes.remove_prefix(static_cast<size_t>(written_count));
    offset += static_cast<size_t>(written_count);
  }
  return {};
}

off_t get_file_offset(DiskLocation location) {
  return static_cast<off_t>(size_t{location.block_index} * kDiskBlockBytes + location.offset);
}

// Uses cachestat(2), for which Debian 12 has no declarations.
bool is_range_resident(const FileDescriptor& file, uint64_t offset, uint64_t length) {
  constexpr long kCachestatNumber = 451;  // On every architecture but Alpha and MIPS.
  static const auto kKernelPageBytes = static_cast<uint64_t>(sysconf(_SC_PAGESIZE));
  const std::array<uint64_t, 2> range{offset, length};
  std::array<uint64_t, 5> page_counts{};  // The first is the number of cached pages.
  return syscall(kCachestatNumber, file.get(), range.data(), page_counts.data(), 0) == 0 &&
         page_counts[0] > (offset + length - 1) / kKernelPageBytes - offset / kKernelPageBytes;
}

}  // namespace

bool BlockDirectory::is_valid() const {
  size_t byte_count = 0;
  for (const Entry& entry : entries) byte_count += entry.length;
  return byte_count < kDiskBlockBytes;
}

Result<CacheFiles> CacheFiles::open_files(const std::filesystem::path& directory, size_t block_count) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error) return make_file_error("create the directory", error.value());

  CacheFiles files;
  const Result<size_t> directory_bytes =
      open_locked_file(directory / kDirectoryFileName, block_count * BlockDirectory::kSlotBytes, files.directories_);
  FSTORE_RETURN_IF_ERROR(directory_bytes);
  FSTORE_RETURN_IF_ERROR(open_locked_file(directory / kBlockFileName, block_count * kDiskBlockBytes, files.blocks_));
  files.initial_block_count_ = (*directory_bytes + BlockDirectory::kSlotBytes - 1) / BlockDirectory::kSlotBytes;
  posix_fadvise(files.blocks_.get(), 0, 0, POSIX_FADV_RANDOM);
  return files;
}

// A slot holds the length of the encoded directory, then the directory.
BlockDirectory CacheFiles::read_directory(size_t block_index) const {
  std::array<char, BlockDirectory::kSlotBytes> slot{};
  if (pread(directories_.get(), slot.data(), slot.size(), static_cast<off_t>(block_index * slot.size())) < 0) return {};
  const std::string_view bytes(slot.data(), slot.size());
  return decode_object<BlockDirectory>(bytes.substr(sizeof(uint32_t), load_fixed<uint32_t>(slot.data())))
      .value_or(BlockDirectory());
}

Status CacheFiles::write_directory(size_t block_index, const BlockDirectory& directory) const {
  const std::string object = encode_object(directory);
  std::string slot;
  append_fixed(slot, static_cast<uint32_t>(object.size()));
  slot += object;
  FSTORE_CHECK(slot.size() <= BlockDirectory::kSlotBytes);
  return write_bytes(directories_, block_index * BlockDirectory::kSlotBytes, slot);
}

Status CacheFiles::read_page(DiskLocation location, std::span<char> output) const {
  const ssize_t read_count = pread(blocks_.get(), output.data(), output.size(), get_file_offset(location));
  if (read_count < 0) return make_file_error("read", errno);
  if (static_cast<size_t>(read_count) == output.size()) return {};
  return make_error(ErrorCode::kCorrupt, "{} ends inside block {}", kBlockFileName, size_t{location.block_index});
}

bool CacheFiles::try_read_page(DiskLocation location, std::span<char> output) const {
  // RWF_NOWAIT alone would start reading what is not resident, and block if the device's queue is full.
  const iovec buffer{.iov_base = output.data(), .iov_len = output.size()};
  return is_range_resident(blocks_, get_file_offset(location), output.size()) &&
         std::cmp_equal(preadv2(blocks_.get(), &buffer, 1, get_file_offset(location), RWF_NOWAIT), output.size());
}

void CacheFiles::prefetch_page(DiskLocation location) const {
  posix_fadvise(blocks_.get(), get_file_offset(location), location.length, POSIX_FADV_WILLNEED);
}

Status CacheFiles::write_pages(size_t block_index, size_t offset, std::string_view bytes) const {
  return write_bytes(blocks_, block_index * kDiskBlockBytes + offset, bytes);
}

void CacheFiles::start_writeback(size_t block_index) const {
  sync_file_range(blocks_.get(), static_cast<off_t>(block_index * kDiskBlockBytes), kDiskBlockBytes,
                  SYNC_FILE_RANGE_WRITE);
}

}  // namespace fstore
