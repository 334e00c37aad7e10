#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "cache/disk/disk_index.h"
#include "runtime/base/file_descriptor.h"
#include "storage/format/coding.h"

namespace fstore {

// The pages of one block, which are stored without gaps and in this order.
struct BlockDirectory {
  static constexpr ObjectType kType = ObjectType::kBlockDirectory;
  static constexpr size_t kSlotBytes = 16 * kKiB;
  static constexpr size_t kMaxEntryCount = 1250;  // An entry takes at most 13 bytes of the slot.

  struct Entry {
    uint64_t key_hash = 0;
    uint32_t length = 0;

    static void visit_fields(auto& self, auto& archive) { archive(self.key_hash, self.length); }
  };

  uint64_t sequence = 0;  // Highest in the block that was written last.
  std::vector<Entry> entries;

  [[nodiscard]] bool is_valid() const;
  static void visit_fields(auto& self, auto& archive) { archive(self.sequence, self.entries); }
};

// The two files of a cache directory: one with the blocks, and one with a fixed slot for each block's directory, so
// that a restart reads under 1% of the cache. Nothing is synced. The methods are thread-safe, and
// all but try_read_page() block.
class CacheFiles {
 public:
  static constexpr std::string_view kBlockFileName = "fstore-cache.blocks";
  static constexpr std::string_view kDirectoryFileName = "fstore-cache.index";

  // Creates what is missing, locks the files against other processes, and truncates them to `block_count` blocks.
  static Result<CacheFiles> open_files(const std::filesystem::path& directory, size_t block_count);

  // The number of blocks that had a directory slot when the files were opened.
  [[nodiscard]] size_t get_initial_block_count() const { return initial_block_count_; }

  // Returns an empty directory if the slot is unwritten, unreadable or corrupt.
  [[nodiscard]] BlockDirectory read_directory(size_t block_index) const;
  // Fills `output`, which has the length of `location`.
  [[nodiscard]] Status read_page(DiskLocation location, std::span<char> output) const;
  // Fills `output` only if the kernel has the bytes in memory, and starts no I/O. Always false before Linux 6.5.
  [[nodiscard]] bool try_read_page(DiskLocation location, std::span<char> output) const;
  // Starts reading in the kernel, and returns.
  void prefetch_page(DiskLocation location) const;

  // These two fail with kPreconditionFailed if the file system has no space.
  [[nodiscard]] Status write_directory(size_t block_index, const BlockDirectory& directory) const;
  [[nodiscard]] Status write_pages(size_t block_index, size_t offset, std::string_view bytes) const;
  // Left alone, the kernel would write half a minute's blocks at once, and reads would queue behind them.
  void start_writeback(size_t block_index) const;

 private:
  FileDescriptor blocks_;
  FileDescriptor directories_;
  size_t initial_block_count_ = 0;
};

}  // namespace fstore
