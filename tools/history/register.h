// A register is one value that changes along the log: a row, or the existence of a table.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <span>

#include "tools/history/event.h"

namespace fstore::history {

struct Version {
  Position position = 0;
  ValueHash value = kNil;
};

// Committed versions in position order.
class VersionList {
 public:
  // Replaces a version at the same position.
  void insert_version(Version version);
  // Returns the newest version at or below `position`, or a nil version at position 0.
  [[nodiscard]] Version find_version(Position position) const;
  // Removes the versions that no read at or above `horizon` can return.
  void prune_versions(Position horizon);
  [[nodiscard]] size_t get_version_count() const { return versions_.size(); }

 private:
  absl::InlinedVector<Version, 1> versions_;
};

// The positions at which an indeterminate write may have committed. While `latest` is kMaxPosition, it may also never
// commit. All registers that the write touches share this object, so a read of one constrains the others.
struct CommitRange {
  Position earliest = 0;
  Position latest = kMaxPosition;
  Position expiry = kMaxPosition;  // The write is assumed not to commit above this position.
};

struct IndeterminateVersion {
  std::shared_ptr<CommitRange> range;
  ValueHash value = kNil;
  Position last_read_position = 0;  // The highest position at which a read must have returned this version.
};

// The versions that a read of one register at `position` can return.
struct Candidates {
  Position position = 0;
  Version committed;
  absl::InlinedVector<IndeterminateVersion*, 4> indeterminate;

  // Returns whether some choice of commit positions gives the register `value`.
  [[nodiscard]] bool allows_value(ValueHash value) const;
  // The same; if only one version can be the source of `value`, also narrows the commit ranges to agree with it.
  bool observe_value(ValueHash value);
};

}  // namespace fstore::history
