// Reading past states of a database from the store. The caller protects them with an export lease; without one, a read
// that the garbage collector overtakes fails, and never returns other data.
#pragma once

#include <absl/functional/any_invocable.h>

#include <optional>
#include <string>

#include "storage/metadata/log_cursor.h"

namespace fstore {

// A state of the database. With neither field, it is the end of the log.
struct HistoryTarget {
  std::optional<Position> position;
  // The state before the first segment that its primary sent after this Unix time.
  std::optional<uint64_t> time_ms;

  [[nodiscard]] bool is_past() const { return position || time_ms; }
};

// RFC 3339, in UTC.
std::string format_wall_time(uint64_t time_ms);

// Returns the newest readable checkpoint of the history that is not after `target`, which is past, and that the export
// `lease` protects. A position from the newest checkpoint on needs no history.
Result<KeptCheckpoint> find_kept_checkpoint(const Root& root, const HistoryTarget& target, LeaseId lease = kMaxLeaseId);

using SegmentVisitor = absl::AnyInvocable<Status(const Segment&)>;

// Passes the committed segments from `start` up to `target` to `visit`, in order, and returns the position reached.
// The `records` of the last one end at the target, although its `bytes` may have more. `start` is the point of a kept
// checkpoint of `root`, or of its newest.
//
// It follows seals, and a LogListing decides where the log ends. Fails with kNotFound if a segment may have been
// collected, with kCorrupt if the store has lost one, and with kInvalidArgument if the log ends before the target's
// position.
Task<Result<Position>> replay_log(ObjectStore& store, const Root& root, LogPoint start, HistoryTarget target,
                                  SegmentVisitor visit, RetryLimit retry_limit = {});

}  // namespace fstore
