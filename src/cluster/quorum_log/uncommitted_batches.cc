#include "cluster/quorum_log/uncommitted_batches.h"

#include <algorithm>

#include "storage/format/object_keys.h"

namespace fstore {
namespace {

constexpr Duration kPollInterval = 20ms;

}  // namespace

void UncommittedBatches::add_batch(uint64_t index, const SegmentHeader& header, size_t record_count) {
  last_batch_ = {index,
                 header.slot,
                 header.get_gap_start(),
                 header.previous_position + record_count,
                 header.gap_length > 0,
                 header.slot == last_batch_.slot ? last_batch_.is_slot_start_empty : record_count == 0};
  batches_.push_back(last_batch_);
}

void UncommittedBatches::commit_first_batch() {
  committed_end_index_ = batches_.front().index + 1;
  batches_.pop_front();
}

// The successor stores the recovered batches under their sequences. It writes a segment of its own only once all of
// those are stored, so no later takeover can change the outcome.
Task<std::optional<size_t>> UncommittedBatches::find_recovered_count(ObjectStore& store,
                                                                     const RootTracker& roots) const {
  for (LogSlot slot{last_batch_.slot.term + 1, 0}; !batches_.empty();) {
    // The gap of this term could be taken for the successor's.
    if (roots.get_newest_root()->term > slot.term || std::ranges::any_of(batches_, &Batch::has_gap))
      co_return std::nullopt;
    slot.sequence = std::max(slot.sequence, batches_.front().slot.sequence);
    const Result<StoredObject> object = co_await store.get_object({get_log_key(slot), {}, Priority::kControl});
    const Result<Segment> segment =
        object.and_then([](const StoredObject& stored) { return decode_segment(stored.body); });
    if (batches_.empty() || slot.sequence < batches_.front().slot.sequence) continue;
    if (!segment || segment->header.slot != slot ||
        segment->header.database_id != roots.get_newest_root()->database_id) {
      co_await sleep_for(kPollInterval);
    } else if (is_recovered_segment(*segment)) {
      ++slot.sequence;
    } else {
      co_return count_batches_up_to(segment->header.get_gap_start());
    }
  }
  co_return 0;
}

// A recovered segment has no cut, and the successor's first records follow a gap. A segment that could be either counts
// as recovered, so that a later one decides.
bool UncommittedBatches::is_recovered_segment(const Segment& segment) const {
  const SegmentHeader& header = segment.header;
  if (header.ends_with_cut) return false;
  if (header.gap_length > 0) return header.get_gap_start() < batches_.front().start_position;
  return !segment.records.empty() || std::ranges::any_of(batches_, [&](const Batch& batch) {
    return batch.slot.sequence == header.slot.sequence && batch.is_slot_start_empty;
  });
}

std::optional<size_t> UncommittedBatches::count_batches_up_to(Position position) const {
  if (position == batches_.front().start_position) return 0;
  const auto last = std::ranges::find(batches_, position, &Batch::end_position);
  return last == batches_.end() ? std::nullopt : std::optional<size_t>(last - batches_.begin() + 1);
}

}  // namespace fstore
