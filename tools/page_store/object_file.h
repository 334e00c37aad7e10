// The file format of one object: its body, its path, and a footer. See docs/page-store.md.
#pragma once

#include <ctime>
#include <filesystem>
#include <string>
#include <string_view>

#include "runtime/base/file_descriptor.h"
#include "runtime/base/result.h"

namespace fstore {

struct ObjectMetadata {
  std::string path;  // BUCKET/KEY
  uint64_t size = 0;
  std::string etag;
  std::time_t modification_time = 0;
};

// Returns a name of fixed length and alphabet, so that no key can escape the directory or collide with another.
std::string get_object_file_name(std::string_view object_path);

// Creates and syncs the file.
Result<ObjectMetadata> write_object_file(const std::filesystem::path& file_path, std::string object_path,
                                         std::string_view body);
Result<ObjectMetadata> read_object_metadata(const std::filesystem::path& file_path);

Result<FileDescriptor> open_file(const std::filesystem::path& file_path, int flags);
Result<std::string> read_file_range(int descriptor, uint64_t offset, uint64_t length);
// False if reading the byte at `offset` would wait for the disk.
bool is_byte_resident(int descriptor, uint64_t offset);

// Describes errno.
tl::unexpected<Error> make_file_error(std::string_view action, const std::filesystem::path& file_path);

}  // namespace fstore
