#pragma once

#include <absl/container/inlined_vector.h>

#include "router/session/router_context.h"

namespace fstore::router {

// Forwards the requests of one session that any node can answer any number of times, and hedges and repeats them.
//
// Invariant: a read's reply is delivered only if, at that moment, its position is not below
// that of any earlier reply of the session, and its MAXSTALE still holds. Until a read has been delivered, each one
// without the client's own AFTER passes the first-read barrier. Outside a snapshot, its position is also at least
// that of every reply that the router had delivered for its tenants when it started.
class ReadForwarder final : private Upstream::Owner {
 public:
  explicit ReadForwarder(SessionState& session) : session_(session), context_(session.context) {}

  // For a pipeline that has reads. False while a further one has to wait for them.
  [[nodiscard]] bool can_start_read() const;
  // `request` is new, and the last of the pipeline. About `following_count` more have arrived.
  void forward_request(RoutedRequest& request, size_t following_count = 0);
  // Sends the requests that have no attempt, by default to the best node, and refuses those that have waited too long
  // for one.
  void forward_unsent_requests(Backend* node = nullptr);
  // `request` is the first of the pipeline, and a read with a held reply. Returns false if it has to wait or is
  // repeated. Otherwise the caller delivers the reply, which may have become an error.
  [[nodiscard]] bool prepare_held_reply(RoutedRequest& request);
  void deliver_held_reply(RoutedRequest& request) { deliver_reply(request, request.reply, false); }
  // Later reads do not go back behind the reply to `request`.
  void record_position(const RoutedRequest& request);
  // Releases the streams from which no reply is needed any more.
  void release_upstreams();
  // The stream that has served SNAPSHOT.BEGIN, or null. The caller becomes its owner.
  Upstream* take_pinned_upstream();
  // The client may be gone, so no read waits for longer than the default of WAIT from now on.
  void shorten_waits();
  void close_upstreams();

  [[nodiscard]] bool requires_barrier(const ReadOptions& options) const;
  [[nodiscard]] std::span<Upstream* const> get_upstreams() const { return {upstreams_.data(), upstreams_.size()}; }

 private:
  struct Alternative {
    Backend* node;
    bool is_isolated;  // As in RetryState.
  };

  [[nodiscard]] bool needs_reply(const Attempt& attempt) const override;
  void receive_reply(Upstream& upstream, const Attempt& attempt, std::string_view reply) override;
  void resume_session() override { session_.advance(); }
  void handle_late_reply(Upstream& upstream) override;
  void handle_stall(Upstream& upstream, Duration idle_time) override;
  void handle_failure(Upstream& upstream, Failure failure) override;

  // The lowest position at which the reply to `request` does not go backward.
  [[nodiscard]] Position get_min_position(const RoutedRequest& request) const {
    return std::max(session_.position, request.tenant_position);
  }
  [[nodiscard]] LatencyClass get_latency_class(const RoutedRequest& request, const Backend& node) const;
  [[nodiscard]] bool can_spread_reads(size_t request_count) const;
  [[nodiscard]] bool is_pipeline_recent() const;
  [[nodiscard]] bool is_deliverable(const RoutedRequest& request) const;
  [[nodiscard]] bool must_wait_for_output(const RoutedRequest& request) const;
  [[nodiscard]] Account* get_account(const RoutedRequest& request) const;
  // Like Balancer::find_alternative(), without the nodes that reject the session's login.
  [[nodiscard]] Backend* find_alternative(const RoutedRequest& request, BackendMask excluded,
                                          Position position = 0) const;
  // `node`, which may be null, unless it rejects the session's login and another one does not.
  [[nodiscard]] Backend* avoid_login_refusal(const RoutedRequest& request, Backend* node) const;
  [[nodiscard]] bool is_only_on_lagging_nodes(const RoutedRequest& request) const;
  [[nodiscard]] bool has_needed_attempt(const Upstream& upstream) const;
  [[nodiscard]] RoutedRequest* find_first_needed_request(const Upstream& upstream) const;

  // Returns false if the `tenant_position` of `request` is set and still valid.
  bool update_tenant_position(RoutedRequest& request) const;
  void send_request(RoutedRequest& request, Backend& node);
  void add_attempt(RoutedRequest& request, Upstream& upstream);
  Upstream& acquire_upstream(const RoutedRequest& request, Backend& node);
  Upstream& find_or_acquire_upstream(const RoutedRequest& request, Backend& node);
  // Returns true if the client does not get the error `reply`, because another attempt may succeed.
  bool try_suppress_error(RoutedRequest& request, Upstream& upstream, const Attempt& attempt, std::string_view reply);
  // The node on which to repeat a read that `node` has refused, or null.
  [[nodiscard]] Alternative find_node_after_refusal(const RoutedRequest& request, const Backend& node,
                                                    RetryCause cause) const;
  // Applies the retry policy, and counts the retry. The caller then sends it.
  bool try_retry(RoutedRequest& request, RetryCause cause, bool is_isolated);
  void deliver_reply(RoutedRequest& request, std::string_view reply, bool is_borrowed);
  void abandon_upstream(Upstream& upstream);

  SessionState& session_;
  RouterContext& context_;
  absl::InlinedVector<Upstream*, 4> upstreams_;
  Upstream* pinned_upstream_ = nullptr;
  uint64_t unspread_end_sequence_ = 0;      // While an earlier read is outstanding, new ones go to its node.
  TimePoint delivery_time_ = kDistantPast;  // Of the last reply.
  bool has_delivered_read_ = false;
  bool has_unsent_request_ = false;
};

}  // namespace fstore::router
