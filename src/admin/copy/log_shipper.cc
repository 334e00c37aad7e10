#include "admin/copy/log_shipper.h"

#include <spdlog/spdlog.h>

#include "storage/format/object_keys.h"
#include "storage/log/log_objects.h"
#include "storage/metadata/skipped_terms.h"

namespace fstore::copy {
namespace {

// Each round costs the source a listing.
constexpr Duration kBusyRoundInterval = 200ms;
constexpr Duration kIdleRoundInterval = 500ms;
constexpr size_t kMaxReadBytes = 160 * kMiB;
// With log nodes, a segment is stored once it has reached 4 MiB.
constexpr size_t kMaxArchivedSegmentBytes = 5 * kMiB;

Task<Status> write_seal(StandbyStore& standby, LogSlot slot) {
  return standby.write_object(get_log_key(slot), share_bytes(encode_object(Seal())), Priority::kControl);
}

std::vector<std::string_view> list_values(const Segment& segment, OperationType type) {
  std::vector<std::string_view> values;
  for (const LogRecord& record : segment.records) {
    for (const Operation& operation : record) {
      if (operation.type == type) values.push_back(operation.value);
    }
  }
  return values;
}

}  // namespace

Task<Status> LogShipper::run() {
  FSTORE_CO_RETURN_IF_ERROR(co_await standby_.retry_request(
      [this] { return seal_skipped_terms(standby_.get_store(), standby_.get_root().value_or(Root())); }));
  for (bool is_first_round = true;; is_first_round = false) {
    const TimePoint start_time = get_current_time();
    const LogSlot start_slot = next_slot_;
    FSTORE_CO_RETURN_IF_ERROR(co_await ship_stored_segments());
    progress_.position = position_;
    progress_.current_time = start_time;
    if (is_first_round) spdlog::info("the standby is current at position {}", position_);
    co_await sleep_until(start_time + (next_slot_ == start_slot ? kIdleRoundInterval : kBusyRoundInterval));
  }
}

// Afterwards the standby has every segment that was committed in the source's store before the call.
Task<Status> LogShipper::ship_stored_segments() {
  const Result<Root> root = co_await standby_.read_source_root();
  FSTORE_CO_RETURN_IF_ERROR(root);
  const Result<bool> is_complete = co_await ship_listed_segments(*root);
  FSTORE_CO_RETURN_IF_ERROR(is_complete);
  if (*is_complete) co_return co_await wait_for_writes(0);
  LogCursor cursor(standby_.get_source(), *root, next_slot_, retry_limit_);
  while (true) {
    Result<std::optional<Segment>> segment = co_await cursor.read_segment(position_);
    if (has_error_code(segment, ErrorCode::kUnavailable)) {
      // It fails with kCorrupt if the store works, but does not deliver this object.
      FSTORE_CO_RETURN_IF_ERROR(co_await inspect::read_log_slot(standby_.get_source(), cursor.get_slot()));
    }
    FSTORE_CO_RETURN_IF_ERROR(segment);
    if (!*segment) co_return co_await wait_for_writes(0);
    FSTORE_CO_RETURN_IF_ERROR(co_await ship_segment(std::move(**segment)));
  }
}

// Reads the new segments of the current term in one round trip, where a LogCursor takes about ten to find the end of
// the log. Returns false at a seal, a large segment or an error of the source, all of which are left to the cursor.
Task<Result<bool>> LogShipper::ship_listed_segments(const Root& root) {
  if (root.term != next_slot_.term || next_slot_ < root.get_oldest_log_slot()) co_return false;
  ObjectStore& source = standby_.get_source();
  const Result<LogListing> listing = co_await LogListing::list_from(source, root, next_slot_);
  if (!listing || !listing->is_complete_from(next_slot_)) co_return false;
  const auto is_segment = [&](LogSlot slot) {
    return listing->is_listed(slot) && !listing->is_seal(slot) && !listing->is_listed({slot.term + 1, slot.sequence});
  };
  const size_t max_byte_count =
      root.generation.is_open() ? kMaxArchivedSegmentBytes : ReadAheadOptions().ordinary_segment_bytes;
  std::deque<Future<Result<StoredObject>>> reads;
  for (LogSlot slot = next_slot_;; reads.pop_front()) {
    for (; reads.size() < kMaxReadBytes / max_byte_count && is_segment(slot); ++slot.sequence) {
      reads.push_back(source.get_object({get_log_key(slot), {}, Priority::kRead, max_byte_count}));
    }
    if (reads.empty()) co_return !listing->is_written(slot);
    const Result<StoredObject> object = co_await reads.front();
    Result<Segment> segment = object.and_then([](const StoredObject& stored) { return decode_segment(stored.body); });
    if (!segment || !inspect::check_segment_header(segment->header, root, next_slot_, position_)) co_return false;
    FSTORE_CO_RETURN_IF_ERROR(co_await ship_segment(std::move(*segment)));
  }
}

Task<Status> LogShipper::ship_segment(Segment segment) {
  SourceLineage& lineage = standby_.get_lineage();
  FSTORE_CO_RETURN_IF_ERROR(lineage.check_segment(segment.header));
  FSTORE_CO_RETURN_IF_ERROR(lineage.check_gap({position_, segment.header.previous_position}));
  FSTORE_CO_RETURN_IF_ERROR(co_await seal_terms_before(segment.header.slot.term));
  FSTORE_CO_RETURN_IF_ERROR(co_await copy_attached_packs(segment));
  FSTORE_CO_RETURN_IF_ERROR(co_await wait_for_writes(kUnknownInFlightCount));
  // With the source's count, a reader of the standby would take an earlier segment in flight for a lost one. The value
  // is constant, so that every run writes the same bytes.
  segment.header.in_flight_count = kUnknownInFlightCount;
  position_ = segment.get_end_position();
  writes_.push_back({tasks_.spawn(standby_.write_object(get_log_key(next_slot_), share_bytes(encode_object(segment)),
                                                        Priority::kControl)),
                     position_});
  ++next_slot_.sequence;
  lineage.extend_log_end(next_slot_, position_);
  co_return co_await apply_leases(segment);
}

// A seal is copied only with the segment after it, since a collected slot of the source may hold a false one.
Task<Status> LogShipper::seal_terms_before(Term term) {
  for (; next_slot_.term < term; ++next_slot_.term) {
    FSTORE_CO_RETURN_IF_ERROR(co_await wait_for_writes(0));
    FSTORE_CO_RETURN_IF_ERROR(co_await standby_.raise_term(term));
    FSTORE_CO_RETURN_IF_ERROR(co_await write_seal(standby_, next_slot_));
  }
  co_return Status();
}

Task<Status> LogShipper::copy_attached_packs(const Segment& segment) {
  for (const std::string_view value : list_values(segment, OperationType::kAttachPacks)) {
    auto packs = decode_valid_value<std::vector<PackUsage>>(value);
    std::erase_if(packs, [](const PackUsage& usage) { return usage.live_bytes == 0; });
    if (packs.empty()) continue;
    // The standby's log then has the import's lease, so no primary there uses these names for another import.
    FSTORE_CO_RETURN_IF_ERROR(co_await wait_for_writes(0));
    FSTORE_CO_RETURN_IF_ERROR(co_await imports_.provide_packs(std::move(packs)));
  }
  co_return Status();
}

Task<Status> LogShipper::apply_leases(const Segment& segment) {
  for (const std::string_view value : list_values(segment, OperationType::kSetLease)) {
    const auto lease = decode_valid_value<Lease>(value);
    if (lease.state == Lease::State::kImporting) FSTORE_CO_RETURN_IF_ERROR(co_await wait_for_writes(0));
    imports_.apply_lease(lease);
  }
  co_return Status();
}

Task<Status> LogShipper::wait_for_writes(size_t max_count) {
  while (writes_.size() > max_count || (!writes_.empty() && writes_.front().status.is_ready())) {
    FSTORE_CO_RETURN_IF_ERROR(co_await writes_.front().status);
    progress_.position = writes_.front().end_position;
    ++stored_sequence_;
    writes_.pop_front();
  }
  co_return Status();
}

}  // namespace fstore::copy
