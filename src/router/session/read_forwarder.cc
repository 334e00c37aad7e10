#include "router/session/read_forwarder.h"

#include <bit>
#include <ranges>

#include "router/session/read_encoding.h"
#include "router/session/reply_freshness.h"
#include "runtime/base/coverage.h"

namespace fstore::router {
namespace {

// The reads of a deeper or older pipeline all go to one node.
constexpr size_t kMaxSpreadRequestCount = 32;
constexpr Duration kMaxSpreadAge = 10ms;
constexpr size_t kMaxHedgedPipelineDepth = 16;
constexpr uint8_t kMaxAttemptCount = 3;
// A request that makes nodes fail must not reach all of them.
constexpr uint8_t kMaxLossCount = 4;
// A request that takes longer than the interval between brief pauses of the nodes must still finish.
constexpr uint8_t kMaxEjectionCount = 2;
constexpr uint8_t kMaxDiscardCount = 3;
constexpr uint8_t kMaxPageFailureCount = 2;
// Twice the default of --page-fetch-timeout.
constexpr Duration kPageFailureDuration = 10s;
// After a silence of this length beyond its WAIT, a request is also sent on another connection. The first attempt
// continues, since it may be a long read. The first value is above the default of --page-fetch-timeout.
constexpr std::array<Duration, 2> kSilenceTimeouts = {6s, 90s};
// A node's newest proof can be this much older than it has reported, without any failure.
constexpr Duration kStalenessVariation = 200ms;
// A node counts as overloaded for this long after a refusal, or after a read that took kBacklogLatency. It has a
// backlog for seconds before it refuses any.
constexpr Duration kOverloadDuration = 2s;
constexpr Duration kBacklogLatency = 500ms;
// Longer than the interval between reports. A node whose checkpoint id is older than this is tried again.
constexpr Duration kCheckpointIdLifetime = 250ms;

bool is_read(const RoutedRequest& request) {
  return request.type == RequestType::kRead || request.type == RequestType::kSnapshotBegin ||
         request.type == RequestType::kBarrier;
}

bool is_page_failure(std::string_view reply) { return is_error(reply, "UNAVAILABLE a page could not be read"); }

// By how much the node is expected to beat MAXSTALE. Negative if the read may have to wait for a proof.
Duration get_staleness_slack(const RoutedRequest& request, const Backend& node) {
  return *request.options.max_staleness - node.report.staleness - kStalenessVariation;
}

}  // namespace

bool ReadForwarder::can_start_read() const {
  if (upstreams_.empty() || can_spread_reads(session_.pipeline.get_request_count() + 1)) return true;
  // Sending it to another node now would save one round trip, and probably cost a repetition of the whole pipeline.
  const Upstream& upstream = *upstreams_.front();
  if (upstreams_.size() > 1 || upstream.get_attempts().size() < session_.pipeline.get_request_count()) return false;
  // The pipeline of a client that keeps sending has to drain in order to leave a node that falls behind.
  const Backend& node = upstream.get_node();
  return context_.balancer.is_active(node) && (is_pipeline_recent() || !context_.balancer.is_overloaded(node));
}

// Replies from different nodes can have to be repeated, which is likely if one of them takes long. Those of one
// connection never are.
bool ReadForwarder::can_spread_reads(size_t request_count) const {
  return request_count <= kMaxSpreadRequestCount && !context_.is_saturated && is_pipeline_recent() &&
         unspread_end_sequence_ <= session_.pipeline.get_first_sequence() &&
         context_.repeat_budget.has_tokens(RequestBudget::kCapacity / 4);
}

bool ReadForwarder::is_pipeline_recent() const {
  return context_.get_time() - session_.pipeline.get_requests().front()->start_time <= kMaxSpreadAge;
}

void ReadForwarder::forward_request(RoutedRequest& request, size_t following_count) {
  session_.waits.start_wait(request, context_.get_time());
  if (context_.is_stopping) return session_.pipeline.hold_reply(request, kStoppingReply);
  if (is_read(request)) {
    context_.counters.reads.increment();
    context_.repeat_budget.record_request();
  }
  if (following_count >= kMaxSpreadRequestCount) unspread_end_sequence_ = request.sequence + 1;
  Backend* node = upstreams_.empty() ? nullptr : &upstreams_.back()->get_node();
  if (node == nullptr || can_spread_reads(session_.pipeline.get_request_count())) {
    node = context_.balancer.choose_node(request.affinity);
  }
  node = avoid_login_refusal(request, node);
  if (node != nullptr && lacks_checkpoint(request, *node)) {
    context_.directory.request_reports();  // It may have adopted the checkpoint since.
    node = find_node_with_checkpoint(request, node);
  }
  if (node != nullptr) return send_request(request, *node);
  has_unsent_request_ = true;
}

// They all go to one node, so that their replies are in order.
void ReadForwarder::forward_unsent_requests(Backend* node) {
  if (!std::exchange(has_unsent_request_, false)) return;
  const Balancer& balancer = context_.balancer;
  for (const auto& request : session_.pipeline.get_requests()) {
    if (request->state != RequestState::kUnsent) continue;
    if (node == nullptr) node = balancer.find_alternative(request->affinity, request->tried_nodes);
    if (node == nullptr || node->is_ejected) node = balancer.find_alternative(request->affinity, 0);
    node = avoid_login_refusal(*request, node);
    Backend* node_with_checkpoint = find_node_with_checkpoint(*request, node);
    if (node_with_checkpoint != nullptr) node = node_with_checkpoint;
    const TimePoint start_time = std::max(request->arrival_time, context_.directory.get_node_loss_time());
    if (context_.is_stopping) {
      session_.pipeline.hold_reply(*request, kStoppingReply);
    } else if (request->has_diverged && !update_tenant_position(*request)) {
      if (ReadWaits::has_wait_expired(*request, context_.get_time())) {
        session_.pipeline.hold_reply(*request, "-BEHIND no node has the position that the router has delivered\r\n");
      } else {
        has_unsent_request_ = true;
      }
    } else if (node != nullptr &&
               (node == node_with_checkpoint || ReadWaits::has_wait_expired(*request, context_.get_time()))) {
      send_request(*request, *node);
    } else if (node == nullptr && context_.get_time() >= start_time + request->options.wait_timeout) {
      session_.pipeline.hold_reply(*request, "-UNAVAILABLE the router reaches no node that serves reads\r\n");
    } else {
      has_unsent_request_ = true;
    }
  }
  if (has_unsent_request_) session_.wait_for_node();
}

bool ReadForwarder::requires_barrier(const ReadOptions& options) const {
  return options.has_barrier || (!has_delivered_read_ && !options.after);
}

LatencyClass ReadForwarder::get_latency_class(const RoutedRequest& request, const Backend& node) const {
  const ReadOptions& options = request.options;
  if (options.after > node.position && options.after > context_.directory.get_highest_position()) {
    return LatencyClass::kUnbounded;
  }
  const bool needs_proof = options.is_latest || requires_barrier(options) ||
                           (options.max_staleness && get_staleness_slack(request, node) < 0s);
  return needs_proof ? LatencyClass::kProof : request.latency_class;
}

bool ReadForwarder::update_tenant_position(RoutedRequest& request) const {
  const DeliveredPositions& positions = context_.delivered_positions;
  const uint64_t generation = positions.get_generation();
  if (std::exchange(request.position_generation, generation) == generation) return false;
  request.tenant_position = request.type == RequestType::kSnapshotBegin ? positions.get_highest_position()
                                                                        : positions.get_position(request.tenants);
  request.has_diverged = false;
  return true;
}

void ReadForwarder::send_request(RoutedRequest& request, Backend& node) {
  add_attempt(request, find_or_acquire_upstream(request, node));
}

Backend* ReadForwarder::avoid_login_refusal(const RoutedRequest& request, Backend* node) const {
  const bool is_login_refused = node != nullptr && request.type != RequestType::kLogin &&
                                (session_.account->refusing_nodes & node->get_mask()) != 0;
  Backend* alternative = is_login_refused ? find_alternative(request, 0) : nullptr;
  return alternative != nullptr ? alternative : node;
}

Backend* ReadForwarder::find_alternative(const RoutedRequest& request, BackendMask excluded, Position position) const {
  return context_.balancer.find_alternative(request.affinity, excluded | session_.account->refusing_nodes, position);
}

bool ReadForwarder::lacks_checkpoint(const RoutedRequest& request, const Backend& node) const {
  return node.checkpoint_id < checkpoint_id_ && is_read(request) &&
         context_.get_time() - node.checkpoint_time < kCheckpointIdLifetime;
}

BackendMask ReadForwarder::get_nodes_without_checkpoint(const RoutedRequest& request) const {
  BackendMask nodes = 0;
  for (const auto& node : context_.directory.get_backends()) {
    if (lacks_checkpoint(request, *node)) nodes |= node->get_mask();
  }
  return nodes;
}

Backend* ReadForwarder::find_node_with_checkpoint(const RoutedRequest& request, Backend* node) const {
  if (node == nullptr) return nullptr;
  const bool is_outdated = lacks_checkpoint(request, *node);
  if (!is_outdated && (request.lost_nodes & node->get_mask()) == 0) return node;
  const BackendMask outdated_nodes = get_nodes_without_checkpoint(request);
  Backend* alternative = find_alternative(request, outdated_nodes | request.lost_nodes);
  if (alternative != nullptr && !alternative->is_ejected) return alternative;
  // The first node to adopt a checkpoint may be a failing one, on which the read would reach kMaxLossCount.
  const TimePoint now = context_.get_time();
  if (outdated_nodes != 0 && now - request.start_time < kDefaultWaitTimeout &&
      !ReadWaits::has_wait_expired(request, now)) {
    return nullptr;
  }
  alternative = is_outdated ? find_alternative(request, outdated_nodes) : node;
  return alternative != nullptr && (!is_outdated || !alternative->is_ejected) ? alternative : nullptr;
}

void ReadForwarder::add_attempt(RoutedRequest& request, Upstream& upstream) {
  const Backend& node = upstream.get_node();
  request.state = RequestState::kSent;
  request.tried_nodes |= node.get_mask();
  ++request.attempt_count;
  Attempt attempt{.sequence = request.sequence, .reply_count = request.reply_count};
  if (!is_read(request)) {
    upstream.add_attempt(attempt) += request.bytes;
    return;
  }
  ReadOptions options = request.options;
  update_tenant_position(request);
  const Position min_position = get_min_position(request);
  // The node must still see a token that its history does not contain.
  if (options.token == 0 && options.after > Position{0} && options.after < min_position) {
    options.token = *options.after;
  }
  options.after = std::max(options.after.value_or(0), min_position);
  options.has_barrier = requires_barrier(request.options);
  options.wait_timeout = ReadWaits::get_attempt_timeout(request, context_.get_time());
  attempt.proof_time = std::max(session_.proof_time, node.report.get_proof_time());
  attempt.wait_timeout = options.wait_timeout;
  attempt.latency_class = get_latency_class(request, node);
  if (attempt.latency_class >= LatencyClass::kProof) unspread_end_sequence_ = request.sequence + 1;
  if (request.type == RequestType::kSnapshotBegin) upstream.set_reusable(false);
  append_read(request, options, upstream.add_attempt(attempt));
  context_.counters.read_attempts.increment();
}

// The attempts of a connection are in the session's order, so the next reply never waits behind a later one.
Upstream& ReadForwarder::find_or_acquire_upstream(const RoutedRequest& request, Backend& node) {
  const auto can_append = [&](const Upstream* upstream) {
    return &upstream->get_node() == &node && has_needed_attempt(*upstream) &&
           upstream->get_attempts().back().sequence < request.sequence;
  };
  if (auto* entry = std::ranges::find_if(upstreams_, can_append); entry != upstreams_.end()) return **entry;
  return acquire_upstream(request, node);
}

Upstream& ReadForwarder::acquire_upstream(const RoutedRequest& request, Backend& node) {
  const auto& account = request.type == RequestType::kLogin ? context_.upstreams.get_login_account() : session_.account;
  return *upstreams_.emplace_back(&context_.upstreams.acquire_upstream(account, node, *this));
}

bool ReadForwarder::needs_reply(const Attempt& attempt) const {
  const RoutedRequest* request = session_.pipeline.find_request(attempt.sequence);
  return request != nullptr && request->state != RequestState::kAnswered;
}

bool ReadForwarder::has_needed_attempt(const Upstream& upstream) const {
  return std::ranges::any_of(std::views::reverse(upstream.get_attempts()),
                             [this](const Attempt& attempt) { return needs_reply(attempt); });
}

void ReadForwarder::receive_reply(Upstream& upstream, const Attempt& attempt, std::string_view reply) {
  RoutedRequest* request = session_.pipeline.find_request(attempt.sequence);
  if (request == nullptr) return;
  --request->attempt_count;
  if (request->state == RequestState::kAnswered) return;
  // An empty reply was skipped before the request had to be repeated.
  if (reply.empty() || (is_error(reply) && try_suppress_error(*request, upstream, attempt, reply))) {
    if (request->attempt_count > 0) return;
    request->state = RequestState::kUnsent;
    has_unsent_request_ = true;
    return;
  }
  if (!is_read(*request)) return session_.pipeline.hold_reply(*request, reply);

  if (context_.get_time() - request->start_time > kBacklogLatency && attempt.latency_class <= LatencyClass::kSmall &&
      std::has_single_bit(request->tried_nodes)) {
    upstream.get_node().backlog_time = context_.get_time();
  }
  request->summary = summarize_reply(reply);
  if (request->summary.position) {
    upstream.get_node().position = std::max(upstream.get_node().position, *request->summary.position);
    if (request->type == RequestType::kSnapshotBegin) pinned_upstream_ = &upstream;
  }
  if (const auto id = request->summary.checkpoint_id) upstream.get_node().record_checkpoint(*id, context_.get_time());
  record_reply_freshness(context_.directory, upstream, attempt, context_.get_time(), *request);
  if (request->sequence == session_.pipeline.get_first_sequence() && request->type == RequestType::kRead &&
      !is_error(reply) && is_deliverable(*request) && !must_wait_for_output(*request)) {
    return deliver_reply(*request, reply, true);
  }
  session_.pipeline.hold_reply(*request, reply);
}

bool ReadForwarder::try_suppress_error(RoutedRequest& request, Upstream& upstream, const Attempt& attempt,
                                       std::string_view reply) {
  if (is_error(reply, "NOAUTH")) return session_.is_rejection_outdated(upstream);
  // One node's users file can be outdated.
  if (request.type == RequestType::kLogin && is_error(reply, "WRONGPASS") &&
      !std::exchange(request.was_login_rejected, true)) {
    Backend* alternative = context_.balancer.find_alternative(request.affinity, request.tried_nodes);
    if (alternative == nullptr || !alternative->is_healthy()) return false;
    send_request(request, *alternative);
    return true;
  }
  // The attempt may have required a position of a history that has been replaced since.
  if ((is_error(reply, "BEHIND") || is_error(reply, "DIVERGED")) && update_tenant_position(request)) return true;
  // The position is neither the client's token nor one that it has seen, so the read waits for its replacement.
  if (is_error(reply, "DIVERGED") && request.options.token == 0 && request.options.after.value_or(0) == 0 &&
      request.tenant_position > session_.position) {
    request.has_diverged = true;
    return true;
  }
  const bool has_waited = ReadWaits::is_wait_refusal(reply);
  // Another node would give a tenant more than its limit.
  const bool is_overloaded = is_error(reply, "UNAVAILABLE") && !is_error(reply, "UNAVAILABLE tenant ");
  if (!is_read(request) || (!has_waited && !is_overloaded)) return false;
  Backend& node = upstream.get_node();
  if (is_overloaded) {
    Balancer::penalize_node(node);
    node.overload_time = context_.get_time();
  }
  if (is_page_failure(reply)) node.page_failure_time = context_.get_time();
  if (request.attempt_count > 0) return true;

  if (has_waited && session_.waits.try_continue_wait(request, reply, attempt.send_time, node.report.get_proof_time(),
                                                     context_.get_time())) {
    request.tried_nodes = 0;
    return true;
  }
  Backend* alternative = find_node_after_refusal(request, node, reply);
  if (alternative == nullptr) return false;
  if (has_waited && node.is_healthy()) request.options.wait_timeout = 0s;
  record_rare_branch("router repeated a refused read");
  context_.counters.refusal_repeats.increment();
  context_.repeat_budget.spend_token();
  send_request(request, *alternative);
  return true;
}

Backend* ReadForwarder::find_node_after_refusal(RoutedRequest& request, const Backend& node,
                                                std::string_view reply) const {
  const BackendMask outdated_nodes = get_nodes_without_checkpoint(request);
  // A node that cannot reach the store is not overloaded, so the budget does not apply.
  if (is_page_failure(reply) && request.page_failure_count < kMaxPageFailureCount) {
    ++request.page_failure_count;
    BackendMask failing_nodes = 0;
    for (const auto& other : context_.directory.get_backends()) {
      if (context_.get_time() - other->page_failure_time < kPageFailureDuration) failing_nodes |= other->get_mask();
    }
    Backend* alternative = find_alternative(request, failing_nodes | outdated_nodes);
    if (alternative != nullptr && alternative->is_healthy()) return alternative;
  }
  const bool is_behind = is_error(reply, "BEHIND");
  const Position position = is_behind ? std::max(request.options.after.value_or(0), get_min_position(request)) : 0;
  Backend* alternative = find_alternative(request, request.tried_nodes | outdated_nodes, position);
  // The only node that has `position` may have adopted the checkpoint since its report.
  if (is_behind && (alternative == nullptr || !alternative->is_healthy())) {
    alternative = find_alternative(request, request.tried_nodes, position);
  }
  // Another thread may have delivered `position`, before this one has a report of it. The primary most likely has it.
  if (is_behind && position == request.tenant_position && (alternative == nullptr || !alternative->is_healthy())) {
    const Backend* primary = context_.directory.get_primary();
    alternative = primary != nullptr ? find_alternative(request, request.tried_nodes | ~primary->get_mask()) : nullptr;
    if (alternative == nullptr || !alternative->is_healthy())
      alternative = find_alternative(request, request.tried_nodes);
  }
  if (alternative == nullptr || !alternative->is_healthy()) return nullptr;
  // The router's own AFTER must not fail a read. Nor must its choice of a node that it avoids by now, unless the
  // others are overloaded too.
  const bool is_required =
      is_behind ||
      (!context_.balancer.is_active(node) && context_.balancer.is_active(*alternative) &&
       context_.get_time() - std::max(alternative->overload_time, alternative->backlog_time) > kOverloadDuration);
  return is_required || (std::has_single_bit(request.tried_nodes) && can_afford_repeat(request)) ? alternative
                                                                                                 : nullptr;
}

// A reply from another node can have a higher position, and all later reads must then be repeated too.
bool ReadForwarder::can_afford_repeat(const RoutedRequest& request) const {
  const auto count = static_cast<double>(session_.pipeline.get_end_sequence() - request.sequence);
  if (context_.repeat_budget.has_tokens(count)) return true;
  context_.counters.budget_denials.increment();
  return false;
}

void ReadForwarder::handle_late_reply(Upstream& upstream) {
  if (!context_.options.routing.is_hedging_enabled || upstream.get_attempts().size() > kMaxHedgedPipelineDepth) return;
  Backend* node = nullptr;
  for (const Attempt& attempt : upstream.get_attempts()) {
    if (!needs_reply(attempt)) continue;
    RoutedRequest& request = *session_.pipeline.find_request(attempt.sequence);
    // Two late nodes usually have a common cause, which a third attempt would only add to.
    if (request.type != RequestType::kRead || (request.attempt_count > 1 && is_pipeline_recent())) return;
    if (node == nullptr) node = find_alternative(request, request.tried_nodes | get_nodes_without_checkpoint(request));
    if (node == nullptr || !node->is_healthy() || !can_afford_repeat(request)) return;
    if (request.attempt_count >= kMaxAttemptCount || (request.tried_nodes & node->get_mask()) != 0) continue;
    record_rare_branch("router hedged a read");
    context_.counters.hedges.increment();
    context_.repeat_budget.spend_token();
    send_request(request, *node);
    session_.schedule_advance();
  }
}

// Hedges depend on the budget and on the pipeline's depth, and never apply to a wait for a future position. That is too
// little to hide a node that answers its probes, but has lost the log or the store.
void ReadForwarder::handle_stall(Upstream& upstream) {
  const RoutedRequest* first = find_first_needed_request(upstream);
  if (!context_.options.routing.is_hedging_enabled || first == nullptr || !is_read(*first)) return;
  Backend& node = upstream.get_node();
  const auto class_index = static_cast<size_t>(get_latency_class(*first, node));
  if (class_index < kTimedClassCount) node.stall_times[class_index] = context_.get_time();
  Backend* alternative = find_alternative(*first, node.get_mask() | get_nodes_without_checkpoint(*first));
  if (alternative == nullptr || !alternative->is_healthy() || first->attempt_count >= kMaxAttemptCount) return;
  if (!is_only_on_lagging_nodes(*first)) {
    if (class_index == kTimedClassCount || first->type != RequestType::kRead || first->attempt_count > 1) return;
    // A cause that the nodes share, such as an overload, is not multiplied. `backlog_time` does not show one,
    // since a single pipeline of cold reads also sets it. The comparison of `outstanding_count` covers a backlog.
    const TimePoint time = std::max(alternative->stall_times[class_index], alternative->overload_time);
    if (context_.get_time() - time <= kOverloadDuration ||
        2 * alternative->outstanding_count > node.outstanding_count) {
      return;
    }
  }
  record_rare_branch("router repeated a stalled read");
  repeat_attempts(upstream, *first, *alternative);
}

bool ReadForwarder::is_only_on_lagging_nodes(const RoutedRequest& request) const {
  return std::ranges::none_of(upstreams_, [&](const Upstream* upstream) {
    return upstream->get_node().rank != Rank::kLagging &&
           std::ranges::binary_search(upstream->get_attempts(), request.sequence, {}, &Attempt::sequence);
  });
}

void ReadForwarder::handle_silence(Upstream& upstream, Duration silence) {
  RoutedRequest* first = find_first_needed_request(upstream);
  if (first == nullptr) return;
  if (first->options.wait_timeout > kDefaultWaitTimeout && !std::exchange(first->is_wait_long, true)) {
    session_.schedule_advance();
  }
  const uint8_t silence_count = first->silence_count;
  if (silence_count == kSilenceTimeouts.size() ||
      silence < upstream.get_attempts().front().wait_timeout + kSilenceTimeouts[silence_count]) {
    return;
  }
  Backend* node = find_alternative(*first, first->tried_nodes);
  if (node == nullptr || !node->is_healthy()) node = find_alternative(*first, 0);
  if (node == nullptr) return;
  upstream.close_idle_siblings();
  for (const Attempt& attempt : upstream.get_attempts()) {
    if (!needs_reply(attempt)) continue;
    RoutedRequest& request = *session_.pipeline.find_request(attempt.sequence);
    request.silence_count = std::max<uint8_t>(request.silence_count, silence_count + 1);
  }
  repeat_attempts(upstream, *first, *node);
}

void ReadForwarder::repeat_attempts(const Upstream& upstream, const RoutedRequest& first, Backend& node) {
  Upstream& replacement = acquire_upstream(first, node);
  for (const Attempt& attempt : upstream.get_attempts()) {
    if (!needs_reply(attempt)) continue;
    context_.counters.failure_repeats.increment();
    add_attempt(*session_.pipeline.find_request(attempt.sequence), replacement);
  }
  session_.schedule_advance();
}

RoutedRequest* ReadForwarder::find_first_needed_request(const Upstream& upstream) const {
  for (const Attempt& attempt : upstream.get_attempts()) {
    if (needs_reply(attempt)) return session_.pipeline.find_request(attempt.sequence);
  }
  return nullptr;
}

void ReadForwarder::handle_failure(Upstream& upstream, Failure failure) {
  if (failure == Failure::kSuperseded) return;
  if (failure == Failure::kEjected) {
    RoutedRequest* first = find_first_needed_request(upstream);
    if (first == nullptr || first->ejection_count == kMaxEjectionCount ||
        context_.balancer.find_alternative({}, 0)->is_ejected) {
      return;
    }
    ++first->ejection_count;
  }
  if (failure == Failure::kLost) Balancer::penalize_node(upstream.get_node());
  for (const Attempt& attempt : upstream.get_attempts()) {
    if (!needs_reply(attempt)) continue;
    RoutedRequest& request = *session_.pipeline.find_request(attempt.sequence);
    if (failure == Failure::kLost) request.lost_nodes |= upstream.get_node().get_mask();
    if (request.attempt_count > 1) continue;
    if (failure == Failure::kLoginRefused) {
      // One node's users file can be outdated.
      if (find_alternative(request, 0) == nullptr) session_.pipeline.hold_reply(request, kNoAuthReply);
    } else if (failure != Failure::kEjected && ++request.loss_count >= kMaxLossCount) {
      session_.pipeline.hold_reply(request, "-UNAVAILABLE the router lost several connections to nodes\r\n");
    } else {
      record_rare_branch("router repeated a read after a failure");
      context_.counters.failure_repeats.increment();
    }
  }
  abandon_upstream(upstream);
  session_.schedule_advance();
}

bool ReadForwarder::is_deliverable(const RoutedRequest& request) const {
  if (!request.summary.position) return true;
  return *request.summary.position >= get_min_position(request) && context_.get_time() <= request.reply_deadline &&
         !has_outdated_checkpoint(request);
}

bool ReadForwarder::has_outdated_checkpoint(const RoutedRequest& request) const {
  return request.summary.checkpoint_id.value_or(checkpoint_id_) < checkpoint_id_;
}

// The reply would age in the router after its last check.
bool ReadForwarder::must_wait_for_output(const RoutedRequest& request) const {
  return request.options.max_staleness && request.summary.position && session_.has_output_backlog();
}

std::optional<std::string_view> ReadForwarder::check_discarded_reply(RoutedRequest& request) {
  if (has_outdated_checkpoint(request) && request.type != RequestType::kPinnedRead) {
    if (!ReadWaits::has_wait_expired(request, context_.get_time())) return std::nullopt;
    const bool has_candidate = find_node_with_checkpoint(request, find_alternative(request, 0)) != nullptr;
    if (has_candidate && ++request.discard_count < kMaxDiscardCount) return std::nullopt;
    return "-BEHIND no reachable node has adopted the checkpoint of this connection\r\n";
  }
  // Replies age in transit under overload, which the repetition of a whole pipeline would multiply.
  const bool is_unaffordable = request.was_stale_on_arrival && *request.summary.position >= get_min_position(request) &&
                               !can_afford_repeat(request);
  if (request.type != RequestType::kPinnedRead && !is_unaffordable && ++request.discard_count < kMaxDiscardCount) {
    return std::nullopt;
  }
  return *request.summary.position < get_min_position(request)
             ? "-BEHIND no node has replied at the position of this connection\r\n"
             : "-STALE the router cannot prove that the reply still satisfies MAXSTALE\r\n";
}

bool ReadForwarder::prepare_held_reply(RoutedRequest& request) {
  if (must_wait_for_output(request)) return false;
  if (is_deliverable(request)) return true;
  if (const std::optional<std::string_view> error = check_discarded_reply(request)) {
    pinned_upstream_ = nullptr;
    request.summary = {};
    session_.pipeline.hold_reply(request, *error);
    return true;
  }
  record_rare_branch(*request.summary.position < get_min_position(request) || has_outdated_checkpoint(request)
                         ? "router repeated a read that went backward"
                         : "router repeated a read that became stale");
  // The new reply can have a higher position than the later ones. So they are repeated with it, on one connection, or
  // each repetition could cause another.
  if (session_.pipeline.get_request_count() > kMaxSpreadRequestCount) close_upstreams();  // Cancels them on the node.
  while (!upstreams_.empty()) abandon_upstream(*upstreams_.back());
  for (const auto& read : session_.pipeline.get_requests()) {
    if (read->state == RequestState::kAnswered && !read->summary.position) continue;
    context_.counters.order_repeats.increment();
    context_.repeat_budget.spend_token();
    read->summary = {};
    read->state = RequestState::kUnsent;
    clear_buffer(read->reply);
    session_.pipeline.update_memory(*read);
  }
  has_unsent_request_ = true;
  Backend* node = context_.balancer.find_alternative(request.affinity, 0, get_min_position(request));
  forward_unsent_requests(node != nullptr && context_.balancer.is_active(*node) ? node : nullptr);
  return request.state == RequestState::kAnswered;
}

void ReadForwarder::record_position(const RoutedRequest& request) {
  session_.position = *request.summary.position;
  context_.delivered_positions.record_position(request.tenants, session_.position);
  session_.proof_time = std::max(session_.proof_time, request.proof_time);
  has_delivered_read_ = true;
}

void ReadForwarder::deliver_reply(RoutedRequest& request, std::string_view reply, bool is_borrowed) {
  const auto [position, checkpoint_id] = request.summary;
  Pipeline& pipeline = session_.pipeline;
  if (position) {
    record_position(request);
  } else if (!is_error(reply, "ERR") && !is_error(reply, "NOPERM") && !is_error(reply, "NOAUTH")) {
    context_.counters.failed_reads.increment();
    if (ReadWaits::is_wait_refusal(reply)) session_.waits.record_refusal(request, reply, context_.get_time());
  }
  checkpoint_id_ = checkpoint_id.value_or(checkpoint_id_);
  is_borrowed ? pipeline.append_borrowed_output(reply) : pipeline.append_output(reply);
  context_.counters.read_durations.record_duration(context_.get_time() - request.arrival_time);
  pipeline.remove_first_request();
}

void ReadForwarder::release_upstreams() {
  for (size_t index = upstreams_.size(); index-- > 0;) {
    Upstream& upstream = *upstreams_[index];
    if (&upstream != pinned_upstream_ && !has_needed_attempt(upstream)) abandon_upstream(upstream);
  }
}

void ReadForwarder::abandon_upstream(Upstream& upstream) {
  for (const Attempt& attempt : upstream.get_attempts()) {
    RoutedRequest* request = session_.pipeline.find_request(attempt.sequence);
    if (request == nullptr || --request->attempt_count > 0 || request->state == RequestState::kAnswered) continue;
    request->state = RequestState::kUnsent;
    has_unsent_request_ = true;
  }
  upstreams_.erase(std::ranges::find(upstreams_, &upstream));
  if (pinned_upstream_ == &upstream) pinned_upstream_ = nullptr;
  upstream.release();
}

Upstream* ReadForwarder::take_pinned_upstream() {
  if (pinned_upstream_ != nullptr) upstreams_.erase(std::ranges::find(upstreams_, pinned_upstream_));
  return std::exchange(pinned_upstream_, nullptr);
}

void ReadForwarder::shorten_waits() {
  bool has_long_wait = false;
  for (const auto& request : session_.pipeline.get_requests()) {
    if (request->options.wait_timeout <= kDefaultWaitTimeout) continue;
    request->options.wait_timeout = kDefaultWaitTimeout;
    has_long_wait = true;
  }
  if (has_long_wait) close_upstreams();
}

void ReadForwarder::close_upstreams() {
  while (!upstreams_.empty()) {
    upstreams_.back()->set_reusable(false);
    abandon_upstream(*upstreams_.back());
  }
}

}  // namespace fstore::router
