#include "cluster/store_log/segment_uploader.h"

#include <absl/cleanup/cleanup.h>

#include "runtime/base/backoff.h"
#include "runtime/base/coverage.h"
#include "storage/format/object_keys.h"
#include "storage/log/log_objects.h"

namespace fstore {

SegmentUploader::Upload SegmentUploader::upload_segment(SegmentHeader header, SegmentBuilder records) {
  pending_sequences_.insert(next_slot_.sequence);
  header.database_id = database_id_;
  header.slot = next_slot_;
  header.in_flight_count = next_slot_.sequence - *pending_sequences_.begin();
  FSTORE_CHECK(header.in_flight_count < kMaxSegmentsInFlight);
  ++next_slot_.sequence;
  const SharedBytes bytes = records.finish_segment(header);
  return {header.slot, bytes, store_segment(header.slot, bytes)};
}

Task<bool> SegmentUploader::store_segment(LogSlot slot, SharedBytes bytes) {
  const std::string key = get_log_key(slot);
  std::atomic<size_t>& upload_bytes = errors_.get_log_upload_bytes();
  upload_bytes += bytes->size();
  const absl::Cleanup end_upload = [&upload_bytes, byte_count = bytes->size()] { upload_bytes -= byte_count; };
  for (Backoff backoff;; co_await backoff.sleep()) {
    const Result<std::string> etag = co_await create_log_object(store_, slot, bytes);
    if (etag) break;
    const bool is_filled = etag.error().code == ErrorCode::kPreconditionFailed;
    if (!is_filled) errors_.report_error("writing the log", etag.error());
    // An attempt whose reply was lost is recognized by its checksum, which spares a slow link another transfer.
    const ByteRange checksum_range{bytes->size() - sizeof(uint64_t), sizeof(uint64_t)};
    const Result<StoredObject> checksum = co_await store_.get_object({key, checksum_range, Priority::kControl});
    if (checksum && *checksum->body == std::string_view(*bytes).substr(checksum_range.offset)) {
      record_rare_branch("segment confirmed by reading it back");
      break;
    }
    if (!is_filled) continue;
    const Result<StoredObject> occupant = co_await store_.get_object({key, {}, Priority::kControl});
    if (occupant && *occupant->body == *bytes) break;
    if (occupant && decode_object<Seal>(*occupant->body)) {
      record_rare_branch("log writer met a seal");
      co_return false;
    }
    errors_.report_error("writing the log",
                         occupant ? Error{ErrorCode::kCorrupt, key + " holds other content"} : occupant.error());
  }
  pending_sequences_.erase(slot.sequence);
  co_return true;
}

}  // namespace fstore
