#include "admin/copy/source_lineage.h"

#include "storage/format/object_keys.h"
#include "storage/format/standby.h"

namespace fstore::copy {

void SourceLineage::extend_log_end(LogSlot next_slot, Position position) {
  log_end_slot_ = std::max(log_end_slot_, next_slot);
  log_end_position_ = std::max(log_end_position_, position);
}

Status SourceLineage::check_root(const Root& standby, const Root& source) {
  if (!is_standby_of(standby, source)) {
    return refuse(
        fmt::format("--to holds a standby of another database, {:016x}, or of this one before a repair that lost "
                    "writes; start a primary on the standby, or choose an empty prefix",
                    standby.get_public_id(standby.location)));
  }
  const uint64_t id = standby.checkpoint.id;
  if (source.term < standby.term || source.checkpoint.id < id || source.get_log_floor() < standby.get_log_floor() ||
      source.checkpoint.point.position < standby.checkpoint.point.position ||
      (source.checkpoint.id == id && source.checkpoint != standby.checkpoint) ||
      (source.retains_checkpoint(id) && source.get_checkpoint_name(id) != standby.get_checkpoint_name(id))) {
    return refuse_rollback(fmt::format(": it lacks checkpoint {} or term {} of the standby", id, standby.term));
  }
  return {};
}

// A later slot continues from the end of the stored log, unless the store has lost that end.
bool SourceLineage::overlaps_log(LogSlot slot, Position position) const {
  return slot >= log_end_slot_ && (slot.sequence < log_end_slot_.sequence || position < log_end_position_);
}

Status SourceLineage::check_point(LogSlot slot, Position position) {
  if (overlaps_log(slot, position)) return refuse_lost_log(position);
  return {};
}

// New writes of a term follow a gap. Without one, a successor has stored the lost end again from the log nodes. The
// gaps of its checkpoint show whether that was all of it.
Status SourceLineage::check_segment(const SegmentHeader& header) {
  const Position position = header.get_gap_start();
  if (!overlaps_log(header.slot, position)) return {};
  if (header.gap_length > 0 && position < log_end_position_) return refuse_lost_log(position);
  return make_error(ErrorCode::kNotFound, "'{}' replaces a segment of the standby that the source has lost",
                    get_log_key(header.slot));
}

Status SourceLineage::check_gap(PositionGap gap) {
  if (gap.skips_position(log_end_position_)) return refuse_lost_log(gap.start);
  return {};
}

tl::unexpected<Error> SourceLineage::refuse_reused_name(std::string_view key) {
  return refuse_rollback(fmt::format(": its object '{}' differs from that of the standby", key));
}

tl::unexpected<Error> SourceLineage::refuse_lost_log(Position source_position) {
  return refuse_rollback(
      fmt::format(" or has lost the end of its log: it has continued from position {}, and lacks segments of the "
                  "standby, which has position {}",
                  source_position, log_end_position_));
}

tl::unexpected<Error> SourceLineage::refuse_rollback(std::string_view evidence) {
  return refuse(
      fmt::format("the source was rolled back{}; start a primary on the standby, or choose an empty prefix", evidence));
}

tl::unexpected<Error> SourceLineage::refuse(std::string message) {
  refusal_ = Error{ErrorCode::kInvalidArgument, std::move(message)};
  return tl::unexpected(*refusal_);
}

}  // namespace fstore::copy
