#pragma once

#include "runtime/base/result.h"
#include "storage/format/root.h"

namespace fstore::copy {

// Decides whether the source continues the history of a standby. After a rollback, the source uses terms, checkpoint
// ids and log slots again. It never uses a position again, so only positions and contents prove that it does.
//
// A check refuses only with a proof of the contrary. That is final, and the only error that the copier does not retry.
class SourceLineage {
 public:
  // The standby has, or is about to get, the source's log up to `next_slot` and `position`.
  void extend_log_end(LogSlot next_slot, Position position);

  // `standby` was stored before `source` was requested.
  Status check_root(const Root& standby, const Root& source);
  // The source has a checkpoint that ends at `slot` and `position`.
  Status check_point(LogSlot slot, Position position);
  // Fails with kNotFound, which is no refusal, if the source has stored positions of the standby again in a later term.
  Status check_segment(const SegmentHeader& header);
  Status check_gap(PositionGap gap);
  // The source and the standby have intact objects with different contents under `key`.
  tl::unexpected<Error> refuse_reused_name(std::string_view key);
  tl::unexpected<Error> refuse(std::string message);

  [[nodiscard]] const std::optional<Error>& get_refusal() const { return refusal_; }

 private:
  [[nodiscard]] bool overlaps_log(LogSlot slot, Position position) const;
  tl::unexpected<Error> refuse_rollback(std::string_view evidence);
  tl::unexpected<Error> refuse_lost_log(Position source_position);

  LogSlot log_end_slot_;
  Position log_end_position_ = 0;
  std::optional<Error> refusal_;
};

}  // namespace fstore::copy
