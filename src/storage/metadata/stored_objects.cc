#include "storage/metadata/stored_objects.h"

#include <algorithm>
#include <array>

#include "runtime/base/backoff.h"
#include "runtime/base/task_group.h"
#include "storage/object_store/listing.h"

namespace fstore {
namespace {

constexpr size_t kMaxConcurrentProbeCount = 64;
constexpr int kMaxComparisonCount = 3;  // A body may be damaged in transit.

using PendingManifests = std::vector<Future<Result<Manifest>>>;

Task<Result<Manifest>> read_manifest(ObjectStore& store, std::string key, uint64_t checkpoint_id) {
  Result<Manifest> manifest = co_await read_object_or_confirm_absence<Manifest>(store, {key});
  if (manifest && manifest->checkpoint.id != checkpoint_id) {
    co_return make_error(ErrorCode::kCorrupt, "object '{}' holds checkpoint {}", key, manifest->checkpoint.id);
  }
  co_return manifest;
}

void start_manifest_reads(ObjectStore& store, const Root& root, uint64_t checkpoint_id, TaskGroup& tasks,
                          PendingManifests& pending) {
  for (uint64_t id = checkpoint_id + 1; id <= root.checkpoint.id; ++id) {
    pending.push_back(tasks.spawn(read_manifest(store, get_manifest_key(root.get_checkpoint_name(id)), id)));
  }
}

}  // namespace

Task<bool> is_damage_stored(ObjectStore& store, std::string key, bool (*is_intact)(std::string_view body)) {
  GetRequest request{.key = std::move(key), .priority = Priority::kControl, .allows_short_range = true};
  const Result<StoredObject> whole = co_await store.get_object(request);
  if (!whole || is_intact(*whole->body)) co_return false;
  const size_t size = whole->body->size();
  const std::array ranges = {ByteRange{0, size / 2}, ByteRange{size / 2, size + 1}, ByteRange{0, size + 1}};
  for (const ByteRange& range : ranges) {
    if (range.length == 0) continue;
    request.range = range;
    const Result<StoredObject> part = co_await store.get_object(request);
    if (size == 0) co_return has_error_code(part, ErrorCode::kCorrupt);
    if (!part || *part->body != whole->body->substr(range.offset, range.length)) co_return false;
  }
  co_return true;
}

Task<Result<std::vector<ObjectSummary>>> list_objects_after(ObjectStore& store, std::string prefix, std::string key) {
  return list_objects(store,
                      {.prefix = std::move(prefix), .start_after = std::move(key), .priority = Priority::kControl});
}

Task<Result<std::optional<std::string>>> find_missing_key(ObjectStore& store, std::vector<std::string> keys) {
  for (size_t start = 0; start < keys.size(); start += kMaxConcurrentProbeCount) {
    std::vector<Future<Result<StoredObject>>> probes;
    for (size_t index = start; index < std::min(keys.size(), start + kMaxConcurrentProbeCount); ++index) {
      probes.push_back(store.get_object({keys[index], ByteRange{0, 1}, Priority::kControl}));
    }
    for (size_t index = 0; index < probes.size(); ++index) {
      const Result<StoredObject> object = co_await probes[index];
      if (object) continue;
      const std::string& key = keys[start + index];
      const Result<bool> is_listed = co_await is_object_listed(store, key, Priority::kControl);
      FSTORE_CO_RETURN_IF_ERROR(is_listed);
      if (!*is_listed) co_return key;
    }
  }
  co_return std::nullopt;
}

Task<Status> create_object(ObjectStore& store, std::string key, SharedBytes body) {
  const Result<std::string> etag = co_await store.put_object({.key = key, .body = body, .if_absent = true});
  if (etag) co_return Status();
  // A store that refuses the condition before it has read the body can close the connection instead of replying.
  if (etag.error().code != ErrorCode::kPreconditionFailed && etag.error().code != ErrorCode::kUnavailable) {
    co_return tl::unexpected(etag.error());
  }
  for (int attempt = 0; attempt < kMaxComparisonCount; ++attempt) {
    const Result<StoredObject> stored = co_await store.get_object({key});
    if (!stored) co_return tl::unexpected(Error{ErrorCode::kUnavailable, etag.error().message});
    if (*stored->body == *body) co_return Status();  // An earlier PUT took effect.
  }

  const Result<Root> root = co_await read_object<Root>(store, {std::string(kRootKey)});
  FSTORE_CO_RETURN_IF_ERROR(root);
  if (root->database_id != store.get_bound_database_id()) {
    co_return make_error(ErrorCode::kPreconditionFailed,
                         "object '{}' belongs to database {:016x}, which has replaced this one", key,
                         root->database_id);
  }
  // A successor of release 0.4.0 that publishes this checkpoint stores an empty page list.
  const std::optional<CheckpointName> name = parse_checkpoint_key(key);
  if (name && name->term < root->term && key == get_page_list_key(*name)) co_return Status();
  FSTORE_CO_RETURN_IF_ERROR(co_await store.put_object({key, body}));
  co_return Status();
}

Task<> write_object(ObjectStore& store, std::string key, SharedBytes body, ErrorReporter& errors) {
  ErrorReporter::PendingUpload upload(errors, key, body->size());
  for (Backoff backoff;; co_await backoff.sleep()) {
    const Status status = co_await create_object(store, key, body);
    if (status) co_return upload.record_success();
    errors.report_error("writing a checkpoint", status.error());
  }
}

std::vector<PutRequest> encode_full_checkpoint(const Catalog& catalog, Root& root) {
  const CheckpointName name = root.get_checkpoint_name(root.checkpoint.id);
  std::vector<PutRequest> objects;
  root.catalog_shard_count = 0;
  for (const Manifest& shard : catalog.split_into_shards(kCatalogShardEntryCount)) {
    objects.push_back({get_catalog_shard_key(name, root.catalog_shard_count++), share_bytes(encode_object(shard))});
  }
  // Every retained checkpoint has these two. No node has a state before this one, to which it could apply them.
  objects.push_back({get_manifest_key(name), share_bytes(encode_object(Manifest{catalog.checkpoint}))});
  objects.push_back({get_page_list_key(name), share_bytes(encode_object(PageList()))});
  return objects;
}

Task<Result<std::vector<Manifest>>> read_manifests(ObjectStore& store, const Root& root, uint64_t checkpoint_id) {
  TaskGroup tasks;
  PendingManifests pending;
  start_manifest_reads(store, root, checkpoint_id, tasks, pending);
  std::vector<Manifest> manifests;
  for (Future<Result<Manifest>>& future : pending) {
    Result<Manifest> manifest = co_await future;
    FSTORE_CO_RETURN_IF_ERROR(manifest);
    manifests.push_back(std::move(*manifest));
  }
  co_return manifests;
}

Task<Status> visit_catalog_manifests(ObjectStore& store, const Root& root, absl::AnyInvocable<void(Manifest)> visit) {
  TaskGroup tasks;
  PendingManifests pending;
  for (uint32_t index = 0; index < root.catalog_shard_count; ++index) {
    const CheckpointName name = root.get_checkpoint_name(root.catalog_checkpoint_id);
    pending.push_back(tasks.spawn(read_manifest(store, get_catalog_shard_key(name, index), name.id)));
  }
  start_manifest_reads(store, root, root.catalog_checkpoint_id, tasks, pending);
  for (Future<Result<Manifest>>& future : pending) {
    Result<Manifest> manifest = co_await future;
    FSTORE_CO_RETURN_IF_ERROR(manifest);
    visit(std::move(*manifest));
  }
  co_return Status();
}

Task<Result<Catalog>> read_catalog(ObjectStore& store, const Root& root) {
  Catalog catalog;
  FSTORE_CO_RETURN_IF_ERROR(co_await visit_catalog_manifests(
      store, root, [&](Manifest manifest) { catalog.apply_manifest(std::move(manifest)); }));
  co_return catalog;
}

}  // namespace fstore
