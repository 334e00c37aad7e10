#include "router/session/read_forwarder.h"

#include <bit>
#include <ranges>

#include "router/session/read_encoding.h"
#include "router/session/reply_freshness.h"
#include "router/session/string_calls.h"
#include "runtime/base/coverage.h"

namespace fstore::router {
namespace {

// The reads of a deeper or older pipeline all go to one node.
constexpr size_t kMaxSpreadRequestCount = 32;
constexpr Duration kMaxSpreadAge = 10ms;
constexpr size_t kMaxHedgedPipelineDepth = 16;
// Twice the default of --page-fetch-timeout.
constexpr Duration kPageFailureDuration = 10s;
// A node's newest proof can be this much older than it has reported, without any failure.
constexpr Duration kStalenessVariation = 200ms;
// A node counts as overloaded for this long after a refusal, or after a read that took kBacklogLatency. It has a
// backlog for seconds before it refuses any.
constexpr Duration kOverloadDuration = 2s;
constexpr Duration kBacklogLatency = 500ms;

bool is_read(const RoutedRequest& request) {
  return request.type == RequestType::kRead || request.type == RequestType::kSnapshotBegin ||
         request.type == RequestType::kBarrier;
}

// By how much the node is expected to beat MAXSTALE. Negative if the read may have to wait for a proof.
Duration get_staleness_slack(const RoutedRequest& request, const Backend& node) {
  return *request.options.max_staleness - node.report.staleness - kStalenessVariation;
}

bool is_healthy(const Backend* node) { return node != nullptr && node->is_healthy(); }

}  // namespace

bool ReadForwarder::can_start_read() const {
  if (upstreams_.empty() || can_spread_reads(session_.pipeline.get_request_count() + 1)) return true;
  // Sending it to another node now would save one round trip, and probably cost a retry.
  if (upstreams_.size() > 1 || session_.pipeline.get_requests().back()->position) return false;
  // The pipeline of a client that keeps sending has to drain in order to leave a node that falls behind.
  const Backend& node = upstreams_.front()->get_node();
  Balancer& balancer = context_.balancer;
  if (!balancer.is_active(node)) return false;
  if (is_pipeline_recent()) return true;
  if (balancer.is_overloaded(node)) return false;
  return !node.is_at_limit() || balancer.find_spare_node(context_.get_time()) == nullptr;
}

// Replies from different nodes can go backward, which is likely if one of them takes long or the position advances
// often. Those of one stream never do.
bool ReadForwarder::can_spread_reads(size_t request_count) const {
  return request_count <= kMaxSpreadRequestCount && !context_.is_saturated && is_pipeline_recent() &&
         unspread_end_sequence_ <= session_.pipeline.get_first_sequence() && context_.spread_budget.has_tokens(1);
}

bool ReadForwarder::is_pipeline_recent() const {
  return context_.get_time() - session_.pipeline.get_requests().front()->start_time <= kMaxSpreadAge;
}

void ReadForwarder::forward_request(RoutedRequest& request, size_t following_count) {
  const TimePoint now = context_.get_time();
  session_.waits.start_wait(request, now);
  if (context_.is_stopping) return session_.pipeline.hold_reply(request, kStoppingReply);
  if (is_read(request)) {
    context_.counters.reads.increment();
    context_.retry_budget.record_request();
    context_.spread_budget.record_request();
  }
  if (following_count >= kMaxSpreadRequestCount) unspread_end_sequence_ = request.sequence + 1;
  Backend* node = upstreams_.empty() ? nullptr : &upstreams_.back()->get_node();
  if (request.type == RequestType::kLogRead) {
    // A consumer stays on the node that has read the log ahead for it.
    node = context_.balancer.find_alternative(request.affinity, 0);
  } else if (node == nullptr || can_spread_reads(session_.pipeline.get_request_count())) {
    node = context_.balancer.choose_node(request.affinity, now);
  }
  node = avoid_login_refusal(request, node);
  if (node == nullptr) {
    has_unsent_request_ = true;
  } else if (request.type == RequestType::kRead &&
             !context_.overload.try_admit_read(session_.admission, request.affinity.tenant_hash, node->is_at_limit(),
                                               now - request.arrival_time)) {
    context_.counters.shed_reads.increment();
    session_.pipeline.hold_reply(request, "-UNAVAILABLE the nodes are overloaded\r\n");
  } else {
    send_request(request, *node);
  }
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
    const TimePoint start_time = std::max(request->arrival_time, context_.directory.get_node_loss_time());
    if (context_.is_stopping) {
      session_.pipeline.hold_reply(*request, kStoppingReply);
    } else if (request->has_diverged && !update_tenant_position(*request)) {
      if (ReadWaits::has_wait_expired(*request, context_.get_time())) {
        session_.pipeline.hold_reply(*request, "-BEHIND no node has the position that the router has delivered\r\n");
      } else {
        has_unsent_request_ = true;
      }
    } else if (node != nullptr) {
      send_request(*request, *node);
    } else if (context_.get_time() >= start_time + request->options.wait_timeout) {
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

Account* ReadForwarder::get_account(const RoutedRequest& request) const {
  return request.type == RequestType::kLogin ? nullptr : session_.account.get();
}

Backend* ReadForwarder::avoid_login_refusal(const RoutedRequest& request, Backend* node) const {
  const Account* account = get_account(request);
  const bool is_refused = node != nullptr && account != nullptr && (account->refusing_nodes & node->get_mask()) != 0;
  Backend* alternative = is_refused ? find_alternative(request, 0) : nullptr;
  return alternative != nullptr ? alternative : node;
}

Backend* ReadForwarder::find_alternative(const RoutedRequest& request, BackendMask excluded, Position position) const {
  if (const Account* account = get_account(request)) excluded |= account->refusing_nodes;
  return context_.balancer.find_alternative(request.affinity, excluded, position);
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
  attempt.latency_class = get_latency_class(request, node);
  if (attempt.latency_class >= LatencyClass::kProof) unspread_end_sequence_ = request.sequence + 1;
  if (request.type == RequestType::kSnapshotBegin) upstream.prevent_reuse();
  append_read(request, options, upstream.add_attempt(attempt));
  context_.counters.read_attempts.increment();
}

// The attempts of a stream are in the session's order, so the next reply never waits behind a later one.
Upstream& ReadForwarder::find_or_acquire_upstream(const RoutedRequest& request, Backend& node) {
  const auto can_append = [&](const Upstream* upstream) {
    return &upstream->get_node() == &node && has_needed_attempt(*upstream) && !upstream->has_received_noauth() &&
           upstream->get_attempts().back().sequence < request.sequence;
  };
  if (auto* entry = std::ranges::find_if(upstreams_, can_append); entry != upstreams_.end()) return **entry;
  return acquire_upstream(request, node);
}

Upstream& ReadForwarder::acquire_upstream(const RoutedRequest& request, Backend& node) {
  return *upstreams_.emplace_back(
      &context_.upstreams.acquire_upstream(get_account(request), session_.protocol, node, *this));
}

bool ReadForwarder::needs_reply(const Attempt& attempt) const {
  const RoutedRequest* request = session_.pipeline.find_request(attempt.sequence);
  return request != nullptr && request->state != RequestState::kAnswered;
}

bool ReadForwarder::has_needed_attempt(const Upstream& upstream) const {
  return std::ranges::any_of(std::views::reverse(upstream.get_attempts()),
                             [this](const Attempt& attempt) { return needs_reply(attempt); });
}

RoutedRequest* ReadForwarder::find_first_needed_request(const Upstream& upstream) const {
  for (const Attempt& attempt : upstream.get_attempts()) {
    if (needs_reply(attempt)) return session_.pipeline.find_request(attempt.sequence);
  }
  return nullptr;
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

  Backend& node = upstream.get_node();
  if (context_.get_time() - request->start_time > kBacklogLatency + node.round_trip_time &&
      attempt.latency_class <= LatencyClass::kSmall && std::has_single_bit(request->tried_nodes)) {
    node.backlog_time = context_.get_time();
  }
  request->position = find_position(reply);
  if (request->call_database) reply = unwrap_call_reply(reply, context_.options.routing.tenant_rule, request->tenants);
  if (request->position) {
    node.position = std::max(node.position, *request->position);
    if (request->type == RequestType::kSnapshotBegin) pinned_upstream_ = &upstream;
  }
  record_reply_freshness(context_.directory, upstream, attempt, context_.get_time(), *request);
  if (request->sequence == session_.pipeline.get_first_sequence() && request->type == RequestType::kRead &&
      !is_error(reply) && is_deliverable(*request) && !must_wait_for_output(*request)) {
    return deliver_reply(*request, reply, true);
  }
  session_.pipeline.hold_reply(*request, reply);
}

// A retry on another node can have a higher position, so the budget has to cover the later reads too.
bool ReadForwarder::try_retry(RoutedRequest& request, RetryCause cause, bool is_isolated) {
  uint8_t& retry_count = request.retry_counts[static_cast<size_t>(cause)];
  const auto read_count = static_cast<double>(session_.pipeline.get_end_sequence() - request.sequence);
  const RetryStep step = decide_retry(cause, {retry_count, is_isolated, context_.retry_budget.has_tokens(read_count)});
  if (step == RetryStep::kExceedsBudget) context_.counters.budget_denials.increment();
  if (step == RetryStep::kRetry) ++retry_count;
  return step == RetryStep::kRetry;
}

bool ReadForwarder::try_suppress_error(RoutedRequest& request, Upstream& upstream, const Attempt& attempt,
                                       std::string_view reply) {
  if (is_error(reply, "NOAUTH")) return upstream.has_login() && try_retry(request, RetryCause::kLost, true);
  const RetryCause cause = classify_error(reply);
  const bool has_diverged = is_error(reply, "DIVERGED");
  // The attempt may have required a position of a history that has been replaced since.
  if ((cause == RetryCause::kBehind || has_diverged) && update_tenant_position(request)) return true;
  // The position is neither the client's token nor one that it has seen, so the read waits for its replacement.
  if (has_diverged && request.options.token == 0 && request.options.after.value_or(0) == 0 &&
      request.tenant_position > session_.position) {
    request.has_diverged = true;
    return true;
  }
  if (cause == RetryCause::kFinal || is_read(request) == (cause == RetryCause::kWrongPassword)) return false;
  Backend& node = upstream.get_node();
  const TimePoint now = context_.get_time();
  if (cause == RetryCause::kOverloaded || cause == RetryCause::kUnreadablePage) {
    Balancer::penalize_node(node);
    node.overload_time = now;
  }
  if (cause == RetryCause::kUnreadablePage) node.page_failure_time = now;
  if (request.attempt_count > 0) return true;

  const bool has_waited = ReadWaits::is_wait_refusal(reply);
  if (has_waited && session_.waits.try_continue_wait(request, reply, attempt.send_time, node, now)) {
    request.tried_nodes = 0;
    return true;
  }
  const auto [alternative, is_isolated] = find_node_after_refusal(request, node, cause);
  if (!is_healthy(alternative) || !try_retry(request, cause, is_isolated)) return false;
  if (has_waited && node.is_healthy()) request.options.wait_timeout = 0s;
  if (is_read(request)) {
    record_rare_branch("router repeated a refused read");
    context_.counters.refusal_repeats.increment();
    context_.retry_budget.spend_token();
  }
  send_request(request, *alternative);
  return true;
}

ReadForwarder::Alternative ReadForwarder::find_node_after_refusal(const RoutedRequest& request, const Backend& node,
                                                                  RetryCause cause) const {
  const TimePoint now = context_.get_time();
  if (cause == RetryCause::kUnreadablePage) {
    BackendMask failing_nodes = 0;
    for (const auto& other : context_.directory.get_backends()) {
      if (now - other->page_failure_time < kPageFailureDuration) failing_nodes |= other->get_mask();
    }
    if (Backend* alternative = find_alternative(request, failing_nodes); is_healthy(alternative)) {
      return {alternative, true};
    }
  }
  // The router's own AFTER must not fail a read.
  if (cause == RetryCause::kBehind) {
    const Position position = std::max(request.options.after.value_or(0), get_min_position(request));
    Backend* alternative = find_alternative(request, request.tried_nodes, position);
    if (is_healthy(alternative) || position != request.tenant_position) return {alternative, true};
    // Another thread may have delivered `position`, before this one has a report of it. The primary most likely has it.
    const Backend* primary = context_.directory.get_primary();
    alternative = primary != nullptr ? find_alternative(request, request.tried_nodes | ~primary->get_mask()) : nullptr;
    return {is_healthy(alternative) ? alternative : find_alternative(request, request.tried_nodes), true};
  }
  // Nor must its choice of a node that it avoids by now, unless the others are overloaded too.
  Backend* alternative = find_alternative(request, request.tried_nodes);
  return {alternative, cause == RetryCause::kWrongPassword ||
                           (alternative != nullptr && !context_.balancer.is_active(node) &&
                            context_.balancer.is_active(*alternative) &&
                            now - std::max(alternative->overload_time, alternative->backlog_time) > kOverloadDuration)};
}

void ReadForwarder::handle_late_reply(Upstream& upstream) {
  if (!context_.options.routing.is_hedging_enabled || upstream.get_attempts().size() > kMaxHedgedPipelineDepth) return;
  Backend* node = nullptr;
  for (const Attempt& attempt : upstream.get_attempts()) {
    if (!needs_reply(attempt)) continue;
    RoutedRequest& request = *session_.pipeline.find_request(attempt.sequence);
    // Two late nodes usually have a common cause, which a third attempt would only add to.
    if (request.type != RequestType::kRead || (request.attempt_count > 1 && is_pipeline_recent())) return;
    if (node == nullptr) node = find_alternative(request, request.tried_nodes);
    if (!is_healthy(node) || node->is_at_limit()) return;
    if ((request.tried_nodes & node->get_mask()) != 0) continue;
    if (!try_retry(request, RetryCause::kLate, false)) return;
    record_rare_branch("router hedged a read");
    context_.counters.hedges.increment();
    context_.retry_budget.spend_token();
    send_request(request, *node);
    session_.schedule_advance();
  }
}

// Hedges depend on the budget and on the pipeline's depth, and never apply to a wait for a future position. That is too
// little to hide a node that answers its probes, but has lost the log or the store.
void ReadForwarder::handle_stall(Upstream& upstream, Duration idle_time) {
  RoutedRequest* first = find_first_needed_request(upstream);
  if (first == nullptr || !is_read(*first)) return;
  session_.record_stall(*first, idle_time);
  Backend& node = upstream.get_node();
  const auto class_index = static_cast<size_t>(get_latency_class(*first, node));
  if (class_index < kTimedClassCount) node.stall_times[class_index] = context_.get_time();
  Backend* alternative = find_alternative(*first, node.get_mask());
  if (!context_.options.routing.is_hedging_enabled || !is_healthy(alternative)) return;
  // A cause that the nodes share, such as an overload, is not multiplied. `backlog_time` does not show one, since a
  // single pipeline of cold reads also sets it. The comparison of `outstanding_count` covers a backlog.
  const bool is_isolated =
      is_only_on_lagging_nodes(*first) ||
      (class_index < kTimedClassCount && first->type == RequestType::kRead && first->attempt_count == 1 &&
       context_.get_time() - std::max(alternative->stall_times[class_index], alternative->overload_time) >
           kOverloadDuration &&
       2 * alternative->outstanding_count <= node.outstanding_count && !alternative->is_at_limit());
  if (!try_retry(*first, RetryCause::kStalled, is_isolated)) return;
  record_rare_branch("router repeated a stalled read");
  Upstream& replacement = acquire_upstream(*first, *alternative);
  for (const Attempt& attempt : upstream.get_attempts()) {
    if (!needs_reply(attempt)) continue;
    context_.counters.failure_repeats.increment();
    add_attempt(*session_.pipeline.find_request(attempt.sequence), replacement);
  }
  session_.schedule_advance();
}

bool ReadForwarder::is_only_on_lagging_nodes(const RoutedRequest& request) const {
  return std::ranges::none_of(upstreams_, [&](const Upstream* upstream) {
    return upstream->get_node().rank != Rank::kLagging &&
           std::ranges::binary_search(upstream->get_attempts(), request.sequence, {}, &Attempt::sequence);
  });
}

void ReadForwarder::handle_failure(Upstream& upstream, Failure failure) {
  if (failure == Failure::kSuperseded) return;
  if (failure == Failure::kEjected) {
    RoutedRequest* first = find_first_needed_request(upstream);
    const bool is_isolated = !context_.balancer.find_alternative({}, 0)->is_ejected;
    if (first == nullptr || !try_retry(*first, RetryCause::kEjected, is_isolated)) return;
  }
  if (failure == Failure::kLost) Balancer::penalize_node(upstream.get_node());
  for (const Attempt& attempt : upstream.get_attempts()) {
    if (!needs_reply(attempt)) continue;
    RoutedRequest& request = *session_.pipeline.find_request(attempt.sequence);
    if (request.attempt_count > 1) continue;
    if (failure == Failure::kLoginRefused) {
      // One node's users file can be outdated.
      if (find_alternative(request, 0) == nullptr) session_.pipeline.hold_reply(request, kNoAuthReply);
    } else if (failure != Failure::kEjected && !try_retry(request, RetryCause::kLost, true)) {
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
  if (!request.position) return true;
  return *request.position >= get_min_position(request) && context_.get_time() <= request.reply_deadline;
}

// The reply would age in the router after its last check.
bool ReadForwarder::must_wait_for_output(const RoutedRequest& request) const {
  return request.options.max_staleness && request.position && session_.has_output_backlog();
}

bool ReadForwarder::prepare_held_reply(RoutedRequest& request) {
  if (must_wait_for_output(request)) return false;
  if (is_deliverable(request)) return true;
  const bool is_backward = *request.position < get_min_position(request);
  // Replies age in transit under overload, which retries would multiply.
  if (request.type == RequestType::kPinnedRead ||
      !try_retry(request, RetryCause::kOutdated, is_backward || !request.was_stale_on_arrival)) {
    pinned_upstream_ = nullptr;
    request.position.reset();
    session_.pipeline.hold_reply(
        request, is_backward ? "-BEHIND no node has replied at the position of this connection\r\n"
                             : "-STALE the router cannot prove that the reply still satisfies MAXSTALE\r\n");
    return true;
  }
  record_rare_branch(is_backward ? "router repeated a read that went backward"
                                 : "router repeated a read that became stale");
  if (pinned_upstream_ != nullptr) abandon_upstream(*pinned_upstream_);
  // The other replies that are outdated by now are repeated with it, on one stream, or each could cause another retry.
  for (const auto& read : session_.pipeline.get_requests()) {
    if (read->state != RequestState::kAnswered || is_deliverable(*read)) continue;
    context_.counters.order_repeats.increment();
    (is_backward ? context_.spread_budget : context_.retry_budget).spend_token();
    read->position.reset();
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
  session_.position = *request.position;
  context_.delivered_positions.record_position(request.tenants, session_.position);
  session_.proof_time = std::max(session_.proof_time, request.proof_time);
  has_delivered_read_ = true;
}

void ReadForwarder::deliver_reply(RoutedRequest& request, std::string_view reply, bool is_borrowed) {
  Pipeline& pipeline = session_.pipeline;
  const Duration latency = context_.get_time() - request.arrival_time;
  if (request.position) {
    record_position(request);
    if (request.latency_class <= LatencyClass::kSmall) context_.overload.record_reply(latency);
  } else if (!is_error(reply, "ERR") && !is_error(reply, "NOPERM") && !is_error(reply, "NOAUTH")) {
    context_.counters.failed_reads.increment();
    if (ReadWaits::is_wait_refusal(reply)) session_.waits.record_refusal(request, reply, context_.get_time());
  }
  is_borrowed ? pipeline.append_borrowed_output(reply) : pipeline.append_output(reply);
  context_.counters.read_durations.record_duration(latency);
  if (latency >= context_.options.slow_log_threshold && context_.slow_log_limiter.try_add_entry(context_.get_time())) {
    SlowRead entry = describe_slow_read(request, delivery_time_, context_.get_time());
    entry.client = session_.client_entry->get_identity();
    context_.process.slow_log.add_entry(std::move(entry));
  }
  delivery_time_ = context_.get_time();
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
  while (!upstreams_.empty()) abandon_upstream(*upstreams_.back());
}

}  // namespace fstore::router
