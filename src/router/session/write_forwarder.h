#pragma once

#include "router/session/router_context.h"

namespace fstore::router {

// Forwards the writes and transactions of one session to the primary.
//
// Invariant: a write takes effect at most once, and never after a later write of its session. So they are in flight on
// one stream at a time, and one is repeated only if the node has refused it and applied none of the later ones.
// CLIENT TERM binds each to one term, since a delayed one can reach its node when that is the primary again.
class WriteForwarder final : private Upstream::Owner {
 public:
  explicit WriteForwarder(SessionState& session) : session_(session), context_(session.context) {}

  // Sends the writes of the pipeline that can be sent, and refuses those that have waited too long for a primary.
  void forward_writes();
  // `request` is the first of the pipeline, and a write with a held reply.
  void deliver_held_reply(RoutedRequest& request);
  // Above the buffer limit, passes on what has arrived of the next reply, so that it need not wait for memory.
  void forward_incomplete_reply();
  void close_upstream();

  [[nodiscard]] Upstream* get_upstream() const { return upstream_; }
  // True once no further write can be sent or answered in order. The session closes, as a direct connection would have.
  [[nodiscard]] bool is_order_lost() const { return is_order_lost_; }

 private:
  [[nodiscard]] bool needs_reply(const Attempt& attempt) const override;
  void receive_reply(Upstream& upstream, const Attempt& attempt, std::string_view reply) override;
  void resume_session() override { session_.advance(); }
  void handle_delay(Upstream& upstream, Duration idle_time) override;
  void handle_failure(Upstream& upstream, Failure failure) override;

  [[nodiscard]] bool try_send_write(RoutedRequest& request);
  // The directory forgets a failure once the successor has been silent for a moment and answers again.
  [[nodiscard]] bool has_primary_failed() const {
    return was_sent_after_failure_ || context_.directory.has_primary_failed();
  }
  void cancel_overdue_transfer();
  // Answers or repeats the writes of `upstream`.
  void resolve_attempts(Upstream& upstream, Failure failure);
  // The error for a write that cannot be sent, or nothing while it waits.
  [[nodiscard]] std::optional<std::string_view> check_waiting_write(RoutedRequest& request);
  // `attempt` of `request` was refused or not transmitted.
  void record_outage(const Attempt& attempt, RoutedRequest& request);
  void fail_write(RoutedRequest& request, std::string_view error);
  // Moves the refused writes to `state`.
  void resolve_refusals(RequestState state);

  SessionState& session_;
  RouterContext& context_;
  Upstream* upstream_ = nullptr;
  Term upstream_term_ = 0;
  // A write of this term that got INDETERMINATE may not have reached its node yet, and a later one could overtake it.
  Term indeterminate_term_ = 0;
  // Since when the writes have found no primary that accepts them. Absent once one has.
  std::optional<TimePoint> outage_start_time_;
  TimePoint timeout_time_ = kDistantPast;  // When a write last timed out, on the primary or in the router.
  TimePoint reply_time_ = kDistantPast;    // Of the primary's last reply.
  uint64_t next_sequence_ = 0;             // No earlier write is unsent.
  size_t sent_count_ = 0;
  size_t refused_count_ = 0;
  size_t header_bytes_ = 0;     // What `upstream_` keeps of a reply that is forwarded in parts, for receive_reply().
  bool is_superseded_ = false;  // `upstream_term_` has ended, but the replies of `upstream_` may still arrive.
  bool is_order_lost_ = false;
  bool was_sent_after_failure_ = false;  // The outstanding writes went to the successor of a killed or silent primary.
};

}  // namespace fstore::router
