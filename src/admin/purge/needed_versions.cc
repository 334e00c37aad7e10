#include "admin/purge/needed_versions.h"

#include "admin/inspect/findings.h"
#include "admin/inspect/pack_check.h"
#include "admin/inspect/store_access.h"
#include "storage/log/log_objects.h"
#include "storage/metadata/stored_objects.h"

namespace fstore::purge {

Task<Result<VersionState>> VersionClassifier::classify_versions(std::string key) {
  if (const std::optional<PackId> pack = parse_pack_key(key);
      pack && !catalog_.packs.contains(*pack) && !held_packs_.contains(*pack)) {
    co_return catalog_.leases.contains(get_pack_import(*pack)) ? VersionState::kNeeded : VersionState::kUnneeded;
  }
  // Whether a copy of a segment is needed depends on that segment.
  if (const std::optional<LogSlot> slot = parse_segment_copy_key(key)) {
    key = get_log_key(*slot);
  }
  const Status status = co_await check_current_object(key);
  if (status) co_return VersionState::kUnneeded;
  if (!inspect::is_damage(status.error())) co_return tl::unexpected(status.error());
  const std::optional<LogSlot> slot = parse_log_key(key);
  if (!slot || !has_error_code(status, ErrorCode::kNotFound)) co_return VersionState::kNeeded;
  co_return co_await classify_absent_slot(*slot);
}

Task<Status> VersionClassifier::check_current_object(std::string key) {
  if (const std::optional<LogSlot> slot = parse_log_key(key)) {
    co_return (co_await inspect::read_log_slot(store_, *slot)).map([](const Segment&) {});
  }
  const auto check = [&](const SharedBytes& bytes) -> Status {
    if (const std::optional<PackId> pack = parse_pack_key(key)) {
      const auto live = catalog_.packs.find(*pack);
      const uint32_t total_bytes =
          live != catalog_.packs.end() ? live->second.total_bytes : held_packs_.at(*pack).total_bytes;
      const inspect::PackCheck result = inspect::check_pack(*bytes, {*pack, total_bytes}, {});
      if (result.problems.empty()) return {};
      return make_error(ErrorCode::kCorrupt, "{}", result.problems.front());
    }
    const std::optional<CheckpointName> name = parse_checkpoint_key(key);
    if (name && key == get_page_list_key(*name)) return decode_object<PageList>(*bytes).map([](const PageList&) {});
    return decode_object<Manifest>(*bytes).map([](const Manifest&) {});
  };
  co_return co_await inspect::check_object(store_, {key}, check);
}

Task<Result<VersionState>> VersionClassifier::classify_absent_slot(LogSlot slot) {
  if (slot.term > root_.term) co_return VersionState::kUnneeded;
  if (!term_ends_.contains(slot.term)) {
    const Result<TermEnd> end = co_await find_term_end(slot.term);
    FSTORE_CO_RETURN_IF_ERROR(end);
    term_ends_[slot.term] = *end;
  }
  const TermEnd end = term_ends_.at(slot.term);
  if (slot.sequence < end.sequence) co_return VersionState::kNeeded;
  co_return end.is_sealed ? VersionState::kUnneeded : VersionState::kAfterLog;
}

// A term ends at the sequence at which the next one starts. If its first objects are lost, the result is too high.
Task<Result<VersionClassifier::TermEnd>> VersionClassifier::find_term_end(Term term) {
  const LogSlot floor = root_.checkpoint.point.next_slot;
  TermEnd end{floor.sequence, term < floor.term};
  ListRequest request{kLogKeyPrefix};
  request.start_after = get_log_key({term, end.is_sealed ? UINT64_MAX : floor.sequence});
  FSTORE_CO_RETURN_IF_ERROR(co_await visit_objects(store_, std::move(request), [&](const ObjectSummary& object) {
    const std::optional<LogSlot> slot = parse_log_key(object.key);
    if (!slot) return true;
    end = {slot->sequence, slot->term > term};
    return !end.is_sealed;
  }));
  if (end.is_sealed) ++end.sequence;  // For the seal.
  co_return end;
}

}  // namespace fstore::purge
