#include "router/session/snapshot_forwarder.h"

#include "router/session/read_encoding.h"
#include "router/session/reply_freshness.h"
#include "runtime/base/coverage.h"
#include "runtime/client/resp.h"

namespace fstore::router {
namespace {

constexpr std::string_view kExpiredReply = "-EXPIRED the router lost the snapshot's connection; send SNAPSHOT.END\r\n";
constexpr std::string_view kTimeoutReply =
    "-EXPIRED the snapshot is older than --snapshot-timeout; send SNAPSHOT.END\r\n";
// On a connection that has answered the PING before the read. Any read but a get can take minutes.
constexpr Duration kGetTimeout = 10s;
constexpr Duration kLongReadTimeout = 10min;
constexpr Duration kExpiryCheckInterval = 1s;

}  // namespace

void SnapshotForwarder::begin_snapshot(Position position, Upstream* upstream) {
  pinned_position_ = position;
  login_time_ = session_.login_time;
  upstream_ = upstream;
  if (upstream_ == nullptr) return;
  upstream_->set_owner(*this);
  if (const std::optional<Duration> timeout = upstream_->get_node().report.snapshot_timeout) {
    expiry_task_ = std::make_unique<TaskGroup>();
    expiry_task_->spawn(close_upstream_after(*timeout));
  }
}

// The node has released the snapshot by then, so the connection would only occupy the pool.
Task<> SnapshotForwarder::close_upstream_after(Duration timeout) {
  co_await sleep_for(timeout + kExpiryCheckInterval);
  while (upstream_ != nullptr && !upstream_->get_attempts().empty()) co_await sleep_for(kExpiryCheckInterval);
  has_timed_out_ = upstream_ != nullptr;
  close_upstream();
}

bool SnapshotForwarder::has_divided_wait(const ReadRequest& read) const {
  const ReadOptions& options = read.options;
  const bool is_bound_met =
      met_bound_ && options.max_staleness >= met_bound_ && !options.is_latest && !options.has_barrier;
  const bool follows_refusal = !is_bound_met && session_.waits.has_refusal_since(read.arrival_time);
  return (options.wait_timeout > kDefaultWaitTimeout || follows_refusal) &&
         (options.max_staleness || options.is_latest || options.has_barrier);
}

void SnapshotForwarder::forward_read(RoutedRequest& request) {
  session_.context.counters.reads.increment();
  session_.waits.start_wait(request, session_.context.get_time());
  if (upstream_ == nullptr)
    return session_.pipeline.hold_reply(request, has_timed_out_ ? kTimeoutReply : kExpiredReply);
  // The reply to PING tells a long read from a connection that was lost without an error.
  if (upstream_->get_attempts().empty()) {
    client::append_command(upstream_->add_attempt({.sequence = request.sequence, .is_ping = true}), {"PING"});
  }
  send_read(request);
}

void SnapshotForwarder::send_read(RoutedRequest& request) {
  session_.context.counters.read_attempts.increment();
  ReadOptions options = request.options;
  options.after = options.after.value_or(0);
  const TimePoint now = session_.context.get_time();
  // LATEST and BARRIER need a new proof in each attempt, so the attempts get longer, until one spans a slow GET.
  const Duration elapsed_time = options.is_latest || options.has_barrier ? now - request.start_time : Duration();
  options.wait_timeout =
      std::min(ReadWaits::get_attempt_timeout(request, now), std::max(elapsed_time, kDefaultWaitTimeout));
  append_read(
      request, options,
      upstream_->add_attempt(
          {.sequence = request.sequence, .proof_time = session_.proof_time, .wait_timeout = options.wait_timeout}));
  request.state = RequestState::kSent;
}

void SnapshotForwarder::end_snapshot() {
  pinned_position_.reset();
  has_timed_out_ = false;
  met_bound_.reset();
  expiry_task_.reset();
  if (upstream_ == nullptr) return;
  client::append_command(upstream_->add_attempt({}), {"SNAPSHOT.END"});
  upstream_->set_reusable(true);
  std::exchange(upstream_, nullptr)->release();
}

void SnapshotForwarder::close_upstream() {
  if (upstream_ == nullptr) return;
  for (const Attempt& attempt : upstream_->get_attempts()) {
    session_.pipeline.hold_reply(*session_.pipeline.find_request(attempt.sequence), kExpiredReply);
  }
  std::exchange(upstream_, nullptr)->close();
}

void SnapshotForwarder::receive_reply(Upstream& upstream, const Attempt& attempt, std::string_view reply) {
  if (attempt.is_ping) return;
  RoutedRequest& request = *session_.pipeline.find_request(attempt.sequence);
  const TimePoint now = session_.context.get_time();
  if (is_error(reply, "STALE") && session_.waits.try_continue_wait(request, reply, attempt.send_time,
                                                                   upstream.get_node().report.get_proof_time(), now)) {
    request.is_wait_long = true;
    return send_read(request);
  }
  // The client has logged in again, but the snapshot's connection has not.
  if (is_error(reply, "NOAUTH") && session_.login_time != login_time_ && session_.is_rejection_outdated(upstream)) {
    reply = kExpiredReply;
  }
  request.summary = summarize_reply(reply);
  if (request.summary.position) login_time_ = session_.login_time;
  if (!request.is_verbatim || is_error(reply, "STALE")) {
    met_bound_ = request.summary.position ? request.options.max_staleness : std::nullopt;
  }
  record_reply_freshness(session_.context.directory, upstream, attempt, now, request);
  session_.pipeline.hold_reply(request, reply);
}

void SnapshotForwarder::handle_silence(Upstream& upstream, Duration silence) {
  const Attempt& attempt = upstream.get_attempts().front();
  const bool is_get = session_.pipeline.find_request(attempt.sequence)->latency_class == LatencyClass::kGet;
  const Duration read_timeout = attempt.wait_timeout + (is_get ? kGetTimeout : kLongReadTimeout);
  if (silence <= (attempt.is_ping ? kNodeTimeout : read_timeout)) return;
  upstream.close_idle_siblings();
  expire_snapshot();
}

void SnapshotForwarder::handle_failure(Upstream& /*upstream*/, Failure failure) {
  if (failure != Failure::kEjected && failure != Failure::kSuperseded) expire_snapshot();
}

void SnapshotForwarder::expire_snapshot() {
  record_rare_branch("router lost a snapshot");
  close_upstream();
  session_.schedule_advance();
}

}  // namespace fstore::router
