// Log nodes keep each batch until a checkpoint includes it, so they can replace a segment that the store has lost. A
// switch without a quorum stores batches that no member has, so their last slot can be incomplete.
#pragma once

#include <deque>
#include <optional>

#include "cluster/quorum_log/segment_archiver.h"
#include "quorum/client/tail_recovery.h"

namespace fstore {

// The batches of one slot that the members have.
struct MemberSegment : JoinedSegment {
  bool is_closed = false;  // It ends with a cut, or the members have a batch of a later slot.

  [[nodiscard]] Position get_end_position() const { return header.previous_position + records.get_record_count(); }
};

class GenerationSegmentReader {
 public:
  // For `timeout`, see TailRecovery::read_batches().
  GenerationSegmentReader(quorum::TailRecovery& members, quorum::BatchIndex first_index, Duration timeout)
      : members_(members), next_index_(first_index), timeout_(timeout) {}

  // Returns the next slot, or nullopt at the end of the tail.
  Task<Result<std::optional<MemberSegment>>> read_segment();
  // After an error, returns the batches of the slot that was being read, if there are any.
  std::optional<MemberSegment> take_open_segment() { return std::exchange(segment_, std::nullopt); }
  // The first batch that has not been received.
  [[nodiscard]] quorum::BatchIndex get_next_index() const { return next_index_; }

 private:
  quorum::TailRecovery& members_;
  quorum::BatchIndex next_index_;
  Duration timeout_;
  std::deque<Segment> batches_;
  std::optional<MemberSegment> segment_;
};

// True if `segment` is closed, or if the next stored segment starts at its end position.
Task<Result<bool>> is_segment_complete(ObjectStore& store, const MemberSegment& segment);

}  // namespace fstore
