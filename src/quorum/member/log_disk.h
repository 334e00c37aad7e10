#pragma once

#include <string>

#include "runtime/base/bytes.h"
#include "runtime/base/future.h"

namespace fstore::quorum {

// Every offset and size on a LogDisk is a multiple of this, so no write can tear a block that was synced earlier.
inline constexpr size_t kBlockBytes = 4 * kKiB;

struct Extent {
  uint64_t offset = 0;
  uint64_t byte_count = 0;

  [[nodiscard]] uint64_t get_end() const { return offset + byte_count; }
};

// The one file of a log node. A change is durable once its future is ready with success. After a power loss before
// that, each of its sectors may have the old or the new content. Overlapping changes are never concurrent.
class LogDisk {
 public:
  virtual ~LogDisk() = default;

  // When it was opened.
  [[nodiscard]] virtual uint64_t get_initial_bytes() const = 0;
  // Does not queue behind the two other operations.
  virtual Future<Status> write_blocks(uint64_t offset, std::string bytes) = 0;
  // It may extend the file. Fails with kStoreFull if the file system has no space for that.
  virtual Future<Status> zero_blocks(Extent extent) = 0;
  virtual Future<Result<std::string>> read_blocks(Extent extent) = 0;
};

}  // namespace fstore::quorum
