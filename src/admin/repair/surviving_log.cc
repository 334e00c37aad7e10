#include "admin/repair/surviving_log.h"

#include "storage/log/log_objects.h"
#include "storage/log/log_slots.h"
#include "storage/metadata/stored_objects.h"
#include "storage/object_store/listing.h"

namespace fstore::repair {
namespace {

std::vector<PackId> list_attached_packs(const Segment& segment) {
  std::vector<PackId> packs;
  for (const LogRecord& record : segment.records) {
    for (const Operation& operation : record) {
      if (operation.type != OperationType::kAttachPacks) continue;
      for (const PackUsage& usage : decode_valid_value<std::vector<PackUsage>>(operation.value))
        packs.push_back(usage.pack);
    }
  }
  return packs;
}

}  // namespace

Task<Status> SurvivingLog::load_segment(LogSlot slot) {
  Entry& entry = entries_.at(slot);
  const auto summarize = [&](const SharedBytes& bytes) {
    // A truncated segment can have the size of a seal.
    entry.is_seal = decode_object<Seal>(*bytes).has_value();
    if (entry.is_seal) return Status();
    return decode_segment(bytes).map([&](const Segment& segment) {
      entry.header = segment.header;
      entry.record_count = segment.records.size();
      entry.attached_packs = list_attached_packs(segment);
    });
  };
  const Result<Status> status = co_await check_stored_object(store_, get_log_key(slot), summarize);
  FSTORE_CO_RETURN_IF_ERROR(status);
  entry.status = *status;
  co_return Status();
}

Task<Status> SurvivingLog::load_entries(LogSlot first_slot) {
  if (first_loaded_slot_ && *first_loaded_slot_ <= first_slot) co_return Status();
  first_loaded_slot_ = first_slot;
  const auto objects = co_await list_objects(store_, make_log_list_request(first_slot));
  FSTORE_CO_RETURN_IF_ERROR(objects);
  std::vector<LogSlot> slots;
  for (const ObjectSummary& object : *objects) {
    const std::optional<LogSlot> slot = parse_log_key(object.key);
    if (!slot || inventory_.is_term_of_interrupted_repair(slot->term)) continue;
    if (entries_.try_emplace(*slot, Entry{.byte_count = object.size}).second) slots.push_back(*slot);
  }
  co_return co_await inspect::run_concurrently(slots.size(), kMaxSegmentsInFlight,
                                               [&](size_t index) { return load_segment(slots[index]); });
}

// The term of a repair that has truncated the log has only copies of the segments that it kept, and then a seal.
std::optional<LogSlot> SurvivingLog::find_seal_after_repair(const Root& root, LogSlot slot, Position position) const {
  for (const CopyOrigin& origin : root.origins) {
    if (origin.source_position != position || origin.first_term <= slot.term ||
        origin.database_id != root.get_public_id(store_.get_location())) {
      continue;
    }
    const auto seal = std::find_if(entries_.lower_bound({origin.first_term, 0}), entries_.end(),
                                   [](const auto& entry) { return entry.second.is_seal; });
    if (seal != entries_.end() && seal->first.term == origin.first_term) return seal->first;
  }
  return std::nullopt;
}

Task<Result<LogPrefix>> SurvivingLog::read_prefix(const Root& root) {
  LogPrefix prefix{.end_slot = root.checkpoint.point.next_slot, .end_position = root.checkpoint.point.position};
  LogSlot& slot = prefix.end_slot;
  FSTORE_CO_RETURN_IF_ERROR(co_await load_entries(slot));
  Term repair_term = 0;  // Of the last earlier repair that the prefix crosses.
  while (true) {
    if (const std::optional<LogSlot> seal = find_seal_after_repair(root, slot, prefix.end_position)) {
      slot = *seal;
      repair_term = seal->term;
    }
    const auto found = entries_.find(slot);
    // An object of the next term shows that a seal was lost or overwritten.
    if ((found != entries_.end() && found->second.is_seal) || entries_.contains({slot.term + 1, slot.sequence})) {
      ++slot.term;
      continue;
    }
    if (found == entries_.end()) break;
    const Entry& entry = found->second;
    const Status status = entry.status.and_then(
        [&] { return inspect::check_segment_header(entry.header, root, slot, prefix.end_position); });
    if (!status) {
      prefix.damage = fmt::format("'{}' is unreadable: {}", get_log_key(slot), status.error().message);
      prefix.end_object_bytes = entry.byte_count;
      break;
    }
    // A repair deletes none of the segments that it discards.
    const Position end_position = entry.header.previous_position + entry.record_count;
    if (std::ranges::any_of(root.origins,
                            [&](const CopyOrigin& origin) { return origin.get_gap().skips_position(end_position); })) {
      prefix.damage = fmt::format("'{}' has writes that were discarded earlier", get_log_key(slot));
      break;
    }
    prefix.segment_slots.push_back(slot);
    prefix.end_position = end_position;
    prefix.byte_count += entry.byte_count;
    std::ranges::copy(entry.attached_packs, std::back_inserter(prefix.attached_packs));
    ++slot.sequence;
  }
  for (auto later = entries_.upper_bound(slot); later != entries_.end(); ++later) {
    const auto& [later_slot, entry] = *later;
    prefix.later_record_count += entry.record_count;
    // An unreadable segment might have shown that `slot` was committed.
    if (prefix.damage.empty() &&
        proves_slot_written(slot, later_slot, entry.is_seal || !entry.status ? 0 : entry.header.in_flight_count)) {
      prefix.damage =
          fmt::format("'{}' is missing, although '{}' follows it", get_log_key(slot), get_log_key(later_slot));
    }
  }
  // Nodes cannot cross that repair's unused slots, so the plan has to copy the segments.
  if (prefix.damage.empty() && repair_term != 0) {
    prefix.damage = fmt::format("the log crosses the repair of term {}, and has to be copied", repair_term);
  }
  co_return prefix;
}

LogSlot SurvivingLog::get_upper_bound() const {
  LogSlot bound;
  for (const auto& [slot, entry] : entries_) bound = {slot.term, std::max(bound.sequence, slot.sequence)};
  return bound;
}

Task<Result<uint64_t>> find_start_time_ms(ObjectStore& store, const LogPrefix& log) {
  if (log.segment_slots.empty()) co_return get_wall_time_ms();
  const Result<Segment> segment = co_await inspect::read_log_slot(store, log.segment_slots.front());
  co_return segment.map([](const Segment& first) { return first.header.get_record_time_ms(0); });
}

Task<Status> copy_segment(ObjectStore& store, LogSlot source, LogSlot destination) {
  Result<Segment> segment = co_await inspect::read_log_slot(store, source);
  FSTORE_CO_RETURN_IF_ERROR(segment);
  segment->header.slot = destination;
  co_return co_await create_object(store, get_log_key(destination), share_bytes(encode_object(*segment)));
}

}  // namespace fstore::repair
