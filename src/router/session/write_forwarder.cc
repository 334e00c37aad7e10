#include "router/session/write_forwarder.h"

#include "router/session/string_calls.h"
#include "runtime/base/coverage.h"
#include "runtime/client/resp.h"

namespace fstore::router {
namespace {

// It spans a failover with the default options.
constexpr Duration kPrimaryTimeout = 3500ms;
// For a planned switchover on a slow store. The sum is the default --write-timeout.
constexpr Duration kSwitchoverExtension = 6500ms;
// Lets the primary's own reply after --write-timeout arrive.
constexpr Duration kWriteTimeoutMargin = 500ms;
constexpr size_t kMaxSmallWriteBytes = 16 * kKiB;
// It exceeds the position and the table name that precede the values.
constexpr size_t kMinForwardedResultBytes = 16 * kKiB;
constexpr std::string_view kQueuedReply = "+QUEUED\r\n";
// Twice the interval at which a busy primary commits.
constexpr Duration kSuspiciousSilence = 25ms;

bool is_role_refusal(std::string_view reply) {
  return is_error(reply, "READONLY") || is_error(reply, "LOADING") || is_error(reply, "UNAVAILABLE the primary is ");
}

bool is_large_write(const RoutedRequest& request) { return request.bytes.size() > kMaxSmallWriteBytes; }

// Returns the replies to the queued commands that the client lacks, and the reply to the last command.
std::pair<std::string_view, std::string_view> split_reply(const Attempt& attempt, const RoutedRequest& request,
                                                          std::string_view reply) {
  reply = skip_lines(reply, attempt.reply_count - request.reply_count);  // That to CLIENT TERM.
  const std::string_view result = skip_lines(reply, request.reply_count - 1);
  return {{skip_lines(reply, request.acknowledged_count).begin(), result.begin()}, result};
}

}  // namespace

void WriteForwarder::forward_writes() {
  if (upstream_ != nullptr && upstream_->get_attempts().empty()) {
    indeterminate_term_ = 0;
    std::exchange(upstream_, nullptr)->release();
  }
  if (sent_count_ > 0 && has_primary_failed()) cancel_overdue_transfer();
  if (refused_count_ > 0) {
    if (sent_count_ > 0) return;
    resolve_refusals(RequestState::kUnsent);
  }
  Pipeline& pipeline = session_.pipeline;
  next_sequence_ = std::max(next_sequence_, pipeline.get_first_sequence());
  for (; next_sequence_ < pipeline.get_end_sequence(); ++next_sequence_) {
    RoutedRequest& request = *pipeline.find_request(next_sequence_);
    if (request.type != RequestType::kWrite || request.state != RequestState::kUnsent) continue;
    if (!context_.is_stopping && request.arrival_time >= timeout_time_ && try_send_write(request)) continue;
    const std::optional<std::string_view> error = check_waiting_write(request);
    if (!error) return session_.wait_for_node();
    fail_write(request, *error);
  }
}

// The new primary executes nothing of a write whose end it does not receive, so the client can send it again.
void WriteForwarder::cancel_overdue_transfer() {
  RoutedRequest& first = *session_.pipeline.find_request(upstream_->get_attempts().front().sequence);
  if (context_.get_time() < first.outage_deadline || first.end_offset <= upstream_->get_transmitted_offset()) return;
  timeout_time_ = context_.get_time();
  fail_write(first, "-UNAVAILABLE the router could not send the write to the new primary in time\r\n");
  handle_failure(*upstream_, Failure::kLost);
}

std::optional<std::string_view> WriteForwarder::check_waiting_write(RoutedRequest& request) {
  if (context_.is_stopping) return kStoppingReply;
  // The primary would count the timeout of each write that is queued behind a read from the start.
  if (request.arrival_time < timeout_time_) return "-UNAVAILABLE an earlier write of this pipeline has timed out\r\n";
  // It waits for earlier replies that are on their way.
  if (sent_count_ > 0 && (upstream_->was_held_back() || is_superseded_)) return std::nullopt;
  const Backend* primary = context_.directory.get_primary();
  if (!outage_start_time_) {
    outage_start_time_ = primary != nullptr ? context_.get_time() : context_.directory.get_primary_loss_time();
  }
  request.outage_deadline = std::max(request.arrival_time, *outage_start_time_) + kPrimaryTimeout;
  const bool is_planned = indeterminate_term_ == 0 && context_.directory.is_switchover_pending();
  if (context_.get_time() < request.outage_deadline + (is_planned ? kSwitchoverExtension : 0s)) return std::nullopt;
  is_order_lost_ = is_order_lost_ || (primary != nullptr && primary->report.term <= indeterminate_term_);
  return is_order_lost_ ? "-UNAVAILABLE an earlier write of this connection may still commit; reconnect\r\n"
                        : "-UNAVAILABLE the router reaches no primary\r\n";
}

bool WriteForwarder::try_send_write(RoutedRequest& request) {
  Backend* primary = context_.directory.get_primary();
  // A new primary accepts writes only after it has sealed the earlier terms.
  if (primary == nullptr || primary->report.term <= indeterminate_term_) return false;
  if (upstream_ != nullptr && upstream_term_ != primary->report.term) {
    if (sent_count_ > 0) return false;
    close_upstream();
  }
  if (upstream_ == nullptr)
    upstream_ = &context_.upstreams.acquire_upstream({session_.routed_id, session_.account.get(), session_.protocol},
                                                     *primary, *this);
  upstream_term_ = primary->report.term;
  is_superseded_ = false;
  if (sent_count_ == 0) was_sent_after_failure_ = context_.directory.has_primary_failed();
  // Every write that is sent to a paused primary becomes indeterminate.
  if (context_.get_time() - primary->receive_time > kSuspiciousSilence + primary->round_trip_time) {
    context_.directory.suspect_silence(*primary, context_.get_time());
  }
  const bool sets_term = std::exchange(upstream_->write_term, upstream_term_) != upstream_term_;
  std::string& output =
      upstream_->add_attempt({.sequence = request.sequence, .reply_count = request.reply_count + (sets_term ? 1 : 0)});
  if (sets_term) client::append_command(output, {"CLIENT", "TERM", std::to_string(upstream_term_)});
  output += request.bytes;
  request.end_offset = upstream_->get_output_offset();
  request.state = RequestState::kSent;
  ++sent_count_;
  return true;
}

bool WriteForwarder::needs_reply(const Attempt& attempt) const {
  const RoutedRequest* request = session_.pipeline.find_request(attempt.sequence);
  return request != nullptr && request->state == RequestState::kSent;
}

void WriteForwarder::receive_reply(Upstream& upstream, const Attempt& attempt, std::string_view reply) {
  if (!needs_reply(attempt)) return;
  RoutedRequest& request = *session_.pipeline.find_request(attempt.sequence);
  --sent_count_;
  const auto [queued_replies, result] = split_reply(attempt, request, reply);
  if (request.call_database) {
    session_.pipeline.hold_reply(
        request, std::string(queued_replies)
                     .append(unwrap_call_reply(result, context_.options.routing.tenant_rule, request.tenants)));
  } else {
    session_.pipeline.hold_reply(request, {queued_replies.begin(), result.end()});
  }
  request.position = find_position(result);
  Backend& node = upstream.get_node();
  node.position = std::max(node.position, request.position.value_or(0));
  request.primary_epoch = context_.directory.get_reply_epoch(node, request.position.value_or(0));
  // Whatever the write has waited for, the primary ends that wait near --write-timeout.
  if ((is_error(result, "INDETERMINATE") || classify_error(result) == RetryCause::kOverloaded) &&
      !is_role_refusal(result) && context_.get_time() - attempt.send_time >= node.report.write_timeout / 2) {
    timeout_time_ = context_.get_time();
  }
  if (is_role_refusal(result)) {
    record_outage(attempt, request);
    context_.directory.record_write_refusal(node);
  } else {
    outage_start_time_.reset();
  }
  reply_time_ = context_.get_time();
  if (is_role_refusal(result) || (is_error(result, "NOAUTH") && upstream.has_login())) {
    request.state = RequestState::kRefused;
    ++refused_count_;
  } else if (request.position || is_error(result, "INDETERMINATE")) {
    resolve_refusals(RequestState::kAnswered);
  }
}

void WriteForwarder::forward_incomplete_reply() {
  if (upstream_ == nullptr || upstream_->get_attempts().empty()) return;
  const Attempt& attempt = upstream_->get_attempts().front();
  Pipeline& pipeline = session_.pipeline;
  if (attempt.sequence != pipeline.get_first_sequence() || !needs_reply(attempt)) return;
  RoutedRequest& request = *pipeline.get_requests().front();
  const std::string_view reply = upstream_->get_incomplete_reply();
  if (request.forwarded_bytes == 0) {
    if (!context_.buffers.is_exceeded() || !request.call_database ||
        reply.size() < kMinForwardedResultBytes + attempt.reply_count * kQueuedReply.size()) {
      return;
    }
    const auto [queued_replies, result] = split_reply(attempt, request, reply);
    if (result.size() < kMinForwardedResultBytes || is_error(result)) return;
    record_rare_branch("router forwarded a reply in parts");
    // The header includes the first byte of the values, so that their later bytes cannot pass for an error.
    const std::string_view values = unwrap_call_reply(result, context_.options.routing.tenant_rule, request.tenants);
    pipeline.append_output(queued_replies);
    pipeline.append_output(values.substr(0, 1));
    request.forwarded_bytes = queued_replies.size() + 1;
    header_bytes_ = reply.size() - values.size() + 1;
  }
  if (reply.size() == header_bytes_) return;
  pipeline.append_output(reply.substr(header_bytes_));
  upstream_->truncate_incomplete_reply(header_bytes_);
}

// The time for which the node has held the write is part of the outage. That of a large write may be its transfer.
void WriteForwarder::record_outage(const Attempt& attempt, RoutedRequest& request) {
  if (!outage_start_time_) {
    outage_start_time_ = is_large_write(request) ? context_.get_time() : std::max(attempt.send_time, reply_time_);
  }
  request.outage_deadline = std::max(request.arrival_time, *outage_start_time_) + kPrimaryTimeout;
}

void WriteForwarder::resolve_refusals(RequestState state) {
  if (std::exchange(refused_count_, 0) == 0) return;
  for (const auto& request : session_.pipeline.get_requests()) {
    if (request->state != RequestState::kRefused) continue;
    if (state == RequestState::kUnsent) {
      record_rare_branch("router repeated a refused write");
      context_.counters.write_repeats.increment();
      request->state = state;
      next_sequence_ = std::min(next_sequence_, request->sequence);
    } else {
      fail_write(*request, "-UNAVAILABLE the primary is changing\r\n");
    }
  }
}

void WriteForwarder::handle_delay(Upstream& upstream, Duration idle_time) {
  if (sent_count_ == 0) return;
  const Backend& node = upstream.get_node();
  const RoutedRequest& first = *session_.pipeline.find_request(upstream.get_attempts().front().sequence);
  const Duration write_timeout = node.report.write_timeout + kWriteTimeoutMargin;
  // The wait for a primary counts toward --write-timeout. After a failure, kPrimaryTimeout also limits the repetition,
  // but in a planned switchover that would make a write indeterminate.
  const Duration extension = has_primary_failed() ? 0s : std::max<Duration>(write_timeout - kPrimaryTimeout, 0s);
  const bool is_outage_over_limit = outage_start_time_ && context_.get_time() - extension >= first.outage_deadline;
  // The other nodes have not lost the store. A stopping primary also lags on a slow one, and answers its writes.
  const bool has_lost_store =
      !node.report.is_draining && node.rank == Rank::kLagging && node.report.staleness > kNodeTimeout;
  if (is_outage_over_limit || (idle_time > kPrimaryTimeout && has_lost_store)) {
    handle_failure(upstream, Failure::kTimeout);
  } else if (is_superseded_ && idle_time >= kSupersessionDelay) {
    resolve_attempts(upstream, Failure::kSuperseded);
  } else if (idle_time > write_timeout) {
    handle_failure(upstream, first.end_offset > upstream.get_transmitted_offset() ? Failure::kLost : Failure::kTimeout);
  }
}

void WriteForwarder::handle_failure(Upstream& upstream, Failure failure) {
  if (failure == Failure::kEjected && upstream.was_connected()) return;
  if (failure == Failure::kSuperseded) {
    if (upstream_term_ >= context_.directory.get_term()) return;
    // Its replies may be waiting for its window or still be arriving, so handle_delay() measures its silence.
    is_superseded_ = upstream.was_held_back() || upstream.is_receiving_replies();
    if (is_superseded_) return;
  }
  resolve_attempts(upstream, failure);
}

void WriteForwarder::resolve_attempts(Upstream& upstream, Failure failure) {
  if (Pipeline& pipeline = session_.pipeline; !pipeline.is_empty() && sent_count_ > 0) {
    const RoutedRequest& first = *pipeline.get_requests().front();
    if (first.state == RequestState::kSent && first.forwarded_bytes > 0) {
      pipeline.truncate_output();
      is_order_lost_ = true;
      refused_count_ = 0;
    }
  }
  // After a timeout the stream stays open: if its replies do arrive, later writes can no longer overtake.
  const bool stays_open = failure == Failure::kTimeout && upstream.was_connected();
  if (stays_open && sent_count_ > 0) timeout_time_ = context_.get_time();
  // A node closes a stream that sends much after its login has ended.
  const bool is_logged_out = upstream.has_received_noauth();
  // The node's other links may have ended too, so a repetition waits for its next report.
  bool needs_report = !upstream.was_connected();
  for (const Attempt& attempt : upstream.get_attempts()) {
    if (!needs_reply(attempt)) continue;
    RoutedRequest& request = *session_.pipeline.find_request(attempt.sequence);
    // A node executes nothing of a write whose end it never receives.
    if (stays_open || (!is_logged_out && request.end_offset <= upstream.get_transmitted_offset())) {
      record_rare_branch("router answered a write with INDETERMINATE");
      indeterminate_term_ = upstream_term_;
      resolve_refusals(RequestState::kAnswered);
      fail_write(request, failure == Failure::kSuperseded ? "-INDETERMINATE another node has become the primary\r\n"
                          : failure == Failure::kTimeout
                              ? "-INDETERMINATE the primary does not answer the router\r\n"
                              : "-INDETERMINATE the router lost its connection to the primary\r\n");
    } else if (failure == Failure::kLoginRefused || (is_logged_out && !upstream.has_login())) {
      fail_write(request, kNoAuthReply);
    } else if (upstream.was_connected() && !is_logged_out &&
               !context_.retries.try_retry(request.retry_counts, RetryCause::kLostWrite)) {
      fail_write(request, "-UNAVAILABLE the router lost several connections while sending the write\r\n");
    } else {
      if (!upstream.was_connected()) record_outage(attempt, request);
      needs_report = needs_report || !is_logged_out;
      request.state = RequestState::kUnsent;
      next_sequence_ = std::min(next_sequence_, request.sequence);
    }
  }
  sent_count_ = 0;
  if (needs_report && failure == Failure::kLost) context_.directory.record_write_refusal(upstream.get_node());
  if (!stays_open) close_upstream();
  session_.schedule_advance();
}

void WriteForwarder::fail_write(RoutedRequest& request, std::string_view error) {
  if (is_error(error, "UNAVAILABLE")) context_.counters.unavailable_writes.increment();
  if (is_error(error, "INDETERMINATE")) context_.counters.indeterminate_writes.increment();
  // As on a node, each command gets NOAUTH. The first line of the reply ends the session's login.
  const std::string_view queued_reply = error == kNoAuthReply ? kNoAuthReply : kQueuedReply;
  std::string reply;
  for (size_t count = request.acknowledged_count + 1; count < request.reply_count; ++count) reply += queued_reply;
  session_.pipeline.hold_reply(request, reply.append(error));
}

void WriteForwarder::deliver_held_reply(RoutedRequest& request) {
  const Position position = request.position.value_or(0);
  session_.position.record_reply(position, request.primary_epoch);
  context_.delivered_positions.record_position(request.tenants, position);
  session_.command_end_time = context_.get_time();
  session_.pipeline.append_output(std::string_view(request.reply).substr(request.forwarded_bytes));
  context_.counters.write_durations.record_duration(context_.get_time() - request.arrival_time);
  session_.pipeline.remove_first_request();
}

void WriteForwarder::close_upstream() {
  if (upstream_ != nullptr) std::exchange(upstream_, nullptr)->close();
}

}  // namespace fstore::router
