#include "router/session/snapshot_forwarder.h"

#include "runtime/base/coverage.h"
#include "runtime/client/resp.h"

namespace fstore::router {
namespace {

constexpr std::string_view kExpiredReply = "-EXPIRED the router lost the snapshot's connection; send SNAPSHOT.END\r\n";

}  // namespace

void SnapshotForwarder::begin_snapshot(Upstream* upstream) {
  is_in_snapshot_ = true;
  upstream_ = upstream;
  if (upstream_ != nullptr) upstream_->set_owner(*this);
}

void SnapshotForwarder::forward_read(RoutedRequest& request) {
  session_.context.counters.reads.increment();
  if (upstream_ == nullptr) return session_.pipeline.hold_reply(request, kExpiredReply);
  session_.context.counters.read_attempts.increment();
  upstream_->add_attempt({.sequence = request.sequence}) += request.bytes;
  request.state = RequestState::kSent;
}

void SnapshotForwarder::end_snapshot() {
  is_in_snapshot_ = false;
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

void SnapshotForwarder::receive_reply(Upstream& /*upstream*/, const Attempt& attempt, std::string_view reply) {
  RoutedRequest& request = *session_.pipeline.find_request(attempt.sequence);
  request.summary = summarize_reply(reply);
  session_.pipeline.hold_reply(request, reply);
}

void SnapshotForwarder::handle_failure(Upstream& /*upstream*/, Failure failure) {
  if (failure == Failure::kEjected || failure == Failure::kSuperseded) return;
  record_rare_branch("router lost a snapshot");
  close_upstream();
  session_.schedule_advance();
}

}  // namespace fstore::router
