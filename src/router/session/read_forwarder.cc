#include "router/session/read_forwarder.h"

#include "router/session/read_encoding.h"
#include "router/session/reply_freshness.h"
#include "router/session/string_calls.h"
#include "runtime/base/coverage.h"
#include "server/session/topology_reply.h"

namespace fstore::router {
namespace {

// An older pipeline leaves a node that is busier than others.
constexpr Duration kMaxRecentAge = 10ms;
constexpr size_t kMaxHedgedPipelineDepth = 16;
// A short read that takes this long shows a backlog. A node has one for seconds before it refuses any read.
constexpr Duration kBacklogLatency = 500ms;
// A node's newest proof can be this much older than it has reported, without any failure.
constexpr Duration kStalenessVariation = 200ms;
constexpr std::string_view kExpiredReply = "-EXPIRED the router lost the snapshot's connection; send SNAPSHOT.END\r\n";
constexpr std::string_view kLostPositionReply =
    "-DIVERGED this database lacks a write that this connection has seen; start a new session\r\n";
constexpr std::string_view kBackwardReply = "-BEHIND no node has replied at the position of this connection\r\n";

// For how long `request` waits while no node serves. A consumer of the log should rather try another router.
Duration get_node_timeout(const RoutedRequest& request) {
  const Duration timeout = request.options.wait_timeout;
  return request.type == RequestType::kLogRead ? std::min(timeout, kDefaultWaitTimeout) : timeout;
}

}  // namespace

bool ReadForwarder::can_start_read() {
  if (upstreams_.empty()) return true;
  // Sending it to another node now would save one round trip, and probably cost a retry.
  if (upstreams_.size() > 1 || session_.pipeline.get_requests().back()->position) return false;
  // The pipeline of a client that keeps sending has to drain in order to leave a node that falls behind.
  const Backend& node = upstreams_.front()->get_node();
  Balancer& balancer = context_.balancer;
  const bool is_spare = node.is_healthy() && !balancer.is_slow_spare(node);
  if (!balancer.is_active(node) && (!is_spare || !balancer.is_fleet_full(context_.get_time()))) return false;
  if (context_.overload.is_sheddable(session_.admission)) return true;
  if (is_leaving_node_) return false;
  if (is_pipeline_recent()) return true;
  // The pipeline's own reads would move with it.
  is_leaving_node_ = balancer.is_overloaded(node, upstreams_.front()->get_attempts().size());
  if (is_leaving_node_) return false;
  return !node.is_at_limit() || balancer.find_spare_node(context_.get_time()) == nullptr;
}

bool ReadForwarder::is_pipeline_recent() const {
  return context_.get_time() - session_.pipeline.get_requests().front()->start_time <= kMaxRecentAge;
}

void ReadForwarder::forward_request(RoutedRequest& request) {
  const TimePoint now = context_.get_time();
  session_.pipeline.update_memory(request);
  session_.waits.start_wait(request, now);
  if (context_.is_stopping) return session_.pipeline.hold_reply(request, kStoppingReply);
  if (request.is_read() && !request.is_log_command()) {
    context_.counters.reads.increment();
    context_.retries.budget.record_request();
  }
  if (request.type == RequestType::kPinnedRead) {
    if (pinned_upstream_ == nullptr) return session_.pipeline.hold_reply(request, kExpiredReply);
    session_.waits.limit_pinned_credit(request, pinned_upstream_->get_node(), now);
    return add_attempt(request, *pinned_upstream_);
  }
  if (upstreams_.empty()) is_leaving_node_ = false;
  Backend* node = avoid_login_refusal(request, choose_node(request));
  if (node == nullptr) {
    has_unsent_request_ = true;
  } else if (request.type == RequestType::kRead &&
             !context_.overload.try_admit_read(session_.admission, request.affinity.tenant_hash, *node,
                                               get_fleet_delay(request))) {
    context_.counters.shed_reads.increment();
    session_.pipeline.hold_reply(request, "-UNAVAILABLE the nodes are overloaded\r\n");
  } else {
    send_request(request, *node);
  }
}

Backend* ReadForwarder::choose_node(const RoutedRequest& request) const {
  Balancer& balancer = context_.balancer;
  const TimePoint now = context_.get_time();
  if (request.type != RequestType::kLogRead) {
    return upstreams_.empty() ? balancer.choose_node(request.affinity, now) : &upstreams_.back()->get_node();
  }
  // A consumer of the log stays on the node that has read ahead for it.
  Backend* node =
      balancer.find_alternative(request.affinity, context_.feed_exclusions.get_excluded_nodes(request.affinity, now));
  return balancer.accepts_retry(node) ? node : balancer.find_alternative(request.affinity, 0);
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
    if (request->type == RequestType::kPinnedRead) {
      session_.pipeline.hold_reply(*request, kExpiredReply);
    } else if (context_.is_stopping) {
      session_.pipeline.hold_reply(*request, kStoppingReply);
    } else if (request->has_diverged && !replace_lost_position(*request)) {
      if (ReadWaits::has_wait_expired(*request, context_.get_time())) {
        session_.pipeline.hold_reply(*request, "-BEHIND no node has the position that the router has delivered\r\n");
      }
    } else if (node != nullptr) {
      send_request(*request, *node);
    } else if (context_.get_time() >= start_time + get_node_timeout(*request)) {
      session_.pipeline.hold_reply(*request, "-UNAVAILABLE the router reaches no node that serves reads\r\n");
    }
    has_unsent_request_ = has_unsent_request_ || request->state == RequestState::kUnsent;
  }
  if (has_unsent_request_) session_.wait_for_node();
}

// `options` are those of the attempt.
LatencyClass ReadForwarder::get_latency_class(const ReadOptions& options, const RoutedRequest& request,
                                              const Backend& node) const {
  const std::optional<Position> token = request.options.after;
  if (pinned_position_ || (token > node.position && token > context_.directory.get_highest_position())) {
    return LatencyClass::kUnbounded;
  }
  const bool may_be_stale =
      options.max_staleness && options.max_staleness < node.report.staleness + kStalenessVariation;
  return options.is_latest || options.has_barrier || may_be_stale ? LatencyClass::kProof : request.latency_class;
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

// An accepted loss of log nodes keeps the chain of trust, so TrustRegistry does not replace the position. A node has it
// in a position gap, and the present history continues above that.
bool ReadForwarder::replace_lost_position(RoutedRequest& request) const {
  if (update_tenant_position(request)) return true;
  const Position position = context_.directory.get_highest_position();
  if (position <= request.tenant_position) return false;
  context_.delivered_positions.replace_positions(position, /*is_rollback=*/false);
  return update_tenant_position(request);
}

// The attempts of a stream are in the session's order, so the next reply never waits behind a later one.
void ReadForwarder::send_request(RoutedRequest& request, Backend& node) {
  for (Upstream* upstream : upstreams_) {
    if (&upstream->get_node() == &node && find_first_needed_request(*upstream) != nullptr &&
        !upstream->has_received_noauth() && upstream->get_attempts().back().sequence < request.sequence) {
      return add_attempt(request, *upstream);
    }
  }
  upstreams_.push_back(
      &context_.upstreams.acquire_upstream({session_.routed_id, get_account(request), session_.protocol}, node, *this));
  add_attempt(request, *upstreams_.back());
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
  Attempt attempt{.sequence = request.sequence, .proof_time = session_.proof_time, .reply_count = request.reply_count};
  if (request.type == RequestType::kLogin) {
    upstream.set_client_host(split_address(session_.client_entry->get_identity().address).first);
  }
  if (!request.is_read()) {
    upstream.add_attempt(attempt) += request.bytes;
    return;
  }
  ReadOptions options = request.options;
  options.wait_timeout = ReadWaits::get_attempt_timeout(request, context_.get_time());
  std::vector<Position> unverified_positions;
  if (request.type != RequestType::kPinnedRead) {
    update_tenant_position(request);
    const Position min_position = get_min_position(request);
    // The node must still see a token that its history does not contain: the client's, or else that of the session.
    if (options.get_client_token() == 0) attempt.session_token = session_.position.get_highest();
    if (const Position token = std::max(options.get_client_token(), attempt.session_token); token < min_position) {
      options.token = token;
    }
    if (const uint32_t epoch = context_.directory.get_primary_epoch(); session_.position.has_unverified(epoch)) {
      unverified_positions = session_.position.list_unverified(epoch);
      attempt.verified_position = unverified_positions.back();
      attempt.reply_count += static_cast<uint32_t>(unverified_positions.size());
    }
    options.has_barrier = options.has_barrier || (!has_delivered_read_ && !options.after);
    options.after = std::max(options.after.value_or(0), min_position);
    attempt.proof_time = std::max(attempt.proof_time, node.report.get_proof_time());
  }
  attempt.latency_class = get_latency_class(options, request, node);
  request.may_wait = request.may_wait || attempt.latency_class == LatencyClass::kProof || options.after > node.position;
  if (request.type == RequestType::kSnapshotBegin) upstream.prevent_reuse();
  std::string& output = upstream.add_attempt(attempt);
  append_read(request, options, output);
  for (const Position position : unverified_positions) append_verification(position, output);
  if (!request.is_log_command()) context_.counters.read_attempts.increment();
}

bool ReadForwarder::needs_reply(const Attempt& attempt) const {
  const RoutedRequest* request = session_.pipeline.find_request(attempt.sequence);
  return request != nullptr && request->state != RequestState::kAnswered;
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
  if (request->is_read() && !reply.empty()) reply = check_reply(*request, attempt, reply);
  // An empty reply was skipped before the request had to be repeated.
  if (reply.empty() || (is_error(reply) && try_suppress_error(*request, upstream, attempt, reply))) {
    if (request->attempt_count > 0) return;
    request->state = RequestState::kUnsent;
    has_unsent_request_ = true;
    return;
  }
  if (!request->is_read()) return session_.pipeline.hold_reply(*request, reply);

  Backend& node = upstream.get_node();
  if (attempt.latency_class <= LatencyClass::kSmall && upstream.get_delay(attempt) > kBacklogLatency) {
    context_.retries.record_failure(node, RetryCause::kLate, context_.get_time());
  }
  // A read that had its proof before its turn has waited only for a backlog.
  if (std::exchange(reported_proof_time_, node.report.get_proof_time()) >= attempt.send_time) request->may_wait = false;
  request->position = find_position(reply);
  if (request->call_database) reply = unwrap_call_reply(reply, context_.options.routing.tenant_rule, request->tenants);
  if (request->position) {
    node.position = std::max(node.position, *request->position);
    request->verified_position = attempt.verified_position;
    request->primary_epoch = context_.directory.get_reply_epoch(node, *request->position);
    if (!request->is_log_command()) has_new_login_ = false;
    if (request->type == RequestType::kSnapshotBegin) pinned_upstream_ = &upstream;
    if (request->type == RequestType::kLogRead &&
        request->retry_counts[fmt::underlying(RetryCause::kUnreadablePage)] > 0) {
      context_.feed_exclusions.exclude_nodes(request->affinity, request->tried_nodes & ~node.get_mask(),
                                             context_.get_time());
    }
  }
  record_reply_freshness(context_.directory, upstream, attempt, context_.get_time(), *request);
  if (request->sequence == session_.pipeline.get_first_sequence() && !is_error(reply) && is_deliverable(*request) &&
      !must_wait_for_output(*request)) {
    return deliver_reply(*request, reply);
  }
  session_.pipeline.hold_reply(*request, reply);
}

std::string_view ReadForwarder::check_reply(const RoutedRequest& request, const Attempt& attempt,
                                            std::string_view replies) {
  const auto [reply, error] = attempt.verified_position != 0 ? split_verifications(replies) : VerifiedReply{replies};
  if (is_error(error, "DIVERGED") || (attempt.session_token != 0 && is_error(reply, "DIVERGED"))) {
    record_rare_branch("router found a position of a connection lost");
    session_.has_lost_position = true;
    return kLostPositionReply;
  }
  if (!error.empty() && find_position(reply)) return error;
  // A cursor that has not advanced tells the consumer that it has caught up.
  const bool omits_changes = request.type == RequestType::kLogRead && find_position(reply) == request.options.after &&
                             request.options.after < get_min_position(request);
  return omits_changes ? kBackwardReply : reply;
}

bool ReadForwarder::try_suppress_error(RoutedRequest& request, Upstream& upstream, const Attempt& attempt,
                                       std::string_view reply) {
  // The client has logged in again, but the snapshot's stream has not. So the read gets EXPIRED.
  if (request.type == RequestType::kPinnedRead) return has_new_login_ && is_error(reply, "NOAUTH");
  if (is_error(reply, "NOAUTH"))
    return upstream.has_login() && context_.retries.try_retry(request.retry_counts, RetryCause::kLost);
  RetryCause cause = classify_error(reply);
  // A node sheds no LOG.READ. It has failed to read the history, or is still searching it.
  if (request.type == RequestType::kLogRead && cause == RetryCause::kOverloaded) cause = RetryCause::kUnreadablePage;
  // That of the client's token or of the session's position is final.
  const bool has_diverged =
      is_error(reply, "DIVERGED") && request.options.get_client_token() == 0 && !session_.has_lost_position;
  // The attempt may have required a position of a history that has been replaced since.
  if ((cause == RetryCause::kBehind || has_diverged) && update_tenant_position(request)) return true;
  // The position is neither the client's token nor one that it has seen, so the read waits for its replacement.
  if (has_diverged) {
    request.has_diverged = true;
    return true;
  }
  if (cause == RetryCause::kFinal || request.is_read() == (cause == RetryCause::kWrongPassword)) return false;
  Backend& node = upstream.get_node();
  const TimePoint now = context_.get_time();
  context_.retries.record_failure(node, cause, now);
  if (request.attempt_count > 0) return true;

  const bool has_waited = ReadWaits::is_wait_refusal(reply);
  if (has_waited && session_.waits.try_continue_wait(request, reply, attempt.send_time, node, now)) {
    request.tried_nodes = 0;
    return true;
  }
  Backend* alternative = choose_retry_node(request, node, cause);
  if (alternative == nullptr) return false;
  if (has_waited && node.is_healthy()) request.options.wait_timeout = 0s;
  if (request.is_read()) context_.retries.count_retry(cause);
  send_request(request, *alternative);
  return true;
}

Backend* ReadForwarder::choose_retry_node(RoutedRequest& request, const Backend& failed_node, RetryCause cause) {
  const Balancer& balancer = context_.balancer;
  const bool is_behind = cause == RetryCause::kBehind;
  const Position position = is_behind ? std::max(request.options.after.value_or(0), get_min_position(request)) : 0;
  const BackendMask affected_nodes =
      context_.retries.find_affected_nodes(context_.directory.get_backends(), failed_node, cause, context_.get_time());
  Backend* node = find_alternative(request, request.tried_nodes | affected_nodes, position);
  // Another thread may have delivered `position`, before this one has a report of it. The primary has it.
  if (const Backend* primary = context_.directory.get_primary();
      is_behind && !balancer.accepts_retry(node) && position == request.tenant_position) {
    node = primary != nullptr ? find_alternative(request, request.tried_nodes | ~primary->get_mask()) : nullptr;
    if (!balancer.accepts_retry(node)) node = find_alternative(request, request.tried_nodes);
  }
  Backend* best_node = find_alternative(request, request.tried_nodes);
  // A delay of all followers is not moved to the primary.
  const bool is_isolated =
      balancer.accepts_retry(node) && (cause != RetryCause::kStalled || node->rank == best_node->rank);
  if (!is_isolated || cause == RetryCause::kLate) node = best_node;
  if (!balancer.accepts_retry(node)) return nullptr;
  // A full follower is still quicker than a spare node that reads from the store.
  if (cause == RetryCause::kLate && node->is_at_limit() && node->rank >= failed_node.rank) return nullptr;
  if (cause == RetryCause::kLate && failed_node.is_at_limit() && balancer.is_slow_spare(*node)) return nullptr;
  // A retry on another node can have a higher position, so the budget has to cover the later reads too.
  const uint64_t read_count = session_.pipeline.get_end_sequence() - request.sequence;
  return context_.retries.try_retry(request.retry_counts, cause, is_isolated, read_count) ? node : nullptr;
}

// The stream keeps its attempts, and another node gets them too.
void ReadForwarder::handle_delay(Upstream& upstream, Duration idle_time) {
  RoutedRequest* first = find_first_needed_request(upstream);
  if (first == nullptr || !first->is_read()) return;
  if (idle_time >= kDefaultWaitTimeout && first->options.wait_timeout > kDefaultWaitTimeout &&
      !std::exchange(first->is_wait_long, true)) {
    session_.schedule_advance();
  }
  if (!context_.options.routing.is_hedging_enabled || first->type == RequestType::kPinnedRead) return;
  Backend& failed_node = upstream.get_node();
  const LatencyClass latency_class = upstream.get_attempts().front().latency_class;
  const bool is_timed = first->type == RequestType::kRead && latency_class != LatencyClass::kUnbounded;
  // A wait for a proof or a position shows no fault of a node, unless that node lags.
  const bool is_only_on_lagging_nodes =
      std::ranges::all_of(upstreams_, [](const Upstream* other) { return other->get_node().rank == Rank::kLagging; });
  const bool is_stalled = idle_time >= kMinStallDuration && is_timed && latency_class != LatencyClass::kProof;
  if (is_stalled) context_.retries.record_failure(failed_node, RetryCause::kStalled, context_.get_time());

  RetryCause cause = RetryCause::kStalled;
  Backend* node = nullptr;
  if ((is_stalled && first->attempt_count == 1) || (idle_time >= kMinStallDuration && is_only_on_lagging_nodes)) {
    node = choose_retry_node(*first, failed_node, cause);
  }
  // Two late nodes usually have a common cause, which a third attempt would only add to.
  if (node == nullptr && is_timed && upstream.get_attempts().size() <= kMaxHedgedPipelineDepth &&
      (first->attempt_count == 1 || !is_pipeline_recent())) {
    node = choose_retry_node(*first, failed_node, cause = RetryCause::kLate);
  }
  if (node == nullptr) return;
  for (const Attempt& attempt : upstream.get_attempts()) {
    if (!needs_reply(attempt)) continue;
    context_.retries.count_retry(cause);
    send_request(*session_.pipeline.find_request(attempt.sequence), *node);
  }
  session_.schedule_advance();
}

void ReadForwarder::handle_failure(Upstream& upstream, Failure failure) {
  const bool is_pinned = pinned_position_ && &upstream == pinned_upstream_;
  if (failure == Failure::kSuperseded) return;
  if (failure == Failure::kEjected) {
    RoutedRequest* first = find_first_needed_request(upstream);
    const bool is_isolated = !context_.balancer.find_alternative({}, 0)->is_ejected;
    if (is_pinned || first == nullptr ||
        !context_.retries.try_retry(first->retry_counts, RetryCause::kEjected, is_isolated))
      return;
  }
  if (is_pinned) record_rare_branch("router lost a snapshot");
  if (failure == Failure::kLost) context_.balancer.penalize_node(upstream.get_node());
  for (const Attempt& attempt : upstream.get_attempts()) {
    if (is_pinned || !needs_reply(attempt)) continue;
    RoutedRequest& request = *session_.pipeline.find_request(attempt.sequence);
    if (request.attempt_count > 1) continue;
    if (failure == Failure::kLoginRefused) {
      // One node's users file can be outdated.
      if (find_alternative(request, 0) == nullptr) session_.pipeline.hold_reply(request, kNoAuthReply);
    } else if (failure == Failure::kEjected || context_.retries.try_retry(request.retry_counts, RetryCause::kLost)) {
      context_.retries.count_retry(RetryCause::kLost);
    } else {
      session_.pipeline.hold_reply(request, "-UNAVAILABLE the router lost several connections to nodes\r\n");
    }
  }
  abandon_upstream(upstream);
  session_.schedule_advance();
}

bool ReadForwarder::is_deliverable(const RoutedRequest& request) const {
  if (!request.position || request.is_log_command()) return true;
  return *request.position >= get_min_position(request) && context_.get_time() <= request.reply_deadline;
}

// The reply would age in the router after its last check.
bool ReadForwarder::must_wait_for_output(const RoutedRequest& request) const {
  return request.options.max_staleness && request.position && session_.has_output_backlog();
}

bool ReadForwarder::try_deliver_held_reply(RoutedRequest& request) {
  if (must_wait_for_output(request)) return false;
  if (is_deliverable(request)) {
    deliver_reply(request, request.reply);
    return true;
  }
  if (request.type == RequestType::kSnapshotBegin) end_snapshot();
  const bool is_backward = *request.position < get_min_position(request);
  // Replies age in transit under overload, which retries would multiply.
  if (request.type == RequestType::kPinnedRead ||
      !context_.retries.try_retry(request.retry_counts, RetryCause::kOutdated,
                                  is_backward || !request.was_stale_on_arrival,
                                  session_.pipeline.get_request_count())) {
    request.position.reset();
    deliver_reply(request, is_backward ? kBackwardReply
                                       : "-STALE the router cannot prove that the reply still satisfies MAXSTALE\r\n");
    return true;
  }
  record_rare_branch(is_backward ? "router repeated a read that went backward"
                                 : "router repeated a read that became stale");
  // The other replies that are outdated by now are repeated with it, on one stream, or each could cause another retry.
  for (const auto& read : session_.pipeline.get_requests()) {
    if (read->state != RequestState::kAnswered || is_deliverable(*read)) continue;
    context_.retries.count_retry(RetryCause::kOutdated);
    read->position.reset();
    read->state = RequestState::kUnsent;
    clear_buffer(read->reply);
    session_.pipeline.update_memory(*read);
  }
  has_unsent_request_ = true;
  Backend* node = context_.balancer.find_alternative(request.affinity, 0, get_min_position(request));
  forward_unsent_requests(node != nullptr && context_.balancer.is_active(*node) ? node : nullptr);
  return request.state == RequestState::kAnswered && try_deliver_held_reply(request);
}

void ReadForwarder::deliver_reply(RoutedRequest& request, std::string_view reply) {
  if (request.position) {
    session_.position.record_reply(*request.position, request.primary_epoch, request.verified_position);
    context_.delivered_positions.record_position(request.tenants, *request.position);
    session_.proof_time = std::max(session_.proof_time, request.proof_time);
    has_delivered_read_ = has_delivered_read_ || !request.is_log_command();
    if (request.type == RequestType::kSnapshotBegin) pinned_position_ = request.position;
  } else if (ReadWaits::is_wait_refusal(reply)) {
    session_.waits.record_refusal(request, reply, context_.get_time());
  }
  if (request.is_log_command()) {
    session_.command_end_time = context_.get_time();
  } else {
    record_statistics(request, reply);
  }
  session_.pipeline.append_output(reply);
  session_.pipeline.remove_first_request();
}

void ReadForwarder::record_statistics(const RoutedRequest& request, std::string_view reply) {
  const TimePoint now = context_.get_time();
  const Duration latency = now - request.arrival_time;
  const Duration delay = get_fleet_delay(request);
  if (!request.may_wait) backlog_delay_ += now - std::max(delivery_time_, now - delay);
  backlog_delay_ = std::min(backlog_delay_, delay);
  if (request.position) {
    if (request.latency_class <= LatencyClass::kSmall) {
      context_.overload.record_reply(session_.admission, delay, backlog_delay_);
    }
  } else if (is_refusal(reply)) {
    context_.counters.failed_reads.increment();
  }
  context_.counters.read_durations.record_duration(latency);
  if (latency >= context_.options.slow_log_threshold && context_.slow_log_limiter.try_add_entry(now)) {
    SlowRead entry = describe_slow_read(request, delivery_time_, now);
    if (context_.options.requires_login) entry.key.reset();  // Only a node knows who may still read its table.
    entry.client = session_.client_entry->get_identity();
    context_.process.slow_log.add_entry(std::move(entry));
  }
  delivery_time_ = now;
}

void ReadForwarder::release_upstreams() {
  for (size_t index = upstreams_.size(); index-- > 0;) {
    Upstream& upstream = *upstreams_[index];
    if (&upstream != pinned_upstream_ && find_first_needed_request(upstream) == nullptr) abandon_upstream(upstream);
  }
}

void ReadForwarder::cancel_hedges() {
  for (size_t index = upstreams_.size(); index-- > 0;) {
    const RoutedRequest* first = find_first_needed_request(*upstreams_[index]);
    if (first == nullptr || first->attempt_count == 1) continue;
    abandon_upstream(*upstreams_[index]);
    session_.schedule_advance();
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

void ReadForwarder::end_snapshot() {
  pinned_position_.reset();
  if (pinned_upstream_ != nullptr) abandon_upstream(*pinned_upstream_);
}

void ReadForwarder::record_login(bool is_snapshot_valid) {
  has_new_login_ = true;
  if (!is_snapshot_valid && pinned_upstream_ != nullptr) abandon_upstream(*pinned_upstream_);
}

void ReadForwarder::shorten_waits() {
  bool has_long_wait = false;
  for (const auto& request : session_.pipeline.get_requests()) {
    if (request->options.wait_timeout <= kDefaultWaitTimeout) continue;
    request->options.wait_timeout = kDefaultWaitTimeout;
    has_long_wait = true;
  }
  for (size_t index = has_long_wait ? upstreams_.size() : 0; index-- > 0;) {
    Upstream& upstream = *upstreams_[index];
    &upstream == pinned_upstream_ ? upstream.shorten_waits() : abandon_upstream(upstream);
  }
}

void ReadForwarder::close_upstreams() {
  while (!upstreams_.empty()) abandon_upstream(*upstreams_.back());
}

}  // namespace fstore::router
