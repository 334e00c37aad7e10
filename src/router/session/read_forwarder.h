#pragma once

#include <absl/container/inlined_vector.h>

#include "router/session/router_context.h"

namespace fstore::router {

// Forwards the requests of one session that any node can answer any number of times, and hedges and repeats them.
// The outstanding reads share one stream, so their positions are in order unless a retry has added another. Those of a
// snapshot stay on the stream that has it.
//
// Invariant: a read's reply is delivered only if, at that moment, its position is not below
// that of any earlier reply of the session, and its MAXSTALE still holds. Until a read has been delivered, each one
// without the client's own AFTER passes the first-read barrier. Outside a snapshot, its position is also at least
// that of every reply that the router had delivered for its tenants when it started. LOG.READ meets these bounds only
// if it reports that its consumer has caught up. No read succeeds once the database has lost a position of the session.
class ReadForwarder final : private Upstream::Owner {
 public:
  explicit ReadForwarder(SessionState& session) : session_(session), context_(session.context) {}

  // For a pipeline that has reads outside a snapshot. False while a further one has to wait for them.
  [[nodiscard]] bool can_start_read();
  // `request` is new, and the last of the pipeline.
  void forward_request(RoutedRequest& request);
  // Sends the requests that have no attempt, by default to the best node, and refuses those that have waited too long
  // for one.
  void forward_unsent_requests(Backend* node = nullptr);
  // `request` is the first of the pipeline, and a read with a held reply. Returns false if it has to wait or is
  // repeated.
  [[nodiscard]] bool try_deliver_held_reply(RoutedRequest& request);
  // Releases the streams from which no reply is needed any more.
  void release_upstreams();
  // Leaves each read one attempt. Otherwise several nodes would keep a large reply that the router cannot receive yet.
  void cancel_hedges();
  // The client may be gone, so no read waits for longer than the default of WAIT from now on.
  void shorten_waits();
  void close_upstreams();
  [[nodiscard]] std::span<Upstream* const> get_upstreams() const { return {upstreams_.data(), upstreams_.size()}; }

  // Set from the reply to SNAPSHOT.BEGIN until end_snapshot(), even after the snapshot's stream is lost.
  [[nodiscard]] std::optional<Position> get_pinned_position() const { return pinned_position_; }
  [[nodiscard]] bool is_snapshot_lost() const { return pinned_position_ && pinned_upstream_ == nullptr; }
  // These two require an empty pipeline.
  void end_snapshot();
  void record_login(bool is_snapshot_valid);

 private:
  [[nodiscard]] bool needs_reply(const Attempt& attempt) const override;
  void receive_reply(Upstream& upstream, const Attempt& attempt, std::string_view reply) override;
  void resume_session() override { session_.advance(); }
  void handle_delay(Upstream& upstream, Duration idle_time) override;
  void handle_failure(Upstream& upstream, Failure failure) override;

  // The lowest position at which the reply to `request` does not go backward.
  [[nodiscard]] Position get_min_position(const RoutedRequest& request) const {
    if (request.type == RequestType::kPinnedRead) return 0;
    return std::max(session_.position.get_highest(), request.tenant_position);
  }
  [[nodiscard]] LatencyClass get_latency_class(const ReadOptions& options, const RoutedRequest& request,
                                               const Backend& node) const;
  [[nodiscard]] bool is_pipeline_recent() const;
  // For how long the fleet has delayed `request`, which excludes its wait behind other commands of the session.
  [[nodiscard]] Duration get_fleet_delay(const RoutedRequest& request) const {
    return context_.get_time() - std::max(request.arrival_time, session_.command_end_time);
  }
  [[nodiscard]] bool is_deliverable(const RoutedRequest& request) const;
  [[nodiscard]] bool must_wait_for_output(const RoutedRequest& request) const;
  [[nodiscard]] Account* get_account(const RoutedRequest& request) const;
  // Like Balancer::find_alternative(), without the nodes that reject the session's login.
  [[nodiscard]] Backend* find_alternative(const RoutedRequest& request, BackendMask excluded,
                                          Position position = 0) const;
  // `node`, which may be null, unless it rejects the session's login and another one does not.
  [[nodiscard]] Backend* avoid_login_refusal(const RoutedRequest& request, Backend* node) const;
  // The node for the first attempt of `request`, or null.
  [[nodiscard]] Backend* choose_node(const RoutedRequest& request) const;
  [[nodiscard]] RoutedRequest* find_first_needed_request(const Upstream& upstream) const;

  // Returns false if the `tenant_position` of `request` is set and still valid.
  bool update_tenant_position(RoutedRequest& request) const;
  // For a request that `has_diverged`. Returns false if no node has reported a higher position yet.
  bool replace_lost_position(RoutedRequest& request) const;
  void send_request(RoutedRequest& request, Backend& node);
  void add_attempt(RoutedRequest& request, Upstream& upstream);
  // Returns the client's part of `replies`, or an error if that must not be delivered.
  std::string_view check_reply(const RoutedRequest& request, const Attempt& attempt, std::string_view replies);
  // Returns true if the client does not get the error `reply`, because another attempt may succeed.
  bool try_suppress_error(RoutedRequest& request, Upstream& upstream, const Attempt& attempt, std::string_view reply);
  // The node to which the caller sends `request`, after `failed_node` has refused or delayed it. Null for no retry.
  Backend* choose_retry_node(RoutedRequest& request, const Backend& failed_node, RetryCause cause);
  void deliver_reply(RoutedRequest& request, std::string_view reply);
  // Updates the metrics, the overload control and the SLOWLOG for a read of rows or tables that is being delivered.
  void record_statistics(const RoutedRequest& request, std::string_view reply);
  void abandon_upstream(Upstream& upstream);

  SessionState& session_;
  RouterContext& context_;
  absl::InlinedVector<Upstream*, 4> upstreams_;
  Upstream* pinned_upstream_ = nullptr;  // It has answered SNAPSHOT.BEGIN.
  std::optional<Position> pinned_position_;
  TimePoint delivery_time_ = kDistantPast;  // Of the last reply.
  // The part of the last reply's delay in which the session's first read was not one that may wait for its options.
  Duration backlog_delay_{};
  TimePoint reported_proof_time_ = kDistantPast;  // Of the node that has sent the last reply, when that arrived.
  bool has_delivered_read_ = false;
  bool has_unsent_request_ = false;
  bool is_leaving_node_ = false;  // No read starts until the outstanding ones are answered.
  bool has_new_login_ = false;    // Since a node last accepted a read.
};

}  // namespace fstore::router
