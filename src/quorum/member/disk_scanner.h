#pragma once

#include <map>
#include <vector>

#include "quorum/member/frame.h"

namespace fstore::quorum {

struct StoredFrame {
  BatchIndex first_index = 0;
  BatchIndex end_index = 0;
  Extent extent;
};

// The extents cover the file after its header.
struct DiskContents {
  std::optional<uint64_t> disk_id;  // Empty if the header is missing or damaged.
  std::map<GenerationId, std::vector<StoredFrame>>
      generations;  // Each in the order of its batches, possibly with gaps.
  std::vector<Extent> zeroed_extents;
  std::vector<Extent> invalid_extents;  // Torn, damaged or partly erased.
};

// Finds the intact frames. Each describes itself, so damage to one hides no other. Fails if the disk cannot be read, or
// has a newer format.
Task<Result<DiskContents>> scan_disk(LogDisk& disk);

}  // namespace fstore::quorum
