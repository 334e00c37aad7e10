#include "admin/inspect/store_access.h"

#include <spdlog/spdlog.h>

#include <set>

#include "runtime/base/task_group.h"
#include "storage/format/object_keys.h"
#include "storage/object_store/confirmed_read.h"

namespace fstore::inspect {
namespace {

constexpr int kMaxUnavailableCount = 3;
// Stored damage is the same in every reply, and damage in transit is not.
constexpr size_t kMinEqualBodyCount = 4;
constexpr Duration kWarningInterval = 10s;
constexpr uint64_t kOffsetAfterAnyObject = uint64_t{1} << 40;
constexpr uint64_t kProbeRangeBytes = 64 * kKiB;

Task<> keep_first_error(Task<Status> task, Status& first_error) {
  Status status = co_await task;
  if (first_error) first_error = std::move(status);
}

Task<bool> rejects_range_after_end(ObjectStore& store, std::string key) {
  constexpr ByteRange kRangeAfterEnd{kOffsetAfterAnyObject, 1};
  const Result<StoredObject> probe = co_await store.get_object({std::move(key), kRangeAfterEnd});
  co_return has_error_code(probe, ErrorCode::kCorrupt);
}

// Reads the bytes of `request` in short ranges, which also pass a network that interrupts long transfers.
Task<bool> has_undeliverable_range(ObjectStore& store, GetRequest request) {
  const ByteRange whole = request.range.value_or(ByteRange{0, kOffsetAfterAnyObject});
  request.allows_short_range = true;
  for (uint64_t offset = 0; offset < whole.length; offset += kProbeRangeBytes) {
    request.range = ByteRange{whole.offset + offset, std::min(kProbeRangeBytes, whole.length - offset)};
    const Result<StoredObject> part = co_await store.get_object(request);
    if (!part || part->body->size() < kProbeRangeBytes) co_return has_error_code(part, ErrorCode::kUnavailable);
  }
  co_return false;
}

// A store with checksums of its own, such as MinIO, answers the GET of a damaged object with a 503 or a closed
// connection. Unlike in an outage or under throttling, it still rejects a range after the end of that object.
Task<Status> classify_failed_delivery(ObjectStore& store, GetRequest request, Error error) {
  bool is_damaged = co_await rejects_range_after_end(store, request.key);
  if (is_damaged) is_damaged = co_await has_undeliverable_range(store, request);
  if (is_damaged) is_damaged = co_await rejects_range_after_end(store, request.key);  // An outage may have begun.
  if (!is_damaged) co_return tl::unexpected(std::move(error));
  co_return make_error(ErrorCode::kCorrupt, "the store has the object, but does not deliver it: {}", error.message);
}

}  // namespace

Task<Result<ObjectSizes>> list_all_objects(ObjectStore& store, std::string prefix) {
  ObjectSizes sizes;
  const auto add_object = [&](ObjectSummary object) {
    sizes.emplace(std::move(object.key), object.size);
    return true;
  };
  FSTORE_CO_RETURN_IF_ERROR(co_await visit_objects(store, {std::move(prefix)}, add_object));
  co_return sizes;
}

void warn_about_retry(const Error& error, TimePoint& warning_time) {
  if (get_current_time() - warning_time < kWarningInterval) return;
  warning_time = get_current_time();
  spdlog::warn("{}; retrying", error.message);
}

Task<Status> check_object(ObjectStore& store, GetRequest request, Checker check) {
  Backoff backoff;
  bool has_probed = false;
  std::multiset<size_t> body_hashes;
  bool is_damage_repeated = false;
  for (int attempt = 1;; ++attempt) {
    const Result<StoredObject> object = co_await store.get_object(request);
    Status status = object.and_then([&](const StoredObject& stored) { return check(stored.body); });
    if (request.range && has_error_code(object, ErrorCode::kInvalidArgument)) status.error().code = ErrorCode::kCorrupt;
    // The client has already repeated a request that is kUnavailable.
    const int max_attempt_count =
        has_error_code(status, ErrorCode::kUnavailable) ? kMaxUnavailableCount : kMaxCorruptReadCount;
    bool is_transient = has_error_code(status, ErrorCode::kCorrupt) || has_error_code(status, ErrorCode::kUnavailable);
    if (has_error_code(object, ErrorCode::kNotFound)) {
      const Result<bool> is_listed = co_await is_object_listed(store, request.key, request.priority);
      FSTORE_CO_RETURN_IF_ERROR(is_listed);
      is_transient = *is_listed;
    }
    if (attempt >= max_attempt_count && has_error_code(status, ErrorCode::kUnavailable)) {
      status = co_await classify_failed_delivery(store, request, status.error());
      // An outage may have ended just before the probe.
      if (has_error_code(status, ErrorCode::kCorrupt) && !std::exchange(has_probed, true)) continue;
    }
    if (object && has_error_code(status, ErrorCode::kCorrupt)) {
      const size_t hash = *body_hashes.insert(std::hash<std::string_view>()(*object->body));
      is_damage_repeated = is_damage_repeated || body_hashes.count(hash) >= kMinEqualBodyCount;
      if (attempt >= max_attempt_count && !is_damage_repeated) {
        co_return make_error(ErrorCode::kUnavailable, "object '{}' is corrupted in transit: {}", request.key,
                             status.error().message);
      }
    }
    if (!is_transient || attempt >= max_attempt_count) co_return status;
    co_await backoff.sleep();
  }
}

Task<Result<Segment>> read_log_slot(ObjectStore& store, LogSlot slot) {
  Segment segment;
  const auto check = [&](const SharedBytes& bytes) {
    if (bytes->size() == kEnvelopeBytes) return decode_object<Seal>(*bytes).map([](Seal) {});
    return decode_segment(bytes).map([&](Segment&& decoded) { segment = std::move(decoded); });
  };
  FSTORE_CO_RETURN_IF_ERROR(co_await check_object(store, {get_log_key(slot)}, check));
  co_return segment;
}

Status check_segment_header(const SegmentHeader& header, const Root& root, LogSlot slot,
                            std::optional<Position> previous_position) {
  if (header.database_id != root.database_id || header.slot != slot) {
    return make_error(ErrorCode::kCorrupt, "it holds {} of database {:016x}", get_log_key(header.slot),
                      header.database_id);
  }
  if (previous_position && !continues_at(root.origins, *previous_position, header)) {
    return make_error(ErrorCode::kCorrupt, "it follows position {}, but the log before it ends at position {}",
                      header.get_gap_start(), *previous_position);
  }
  return {};
}

Task<Status> run_concurrently(size_t item_count, size_t concurrency, absl::FunctionRef<Task<Status>(size_t)> run_item) {
  Status status;
  TaskGroup tasks;
  for (size_t index = 0; index < item_count && status; ++index) {
    tasks.spawn(keep_first_error(run_item(index), status));
    co_await tasks.wait_for_task_count(concurrency - 1);
  }
  co_await tasks.join();
  co_return status;
}

}  // namespace fstore::inspect
