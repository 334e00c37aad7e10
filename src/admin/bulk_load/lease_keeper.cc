#include "admin/bulk_load/lease_keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <random>

#include "runtime/base/mutex.h"
#include "runtime/client/resp.h"

namespace fstore {
namespace {

constexpr Duration kMaxRenewalInterval = 1min;
constexpr Duration kRenewalRetryDelay = 200ms;
constexpr uint64_t kMaxNonce = (uint64_t{1} << 39) - 1;  // Of EXPORT.BEGIN.

std::string encode_renewal(LeaseKind kind, LeaseId id, PackId max_held_pack) {
  std::string command;
  if (kind == LeaseKind::kImport) {
    client::append_command(command, {"IMPORT.RENEW", std::to_string(id)});
  } else {
    client::append_command(command, {"EXPORT.RENEW", std::to_string(id), "MAXPACK", std::to_string(max_held_pack)});
  }
  return command;
}

std::string encode_end(LeaseKind kind, LeaseId id) {
  std::string command;
  client::append_command(command, {kind == LeaseKind::kImport ? "IMPORT.ABORT" : "EXPORT.END", std::to_string(id)});
  return command;
}

Result<LeaseStatus> decode_first_reply(const std::vector<PrimaryReply>& replies) {
  return decode_lease_reply(replies.front());
}

}  // namespace

Result<LeaseStatus> decode_lease_reply(const PrimaryReply& reply) {
  if (reply.error.empty() && !reply.integers.empty()) return LeaseStatus{LeaseState::kOpen, reply.integers.front()};
  if (reply.error.starts_with("CONFLICT ") && !reply.integers.empty()) {
    if (reply.error.ends_with(" is committed")) return LeaseStatus{LeaseState::kCommitted, reply.integers.front()};
    if (reply.error.ends_with(" is not open")) return LeaseStatus{LeaseState::kClosed, reply.integers.front()};
  }
  return make_error(ErrorCode::kInvalidArgument, "the primary replied {}", reply.error);
}

Result<LeaseGrant> begin_lease(DatabaseClient& database, LeaseKind kind, Duration duration) {
  const std::string duration_ms = std::to_string(to_milliseconds(duration));
  std::string command;
  client::append_command(command, {kind == LeaseKind::kImport ? "IMPORT.BEGIN" : "EXPORT.BEGIN", "LEASE", duration_ms});
  // Without a nonce, a repetition leaves the first lease open. That of an import holds nothing.
  std::string idempotent_command;
  std::random_device random;
  const uint64_t nonce = std::uniform_int_distribution<uint64_t>(1, kMaxNonce)(random);
  client::append_command(idempotent_command, {"EXPORT.BEGIN", "LEASE", duration_ms, "NONCE", std::to_string(nonce)});
  Result<std::vector<PrimaryReply>> replies =
      database.call_primary(kind == LeaseKind::kExport ? idempotent_command : command, 1);
  // The primary runs release 0.5.0 or an earlier one.
  if (replies && replies->front().error.starts_with("ERR syntax error")) replies = database.call_primary(command, 1);
  FSTORE_RETURN_IF_ERROR(replies);
  const PrimaryReply& reply = replies->front();
  if (reply.integers.size() != 2) return make_error(ErrorCode::kInvalidArgument, "the primary replied {}", reply.error);
  return LeaseGrant{reply.integers[0], static_cast<LeaseId>(reply.integers[1])};
}

Result<LeaseStatus> renew_import(DatabaseClient& database, LeaseId import) {
  return database.call_primary(encode_renewal(LeaseKind::kImport, import, 0), 1).and_then(decode_first_reply);
}

Result<LeaseStatus> end_lease(DatabaseClient& database, LeaseKind kind, LeaseId id) {
  return database.call_primary(encode_end(kind, id), 1).and_then(decode_first_reply);
}

LeaseKeeper::LeaseKeeper(DatabaseClient& database, LeaseKind kind, LeaseId id, Duration duration)
    : database_(database),
      kind_(kind),
      id_(id),
      thread_([this, duration](const std::stop_token& stop_token) { renew_until_stopped(stop_token, duration); }) {}

Status LeaseKeeper::check_lease() const {
  if (!has_ended_) return database_.check_interrupt();
  return make_error(ErrorCode::kPreconditionFailed, "{} {} was ended, or its --lease passed without a renewal",
                    kind_ == LeaseKind::kImport ? "import" : "export", id_);
}

void LeaseKeeper::release_lease(const std::stop_token& stop_token) {
  if (!thread_.joinable()) return;
  thread_ = {};
  const Result<LeaseStatus> status = database_.retry_request(
      [&] { return database_.call_primary_once(encode_end(kind_, id_), 1).and_then(decode_first_reply); }, stop_token);
  if (!status) spdlog::warn("lease {} stays until it expires: {}", id_, status.error().message);
}

void LeaseKeeper::renew_until_stopped(const std::stop_token& stop_token, Duration duration) {
  const Duration interval = std::min(duration / 4, kMaxRenewalInterval);
  Mutex mutex;
  MutexLock lock(mutex);
  std::condition_variable_any stopped;
  Duration delay = interval;
  bool is_failing = false;
  while (!has_ended_ && !stopped.wait_for(lock, stop_token, delay, [&] { return stop_token.stop_requested(); })) {
    const Result<LeaseStatus> status =
        database_.call_primary_once(encode_renewal(kind_, id_, max_held_pack_), 1).and_then(decode_first_reply);
    if (has_error_code(status, ErrorCode::kPreconditionFailed)) {  // Another database has the prefix.
      spdlog::warn("renewing lease {}: {}", id_, status.error().message);
      has_ended_ = true;
      return;
    }
    if (!status && !is_failing) spdlog::warn("renewing lease {}: {}; retrying", id_, status.error().message);
    is_failing = !status;
    has_ended_ = status && status->state != LeaseState::kOpen;
    delay = status ? interval : std::min(interval, kRenewalRetryDelay);
  }
}

}  // namespace fstore
