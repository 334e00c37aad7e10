#include "admin/repair/repair_plan.h"

#include <algorithm>
#include <ranges>

#include "storage/metadata/root_backup.h"
#include "storage/metadata/root_check.h"

namespace fstore::repair {
namespace {

// A lost root may have been a claim of the next term, and running followers may know versions above every backup's.
constexpr Term kTermStep = 2;
constexpr uint64_t kVersionStep = 1'000'000;
// No node has the preceding id, so each one reads the full catalog.
constexpr uint64_t kCheckpointIdStep = 2;
// After this many incomplete states, only the checkpoints of stored roots and of the history are compared.
constexpr int kMaxComparedStateCount = 4;

// As in is_backup_newer(), the term comes first: a deposed primary can reach higher ids than its successor.
std::pair<Term, uint64_t> get_checkpoint_order(const Root& root) {
  return {get_checkpoint_term(root), root.checkpoint.id};
}

// Returns the root that has published the manifest `name`, or would have, if the manifests before it are readable.
std::optional<Root> rebuild_root(const StoreInventory& inventory, CheckpointName name) {
  Root root = inventory.roots.front();
  root.checkpoint_terms.clear();
  std::optional<FullCatalog> full_catalog;
  for (; name.id > 0; --name.id) {
    root.checkpoint_terms.insert(root.checkpoint_terms.begin(), name.term);
    if (full_catalog && full_catalog->checkpoint_id == name.id) break;
    const auto manifest = inventory.manifests.find({name.id, name.term});
    const bool is_readable = manifest != inventory.manifests.end() && manifest->second;
    if (is_readable && root.checkpoint_terms.size() == 1) root.checkpoint = manifest->second->checkpoint;
    if (is_readable && !full_catalog && manifest->second->completed_catalog.shard_count > 0) {
      full_catalog = manifest->second->completed_catalog;
    }
    const auto known = std::ranges::find_if(inventory.roots, [&](const Root& other) {
      return other.retains_checkpoint(name.id) && other.get_checkpoint_name(name.id) == name &&
             other.catalog_checkpoint_id <= name.id;
    });
    if (known != inventory.roots.end() && !full_catalog)
      full_catalog = {known->catalog_checkpoint_id, known->catalog_shard_count};
    if (full_catalog && full_catalog->checkpoint_id == name.id) break;
    if (!is_readable) return std::nullopt;
    if (known != inventory.roots.end() && known->retains_checkpoint(name.id - 1)) {
      name.term = known->get_checkpoint_name(name.id - 1).term;
    } else if (!inventory.manifests.contains({name.id - 1, name.term}) && name.id > 1) {
      // Several terms may have written the preceding id. Only a root of this term shows which one was published.
      const auto claim = std::ranges::find_if(inventory.roots, [&](const Root& other) {
        return other.term == name.term && other.retains_checkpoint(name.id - 1);
      });
      if (claim == inventory.roots.end()) return std::nullopt;
      name.term = claim->get_checkpoint_name(name.id - 1).term;
    }
  }
  root.catalog_checkpoint_id = full_catalog.value_or(FullCatalog()).checkpoint_id;
  root.catalog_shard_count = full_catalog.value_or(FullCatalog()).shard_count;
  return root.is_valid() ? std::optional(root) : std::nullopt;
}

// False for a manifest that an unfinished copy, the original of a duplicate, or a discarded part of the log has left.
bool is_manifest_relevant(const Root& root, std::string_view location, CheckpointName name,
                          const std::optional<ManifestSummary>& summary) {
  if (root.retains_checkpoint(name.id) && root.get_checkpoint_name(name.id) == name) return true;
  if (root.is_duplicate_at(location) || name.term < get_first_term(root)) return false;
  return !summary || !is_from_original(root, summary->checkpoint.point);
}

// Returns a root for each checkpoint that may be readable, newest first.
std::vector<Root> list_candidates(const StoreInventory& inventory) {
  std::vector<Root> candidates = inventory.roots;
  const Root& newest = inventory.roots.front();
  for (const KeptCheckpoint& kept : newest.history.checkpoints) candidates.push_back(newest.rewind_to(kept));
  if (newest.origins.empty()) candidates.push_back(newest.rewind_to({.term_starts = {CheckpointName()}}));
  for (const auto& [name, summary] : inventory.manifests) {
    if (!summary) continue;
    if (std::optional<Root> root = rebuild_root(inventory, {name.second, name.first}))
      candidates.push_back(std::move(*root));
  }
  // A backup of the root can name a checkpoint that a repair has discarded.
  std::erase_if(candidates, [&](const Root& root) {
    return std::ranges::any_of(newest.origins, [&](const CopyOrigin& origin) {
      return origin.get_gap().skips_position(root.checkpoint.point.position);
    });
  });
  for (Root& root : candidates) root.origins = newest.origins;
  const auto get_name = [](const Root& root) {
    return std::pair(get_checkpoint_order(root), root.catalog_checkpoint_id);
  };
  std::ranges::sort(candidates, std::greater(), get_name);
  candidates.erase(std::ranges::unique(candidates, {}, get_name).begin(), candidates.end());
  return candidates;
}

// Returns why `log`, which follows `checkpoint`, may lack its end, or an empty string.
std::string find_evidence_of_later_writes(const StoreInventory& inventory, const Checkpoint& checkpoint,
                                          const LogPrefix& log) {
  Checkpoint last = checkpoint;
  const auto note_checkpoint = [&](const Checkpoint& other) {
    if (other.point.next_slot.sequence > last.point.next_slot.sequence) last = other;
  };
  std::string unreadable_key = inventory.unreadable_backup_key;
  const bool is_uncollected = inventory.has_backup_marker && checkpoint.id >= inventory.roots.front().checkpoint.id;
  for (const Root& root : inventory.roots) note_checkpoint(root.checkpoint);
  for (const auto& [name, summary] : inventory.manifests) {
    if (summary) note_checkpoint(summary->checkpoint);
  }
  if (last.point.next_slot.sequence > log.end_slot.sequence) {
    return fmt::format("'{}' is missing, although checkpoint {} at position {} includes it", get_log_key(log.end_slot),
                       last.id, last.point.position);
  }
  if (const LogGeneration& generation = inventory.roots.front().generation;
      generation.is_open() && generation.first_sequence > log.end_slot.sequence) {
    return fmt::format("'{}' is missing, although the log nodes continue after it", get_log_key(log.end_slot));
  }
  if (!inventory.manifests.empty() && !is_uncollected) {
    const auto& [name, summary] = *inventory.manifests.rbegin();
    if (!summary && name.first > inventory.roots.front().checkpoint.id)
      unreadable_key = get_manifest_key({name.second, name.first});
  }
  if (unreadable_key.empty()) return {};
  return fmt::format("'{}' is unreadable, and only it would show whether the end of the log has been deleted",
                     unreadable_key);
}

std::vector<PackId> list_missing_packs(const StoreInventory& inventory, const Catalog& catalog) {
  std::vector<PackId> packs;
  for (const auto& [pack, usage] : catalog.packs) {
    if (!inventory.packs.contains(pack)) packs.push_back(pack);
  }
  return packs;
}

// The inner error is that of the catalog. A catalog that lacks more than `max_missing_count` packs counts as
// unreadable, so that the log after it, which may be that of the whole history, is not read.
Task<Result<Result<RecoverableState>>> read_state(ObjectStore& store, const StoreInventory& inventory,
                                                  SurvivingLog& log, const Root& root,
                                                  size_t max_missing_count = SIZE_MAX) {
  using Outcome = Result<Result<RecoverableState>>;
  Result<Result<Catalog>> catalog = co_await try_read_catalog(store, root);
  FSTORE_CO_RETURN_IF_ERROR(catalog);
  if (!*catalog) co_return Outcome(tl::in_place, tl::unexpected(catalog->error()));
  std::vector<PackId> missing_packs = list_missing_packs(inventory, **catalog);
  if (missing_packs.size() > max_missing_count) {
    co_return Outcome(tl::in_place, make_error(ErrorCode::kNotFound, "{} packs are missing", missing_packs.size()));
  }
  Result<LogPrefix> prefix = co_await log.read_prefix(root);
  FSTORE_CO_RETURN_IF_ERROR(prefix);
  std::ranges::copy_if(prefix->attached_packs, std::back_inserter(missing_packs),
                       [&](PackId pack) { return !inventory.packs.contains(pack); });
  std::ranges::sort(missing_packs);
  RecoverableState state{std::move(**catalog), std::move(*prefix), std::move(missing_packs)};
  state.catalog.checkpoint = root.checkpoint;
  if (state.log.damage.empty()) state.log.damage = find_evidence_of_later_writes(inventory, root.checkpoint, state.log);
  if (const Position kept_position = get_repaired_end_position(root, store.get_location());
      state.log.damage.empty() && state.log.end_position < kept_position) {
    state.log.damage = fmt::format("'{}' is missing, although a repair has kept the log up to position {}",
                                   get_log_key(state.log.end_slot), kept_position);
  }
  co_return Outcome(tl::in_place, std::move(state));
}

// Adds to `plan` what keeps nodes from starting. If nothing does, it sets the state of the stored root.
Task<Status> find_problems(ObjectStore& store, const StoreInventory& inventory, SurvivingLog& log, RepairPlan& plan) {
  switch (inventory.root_state) {
    case RootState::kIntact:
      break;
    case RootState::kDamaged:
      plan.problems.emplace_back("the root is damaged");
      co_return Status();
    case RootState::kUndeliverable:
      plan.problems.emplace_back("the store does not deliver the root");
      co_return Status();
    case RootState::kMissing:
      plan.problems.emplace_back("the root is missing");
      co_return Status();
  }
  const Root& root = *inventory.stored_root;
  if (!inventory.interrupted_repairs.empty()) {
    plan.problems.emplace_back("an earlier repair has not finished");
    co_return Status();
  }
  if (const Result<uint64_t> check = co_await check_root(store, root); !check) {
    const std::string& message = check.error().message;
    plan.problems.push_back(
        message.substr(0, message.ends_with("fstore repair") ? message.rfind(';') : message.size()));
    co_return Status();
  }
  plan.is_root_current = root.version == plan.newest_root.version;
  Result<Result<RecoverableState>> state = co_await read_state(store, inventory, log, root);
  FSTORE_CO_RETURN_IF_ERROR(state);
  if (!*state) {
    plan.problems.push_back(
        fmt::format("the catalog of checkpoint {} is unreadable: {}", root.checkpoint.id, state->error().message));
    co_return Status();
  }
  plan.state = std::move(**state);
  if (plan.truncates_log()) plan.problems.push_back(plan.state.log.damage);
  co_return Status();
}

// True if a checkpoint later than that of `root` was stored, even if its manifest is unreadable now.
bool has_later_checkpoint(const StoreInventory& inventory, const Root& root) {
  const auto order = get_checkpoint_order(root);
  return std::ranges::any_of(inventory.roots, [&](const Root& other) { return get_checkpoint_order(other) > order; }) ||
         std::ranges::any_of(std::views::keys(inventory.manifests),
                             [&](const auto& name) { return std::pair(name.second, name.first) > order; });
}

Task<Status> choose_state(ObjectStore& store, const StoreInventory& inventory, SurvivingLog& log, RepairPlan& plan) {
  const auto get_rank = [](const RecoverableState& state) {
    return std::tuple(state.log.end_position, -std::ssize(state.missing_packs), state.log.damage.empty());
  };
  const std::vector<KeptCheckpoint>& kept_checkpoints = inventory.roots.front().history.checkpoints;
  int compared_count = 0;
  for (const Root& root : list_candidates(inventory)) {
    size_t max_missing_count = SIZE_MAX;
    const bool is_kept = std::ranges::count(kept_checkpoints, root.checkpoint, &KeptCheckpoint::checkpoint) > 0;
    // The checkpoints between it and the best one may be unreadable, so `compared_count` does not show its age.
    const bool is_old_history = is_kept && compared_count > 0 &&
                                root.checkpoint.id + kMaxComparedStateCount <= plan.state.catalog.checkpoint.id;
    if ((compared_count >= kMaxComparedStateCount || is_old_history) &&
        std::ranges::count(inventory.roots, root.checkpoint, &Root::checkpoint) == 0) {
      // The collector spares the packs of the history's checkpoints. An earlier checkpoint has no longer log. Nodes
      // hold the log after it in memory, which can be a day long, so it replaces only a checkpoint that is not the
      // newest.
      if (!is_kept || plan.state.missing_packs.empty() || !plan.skips_later_checkpoint) continue;
      max_missing_count = plan.state.missing_packs.size() - 1;
    }
    Result<Result<RecoverableState>> outcome = co_await read_state(store, inventory, log, root, max_missing_count);
    FSTORE_CO_RETURN_IF_ERROR(outcome);
    if (!*outcome) continue;
    RecoverableState& state = **outcome;
    if (compared_count++ == 0 || get_rank(state) > get_rank(plan.state)) {
      std::swap(plan.state, state);
      plan.skips_later_checkpoint = has_later_checkpoint(inventory, root);
    }
    if (compared_count > 1 && !std::ranges::includes(state.missing_packs, plan.state.missing_packs))
      plan.abandons_packs = true;
    // The log lacks the rows of an imported pack, so no earlier checkpoint recovers them.
    if (!plan.truncates_log() && std::ranges::all_of(plan.state.missing_packs, is_import_pack)) break;
  }
  plan.abandons_packs = !plan.state.missing_packs.empty() && (plan.abandons_packs || plan.skips_later_checkpoint);
  // The next primary would delete all packs of a database that is reset to its empty start.
  if (compared_count > 0 && (plan.state.log.end_position > 0 || inventory.packs.empty())) co_return Status();
  co_return make_error(ErrorCode::kCorrupt,
                       "{}; no checkpoint is usable: put the objects back, or use a copy of the database",
                       plan.problems.front());
}

// The backup of the root may precede the first checkpoint of the history. The history then starts with the oldest
// checkpoint since that backup which has all its packs, and all the log that the plan keeps.
Task<Status> find_history_start(ObjectStore& store, const StoreInventory& inventory, SurvivingLog& log,
                                RepairPlan& plan) {
  const Root& backup = plan.newest_root;
  if (plan.is_root_current || backup.history_window_ms == 0 || backup.history.find_oldest_readable() != nullptr)
    co_return Status();
  const uint64_t min_id =
      std::max(backup.checkpoint.id,
               backup.history.checkpoints.empty() ? 0 : backup.history.checkpoints.back().checkpoint.id + 1);
  for (const std::vector<Root> candidates = list_candidates(inventory);
       const Root& root : std::views::reverse(candidates)) {
    if (root.checkpoint.id < min_id || root.checkpoint.id >= plan.state.catalog.checkpoint.id) continue;
    if (get_checkpoint_term(root) < get_checkpoint_term(backup)) continue;  // Of a deposed primary.
    const Result<Result<RecoverableState>> state = co_await read_state(store, inventory, log, root, 0);
    FSTORE_CO_RETURN_IF_ERROR(state);
    if (!*state || (*state)->log.end_slot != plan.state.log.end_slot) continue;
    const Result<uint64_t> time_ms = co_await find_start_time_ms(store, (*state)->log);
    FSTORE_CO_RETURN_IF_ERROR(time_ms);
    plan.history_start = root.make_kept_checkpoint(*time_ms, make_pack_id(inventory.max_term + 1, 0));
    break;
  }
  co_return Status();
}

}  // namespace

Task<Result<RepairPlan>> plan_repair(ObjectStore& store) {
  Result<StoreInventory> inventory = co_await read_inventory(store);
  FSTORE_CO_RETURN_IF_ERROR(inventory);
  RepairPlan plan{.root_state = inventory->root_state,
                  .root_etag = inventory->root_etag,
                  .newest_root = inventory->roots.front(),
                  .interrupted_repairs = inventory->interrupted_repairs};
  std::erase_if(inventory->manifests, [&](const auto& entry) {
    // The newest backup may be that of an interrupted repair, whose origin is not in effect yet.
    const Root& root = inventory->stored_root ? *inventory->stored_root : plan.newest_root;
    return !is_manifest_relevant(root, store.get_location(), {entry.first.second, entry.first.first}, entry.second);
  });
  SurvivingLog log(store, *inventory);
  FSTORE_CO_RETURN_IF_ERROR(co_await find_problems(store, *inventory, log, plan));
  if (plan.problems.empty()) co_return plan;
  FSTORE_CO_RETURN_IF_ERROR(co_await choose_state(store, *inventory, log, plan));
  FSTORE_CO_RETURN_IF_ERROR(co_await find_history_start(store, *inventory, log, plan));

  plan.term = std::max(inventory->max_term, log.get_upper_bound().term) + kTermStep;
  plan.version = inventory->max_version + kVersionStep;
  plan.checkpoint_id = inventory->max_checkpoint_id + kCheckpointIdStep;
  uint64_t sequence = log.get_upper_bound().sequence;
  for (const Root& root : inventory->roots) sequence = std::max(sequence, root.get_log_floor());
  for (const auto& [name, summary] : inventory->manifests) {
    if (summary) sequence = std::max(sequence, summary->checkpoint.point.next_slot.sequence);
  }
  plan.generation = plan.newest_root.generation;
  plan.floor_batch = plan.newest_root.floor_batch;
  plan.unused_sequence = sequence + kMaxSegmentsInFlight + 1;
  co_return plan;
}

}  // namespace fstore::repair
