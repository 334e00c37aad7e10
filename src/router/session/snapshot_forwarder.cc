#include "router/session/snapshot_forwarder.h"

#include "router/session/read_encoding.h"
#include "router/session/reply_freshness.h"
#include "runtime/base/coverage.h"

namespace fstore::router {
namespace {

constexpr std::string_view kExpiredReply = "-EXPIRED the router lost the snapshot's connection; send SNAPSHOT.END\r\n";

}  // namespace

void SnapshotForwarder::begin_snapshot(Position position, Upstream* upstream) {
  pinned_position_ = position;
  login_count_ = session_.login_count;
  upstream_ = upstream;
  if (upstream_ != nullptr) upstream_->set_owner(*this);
}

void SnapshotForwarder::forward_read(RoutedRequest& request) {
  session_.context.counters.reads.increment();
  if (upstream_ == nullptr) return session_.pipeline.hold_reply(request, kExpiredReply);
  session_.context.counters.read_attempts.increment();
  ReadOptions options = request.options;
  options.after = options.after.value_or(0);
  options.wait_timeout = session_.waits.start_pinned_wait(request, upstream_->get_node(), session_.context.get_time());
  append_read(request, options,
              upstream_->add_attempt({.sequence = request.sequence, .proof_time = session_.proof_time}));
  request.state = RequestState::kSent;
}

void SnapshotForwarder::end_snapshot() {
  pinned_position_.reset();
  close_upstream();
}

void SnapshotForwarder::close_upstream() {
  if (upstream_ == nullptr) return;
  for (const Attempt& attempt : upstream_->get_attempts()) {
    session_.pipeline.hold_reply(*session_.pipeline.find_request(attempt.sequence), kExpiredReply);
  }
  std::exchange(upstream_, nullptr)->close();
}

void SnapshotForwarder::receive_reply(Upstream& upstream, const Attempt& attempt, std::string_view reply) {
  RoutedRequest& request = *session_.pipeline.find_request(attempt.sequence);
  // The client has logged in again, but the snapshot's stream has not.
  if (is_error(reply, "NOAUTH") && session_.login_count != login_count_) reply = kExpiredReply;
  request.position = find_position(reply);
  if (request.position) login_count_ = session_.login_count;
  record_reply_freshness(session_.context.directory, upstream, attempt, session_.context.get_time(), request);
  session_.pipeline.hold_reply(request, reply);
}

void SnapshotForwarder::handle_stall(Upstream& upstream, Duration idle_time) {
  session_.record_stall(*session_.pipeline.find_request(upstream.get_attempts().front().sequence), idle_time);
}

void SnapshotForwarder::handle_failure(Upstream& /*upstream*/, Failure failure) {
  if (failure == Failure::kEjected || failure == Failure::kSuperseded) return;
  record_rare_branch("router lost a snapshot");
  close_upstream();
  session_.schedule_advance();
}

}  // namespace fstore::router
