#include "admin/copy/checkpoint_shipper.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <map>
#include <ranges>

#include "storage/metadata/stored_objects.h"

namespace fstore::copy {
namespace {

constexpr Duration kRootPollInterval = 250ms;
constexpr Duration kLogPollInterval = 20ms;
constexpr size_t kConcurrency = 32;
// A longer log is skipped, since a node on the standby would have to hold it in memory.
constexpr uint64_t kMaxSegmentBacklog = 4096;

uint64_t get_first_retained_id(const Root& root) { return root.checkpoint.id + 1 - root.checkpoint_terms.size(); }

// Sets the body of `object`, and `manifest` unless it is a page list.
Task<Status> read_checkpoint_object(ObjectStore& source, PutRequest& object, std::optional<Manifest>& manifest) {
  const Result<StoredObject> stored = co_await source.get_object({object.key});
  FSTORE_CO_RETURN_IF_ERROR(stored);
  object.body = stored->body;
  if (object.key == get_page_list_key(parse_checkpoint_key(object.key).value_or(CheckpointName()))) {
    co_return decode_object<PageList>(*object.body).map([](const PageList& /*list*/) {});
  }
  co_return decode_object<Manifest>(*object.body).map([&](Manifest decoded) {
    decoded.tables = std::vector<CatalogEntry>();
    manifest = std::move(decoded);
  });
}

// Returns the changes of packs and leases that lead from `previous` to `next`.
Manifest subtract_catalog(const Catalog& next, const Catalog& previous) {
  Manifest manifest{next.checkpoint};
  for (const auto& [pack, usage] : previous.packs) {
    if (!next.packs.contains(pack)) manifest.packs.push_back({pack, usage.total_bytes, 0});
  }
  for (const auto& [pack, usage] : next.packs) {
    if (!previous.packs.contains(pack)) manifest.packs.push_back(usage);
  }
  for (const auto& [id, lease] : previous.leases) {
    if (!next.leases.contains(id)) manifest.leases.push_back({.id = id});
  }
  for (const auto& [id, lease] : next.leases) manifest.leases.push_back(lease);
  return manifest;
}

}  // namespace

Task<Status> CheckpointShipper::load_catalog() {
  const std::optional<Root> root = standby_.get_root();
  if (!root) co_return Status();
  Result<Catalog> catalog = co_await standby_.retry_request([&] { return read_catalog(standby_.get_store(), *root); });
  if (is_object_lost(catalog)) {
    spdlog::warn("the catalog of --to: {}; copying it again", catalog.error().message);
    co_return Status();
  }
  if (!catalog) co_return make_error(catalog.error().code, "the catalog of --to: {}", catalog.error().message);
  has_catalog_ = true;
  catalog_ = std::move(*catalog);
  catalog_.tables.clear();
  catalog_.checkpoint = root->checkpoint;
  progress_.checkpoint_position = root->checkpoint.point.position;
  co_return Status();
}

Task<Status> CheckpointShipper::check_source() {
  Result<Root> root = co_await standby_.read_source_root();
  FSTORE_CO_RETURN_IF_ERROR(root);
  // The log shipper checks what follows a shared checkpoint.
  const Result<bool> is_shared = co_await shares_checkpoint(*root);
  FSTORE_CO_RETURN_IF_ERROR(is_shared);
  if (!*is_shared) FSTORE_CO_RETURN_IF_ERROR(co_await read_changes(std::move(*root)));
  co_return Status();
}

Task<Result<bool>> CheckpointShipper::shares_checkpoint(const Root& root) {
  if (!has_catalog_) co_return false;
  const uint64_t id = standby_.get_root().value_or(Root()).checkpoint.id;
  if (id == 0) co_return get_first_retained_id(root) == 1;
  if (!root.retains_checkpoint(id)) co_return false;
  const std::string key = get_manifest_key(root.get_checkpoint_name(id));
  const auto read_manifest = [&](ObjectStore& store) {
    return standby_.retry_request([&store, &key] { return read_object<Manifest>(store, {key}); });
  };
  TaskGroup tasks;
  Future<Result<Manifest>> own_read = tasks.spawn(read_manifest(standby_.get_store()));
  const Result<Manifest> source = co_await read_manifest(standby_.get_source());
  const Result<Manifest> own = co_await own_read;
  if (is_object_lost(source) || is_object_lost(own)) co_return false;
  FSTORE_CO_RETURN_IF_ERROR(source);
  FSTORE_CO_RETURN_IF_ERROR(own);
  if (encode_object(*source) != encode_object(*own)) co_return standby_.get_lineage().refuse_reused_name(key);
  co_return true;
}

Task<Status> CheckpointShipper::run(const LogShipper& log, ImportShipper& imports) {
  std::optional<GarbageCollector> collector;
  const absl::Cleanup keep_schedule = [&] { reset_collector(collector); };
  if (const Root root = standby_.get_root().value_or(Root()); root.term == get_checkpoint_term(root)) {
    update_collector(collector, {root});
  }
  while (true) {
    const TimePoint start_time = get_current_time();
    // A copier stores only the packs of published checkpoints, so the next root is at or after theirs.
    const std::vector<PackId> listed_packs = collector ? collector->take_undecided_packs() : std::vector<PackId>();
    Result<Root> root = co_await standby_.read_source_root();
    FSTORE_CO_RETURN_IF_ERROR(root);
    if (root->get_log_floor() > log.get_stored_sequence() + kMaxSegmentBacklog) {
      co_return make_error(ErrorCode::kNotFound, "the standby is {} segments behind",
                           root->get_log_floor() - log.get_stored_sequence());
    }
    Result<Changes> changes = co_await read_changes(std::move(*root));
    FSTORE_CO_RETURN_IF_ERROR(changes);
    while (log.get_stored_sequence() < changes->root.get_log_floor()) co_await sleep_for(kLogPollInterval);
    FSTORE_CO_RETURN_IF_ERROR(co_await publish_changes(*changes, &imports));
    progress_.checkpoint_time = start_time;
    update_collector(collector, *changes);
    if (collector) collector->release_unused_packs(listed_packs);
    co_await sleep_until(start_time + kRootPollInterval);
  }
}

Task<Status> CheckpointShipper::ship_checkpoint(Root root) {
  Result<Changes> changes = co_await read_changes(std::move(root));
  FSTORE_CO_RETURN_IF_ERROR(changes);
  FSTORE_CO_RETURN_IF_ERROR(co_await standby_.list_packs("packs/"));
  co_return co_await publish_changes(*changes, nullptr);
}

// No lease holds these objects, so they are read before the packs.
Task<Result<CheckpointShipper::Changes>> CheckpointShipper::read_changes(Root root) {
  const std::optional<Root> previous = standby_.get_root();
  const LogPoint& point = root.checkpoint.point;
  FSTORE_CO_RETURN_IF_ERROR(standby_.get_lineage().check_point(point.next_slot, point.position));
  Changes changes;
  // Unless the source still has the standby's checkpoint, only all its gaps show whether it has the standby's log.
  if (!has_catalog_ || root.checkpoint != catalog_.checkpoint) {
    const Result<bool> is_shared = co_await shares_checkpoint(root);
    FSTORE_CO_RETURN_IF_ERROR(is_shared);
    changes.has_full_catalog = !*is_shared;
  }
  const uint64_t catalog_id = root.catalog_checkpoint_id;
  const uint64_t first_id = changes.has_full_catalog ? std::max<uint64_t>(catalog_id, 1) : previous->checkpoint.id + 1;
  const uint64_t first_retained_id = changes.has_full_catalog ? first_id : get_first_retained_id(*previous);
  while (get_first_retained_id(root) < first_retained_id) root.checkpoint_terms.erase(root.checkpoint_terms.begin());

  std::vector<std::string> keys;
  for (uint64_t id = first_id; id <= root.checkpoint.id; ++id) {
    keys.push_back(get_manifest_key(root.get_checkpoint_name(id)));
    keys.push_back(get_page_list_key(root.get_checkpoint_name(id)));
  }
  Result<std::vector<Manifest>> manifests = co_await read_checkpoint_objects(std::move(keys), changes.objects);
  FSTORE_CO_RETURN_IF_ERROR(manifests);

  // A verification also expects the superseded catalogs of the retained checkpoints.
  std::map<uint64_t, uint32_t, std::greater<>> shard_counts;
  for (const Manifest& manifest : *manifests) {
    const auto [id, shard_count] = manifest.completed_catalog;
    if (root.retains_checkpoint(id)) shard_counts[id] = shard_count;
  }
  if (changes.has_full_catalog || catalog_id != previous->catalog_checkpoint_id) {
    shard_counts[catalog_id] = root.catalog_shard_count;
  }
  keys = {};
  for (const auto& [id, shard_count] : shard_counts) {
    for (uint32_t index = 0; index < shard_count; ++index) {
      keys.push_back(get_catalog_shard_key(root.get_checkpoint_name(id), index));
    }
  }
  Result<std::vector<Manifest>> shards = co_await read_checkpoint_objects(std::move(keys), changes.objects);
  FSTORE_CO_RETURN_IF_ERROR(shards);
  if (changes.has_full_catalog) {
    changes.manifests = std::move(*shards);
    changes.manifests.resize(root.catalog_shard_count);
  }
  for (Manifest& manifest : *manifests) {
    if (!changes.has_full_catalog || manifest.checkpoint.id > catalog_id)
      changes.manifests.push_back(std::move(manifest));
  }
  for (const Manifest& manifest : changes.manifests) {
    for (const PositionGap& gap : manifest.position_gaps)
      FSTORE_CO_RETURN_IF_ERROR(standby_.get_lineage().check_gap(gap));
  }
  changes.root = std::move(root);
  co_return changes;
}

Task<Result<std::vector<Manifest>>> CheckpointShipper::read_checkpoint_objects(std::vector<std::string> keys,
                                                                               std::vector<PutRequest>& objects) {
  const size_t first_index = objects.size();
  for (std::string& key : keys) objects.push_back({std::move(key)});
  std::vector<std::optional<Manifest>> decoded(keys.size());
  FSTORE_CO_RETURN_IF_ERROR(co_await inspect::run_concurrently(keys.size(), kConcurrency, [&](size_t index) {
    return standby_.retry_request([&, index] {
      return read_checkpoint_object(standby_.get_source(), objects[first_index + index], decoded[index]);
    });
  }));
  std::vector<Manifest> manifests;
  for (std::optional<Manifest>& manifest : decoded) {
    if (manifest) manifests.push_back(std::move(*manifest));
  }
  co_return manifests;
}

Task<Status> CheckpointShipper::publish_changes(Changes& changes, ImportShipper* imports) {
  absl::btree_map<PackId, PackUsage> new_packs;
  absl::btree_map<PackId, PackUsage> kept_packs;
  // A rollback needs a new primary. If neither history has a write after it, only their packs differ.
  const bool compares_packs = changes.has_full_catalog && changes.root.primary_nonce != source_nonce_;
  for (const Manifest& manifest : changes.manifests) {
    for (const PackUsage& usage : manifest.packs) {
      if (usage.live_bytes == 0) {
        // A follower that adopts several checkpoints at once warms the pages of each.
        if (imports == nullptr || changes.has_full_catalog) new_packs.erase(usage.pack);
      } else if (const auto known = catalog_.packs.find(usage.pack); known == catalog_.packs.end()) {
        new_packs[usage.pack] = usage;
      } else if (known->second.total_bytes != usage.total_bytes) {
        co_return standby_.get_lineage().refuse_reused_name(get_pack_key(usage.pack));
      } else if (compares_packs) {
        kept_packs[usage.pack] = usage;
      }
    }
  }
  const auto kept_usages = kept_packs | std::views::values;
  FSTORE_CO_RETURN_IF_ERROR(co_await standby_.compare_packs({kept_usages.begin(), kept_usages.end()}));
  std::vector<PackUsage> packs;
  for (const auto& [pack, usage] : new_packs) {
    if (imports == nullptr || !imports->take_provided_pack(pack)) packs.push_back(usage);
  }
  FSTORE_CO_RETURN_IF_ERROR(co_await standby_.raise_term(changes.root.term));
  FSTORE_CO_RETURN_IF_ERROR(co_await standby_.copy_packs(std::move(packs)));
  FSTORE_CO_RETURN_IF_ERROR(co_await inspect::run_concurrently(changes.objects.size(), kConcurrency, [&](size_t index) {
    return standby_.write_object(changes.objects[index].key, changes.objects[index].body);
  }));
  FSTORE_CO_RETURN_IF_ERROR(co_await standby_.publish_checkpoint(changes.root));
  const Catalog previous = changes.has_full_catalog ? std::exchange(catalog_, {}) : Catalog();
  for (const Manifest& manifest : changes.manifests) catalog_.apply_manifest(manifest);
  if (changes.has_full_catalog) changes.manifests = {subtract_catalog(catalog_, previous)};
  catalog_.checkpoint = changes.root.checkpoint;
  has_catalog_ = true;
  source_nonce_ = changes.root.primary_nonce;
  progress_.checkpoint_position = changes.root.checkpoint.point.position;
  co_return Status();
}

void CheckpointShipper::reset_collector(std::optional<GarbageCollector>& collector) {
  if (collector) schedule_ = collector->get_schedule();
  collector.reset();
}

// A collector deletes the unused objects of the terms before that of its root. So it starts only with a checkpoint that
// the source has had in that term: an earlier one may have successors of an earlier term, which are being copied.
void CheckpointShipper::update_collector(std::optional<GarbageCollector>& collector, const Changes& changes) {
  const Root root = standby_.get_root().value_or(Root());
  if (root.term != collector_term_) reset_collector(collector);
  if (root.term != changes.root.term) return;
  if (!collector) {
    collector.emplace(standby_.get_store(), standby_.get_roots(), standby_.get_errors(), retention_, root, catalog_,
                      HeldPacks());
    collector->keep_store_check_objects();
    collector->inherit_schedule(std::exchange(schedule_, {}));
    collector_term_ = root.term;
    return;
  }
  for (const Manifest& manifest : changes.manifests) {
    collector->note_published_checkpoint(root, manifest, make_pack_id(root.term, 0));
  }
  // The skipped checkpoints may have ended imports whose packs the standby has.
  if (changes.has_full_catalog) collector->request_pack_listing();
  collector->note_stored_root(root);
}

}  // namespace fstore::copy
