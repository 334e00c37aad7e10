// Verified reads and retried writes of whole objects.
#pragma once

#include <string>
#include <vector>

#include "storage/format/catalog.h"
#include "storage/format/root.h"
#include "storage/metadata/error_reporter.h"
#include "storage/object_store/confirmed_read.h"

namespace fstore {

// Reads and decodes an object. One that fails its checksum is read again, since the damage may be in transit.
// The first root that is read binds `store` to its database. `etag` is also set for a damaged object.
template <typename T>
Task<Result<T>> read_object(ObjectStore& store, GetRequest request, std::string* etag = nullptr,
                            int max_attempt_count = 3) {
  for (int attempt = 1;; ++attempt) {
    const TimePoint request_time = get_current_time();
    const Result<StoredObject> stored = co_await store.get_object(request);
    FSTORE_CO_RETURN_IF_ERROR(stored);
    if (etag != nullptr) *etag = stored->etag;
    Result<T> object = decode_object<T>(*stored->body);
    if (object) {
      if constexpr (std::same_as<T, Root>) {
        store.bind_database(object->database_id, object->key_namespace);
        if (stored->response_time_ms)
          store.get_dates().record_date(*stored->response_time_ms, request_time, get_current_time());
      }
      co_return object;
    }
    if (object.error().code != ErrorCode::kCorrupt || attempt == max_attempt_count) {
      co_return make_error(object.error().code, "object '{}': {}", request.key, object.error().message);
    }
  }
}

// read_object() through read_or_confirm_absence().
template <typename T>
Task<Result<T>> read_object_or_confirm_absence(ObjectStore& store, GetRequest request) {
  return read_or_confirm_absence<T>(store, std::move(request), [](ObjectStore& source, const GetRequest& get) {
    return read_object<T>(source, get);
  });
}

bool is_object_lost(const auto& result) {
  return has_error_code(result, ErrorCode::kNotFound) || has_error_code(result, ErrorCode::kCorrupt);
}

// True if the object at `key` fails `is_intact`, and ranged reads return the same bytes. Damage in transit differs
// between the responses.
Task<bool> is_damage_stored(ObjectStore& store, std::string key, bool (*is_intact)(std::string_view body));

// Lists the objects below `prefix` whose keys follow `key`.
Task<Result<std::vector<ObjectSummary>>> list_objects_after(ObjectStore& store, std::string prefix, std::string key);

// Returns the first of `keys` whose GET fails and that a listing omits.
Task<Result<std::optional<std::string>>> find_missing_key(ObjectStore& store, std::vector<std::string> keys);

// Writes an immutable object whose name, within its database, only the caller uses. An object with other bytes is
// replaced only if the prefix still holds the database of `store`: databases without a key namespace share their names.
Task<Status> create_object(ObjectStore& store, std::string key, SharedBytes body);

// Repeats create_object(). Returns once the object is durable.
Task<> write_object(ObjectStore& store, std::string key, SharedBytes body, ErrorReporter& errors);

// Returns the objects of the only checkpoint that `root` retains, which has `catalog`, and sets the root's shard count.
std::vector<PutRequest> encode_full_checkpoint(const Catalog& catalog, Root& root);

// Reads, in parallel, the manifests of the checkpoints after `checkpoint_id`, all of which `root` retains.
Task<Result<std::vector<Manifest>>> read_manifests(ObjectStore& store, const Root& root, uint64_t checkpoint_id);

// Calls `visit` with the shards of the full catalog and then with the manifests after it, which are read in parallel.
Task<Status> visit_catalog_manifests(ObjectStore& store, const Root& root, absl::AnyInvocable<void(Manifest)> visit);

// Reads the complete catalog of the newest checkpoint in one round of parallel requests.
Task<Result<Catalog>> read_catalog(ObjectStore& store, const Root& root);

}  // namespace fstore
