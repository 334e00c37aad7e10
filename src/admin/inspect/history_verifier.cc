#include "admin/inspect/history_verifier.h"

#include <spdlog/spdlog.h>

#include "admin/inspect/pack_check.h"
#include "storage/metadata/history_reader.h"

namespace fstore::inspect {
namespace {

constexpr Duration kProgressInterval = 10s;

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
    FSTORE_CO_RETURN_IF_ERROR(co_await check_log(kept.checkpoint.point, end.point.next_slot));
    erase_if(catalog_.packs, [&](const auto& entry) { return checked_packs_.contains(entry.first); });
    auto next_pack = catalog_.packs.begin();
    FSTORE_CO_RETURN_IF_ERROR(co_await run_concurrently(catalog_.packs.size(), options_.pack_concurrency,
                                                        [&](size_t) { return verify_pack(next_pack++->second); }));
    if (!findings_.damaged_objects.empty()) {
      const Result<Root> root = co_await read_root(store_);
      FSTORE_CO_RETURN_IF_ERROR(root);
      if (std::ranges::count(root->history.checkpoints, kept) == 0) co_return Status();
    }
    ++result_.kept_checkpoint_count;
    for (auto& [key, damage] : findings_.damaged_objects) {
      if (const std::optional<PackId> pack = parse_pack_key(key)) checked_packs_.insert(*pack);
      damage.problems.insert(fmt::format("the history needs it from position {} on", kept.checkpoint.point.position));
    }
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

  // It stops at the first damaged segment, as a restore would.
  Task<Status> check_log(LogPoint start, LogSlot end_slot) {
    LogSlot slot = start.next_slot;
    if (slot == end_slot) co_return Status();
    const auto visit = [&](const Segment& segment) -> Status {
      slot = {segment.header.slot.term, segment.header.slot.sequence + 1};
      count_object(segment.bytes->size());
      for (const LogRecord& record : segment.records) {
        for (const Operation& operation : record) {
          if (operation.type != OperationType::kAttachPacks) continue;
          catalog_.apply_manifest({.packs = decode_valid_value<std::vector<PackUsage>>(operation.value)});
        }
      }
      // A position as the target would leave out the empty segments after it.
      return slot < end_slot ? Status() : make_error(ErrorCode::kPreconditionFailed, "the next checkpoint is reached");
    };
    const Result<Position> position = co_await replay_log(store_, root_, start, {}, visit);
    if (position || slot >= end_slot) co_return Status();
    if (!is_damage(position.error())) co_return tl::unexpected(position.error());
    findings_.add_problem(get_log_key(slot), position.error().message);
    co_return Status();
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
};

}  // namespace

Task<Status> verify_history(ObjectStore& store, const Root& root, std::set<PackId> checked_packs, VerifyOptions options,
                            Verification& result) {
  HistoryVerifier verifier(store, root, std::move(checked_packs), options, result);
  co_return co_await verifier.run();
}

}  // namespace fstore::inspect
