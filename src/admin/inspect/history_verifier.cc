#include "admin/inspect/history_verifier.h"

#include <spdlog/spdlog.h>

#include "admin/inspect/pack_check.h"
#include "storage/metadata/first_segment.h"
#include "storage/metadata/history_reader.h"

namespace fstore::inspect {
namespace {

constexpr Duration kProgressInterval = 10s;
// Between two kept checkpoints. Each takes several sequential requests, and a whole day of the log may be missing.
constexpr size_t kMaxDamagedSegmentCount = 1000;

class HistoryVerifier {
 public:
  HistoryVerifier(ObjectStore& store, const Root& root, std::set<PackId> checked_packs, const VerifyOptions& options,
                  Verification& result)
      : store_(store), root_(root), options_(options), result_(result), checked_packs_(std::move(checked_packs)) {}

  Task<Status> run() {
    const std::vector<KeptCheckpoint>& checkpoints = root_.history.checkpoints;
    TimePoint progress_time = get_current_time();
    for (size_t index = 0; index < checkpoints.size(); ++index) {
      if (checkpoints[index].is_retired()) continue;
      const auto next =
          std::ranges::find(std::span(checkpoints).subspan(index + 1), false, &KeptCheckpoint::is_retired);
      const bool is_last = next == std::span(checkpoints).end();
      FSTORE_CO_RETURN_IF_ERROR(
          co_await verify_part(checkpoints[index], is_last ? root_.checkpoint : next->checkpoint));
      if (get_current_time() - progress_time < kProgressInterval) continue;
      progress_time = get_current_time();
      spdlog::info("verified {} of {} checkpoints of the history", index + 1, checkpoints.size());
    }
    co_return Status();
  }

 private:
  Task<Status> verify_part(const KeptCheckpoint& kept, Checkpoint end) {
    findings_ = {};
    catalog_ = {};
    FSTORE_CO_RETURN_IF_ERROR(co_await read_kept_catalog(root_.rewind_to(kept)));
    // After `fstore repair` has truncated the log, the slots before the first term of the new log are unused.
    const bool is_truncated = std::ranges::any_of(root_.origins, [&](const CopyOrigin& origin) {
      return kept.checkpoint.point.next_slot.term < origin.first_term && origin.first_term <= end.point.next_slot.term;
    });
    last_position_ = is_truncated ? end.point.position : UINT64_MAX;
    FSTORE_CO_RETURN_IF_ERROR(co_await check_log(kept.checkpoint.point, end.point.next_slot));
    erase_if(catalog_.packs, [&](const auto& entry) { return checked_packs_.contains(entry.first); });
    auto next_pack = catalog_.packs.begin();
    FSTORE_CO_RETURN_IF_ERROR(co_await run_concurrently(catalog_.packs.size(), options_.pack_concurrency,
                                                        [&](size_t) { return verify_pack(next_pack++->second); }));
    if (!findings_.damaged_objects.empty()) {
      const Result<Root> root = co_await read_root(store_);
      FSTORE_CO_RETURN_IF_ERROR(root);
      if (std::ranges::count(root->history.checkpoints, kept) == 0) {
        const KeptCheckpoint* oldest = root->history.find_oldest_readable();
        if (oldest == nullptr || oldest->checkpoint.id > kept.checkpoint.id) co_return Status();
        // It was thinned. Its log and the packs that imports attached stay; other parts cover what they share with it.
        std::erase_if(findings_.damaged_objects, [](const auto& entry) {
          const std::optional<PackId> pack = parse_pack_key(entry.first);
          return pack ? !is_import_pack(*pack) : parse_checkpoint_key(entry.first).has_value();
        });
      }
    }
    ++result_.kept_checkpoint_count;
    for (auto& [key, damage] : findings_.damaged_objects) {
      if (const std::optional<PackId> pack = parse_pack_key(key)) checked_packs_.insert(*pack);
      damage.problems.insert(fmt::format("the history needs it from position {} on", kept.checkpoint.point.position));
    }
    std::ranges::move(findings_.notes, std::back_inserter(result_.findings.notes));
    result_.findings.damaged_objects.merge(findings_.damaged_objects);
    co_return Status();
  }

  // Keeps only the packs, and none if a part is damaged.
  Task<Status> read_kept_catalog(Root root) {
    std::vector<std::string> keys;
    keys.reserve(root.catalog_shard_count + root.checkpoint_terms.size());
    for (uint32_t index = 0; index < root.catalog_shard_count; ++index) {
      keys.push_back(get_catalog_shard_key(root.get_checkpoint_name(root.catalog_checkpoint_id), index));
    }
    for (uint64_t id = root.catalog_checkpoint_id + 1; id <= root.checkpoint.id; ++id) {
      keys.push_back(get_manifest_key(root.get_checkpoint_name(id)));
    }
    std::vector<Manifest> manifests(keys.size());
    FSTORE_CO_RETURN_IF_ERROR(co_await run_concurrently(keys.size(), options_.pack_concurrency, [&](size_t index) {
      return read_manifest(keys[index], manifests[index]);
    }));
    if (!findings_.damaged_objects.empty()) co_return Status();
    for (Manifest& manifest : manifests) catalog_.apply_manifest(std::move(manifest));
    co_return Status();
  }

  Task<Status> read_manifest(std::string key, Manifest& output) {
    co_return co_await check_and_count(std::move(key), [&](const SharedBytes& bytes) {
      return decode_object<Manifest>(*bytes).map([&](Manifest manifest) { output.packs = std::move(manifest.packs); });
    });
  }

  Task<Status> check_log(LogPoint start, LogSlot end_slot) {
    slot_ = start.next_slot;
    position_ = start.position;
    bool is_near_damage = false;
    const size_t max_damage_count = findings_.damaged_objects.size() + kMaxDamagedSegmentCount;
    while (is_before(end_slot) && findings_.damaged_objects.size() < max_damage_count) {
      if (!std::exchange(is_near_damage, true)) {
        FSTORE_CO_RETURN_IF_ERROR(co_await replay_intact_log(end_slot));
        continue;
      }
      const Result<Segment> segment = co_await read_log_slot(store_, slot_);
      if (segment && !segment->bytes) {
        ++slot_.term;
        continue;
      }
      const Status status = segment.and_then(
          [&](const Segment& valid) { return check_segment_header(valid.header, root_, slot_, position_); });
      FSTORE_CO_RETURN_IF_ERROR(findings_.record_check(get_log_key(slot_), status));
      if (status) {
        add_segment(*segment);
        is_near_damage = false;
      } else {
        FSTORE_CO_RETURN_IF_ERROR(co_await skip_damaged_slot(end_slot));
      }
    }
    if (is_before(end_slot)) {
      findings_.notes.push_back(fmt::format("the log from {} to {} was not checked, after {} damaged objects",
                                            get_log_key(slot_), get_log_key(end_slot), kMaxDamagedSegmentCount));
    }
    co_return Status();
  }

  [[nodiscard]] bool is_before(LogSlot end_slot) const { return slot_ < end_slot && position_ < last_position_; }

  // Stops at `end_slot`, or after the last segment that precedes a damaged slot.
  Task<Status> replay_intact_log(LogSlot end_slot) {
    const auto visit = [&](const Segment& segment) -> Status {
      add_segment(segment);
      // A position as the target would leave out the empty segments after it.
      return is_before(end_slot) ? Status()
                                 : make_error(ErrorCode::kPreconditionFailed, "the next checkpoint is reached");
    };
    const Result<Position> position = co_await replay_log(store_, root_, {position_.value_or(0), slot_}, {}, visit);
    if (position || !is_before(end_slot) || is_damage(position.error())) co_return Status();
    if (has_error_code(position, ErrorCode::kUnavailable)) co_return Status();  // read_log_slot() classifies it.
    co_return tl::unexpected(position.error());
  }

  // The slot held a seal if the next term starts at its sequence.
  Task<Status> skip_damaged_slot(LogSlot end_slot) {
    position_.reset();
    bool is_seal = slot_.term < end_slot.term;
    if (is_seal && slot_.sequence < end_slot.sequence) {
      const Result<Segment> successor = co_await read_log_slot(store_, {slot_.term + 1, slot_.sequence});
      if (!successor && !is_damage(successor.error())) co_return tl::unexpected(successor.error());
      is_seal = !has_error_code(successor, ErrorCode::kNotFound);
    }
    is_seal ? ++slot_.term : ++slot_.sequence;
    co_return Status();
  }

  void add_segment(const Segment& segment) {
    slot_ = {segment.header.slot.term, segment.header.slot.sequence + 1};
    position_ = segment.header.previous_position + segment.records.size();
    count_object(segment.bytes->size());
    for (const LogRecord& record : segment.records) {
      for (const Operation& operation : record) {
        if (operation.type != OperationType::kAttachPacks) continue;
        catalog_.apply_manifest({.packs = decode_valid_value<std::vector<PackUsage>>(operation.value)});
      }
    }
  }

  Task<Status> verify_pack(PackUsage usage) {
    co_return co_await check_and_count(get_pack_key(usage.pack), [&](const SharedBytes& bytes) -> Status {
      const PackCheck check = check_pack(*bytes, usage, {});
      if (!check.problems.empty()) return make_error(ErrorCode::kCorrupt, "{}", check.problems.front());
      result_.page_count += check.page_count;
      checked_packs_.insert(usage.pack);
      return {};
    });
  }

  Task<Status> check_and_count(std::string key, Checker check) {
    const Status status = co_await check_object(store_, {key}, [&](const SharedBytes& bytes) {
      return check(bytes).map([&] { count_object(bytes->size()); });
    });
    co_return findings_.record_check(key, status);
  }

  void count_object(size_t byte_count) {
    ++result_.findings.object_count;
    result_.findings.byte_count += byte_count;
  }

  ObjectStore& store_;
  const Root& root_;
  VerifyOptions options_;
  Verification& result_;
  std::set<PackId> checked_packs_;

  // Of the current part.
  Findings findings_;
  Catalog catalog_;
  Position last_position_ = UINT64_MAX;
  LogSlot slot_;                      // The next to check.
  std::optional<Position> position_;  // That precedes it; unknown after a damaged slot.
};

}  // namespace

Task<Status> verify_history(ObjectStore& store, const Root& root, std::set<PackId> checked_packs, VerifyOptions options,
                            Verification& result) {
  const Root remaining = co_await omit_released_history(store, root);
  HistoryVerifier verifier(store, remaining, std::move(checked_packs), options, result);
  co_return co_await verifier.run();
}

}  // namespace fstore::inspect
