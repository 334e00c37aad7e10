#pragma once

#include <span>
#include <string>

#include "cache/disk/cache_files.h"
#include "cache/memory/cached_page.h"

namespace fstore {

// Appends pages to the blocks in a circle, and evicts what it overwrites. It blocks, and one thread uses it.
//
// Before a block is reused, its pages that are worth keeping move to its start: the used ones, or all live ones while
// a quarter of the cache is garbage. A block that would keep most of its bytes is skipped instead of rewritten.
class BlockWriter {
 public:
  // Adds the blocks that `files` already holds to `index`, and continues after the newest.
  BlockWriter(const CacheFiles& files, DiskIndex& index, size_t block_count);

  // The pages are shorter than a block. They are in the index once this succeeds. If the file system is full, the
  // circle shrinks to the blocks that exist.
  Status write_pages(std::span<const PagePointer> pages);
  // Undoes the shrinking.
  void restore_block_count() { usable_block_count_ = block_count_; }

  [[nodiscard]] uint64_t get_written_bytes() const { return written_bytes_; }

 private:
  struct LivePage {
    uint64_t key_hash;
    DiskLocation location;
  };

  Status append_pages(std::span<const PagePointer> pages);
  [[nodiscard]] bool has_room(size_t length) const;
  void append_page(uint64_t key_hash, std::string_view bytes);
  Status flush_block();
  void open_next_block();
  void release_kept_pages();
  // Clears the pages' used flags, and returns their locations as they were before.
  std::vector<LivePage> collect_live_pages(size_t block_index);

  const CacheFiles& files_;
  DiskIndex& index_;
  const size_t block_count_;
  size_t usable_block_count_;
  size_t next_block_index_ = 0;
  uint64_t written_bytes_ = 0;

  bool is_block_open_ = false;
  size_t block_index_ = 0;
  BlockDirectory directory_;
  size_t flushed_entry_count_ = 0;
  size_t flushed_bytes_ = 0;
  std::vector<uint64_t> kept_key_hashes_;  // Of the pages that the index serves from memory while they move.
  std::string buffer_;                     // Follows the flushed bytes.
};

}  // namespace fstore
