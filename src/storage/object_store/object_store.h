#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/base/bytes.h"
#include "runtime/base/future.h"
#include "runtime/base/mutex.h"
#include "runtime/base/request_context.h"
#include "runtime/base/result.h"
#include "runtime/base/task.h"
#include "runtime/metrics/duration_histogram.h"
#include "storage/object_store/date_tracker.h"
#include "storage/object_store/key_namespace.h"

namespace fstore {

struct ByteRange {
  uint64_t offset = 0;
  uint64_t length = 0;
};

struct GetRequest {
  std::string key;
  std::optional<ByteRange> range;
  Priority priority = Priority::kBackground;
  // Without a range, a larger object may fail with kInvalidArgument instead of being downloaded.
  size_t max_byte_count = SIZE_MAX;
  // The range may end after the object, and is then truncated. Otherwise that fails with kCorrupt, as does any range
  // that starts after the object's last byte.
  bool allows_short_range = false;
};

struct PutRequest {
  std::string key;
  SharedBytes body;
  bool if_absent = false;
  std::optional<std::string> if_match_etag;
  Priority priority = Priority::kBackground;
  // A stalled attempt is not repeated, so that the put does not fail its own condition.
  bool waits_for_reply = false;
  // It is never repeated, so after a success no other attempt can be applied late.
  bool is_sent_once = false;
};

struct ListRequest {
  std::string prefix;  // Empty, or ends in '/'.
  std::optional<std::string> continuation_token;
  std::optional<std::string> start_after;  // Only greater keys are listed.
  Priority priority = Priority::kBackground;
};

// A store that is rolled back has deleted objects again, under the same names, so a late DELETE must have no effect.
inline constexpr Duration kDeletionLifetime = 5s;

struct DeleteRequest {
  std::string key;
  // On the caller's monotonic clock; kDeletionLifetime after the call by default. The store refuses a request that
  // arrives later, which fails with kUnavailable.
  std::optional<TimePoint> expiry_time;
  std::optional<std::string> version_id;  // Deletes this version of the object permanently.
};

struct StoredObject {
  SharedBytes body;  // Not verified: the caller checks its own checksum.
  std::string etag;
  // Unix times on the store's clock, from `Last-Modified` and `Date`.
  std::optional<uint64_t> modification_time_ms;
  std::optional<uint64_t> response_time_ms;
};

struct ObjectSummary {
  std::string key;
  uint64_t size = 0;
  std::string etag;  // Empty if the store lists none.
};

// A version that a versioned bucket keeps of a deleted or replaced object.
struct NoncurrentVersion {
  std::string stored_key;
  std::string version_id;
};

struct VersionListing {
  std::vector<NoncurrentVersion> versions;
  std::optional<NoncurrentVersion> next_marker;  // Absent on the last page.
};

struct ObjectListing {
  std::vector<ObjectSummary> objects;
  std::optional<std::string> continuation_token;  // Absent on the last page.

  // Turns stored keys into keys, and removes the objects of other namespaces.
  void select_namespace(KeyNamespace key_namespace);
};

// Includes the '/', and is empty for a `key` without one.
inline std::string_view get_top_directory(std::string_view key) { return key.substr(0, key.find('/') + 1); }

// The consecutive failed attempts of GETs in one top-level directory.
struct ReadFailure {
  std::string key;  // Of the last attempt, as is `range`.
  std::optional<ByteRange> range;
  // When the first and the last attempt started.
  TimePoint first_time = kNoDeadline;
  TimePoint last_time = kDistantPast;
  TimePoint end_time = kDistantPast;  // Of the last attempt.
};

struct StoreTraffic {
  uint64_t request_count = 0;
  uint64_t put_count = 0;
  uint64_t listing_count = 0;
  uint64_t deletion_count = 0;
  uint64_t get_count = 0;
  uint64_t throttled_count = 0;  // See ObjectStore::get_throttled_count().
  uint64_t retry_count = 0;      // Attempts that followed a failed one.
  uint64_t bytes_read = 0;
  uint64_t bytes_written = 0;
  // With retries, and without the requests of Priority::kBackground, which are large.
  HistogramCounts get_durations;
  HistogramCounts put_durations;
  Duration rejection_duration{};  // For how long the store has been rejecting the credentials.
};

// Strongly consistent object storage. Keys are relative to the database's prefix. All methods are thread-safe and
// every future completes within a bounded time.
//
// Errors: kNotFound (missing object), kPreconditionFailed, kPermissionDenied, kStoreFull, and kUnavailable after
// retries. A put that reports any error may still have been applied, or be applied later; in particular
// kPreconditionFailed can be caused by an earlier attempt of the same call. A missing bucket is kUnavailable, or
// kInvalidArgument if the client has never seen it exist.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  virtual Future<Result<StoredObject>> get_object(GetRequest request) = 0;
  // Returns the new ETag.
  virtual Future<Result<std::string>> put_object(PutRequest request) = 0;
  // Succeeds if the object does not exist.
  virtual Future<Status> submit_deletion(DeleteRequest request) = 0;
  Future<Status> delete_object(std::string key) { return submit_deletion({std::move(key)}); }

  // True if versioning of the bucket is enabled or suspended. False for a store that does not implement it.
  virtual Future<Result<bool>> is_bucket_versioned();
  // Returns the page after `marker`. It covers all key namespaces, and omits delete markers.
  virtual Future<Result<VersionListing>> list_noncurrent_versions(const std::string& prefix,
                                                                  const std::optional<NoncurrentVersion>& marker);

  [[nodiscard]] virtual StoreTraffic get_traffic() const = 0;
  // The replies by which the store has asked for fewer requests, even if a retry succeeded. It is cheap to call.
  [[nodiscard]] virtual uint64_t get_throttled_count() const { return 0; }
  [[nodiscard]] virtual std::vector<ReadFailure> list_read_failures() const { return {}; }
  // The bucket and the prefix. It omits the host, since one store can have many addresses.
  [[nodiscard]] virtual std::string get_location() const { return {}; }
  // HOST:PORT. Clients with different ones may or may not use the same store.
  [[nodiscard]] virtual std::string get_endpoint() const { return {}; }

  // Only the first call has an effect: a client never follows its prefix to another database.
  void bind_database(uint64_t database_id, KeyNamespace key_namespace);
  [[nodiscard]] std::optional<uint64_t> get_bound_database_id() const;
  // Applies to the keys of all later requests. With the namespace 0, listings show every object by its stored key.
  void set_key_namespace(KeyNamespace key_namespace) { key_namespace_id_ = key_namespace.id; }
  [[nodiscard]] KeyNamespace get_key_namespace() const { return {key_namespace_id_}; }

  // Has the `Date` of each response that delivered the root.
  DateTracker& get_dates() { return dates_; }

 private:
  friend Task<Status> visit_pages(ObjectStore& store, ListRequest request,
                                  absl::FunctionRef<bool(ObjectListing)> visit);
  // The order within a page is unspecified. Later pages have greater keys.
  virtual Future<Result<ObjectListing>> list_page(ListRequest request) = 0;

  mutable Mutex binding_mutex_;
  std::optional<uint64_t> database_id_ ABSL_GUARDED_BY(binding_mutex_);
  std::atomic<uint64_t> key_namespace_id_ = 0;
  DateTracker dates_;
};

}  // namespace fstore
