#include "admin/inspect/log_tail.h"

#include <deque>

#include "runtime/base/task_group.h"
#include "storage/format/log_segment.h"
#include "storage/format/standby.h"
#include "storage/log/log_objects.h"
#include "storage/log/log_slots.h"
#include "storage/metadata/history_reader.h"
#include "storage/metadata/root_check.h"

namespace fstore::inspect {
namespace {

constexpr size_t kReadAheadCount = 32;
constexpr uint64_t kMaxListedSegmentCount = 50'000;

void add_attachment(const Operation& operation, LogTail& tail) {
  if (operation.type == OperationType::kAttachTable) {
    tail.attached_tables.push_back(
        {operation.table, std::string(operation.key), {decode_valid_value<Tree>(operation.value)}});
  } else if (operation.type == OperationType::kAttachPacks) {
    std::ranges::copy(decode_valid_value<std::vector<PackUsage>>(operation.value),
                      std::back_inserter(tail.attached_packs));
  }
}

void append_segment(const Segment& segment, LogTail& tail) {
  tail.end_position = segment.header.previous_position + segment.records.size();
  ++tail.segment_count;
  tail.byte_count += segment.bytes->size();
  for (const LogRecord& record : segment.records) {
    for (const Operation& operation : record) add_attachment(operation, tail);
  }
}

class LogReader {
 public:
  LogReader(ObjectStore& store, const Root& root, Findings& findings)
      : store_(store), root_(root), findings_(findings), tail_{root.checkpoint.point.position} {}

  // Keeps only the seals and the tail.
  Task<Status> list_slots() {
    co_return co_await visit_objects(store_, {kLogKeyPrefix}, [this](const ObjectSummary& object) {
      const std::optional<LogSlot> slot = parse_log_key(object.key);
      if (slot && (is_seal_size(object.size) || *slot >= root_.checkpoint.point.next_slot))
        listed_sizes_.emplace(*slot, object.size);
      return true;
    });
  }

  // A seal must stop its term's primary however late that resumes, so it is never deleted.
  Task<Status> check_earlier_seals() {
    const Term end_term = root_.checkpoint.point.next_slot.term;
    std::set<Term> sealed_terms;
    std::vector<std::string> keys;
    for (const auto& [slot, size] : listed_sizes_) {
      if (slot.term >= end_term || !is_seal_size(size)) continue;
      sealed_terms.insert(slot.term);
      keys.push_back(get_log_key(slot));
    }
    for (Term term = root_.origins.empty() ? 1 : root_.origins.back().first_term; term < end_term; ++term) {
      // The first primary of a standby adds the seals that the copier has not stored yet.
      if (!sealed_terms.contains(term) && !is_standby(root_)) {
        findings_.add_problem(get_log_key_prefix(term), "the seal of this term is missing");
      }
    }
    co_return co_await run_concurrently(keys.size(), kReadAheadCount,
                                        [&](size_t index) { return check_seal(keys[index]); });
  }

  Task<Result<LogTail>> read_tail() {
    std::deque<Future<Result<Segment>>> reads;  // Of `slot` and the slots after it.
    TaskGroup tasks;
    LogSlot slot = root_.checkpoint.point.next_slot;
    while (listed_sizes_.lower_bound(slot) != listed_sizes_.end()) {
      for (LogSlot next{slot.term, slot.sequence + reads.size()};
           reads.empty() || (reads.size() < kReadAheadCount && listed_sizes_.contains(next)); ++next.sequence) {
        reads.push_back(tasks.spawn(read_log_slot(store_, next)));
      }
      const Result<Segment> segment = co_await reads.front();
      reads.pop_front();
      if (has_error_code(segment, ErrorCode::kNotFound) && !is_known_to_be_written(slot)) {
        const Result<LogListing> listing = co_await LogListing::list_from(store_, root_, slot);
        if (!listing && !is_damage(listing.error())) co_return tl::unexpected(listing.error());
        // A running primary may have filled the slot since the first listing.
        if (listing &&
            (!listing->is_written(slot) || listing->is_listed(slot) || co_await read_log_slot(store_, slot))) {
          note_free_slot(slot);
          break;
        }
      }
      const Status status = segment.and_then([&](const Segment& valid) { return add_segment(slot, valid); });
      FSTORE_CO_RETURN_IF_ERROR(findings_.record_check(get_log_key(slot), status));
      if (!status) is_position_known_ = false;
      const bool ends_term = (segment ? !segment->bytes : is_listed_as_seal(slot)) || starts_later_term(slot);
      if (ends_term) reads.clear();  // Segments behind a seal were never committed.
      ends_term ? ++slot.term : ++slot.sequence;
    }
    if (const Position kept_position = get_repaired_end_position(root_, store_.get_location());
        is_position_known_ && tail_.end_position < kept_position) {
      findings_.add_problem(
          get_log_key(slot),
          fmt::format("missing, although a repair has kept the log up to position {}", kept_position));
    }
    co_return std::move(tail_);
  }

 private:
  Task<Status> check_seal(std::string key) {
    ++findings_.object_count;
    const auto check = [](const SharedBytes& bytes) { return decode_object<Seal>(*bytes).map([](Seal) {}); };
    co_return findings_.record_check(key, co_await check_object(store_, {key}, check));
  }

  Status add_segment(LogSlot slot, const Segment& segment) {
    ++findings_.object_count;
    if (!segment.bytes) return {};
    if (starts_later_term(slot))
      return make_error(ErrorCode::kCorrupt, "a segment has overwritten the seal of this term");
    FSTORE_RETURN_IF_ERROR(check_segment_header(segment.header, root_, slot,
                                                is_position_known_ ? std::optional(tail_.end_position) : std::nullopt));
    is_position_known_ = true;
    findings_.byte_count += segment.bytes->size();
    append_segment(segment, tail_);
    return {};
  }

  [[nodiscard]] bool is_listed_as_seal(LogSlot slot) const {
    const auto entry = listed_sizes_.find(slot);
    return entry != listed_sizes_.end() && is_seal_size(entry->second);
  }
  [[nodiscard]] bool starts_later_term(LogSlot slot) const {
    return listed_sizes_.contains({slot.term + 1, slot.sequence});
  }

  // Whether the listing, which preceded the read of `slot`, has an object that is written only after that slot.
  [[nodiscard]] bool is_known_to_be_written(LogSlot slot) const {
    return std::any_of(listed_sizes_.lower_bound(slot), listed_sizes_.end(), [&](const auto& entry) {
      const LogSlot other = entry.first;
      return other == slot ||
             proves_slot_written(slot, other, entry.second == kEnvelopeBytes ? 0 : kUnknownInFlightCount);
    });
  }

  void note_free_slot(LogSlot slot) {
    findings_.notes.push_back(
        fmt::format("the log ends at {}, and {} later segments exist; they were in flight, unless that object was lost",
                    get_log_key(slot), std::distance(listed_sizes_.lower_bound(slot), listed_sizes_.end())));
  }

  ObjectStore& store_;
  const Root& root_;
  Findings& findings_;
  std::map<LogSlot, uint64_t> listed_sizes_;
  LogTail tail_;
  bool is_position_known_ = true;
};

}  // namespace

Task<Result<LogTail>> read_log_tail(ObjectStore& store, const Root& root, Findings& findings) {
  LogReader reader(store, root, findings);
  FSTORE_CO_RETURN_IF_ERROR(co_await reader.list_slots());
  FSTORE_CO_RETURN_IF_ERROR(co_await reader.check_earlier_seals());
  co_return co_await reader.read_tail();
}

bool has_long_log(const Root& root) {
  return root.get_log_floor() - root.get_oldest_log_slot().sequence > kMaxListedSegmentCount;
}

Task<Result<LogTail>> follow_log_tail(ObjectStore& store, const Root& root, Findings& findings) {
  LogTail tail{root.checkpoint.point.position};
  const Result<Position> position =
      co_await replay_log(store, root, root.checkpoint.point, {}, [&](const Segment& segment) {
        append_segment(segment, tail);
        return Status();
      });
  if (!position && !is_damage(position.error())) co_return tl::unexpected(position.error());
  if (!position) findings.add_problem(kLogKeyPrefix, position.error().message);
  co_return tail;
}

}  // namespace fstore::inspect
