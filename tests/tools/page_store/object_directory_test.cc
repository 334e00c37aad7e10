#include "tools/page_store/object_directory.h"

#include <gtest/gtest.h>

#include <thread>

#include "support/temporary_directory.h"

namespace fstore {
namespace {

// Version N is N bytes of the value N, so a file that does not belong to its index entry is detected.
void read_versions_until_stopped(const std::stop_token& stop, ObjectDirectory& directory) {
  uint64_t last_size = 0;
  while (!stop.stop_requested()) {
    std::this_thread::yield();
    const auto object = directory.open_object("bucket/key");
    if (has_error_code(object, ErrorCode::kNotFound)) continue;
    ASSERT_TRUE(object) << object.error().message;
    const uint64_t size = object->metadata.size;
    ASSERT_GE(size, last_size);
    last_size = size;
    ASSERT_EQ(read_file_range(object->file->get(), 0, size).value(), std::string(size, static_cast<char>(size)));
  }
}

TEST(ObjectDirectoryTest, ReadersSeeWholeVersionsInOrderDuringOverwritesAndDeletes) {
  const TemporaryDirectory data_directory;
  const auto directory = ObjectDirectory::open_directory(data_directory.get_path()).value();
  const std::jthread first_reader(read_versions_until_stopped, std::ref(*directory));
  const std::jthread second_reader(read_versions_until_stopped, std::ref(*directory));
  for (size_t version = 1; version <= 200; ++version) {
    const auto staged = directory->stage_object("bucket/key", std::string(version, static_cast<char>(version))).value();
    ASSERT_TRUE(directory->commit_object(*staged, {}));
    if (version % 3 == 0) ASSERT_TRUE(directory->delete_object("bucket/key"));
  }
}

}  // namespace
}  // namespace fstore
