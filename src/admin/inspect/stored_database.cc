#include "admin/inspect/stored_database.h"

#include <absl/strings/numbers.h>

#include "engine/prewarm/hot_set.h"
#include "storage/log/log_objects.h"
#include "storage/metadata/root_check.h"
#include "storage/metadata/stored_nodes.h"
#include "storage/metadata/stored_objects.h"
#include "storage/metadata/stored_purges.h"
#include "storage/object_store/listing.h"

namespace fstore::inspect {
namespace {

constexpr size_t kConcurrency = 32;

using ShardCounts = std::map<uint64_t, uint32_t>;  // By checkpoint id.

bool is_retained(const Root& root, CheckpointName name) {
  return root.retains_checkpoint(name.id) && root.get_checkpoint_name(name.id).term == name.term;
}

bool may_be_collected(const std::string& key, const Root& root) {
  if (const std::optional<LogSlot> slot = parse_log_object_key(key)) return *slot < root.checkpoint.point.next_slot;
  if (key.starts_with(kHistoryKeyPrefix)) return key != root.history.held_pack_list_key;
  const std::optional<CheckpointName> name = parse_checkpoint_key(key);
  return name && !is_retained(root, *name);
}

// Adds a manifest's completed catalog to `recorded_catalogs`.
Status check_content(const std::string& key, std::string_view bytes, const Root& root, ShardCounts& recorded_catalogs) {
  if (key == kNodesKey || key == kNodesBackupKey)
    return decode_object<StoredNodes>(bytes).map([](const StoredNodes&) {});
  if (key == kPurgeDeadlinesKey) return decode_object<PurgeDeadlines>(bytes).map([](const PurgeDeadlines&) {});
  if (key.starts_with(kHotSetKeyPrefix)) return decode_object<HotSet>(bytes).map([](const HotSet&) {});
  if (key.starts_with(kHistoryKeyPrefix)) return decode_object<HeldPackList>(bytes).map([](const HeldPackList&) {});
  const std::optional<CheckpointName> name = parse_checkpoint_key(key);
  if (!name) return open_envelope(bytes, ObjectType::kHotSet).map([](const Envelope&) {});
  if (key == get_page_list_key(*name)) return decode_object<PageList>(bytes).map([](const PageList&) {});
  const Result<Manifest> manifest = decode_object<Manifest>(bytes);
  FSTORE_RETURN_IF_ERROR(manifest);
  const Checkpoint& checkpoint = manifest->checkpoint;
  if (checkpoint.id == name->id && (name->id != root.checkpoint.id || checkpoint == root.checkpoint)) {
    const auto [id, shard_count] = manifest->completed_catalog;
    if (root.retains_checkpoint(id)) recorded_catalogs[id] = shard_count;
    return {};
  }
  return make_error(ErrorCode::kCorrupt, "it holds another checkpoint: id {} at position {}", checkpoint.id,
                    checkpoint.point.position);
}

Task<Status> check_metadata_object(ObjectStore& store, std::string key, const Root& root, Findings& findings,
                                   ShardCounts& recorded_catalogs) {
  Status status = co_await check_object(store, {key}, [&](const SharedBytes& bytes) {
    findings.byte_count += bytes->size();
    return check_content(key, *bytes, root, recorded_catalogs);
  });
  const bool is_optional = key == kHotSetKey || key == kNodesKey || key == kNodesBackupKey ||
                           key == kPurgeDeadlinesKey || key.starts_with(kHotSetKeyPrefix);
  if (key == kPurgeDeadlinesKey && has_error_code(status, ErrorCode::kNotFound)) {
    status = (co_await read_purge_deadlines(store)).map([](const PurgeDeadlines&) {});
  }
  if (is_optional && has_error_code(status, ErrorCode::kNotFound)) co_return Status();
  ++findings.object_count;
  co_return findings.record_check(key, status);
}

Task<Status> check_retained_objects(ObjectStore& store, const Root& root, Findings& findings) {
  Result<ShardCounts> catalogs = co_await list_full_catalogs(store, root);
  FSTORE_CO_RETURN_IF_ERROR(catalogs);
  std::vector<std::string> keys{std::string(kHotSetKey), std::string(kNodesKey), std::string(kNodesBackupKey),
                                std::string(kPurgeDeadlinesKey)};
  const Result<ObjectSizes> hot_sets = co_await list_all_objects(store, std::string(kHotSetKeyPrefix));
  FSTORE_CO_RETURN_IF_ERROR(hot_sets);
  for (const auto& [key, size] : *hot_sets) {
    if (is_hot_set_key(key)) keys.push_back(key);
  }
  if (!root.history.held_pack_list_key.empty()) keys.push_back(root.history.held_pack_list_key);
  for (uint64_t id = root.checkpoint.id; root.retains_checkpoint(id); --id) {
    const CheckpointName name = root.get_checkpoint_name(id);
    keys.insert(keys.end(), {get_manifest_key(name), get_page_list_key(name)});
    for (uint32_t index = 0; catalogs->contains(id) && index < catalogs->at(id); ++index) {
      keys.push_back(get_catalog_shard_key(name, index));
    }
  }
  ShardCounts recorded_catalogs;
  const auto check_key = [&](size_t index) {
    return check_metadata_object(store, keys[index], root, findings, recorded_catalogs);
  };
  FSTORE_CO_RETURN_IF_ERROR(co_await run_concurrently(keys.size(), kConcurrency, check_key));

  keys.clear();  // The shards after the last listed one follow.
  for (const auto& [id, shard_count] : recorded_catalogs) {
    for (uint32_t index = (*catalogs)[id]; index < shard_count; ++index) {
      keys.push_back(get_catalog_shard_key(root.get_checkpoint_name(id), index));
    }
  }
  co_return co_await run_concurrently(keys.size(), kConcurrency, check_key);
}

Task<Result<std::optional<StoredDatabase>>> read_database_at(ObjectStore& store, Root root, MetadataScope scope,
                                                             Findings& findings) {
  Result<Catalog> catalog = co_await retry_while_corrupt([&] { return read_catalog(store, root); });
  const bool may_be_undeliverable =
      scope == MetadataScope::kRetained && has_error_code(catalog, ErrorCode::kUnavailable);
  if (!catalog && !is_damage(catalog.error()) && !may_be_undeliverable) co_return tl::unexpected(catalog.error());
  if (scope == MetadataScope::kRetained || !catalog) {
    FSTORE_CO_RETURN_IF_ERROR(co_await check_retained_objects(store, root, findings));
  }
  if (!catalog && findings.damaged_objects.empty())
    co_return make_error(ErrorCode::kUnavailable, "{}", catalog.error().message);
  const auto read_tail = scope == MetadataScope::kNeeded && has_long_log(root) ? follow_log_tail : read_log_tail;
  Result<LogTail> log = co_await read_tail(store, root, findings);
  FSTORE_CO_RETURN_IF_ERROR(log);
  if (!catalog) co_return std::nullopt;
  if (findings.damaged_objects.empty()) {
    const Result<uint64_t> last_used_id = co_await check_root(store, root);
    FSTORE_CO_RETURN_IF_ERROR(findings.record_check(std::string(kRootKey), last_used_id.map([](uint64_t) {})));
  }
  co_return StoredDatabase{std::move(root), std::move(*catalog), std::move(*log)};
}

}  // namespace

void StoredDatabase::include_attachments() {
  for (const CatalogEntry& table : log.attached_tables) catalog.tables.emplace(table.id, table);
  for (const PackUsage& usage : log.attached_packs) catalog.packs.emplace(usage.pack, usage);
}

Task<Result<Root>> read_root(ObjectStore& store) {
  Result<Root> root = co_await retry_while_corrupt(
      [&] { return read_object_or_confirm_absence<Root>(store, {std::string(kRootKey), {}, Priority::kControl}); });
  if (!has_error_code(root, ErrorCode::kNotFound)) co_return root;
  bool has_database_object = false;
  const auto check_object = [&](const ObjectSummary& object) {
    const std::string key = KeyNamespace::split_key(object.key).second;
    has_database_object = parse_log_key(key) || parse_pack_key(key) || parse_checkpoint_key(key);
    return !has_database_object;
  };
  for (const char* prefix : {"checkpoints/", kLogKeyPrefix, "packs/"}) {
    if (co_await visit_objects(store, {prefix}, check_object) && has_database_object) co_return root;
  }
  co_return make_error(ErrorCode::kInvalidArgument, "--store names no fstore database: it has no object '{}'",
                       kRootKey);
}

Task<Result<std::optional<StoredDatabase>>> read_database(ObjectStore& store, MetadataScope scope, Findings& findings) {
  Result<Root> root = co_await read_root(store);
  for (int restart_count = 0; root && restart_count <= kMaxRestartCount; ++restart_count) {
    findings = {.object_count = 1};
    Result<std::optional<StoredDatabase>> database = co_await read_database_at(store, *root, scope, findings);
    if (!database || findings.damaged_objects.empty()) co_return database;
    root = co_await read_root(store);
    const auto is_collected = [&](const auto& entry) {
      return entry.second.is_missing && may_be_collected(entry.first, *root);
    };
    if (root && std::ranges::none_of(findings.damaged_objects, is_collected)) co_return database;
  }
  if (root)
    co_return make_error(ErrorCode::kUnavailable, "objects are collected before they can be read; raise --retention");
  Status status = tl::unexpected(root.error());
  if (has_error_code(status, ErrorCode::kCorrupt)) {
    const auto check = [](const SharedBytes& bytes) { return decode_object<Root>(*bytes).map([](const Root&) {}); };
    if (!has_error_code(co_await check_object(store, {std::string(kRootKey)}, check), ErrorCode::kCorrupt)) {
      status.error().code = ErrorCode::kUnavailable;  // The damage is in transit.
    }
  }
  FSTORE_CO_RETURN_IF_ERROR(findings.record_check(std::string(kRootKey), status));
  co_return std::nullopt;
}

Task<Result<std::map<uint64_t, uint32_t>>> list_full_catalogs(ObjectStore& store, const Root& root) {
  std::map<uint64_t, uint32_t> shard_counts;
  if (root.catalog_checkpoint_id == 0) co_return shard_counts;
  const Result<ObjectSizes> objects = co_await list_all_objects(store, "checkpoints/");
  FSTORE_CO_RETURN_IF_ERROR(objects);
  // A primary finishes one catalog before it starts the next. Later ones, and those of other terms, may be partial.
  const CheckpointName current = root.get_checkpoint_name(root.catalog_checkpoint_id);
  for (const auto& [key, size] : *objects) {
    const std::optional<CheckpointName> name = parse_checkpoint_key(key);
    if (!name || name->term != current.term || name->id >= current.id) continue;
    uint32_t index = 0;
    if (!is_retained(root, *name) || !absl::SimpleAtoi(key.substr(key.rfind('-') + 1), &index) ||
        key != get_catalog_shard_key(*name, index))
      continue;
    shard_counts[name->id] = std::max(shard_counts[name->id], index + 1);
  }
  shard_counts[current.id] = root.catalog_shard_count;
  co_return shard_counts;
}

}  // namespace fstore::inspect
