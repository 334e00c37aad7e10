#include "cluster/primary/takeover_trial.h"

#include <algorithm>

#include "storage/format/log_segment.h"

namespace fstore {
namespace {

using std::chrono::milliseconds;

constexpr size_t kMaxTrialBytes = 9 * kMiB;  // A full pack with its directory.
// A shorter stall of a checkpoint must not hide a failing read.
constexpr Duration kMinCheckpointStall = 3s;

// `key` is in term 0, which has no other objects, and to which the same access rules and throttling apply. A larger
// object than kMaxTrialBytes is written in parts.
Task<Status> write_trial_object(const Replica& replica, std::string key, size_t byte_count) {
  // The garbage collector keeps objects of the size of a seal.
  const SharedBytes body = share_bytes(std::string(std::clamp(byte_count, kEnvelopeBytes + 1, kMaxTrialBytes), '\0'));
  for (size_t part = 0; part <= std::min(byte_count, kGiB) / kMaxTrialBytes; ++part) {
    const Result<std::string> etag =
        co_await replica.store.put_object({.key = key, .body = body, .priority = Priority::kControl});
    if (!etag) replica.errors.report_error("probing write access", etag.error());
    FSTORE_CO_RETURN_IF_ERROR(etag);
  }
  std::ignore = replica.store.delete_object(key);  // Or else the garbage collector deletes it.
  co_return Status();
}

}  // namespace

std::optional<StalledWork> find_stalled_work(const Heartbeat& heartbeat, Duration min_commit_age) {
  using enum StalledWork::Kind;
  // A primary that cannot confirm its term could commit no write.
  const Duration commit_age = milliseconds(std::max(heartbeat.commit_stall_ms, heartbeat.confirmation_age_ms));
  if (commit_age >= min_commit_age) return StalledWork{kCommit, commit_age, {}, heartbeat.commit_bytes};
  if (const Duration age = milliseconds(heartbeat.checkpoint_stall_ms); age >= kMinCheckpointStall) {
    return StalledWork{kCheckpoint, age, {}, heartbeat.checkpoint_bytes};
  }
  if (!Heartbeat::is_reportable_key(heartbeat.read_key)) return std::nullopt;
  GetRequest read{heartbeat.read_key, {}, Priority::kControl};
  if (heartbeat.read_length > 0) read.range = {heartbeat.read_offset, heartbeat.read_length};
  return StalledWork{kRead, milliseconds(heartbeat.first_read_age_ms), milliseconds(heartbeat.last_read_age_ms), 0,
                     std::move(read)};
}

Task<Status> run_trial(const Replica& replica, Log& log, StalledWork work, uint32_t serial) {
  if (work.kind == StalledWork::Kind::kCommit) {
    FSTORE_CO_RETURN_IF_ERROR(co_await write_trial_object(replica, get_log_key({0, serial}), work.byte_count));
  } else if (work.kind == StalledWork::Kind::kCheckpoint) {
    FSTORE_CO_RETURN_IF_ERROR(co_await write_trial_object(replica, get_manifest_key({0, serial}), work.byte_count));
    FSTORE_CO_RETURN_IF_ERROR(
        co_await write_trial_object(replica, get_pack_key(make_pack_id(0, serial)), work.byte_count));
  } else {
    const Result<StoredObject> object = co_await replica.store.get_object(work.read);
    if (!has_error_code(object, ErrorCode::kNotFound)) FSTORE_CO_RETURN_IF_ERROR(object);
  }
  // catch_up() retries without end, and a trial that spans an outage would count as a slow one.
  bool has_failed = false;
  co_await log.catch_up([&] { has_failed = true; });
  if (has_failed) co_return make_error(ErrorCode::kUnavailable, "a read of the log failed");
  co_return Status();
}

}  // namespace fstore
