#include "admin/copy/log_shipper.h"

#include <spdlog/spdlog.h>

#include "storage/format/object_keys.h"

namespace fstore::copy {
namespace {

// Each round costs the source a listing.
constexpr Duration kBusyRoundInterval = 200ms;
constexpr Duration kIdleRoundInterval = 500ms;

}  // namespace

Task<Status> LogShipper::run() {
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
  LogCursor cursor(standby_.get_source(), *root, next_slot_, retry_limit_);
  while (true) {
    Result<std::optional<Segment>> segment = co_await cursor.read_segment(position_);
    FSTORE_CO_RETURN_IF_ERROR(segment);
    if (!*segment) co_return co_await wait_for_writes(0);
    FSTORE_CO_RETURN_IF_ERROR(co_await ship_segment(std::move(**segment)));
  }
}

Task<Status> LogShipper::ship_segment(Segment segment) {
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
  co_return Status();
}

// A seal is copied only with the segment after it, since a collected slot of the source may hold a false one.
Task<Status> LogShipper::seal_terms_before(Term term) {
  for (; next_slot_.term < term; ++next_slot_.term) {
    FSTORE_CO_RETURN_IF_ERROR(co_await wait_for_writes(0));
    FSTORE_CO_RETURN_IF_ERROR(co_await standby_.raise_term(term));
    FSTORE_CO_RETURN_IF_ERROR(co_await standby_.write_object(get_log_key(next_slot_),
                                                             share_bytes(encode_object(Seal())), Priority::kControl));
  }
  co_return Status();
}

Task<Status> LogShipper::copy_attached_packs(const Segment& segment) {
  std::vector<PackUsage> packs;
  for (const LogRecord& record : segment.records) {
    for (const Operation& operation : record) {
      if (operation.type != OperationType::kAttachPacks) continue;
      for (const PackUsage& usage : decode_valid_value<std::vector<PackUsage>>(operation.value)) {
        if (usage.live_bytes > 0) packs.push_back(usage);
      }
    }
  }
  if (packs.empty()) co_return Status();
  // The standby's log then has the import's lease, so no primary there uses these names for another import.
  FSTORE_CO_RETURN_IF_ERROR(co_await wait_for_writes(0));
  FSTORE_CO_RETURN_IF_ERROR(co_await standby_.copy_packs(packs));
  for (const PackUsage& usage : packs) copied_packs_.insert(usage.pack);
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
