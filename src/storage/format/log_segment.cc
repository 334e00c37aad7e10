#include "storage/format/log_segment.h"

#include <algorithm>
#include <utility>

#include "storage/format/manifest.h"

namespace fstore {
namespace {

bool is_valid_operation(const Operation& operation) {
  if (operation.type == OperationType::kSetLogTime) return operation.deadline_ms <= kMaxDeadlineMs;
  if (operation.deadline_ms != kNoDeadlineMs &&
      (operation.deadline_ms > kMaxDeadlineMs || operation.type != OperationType::kPutRow)) {
    return false;
  }
  if (operation.changes_row()) {
    return operation.key.size() <= kMaxKeyBytes && operation.value.size() <= kMaxValueBytes;
  }
  if (operation.key.size() > kMaxTableNameBytes) return false;
  switch (operation.type) {
    case OperationType::kAttachTable:
      return decode_value<Tree>(operation.value).has_value();
    case OperationType::kAttachPacks:
      return decode_value<std::vector<PackUsage>>(operation.value).has_value();
    case OperationType::kSetLease:
      return decode_value<Lease>(operation.value).has_value();
    default:
      return operation.type <= OperationType::kRenameTable && operation.value.size() <= kMaxTableNameBytes;
  }
}

}  // namespace

uint64_t SegmentHeader::get_record_time_ms(size_t record_index) const {
  const auto found = std::ranges::upper_bound(earlier_times, record_index, {}, &RecordTime::end_index);
  return found != earlier_times.end() ? found->time_ms : time_ms;
}

bool Segment::is_valid() const {
  if (!std::ranges::is_sorted(header.earlier_times, {}, &RecordTime::end_index)) return false;
  return header.gap_length <= header.previous_position && std::ranges::all_of(records, [](const LogRecord& record) {
           return std::ranges::all_of(record, is_valid_operation);
         });
}

Result<Segment> decode_segment(SharedBytes bytes) {
  Result<Segment> segment = decode_object<Segment>(*bytes);
  if (segment) segment->bytes = std::move(bytes);
  return segment;
}

void SegmentBuilder::add_record(const LogRecord& record, std::optional<uint64_t> log_time_ms) {
  FSTORE_CHECK(std::ranges::all_of(record, is_valid_operation));
  Encoder encoder(records_);
  encoder(record.size() + (log_time_ms ? 1 : 0));
  if (log_time_ms) encoder(Operation{.type = OperationType::kSetLogTime, .deadline_ms = *log_time_ms});
  for (const Operation& operation : record) encoder(operation);
  ++record_count_;
}

SharedBytes SegmentBuilder::finish_segment(const SegmentHeader& header) {
  std::string bytes = begin_envelope(Segment::kType, header.get_version());
  Encoder{bytes, header.get_version()}(header, std::exchange(record_count_, 0));
  bytes.reserve(bytes.size() + records_.size() + kEnvelopeBytes);
  bytes.append(std::exchange(records_, {}));
  finish_envelope(bytes);
  return share_bytes(std::move(bytes));
}

}  // namespace fstore
