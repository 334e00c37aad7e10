#include "tools/page_store/object_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <xxhash.h>

#include <boost/endian/arithmetic.hpp>
#include <cerrno>
#include <cstring>

#include "storage/object_store/signature_v4.h"

namespace fstore {
namespace {

constexpr uint64_t kMagic = 0x3130'4a42'4f53'5046;  // "FPSOBJ01"

struct Footer {
  boost::endian::little_uint64_t body_size;
  boost::endian::little_uint64_t hash_high;
  boost::endian::little_uint64_t hash_low;
  boost::endian::little_int64_t modification_time;
  boost::endian::little_uint64_t magic;
};

ObjectMetadata make_metadata(std::string object_path, const Footer& footer) {
  // The suffix marks a multipart ETag, which S3 tools do not mistake for an MD5 digest.
  return {.path = std::move(object_path),
          .size = footer.body_size,
          .etag = fmt::format("\"{:016x}{:016x}-1\"", footer.hash_high.value(), footer.hash_low.value()),
          .modification_time = footer.modification_time};
}

bool write_bytes(int descriptor, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t size = write(descriptor, bytes.data(), bytes.size());
    if (size < 0) return false;
    bytes.remove_prefix(static_cast<size_t>(size));
  }
  return true;
}

}  // namespace

std::string get_object_file_name(std::string_view object_path) { return compute_sha256(object_path); }

Result<ObjectMetadata> write_object_file(const std::filesystem::path& file_path, std::string object_path,
                                         std::string_view body) {
  const XXH128_hash_t hash = XXH3_128bits(body.data(), body.size());
  const Footer footer{body.size(), hash.high64, hash.low64, std::time(nullptr), kMagic};
  const std::string trailer = object_path + std::string(reinterpret_cast<const char*>(&footer), sizeof footer);
  const auto file = open_file(file_path, O_WRONLY | O_CREAT | O_EXCL);
  FSTORE_RETURN_IF_ERROR(file);
  if (!write_bytes(file->get(), body) || !write_bytes(file->get(), trailer) || fsync(file->get()) != 0) {
    return make_file_error("write", file_path);
  }
  return make_metadata(std::move(object_path), footer);
}

Result<ObjectMetadata> read_object_metadata(const std::filesystem::path& file_path) {
  constexpr uint64_t kMaxPathSize = 4096;
  const auto file = open_file(file_path, O_RDONLY);
  FSTORE_RETURN_IF_ERROR(file);
  const off_t footer_offset = lseek(file->get(), -off_t{sizeof(Footer)}, SEEK_END);
  Footer footer{};
  if (footer_offset >= 0 && read(file->get(), &footer, sizeof footer) == sizeof footer && footer.magic == kMagic) {
    const uint64_t path_size = static_cast<uint64_t>(footer_offset) - footer.body_size;
    auto object_path = read_file_range(file->get(), footer.body_size, std::min(path_size, kMaxPathSize));
    if (object_path && get_object_file_name(*object_path) == file_path.filename()) {
      return make_metadata(std::move(*object_path), footer);
    }
  }
  return make_error(ErrorCode::kCorrupt, "{} is not a valid object file; restore it or move it out of the directory",
                    file_path.string());
}

Result<FileDescriptor> open_file(const std::filesystem::path& file_path, int flags) {
  FileDescriptor file(open(file_path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file.is_open()) return make_file_error("open", file_path);
  return file;
}

Result<std::string> read_file_range(int descriptor, uint64_t offset, uint64_t length) {
  std::string bytes(length, '\0');
  const ssize_t size = pread(descriptor, bytes.data(), length, static_cast<off_t>(offset));
  if (std::cmp_equal(size, length)) return bytes;
  return make_error(ErrorCode::kUnavailable, "cannot read {} bytes at offset {}: {}", length, offset,
                    size < 0 ? describe_errno(errno) : "end of file");
}

bool is_byte_resident(int descriptor, uint64_t offset) {
  char byte = 0;
  const iovec buffer{.iov_base = &byte, .iov_len = 1};
  return preadv2(descriptor, &buffer, 1, static_cast<off_t>(offset), RWF_NOWAIT) >= 0 || errno != EAGAIN;
}

tl::unexpected<Error> make_file_error(std::string_view action, const std::filesystem::path& file_path) {
  const int error_number = errno;
  const bool is_full = error_number == ENOSPC || error_number == EDQUOT;
  return make_error(is_full ? ErrorCode::kStoreFull : ErrorCode::kUnavailable, "cannot {} {}: {}", action,
                    file_path.string(), describe_errno(error_number));
}

}  // namespace fstore
