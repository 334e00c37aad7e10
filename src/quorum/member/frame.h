// What a log node's file consists of. docs/storage-format.md has the layout.
#pragma once

#include <optional>

#include "quorum/member/log_disk.h"
#include "quorum/protocol/messages.h"

namespace fstore::quorum {

// The first block of the file.
struct DiskHeader {
  static constexpr ObjectType kType = ObjectType::kLogDiskHeader;
  uint64_t disk_id = 0;

  static void visit_fields(auto& self, auto& archive) { archive(self.disk_id); }
};

// The batches of one sync. A frame without batches records that the generation exists, and where it ends.
struct Frame {
  static constexpr ObjectType kType = ObjectType::kLogFrame;
  GenerationId generation;
  BatchIndex first_index = 0;
  std::vector<std::string_view> batches;

  [[nodiscard]] BatchIndex get_end_index() const { return first_index + batches.size(); }
  static void visit_fields(auto& self, auto& archive) { archive(self.generation, self.first_index, self.batches); }
};

// Returns the length of `envelope` as 32 bits, then `envelope`, then zeros up to the end of a block.
std::string pad_to_blocks(std::string_view envelope);
// Returns the size of what pad_to_blocks() has made, given its first block, or 0 if `block` is not such a block.
size_t get_padded_bytes(std::string_view block);
// Returns the unverified envelope at the start of `blocks`, or an empty string.
std::string_view remove_padding(std::string_view blocks);

}  // namespace fstore::quorum
