// Listings, retries and concurrent requests, for the tools that work on a whole stored database.
#pragma once

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <string>

#include "runtime/base/backoff.h"
#include "storage/format/log_segment.h"
#include "storage/format/root.h"
#include "storage/object_store/listing.h"
#include "storage/object_store/object_store.h"

namespace fstore::inspect {

inline constexpr int kMaxCorruptReadCount = 6;
// Of a read that the garbage collector overtakes.
inline constexpr int kMaxRestartCount = 10;

using ObjectSizes = std::map<std::string, uint64_t>;  // By key.
using Checker = absl::AnyInvocable<Status(const SharedBytes&)>;

Task<Result<ObjectSizes>> list_all_objects(ObjectStore& store, std::string prefix);

// Reads an object and passes it to `check`. After kCorrupt it reads again, since the damage may be in transit.
// So it does after kNotFound, if the store lists the object.
Task<Status> check_object(ObjectStore& store, GetRequest request, Checker check);

// A seal is returned as a segment without bytes.
Task<Result<Segment>> read_log_slot(ObjectStore& store, LogSlot slot);
// Without `previous_position`, the segment may follow any.
Status check_segment_header(const SegmentHeader& header, const Root& root, LogSlot slot,
                            std::optional<Position> previous_position);

// Runs `run_item` for each index below `item_count`, at most `concurrency` at a time. Stops at the first error.
Task<Status> run_concurrently(size_t item_count, size_t concurrency, absl::FunctionRef<Task<Status>(size_t)> run_item);

template <typename Awaitable>
struct AwaitedValue;
template <template <typename> typename Awaitable, typename T>
struct AwaitedValue<Awaitable<T>> {
  using Type = T;
};

// Logs `error` if `warning_time` is a few seconds ago, and then advances that.
void warn_about_retry(const Error& error, TimePoint& warning_time);

// Repeats `attempt`, which returns a Task or a Future of a Result, while it fails with kUnavailable within `timeout`.
// It also retries kCorrupt, for `corruption_timeout` from the first such error, since the damage may be in transit.
template <typename Function, typename Outcome = AwaitedValue<std::invoke_result_t<Function>>::Type>
Task<Outcome> retry_while_unavailable(Duration timeout, Function attempt, Duration corruption_timeout = {}) {
  const TimePoint deadline = get_current_time() + timeout;
  TimePoint corruption_deadline = kNoDeadline;
  TimePoint warning_time = get_current_time();
  for (Backoff backoff;; co_await backoff.sleep()) {
    Outcome result = co_await attempt();
    const TimePoint now = get_current_time();
    bool is_transient = has_error_code(result, ErrorCode::kUnavailable);
    if (has_error_code(result, ErrorCode::kCorrupt)) {
      corruption_deadline = std::min(corruption_deadline, now + corruption_timeout);
      is_transient = now < corruption_deadline;
    }
    if (!is_transient || now >= deadline) co_return result;
    warn_about_retry(result.error(), warning_time);
  }
}

// Repeats `attempt` a few times while it fails with kCorrupt, since the damage may be in transit.
template <typename Function, typename Outcome = AwaitedValue<std::invoke_result_t<Function>>::Type>
Task<Outcome> retry_while_corrupt(Function attempt) {
  Backoff backoff;
  for (int attempt_count = 1;; ++attempt_count) {
    Outcome result = co_await attempt();
    if (!has_error_code(result, ErrorCode::kCorrupt) || attempt_count == kMaxCorruptReadCount) co_return result;
    co_await backoff.sleep();
  }
}

}  // namespace fstore::inspect
