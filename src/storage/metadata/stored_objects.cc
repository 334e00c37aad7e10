#include "storage/metadata/stored_objects.h"

#include "runtime/base/backoff.h"
#include "runtime/base/task_group.h"

namespace fstore {
namespace {

constexpr int kMaxComparisonCount = 3;  // A body may be damaged in transit.

using PendingManifests = std::vector<Future<Result<Manifest>>>;

Task<Result<Manifest>> read_manifest(ObjectStore& store, std::string key, uint64_t checkpoint_id) {
  Result<Manifest> manifest = co_await read_object<Manifest>(store, {key});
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
