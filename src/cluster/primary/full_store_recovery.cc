#include "cluster/primary/full_store_recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "cluster/primary/lease_request.h"
#include "runtime/base/coverage.h"
#include "storage/metadata/import_markers.h"

namespace fstore {
namespace {

constexpr Duration kRetryPeriod = ErrorReporter::kFullStoreRetryPeriod;
// While space remains to be reclaimed, a checkpointer without writes publishes at least once in this many intervals.
constexpr int kIdleIntervalCount = 3;
constexpr Duration kStoredPollInterval = 10ms;

bool begins_import(const LeaseRequest& request) {
  return request.action == LeaseRequest::Action::kBegin && request.lease.state == Lease::State::kImporting;
}

// A full store's collector knows only the stored log, which is behind while log nodes commit.
Task<Status> store_lease(Replica replica, LeaseRequest request, WriteResult result) {
  while (replica.engine.get_stored_position() < result.position) co_await sleep_for(kStoredPollInterval);
  if (!begins_import(request)) co_return Status();
  co_return co_await write_open_marker(replica.store, result.new_lease);
}

Task<> reply_when_lease_is_stored(Replica replica, LeaseRequest request, Future<WriteResult> logged,
                                  Promise<WriteResult> reply, TimePoint deadline) {
  WriteResult result = co_await logged;
  if (result.outcome == WriteResult::Outcome::kCommitted) {
    TaskGroup tasks;
    Future<Status> stored = tasks.spawn(store_lease(replica, request, result));
    co_await stored.wait_until_ready(deadline);
    const Status status = stored.is_ready() ? stored.take_value() : make_error(ErrorCode::kUnavailable, "timeout");
    if (!status) {
      replica.errors.report_error("storing a lease", status.error());
      result = {WriteResult::Outcome::kIndeterminate, 0, "the lease or its marker could not be stored"};
    }
  }
  reply.set_value(std::move(result));
}

}  // namespace

// Other updates of the root do not count, since the drops that stay allowed cause checkpoints without end.
void FullStoreGate::update_state(TimePoint reclamation_time) {
  const TimePoint now = get_current_time();
  const Position position = replica_.roots.get_newest_root()->checkpoint.point.position;
  const Position previous_position = std::exchange(checkpoint_position_, position);
  if (previous_position != position && previous_position < full_position_) catch_up_time_ = now;
  if (replica_.errors.is_store_full()) {
    full_position_ = replica_.engine.get_snapshot()->point.position;
    if (std::exchange(is_closed_, true)) return;
    record_rare_branch("writes refused because the store is full");
    return spdlog::error("the store is full: refusing writes while garbage is collected");
  }
  if (!is_closed_) return;
  const TimePoint full_time = replica_.errors.get_last_store_full_time();
  const Duration idle_period = kRetryPeriod + kIdleIntervalCount * std::min(options_.interval, options_.retention);
  // After a retention period, the first checkpoints have freed space, even if more of them follow.
  is_closed_ = now - std::max({full_time, catch_up_time_, reclamation_time}) < idle_period &&
               now - full_time < options_.retention;
  if (!is_closed_) spdlog::info("the store has space again: accepting writes");
}

Promise<WriteResult> prepare_lease_change(const Replica& replica, Transaction& transaction, Promise<WriteResult> reply,
                                          TimePoint deadline, TaskGroup& tasks) {
  if (transaction.size() != 1 || transaction.front().type != Mutation::Type::kChangeLease) return reply;
  auto request = decode_valid_value<LeaseRequest>(transaction.front().value);
  if (request.action != LeaseRequest::Action::kBegin && request.action != LeaseRequest::Action::kRenew) return reply;
  if (begins_import(request)) {
    request.lease.max_held_pack = kRevocableImport;
    transaction.front().value = encode_value(request);
  }
  Promise<WriteResult> logged;
  tasks.spawn(reply_when_lease_is_stored(replica, request, logged.get_future(), std::move(reply), deadline));
  return logged;
}

}  // namespace fstore
