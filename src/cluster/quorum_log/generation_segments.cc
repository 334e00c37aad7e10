#include "cluster/quorum_log/generation_segments.h"

#include "storage/format/object_keys.h"

namespace fstore {

Task<Result<std::optional<MemberSegment>>> GenerationSegmentReader::read_segment() {
  while (true) {
    for (; !batches_.empty() && !(segment_ && segment_->is_closed); batches_.pop_front()) {
      const SegmentHeader& header = batches_.front().header;
      if (!segment_) segment_ = MemberSegment{{.header = {header.database_id, header.slot}}};
      if (segment_->header.slot != header.slot) {
        segment_->is_closed = true;
        break;
      }
      segment_->add_batch(batches_.front());
      segment_->is_closed = header.ends_with_cut;
    }
    if (segment_ && segment_->is_closed) co_return take_open_segment();

    Result<std::vector<std::string>> encoded_batches = co_await members_.read_batches(next_index_, timeout_);
    FSTORE_CO_RETURN_IF_ERROR(encoded_batches);
    if (encoded_batches->empty()) co_return take_open_segment();
    for (std::string& bytes : *encoded_batches) {
      Result<Segment> batch = decode_segment(share_bytes(std::move(bytes)));
      FSTORE_CO_RETURN_IF_ERROR(batch);
      batches_.push_back(std::move(*batch));
      ++next_index_;
    }
  }
}

Task<Result<bool>> is_segment_complete(ObjectStore& store, const MemberSegment& segment) {
  if (segment.is_closed) co_return true;
  for (LogSlot slot{segment.header.slot.term, segment.header.slot.sequence + 1};; ++slot.term) {
    const Result<StoredObject> object = co_await store.get_object({get_log_key(slot), {}, Priority::kControl});
    if (has_error_code(object, ErrorCode::kNotFound)) co_return false;
    FSTORE_CO_RETURN_IF_ERROR(object);
    if (decode_object<Seal>(*object->body)) continue;
    const Result<Segment> next_segment = decode_segment(object->body);
    co_return next_segment && next_segment->header.get_gap_start() == segment.get_end_position();
  }
}

}  // namespace fstore
