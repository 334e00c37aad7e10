// The first part of a purge: it makes the primary publish a checkpoint whose objects hold nothing that is to be erased.
#pragma once

#include <absl/functional/any_invocable.h>

#include <optional>
#include <string>

#include "cluster/checkpoint/purge_request.h"
#include "storage/format/purge_deadlines.h"
#include "storage/object_store/object_store.h"

namespace fstore::purge {

struct RewriteOptions {
  // Deleted and overwritten rows are erased from the tables with this prefix. Dropped tables are erased in any case.
  std::optional<std::string> table_prefix = "";
  uint64_t bytes_per_second = 64 * kMiB;  // That the primary writes for the purge, and each disk cache receives.
  Duration timeout = 10min;               // For each period without progress.
  Duration poll_interval = 250ms;
  Duration corruption_timeout{};  // For retries of a step whose reads fail their checksum.
};

struct RewriteSummary {
  Checkpoint first_checkpoint;       // What was deleted up to its position is erased.
  uint64_t clean_checkpoint_id = 0;  // Roots need none of it from this checkpoint on, except for their history.
  size_t selected_table_count = 0;
  size_t merged_table_count = 0;
  size_t rewritten_pack_count = 0;
  uint64_t moved_bytes = 0;
  PurgeScope scope;
};

// The garbage collector may have deleted an object of an outdated root, so the step is repeated with a newer one.
template <typename T>
Result<T> allow_retry_if_collected(Result<T> result) {
  if (has_error_code(result, ErrorCode::kNotFound)) result.error().code = ErrorCode::kUnavailable;
  return result;
}

// Sends a request to the current primary. After kUnavailable the request is repeated.
using PrimaryCaller = absl::AnyInvocable<Task<PurgeReply>(PurgeRequest)>;

// Returns the position of a LATEST read. After kUnavailable it is called again.
using PositionReader = absl::AnyInvocable<Task<Result<Position>>()>;

// Covers every write that was acknowledged before the call. Without `read_latest_position`, it omits those that only
// log nodes have.
Task<Result<RewriteSummary>> rewrite_database(ObjectStore& store, PrimaryCaller call_primary, RewriteOptions options,
                                              PositionReader read_latest_position = nullptr);

std::vector<std::string> make_purge_command(const PurgeRequest& request);

}  // namespace fstore::purge
