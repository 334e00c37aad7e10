#include "storage/metadata/later_checkpoints.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <vector>

#include "runtime/base/backoff.h"
#include "storage/format/object_keys.h"
#include "storage/metadata/stored_objects.h"
#include "storage/object_store/listing.h"

namespace fstore {
namespace {

constexpr int kMaxNotFoundReadCount = 3;

// Repeats `read` after kNotFound, which may be false.
template <typename Read>
std::invoke_result_t<Read> retry_while_not_found(Read read) {
  for (int read_count = 1;; ++read_count) {
    auto result = co_await read();
    if (!has_error_code(result, ErrorCode::kNotFound) || read_count == kMaxNotFoundReadCount) co_return result;
  }
}

// Reading the later manifest `name` has failed with `error`. It may never have been published, so its loss must not
// stop anything. Any other error fails the check: only the manifest shows whether the end of the log was collected.
Task<Status> check_manifest_lost(ObjectStore& store, CheckpointName name, Error error) {
  if (error.code == ErrorCode::kNotFound) {
    const auto objects = co_await list_objects_after(store, "checkpoints/", get_manifest_key({name.term, name.id - 1}));
    FSTORE_CO_RETURN_IF_ERROR(objects);
    if (std::ranges::count(*objects, get_manifest_key(name), &ObjectSummary::key) == 0) co_return Status();
    error.code = ErrorCode::kUnavailable;
  } else if (error.code == ErrorCode::kCorrupt) {
    const auto is_intact = [](std::string_view body) { return decode_object<Manifest>(body).has_value(); };
    if (co_await is_damage_stored(store, get_manifest_key(name), is_intact)) co_return Status();
    error.code = ErrorCode::kUnavailable;
  }
  co_return tl::unexpected(std::move(error));
}

// Reads the last of `names` that is not lost, and removes the names after it.
Task<Result<std::optional<Manifest>>> read_last_intact_manifest(ObjectStore& store,
                                                                std::vector<CheckpointName>& names) {
  for (; !names.empty(); names.pop_back()) {
    const std::string key = get_manifest_key(names.back());
    Result<Manifest> manifest =
        co_await retry_while_not_found([&] { return read_object<Manifest>(store, {key, {}, Priority::kControl}); });
    if (manifest) co_return std::move(*manifest);
    FSTORE_CO_RETURN_IF_ERROR(co_await check_manifest_lost(store, names.back(), manifest.error()));
  }
  co_return std::nullopt;
}

// Returns the first slot from `slot` on, and before `end`, that no listed segment fills.
Task<Result<std::optional<LogSlot>>> find_unlisted_slot(ObjectStore& store, LogSlot slot, LogSlot end) {
  ListRequest request{.prefix = "log/", .priority = Priority::kControl};
  if (slot.sequence > 0) request.start_after = get_log_key({slot.term, slot.sequence - 1});
  const auto advance_slot = [&](const ObjectSummary& object) {
    const std::optional<LogSlot> listed_slot = parse_log_key(object.key);
    // A running primary's log can grow faster than it is listed.
    if (listed_slot >= end) return false;
    if (listed_slot >= slot && listed_slot->sequence == slot.sequence) {
      slot = object.size == kEnvelopeBytes ? LogSlot{listed_slot->term + 1, slot.sequence}
                                           : LogSlot{listed_slot->term, slot.sequence + 1};
    }
    return slot.sequence < end.sequence;
  };
  if (slot.sequence < end.sequence) FSTORE_CO_RETURN_IF_ERROR(co_await visit_objects(store, request, advance_slot));
  co_return slot.sequence < end.sequence ? std::optional(slot) : std::nullopt;
}

// Returns the key of a missing object that `root` needs, and that the publication of `manifest` would have released.
// Unless `is_newest`, a later manifest that is lost may have released further packs.
Task<Result<std::optional<std::string>>> find_collected_object(ObjectStore& store, const Root& root,
                                                               const Manifest& manifest, bool is_newest) {
  std::vector<std::string> keys;
  // A checkpoint includes only committed segments, which stay until it is published.
  const Result<std::optional<LogSlot>> slot =
      co_await find_unlisted_slot(store, root.checkpoint.point.next_slot, manifest.checkpoint.point.next_slot);
  FSTORE_CO_RETURN_IF_ERROR(slot);
  if (*slot) keys.push_back(get_log_key(**slot));
  // The history can keep the log for longer than the packs.
  if (is_newest && manifest.checkpoint.id == root.checkpoint.id + 1) {
    for (const PackUsage& usage : manifest.packs) {
      if (usage.live_bytes == 0) keys.push_back(get_pack_key(usage.pack));
    }
  } else {
    const Result<Catalog> catalog = co_await retry_while_not_found([&] { return read_catalog(store, root); });
    if (!catalog) {
      Result<std::optional<std::string>> missing_key = co_await find_missing_key(store, std::move(keys));
      if (!missing_key || *missing_key) co_return missing_key;
      co_return make_error(ErrorCode::kUnavailable, "reading the catalog of checkpoint {}, which precedes {}: {}",
                           root.checkpoint.id, manifest.checkpoint.id, catalog.error().message);
    }
    for (const auto& [pack, usage] : catalog->packs) keys.push_back(get_pack_key(pack));
  }
  co_return co_await find_missing_key(store, std::move(keys));
}

// A claim or a change of a setting leaves an outdated root outdated, so the version does not count.
Task<Result<bool>> has_checkpoint_changed(ObjectStore& store, Checkpoint checkpoint) {
  const Result<Root> stored = co_await read_object<Root>(store, {std::string(kRootKey), {}, Priority::kControl});
  co_return stored.map([&](const Root& root) { return root.checkpoint != checkpoint; });
}

// Lists the log after `sequence`, which must precede the seal.
Task<Result<bool>> is_term_sealed(ObjectStore& store, Term term, uint64_t sequence) {
  const auto objects = co_await list_objects_after(store, "log/", get_log_key({term, sequence}));
  FSTORE_CO_RETURN_IF_ERROR(objects);
  co_return std::ranges::any_of(*objects, [&](const ObjectSummary& object) {
    const std::optional<LogSlot> slot = parse_log_key(object.key);
    return slot && (slot->term > term || (slot->term == term && object.size == kEnvelopeBytes));
  });
}

// Returns a root whose only checkpoint has `id`, and the state of that of `root`.
Task<Result<Root>> write_catalog_with_id(ObjectStore& store, Root root, uint64_t id) {
  Result<Catalog> catalog = co_await read_catalog(store, root);
  FSTORE_CO_RETURN_IF_ERROR(catalog);
  catalog->checkpoint.id = root.checkpoint.id = root.catalog_checkpoint_id = id;
  root.checkpoint_terms = {root.term};
  for (const PutRequest& object : encode_full_checkpoint(*catalog, root)) {
    FSTORE_CO_RETURN_IF_ERROR(co_await create_object(store, object.key, object.body));
  }
  co_return root;
}

}  // namespace

Term get_checkpoint_term(const Root& root) { return root.checkpoint_terms.empty() ? 1 : root.checkpoint_terms.back(); }

Task<Result<std::optional<LaterCheckpoint>>> find_later_checkpoint(ObjectStore& store, Root root,
                                                                   Checkpoint stored_checkpoint,
                                                                   uint64_t applied_end_sequence) {
  // A duplicate may have received a later manifest of its original without the log.
  if (root.is_duplicate_at(store.get_location())) co_return std::nullopt;
  const Term term = get_checkpoint_term(root);
  const auto objects = co_await list_objects_after(store, "checkpoints/", get_manifest_key({term, root.checkpoint.id}));
  FSTORE_CO_RETURN_IF_ERROR(objects);
  // The manifests of lower terms are those of an unfinished `fstore copy`.
  const Term min_term = root.origins.empty() ? term : std::max(term, root.origins.back().first_term);
  std::vector<CheckpointName> later_names;
  bool is_id_reused = false;  // The later checkpoint may then have another predecessor.
  for (const ObjectSummary& object : *objects) {
    const std::optional<CheckpointName> name = parse_checkpoint_key(object.key);
    if (!name || name->term < min_term || object.key != get_manifest_key(*name)) continue;
    if (name->id <= root.checkpoint.id) {
      is_id_reused = is_id_reused || name->term > term;
    } else {
      later_names.push_back(*name);
    }
  }
  if (later_names.empty()) co_return std::nullopt;
  std::ranges::sort(later_names, {}, [](CheckpointName name) { return std::pair(name.id, name.term); });
  std::optional<LaterCheckpoint> later = LaterCheckpoint{later_names.back()};
  const bool is_next = later->name.id == root.checkpoint.id + 1 && !is_id_reused;
  // Usually the primary has published checkpoints since `root` was read, and the probes of all its packs are needless.
  if (!is_next) {
    const Result<bool> has_changed = co_await has_checkpoint_changed(store, stored_checkpoint);
    FSTORE_CO_RETURN_IF_ERROR(has_changed);
    if (*has_changed) co_return later;
  }

  const Result<std::optional<Manifest>> intact_manifest = co_await read_last_intact_manifest(store, later_names);
  FSTORE_CO_RETURN_IF_ERROR(intact_manifest);
  const std::optional<Manifest>& manifest = *intact_manifest;
  if (!manifest) co_return later;
  const std::string key = get_manifest_key(later_names.back());
  const bool is_newest = key == get_manifest_key(later->name);
  // After the first claim of a duplicate, the position tells such a manifest.
  if (const LogPoint& point = manifest->checkpoint.point;
      point != root.checkpoint.point && point.position < root.skip_position_gap(point.position)) {
    co_return std::nullopt;
  }
  const Result<std::optional<std::string>> missing_key =
      co_await find_collected_object(store, root, *manifest, is_newest);
  FSTORE_CO_RETURN_IF_ERROR(missing_key);
  if (!*missing_key) co_return later;
  const Result<bool> has_changed = co_await has_checkpoint_changed(store, stored_checkpoint);
  FSTORE_CO_RETURN_IF_ERROR(has_changed);
  if (*has_changed) co_return later;
  Error error{ErrorCode::kCorrupt,
              fmt::format("the root names checkpoint {} at position {}, but '{}' has position {} and '{}' is missing: "
                          "the store has rolled the root back or lost that object; put either back, or use a backup",
                          root.checkpoint.id, root.checkpoint.point.position, key, manifest->checkpoint.point.position,
                          **missing_key)};
  const std::optional<LogSlot> slot = parse_log_key(**missing_key);
  if (!is_next || !is_newest || (slot && slot->sequence >= applied_end_sequence))
    co_return tl::unexpected(std::move(error));
  later->missing_object_error = std::move(error);
  co_return later;
}

// A manifest is sent after its packs and its log are stored, so it is valid whether or not it was published.
Task<Status> publish_later_checkpoint(ObjectStore& store, RootTracker& roots, Root claim, LaterCheckpoint later) {
  const Status refusal = tl::unexpected(*later.missing_object_error);
  const Result<Manifest> manifest = co_await read_object<Manifest>(store, {get_manifest_key(later.name)});
  FSTORE_CO_RETURN_IF_ERROR(manifest);
  // The history would have to keep this checkpoint.
  if (std::ranges::count(manifest->leases, Lease::State::kImported, &Lease::state) > 0 &&
      claim.history.find_oldest_readable() != nullptr) {
    co_return refusal;
  }
  // The primary of a later term may have sent DELETEs for the checkpoint, which can arrive after any probe.
  const Result<bool> is_sealed =
      co_await is_term_sealed(store, later.name.term, std::max<uint64_t>(claim.get_log_floor(), 1) - 1);
  FSTORE_CO_RETURN_IF_ERROR(is_sealed);
  if (*is_sealed) co_return refusal;
  const Result<Catalog> catalog = co_await read_catalog(store, claim);
  FSTORE_CO_RETURN_IF_ERROR(catalog);
  for (const PackUsage& usage : manifest->packs) {
    if (usage.live_bytes == 0 || catalog->packs.contains(usage.pack)) continue;
    const Result<StoredObject> pack = co_await store.get_object({get_pack_key(usage.pack), ByteRange{0, 1}});
    if (has_error_code(pack, ErrorCode::kNotFound)) co_return refusal;
    FSTORE_CO_RETURN_IF_ERROR(pack);
  }
  // The page list is sent beside the manifest, and may not have arrived.
  const Result<std::string> etag = co_await store.put_object(
      {.key = get_page_list_key(later.name), .body = share_bytes(encode_object(PageList())), .if_absent = true});
  if (!has_error_code(etag, ErrorCode::kPreconditionFailed)) FSTORE_CO_RETURN_IF_ERROR(etag);

  Result<StoredRoot> stored = co_await roots.read_root();
  FSTORE_CO_RETURN_IF_ERROR(stored);
  if (stored->root.term != claim.term) co_return Status();
  Root root = stored->root;
  // The new term stops the collectors of a full store, for which the checkpoint is garbage.
  root.term = std::max(root.term, later.name.term) + 1;
  root.checkpoint = manifest->checkpoint;
  root.checkpoint_terms.push_back(later.name.term);
  FSTORE_CO_RETURN_IF_ERROR(co_await roots.replace_root(std::move(*stored), std::move(root)));
  spdlog::warn(
      "an object that checkpoint {} needs is missing; published checkpoint {} of term {}, which does not need it",
      claim.checkpoint.id, later.name.id, later.name.term);
  co_return Status();
}

Task<Result<StoredRoot>> skip_used_checkpoint_ids(ObjectStore& store, RootTracker& roots, ErrorReporter& errors,
                                                  StoredRoot claim, CheckpointName later) {
  // Any failover can leave this manifest, and the new primary repeats its work under the same id.
  if (later.id == claim.root.checkpoint.id + 1) co_return claim;
  // No node has the preceding id, so each one reads the full catalog.
  const uint64_t id = later.id + 2;
  for (Backoff backoff; roots.get_newest_root()->term == claim.root.term;) {
    Result<Root> root = co_await write_catalog_with_id(store, claim.root, id);
    if (root) co_return co_await roots.replace_root(std::move(claim), std::move(*root));
    errors.report_error("skipping used checkpoint ids", root.error());
    co_await backoff.sleep();
    std::ignore = co_await roots.read_root();
  }
  co_return make_error(ErrorCode::kPreconditionFailed, "another node took over in term {}",
                       roots.get_newest_root()->term);
}

}  // namespace fstore
