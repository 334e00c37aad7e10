#include "router/session/client_session.h"

namespace fstore::router {
namespace {

// A session starts no further request at one of these limits.
constexpr size_t kMaxUnsentBytes = 256 * kKiB;
constexpr size_t kMaxReadCount = 1024;
constexpr size_t kMaxReadBytes = 2 * kMiB;
constexpr size_t kMaxWriteCount = 8192;
constexpr size_t kMaxWriteBytes = 16 * kMiB;

constexpr size_t kTypicalReadBytes = 64;
constexpr size_t kMaxUnparsedBytes = 256 * kKiB;
// A client that has taken more than the sockets can buffer is reading, so it is not blocked in sending.
constexpr size_t kMaxSocketBufferBytes = 16 * kMiB;
constexpr size_t kMaxAnonymousInputBytes = 16 * kKiB;
constexpr size_t kMaxRetainedArgumentCount = 4096;
constexpr Duration kLingerTimeout = 1s;
constexpr Duration kMaxLingerDuration = 30s;
// The rest of a command usually follows at once, and EXEC with it, which saves the validation of the earlier ones.
constexpr Duration kPartialCommandTimeout = 20ms;
// Above the buffer limit, the session that has the turn starts requests up to this part of the limit.
constexpr size_t kTurnBytesDivisor = 32;
// The other sessions start writes of up to this size, which need no memory for a reply, and have a timeout.
constexpr size_t kMaxBytesWithoutTurn = 16 * kKiB;
// Beside the input, the pipeline and the upstream each have one.
constexpr size_t kRequestCopyCount = 2;
constexpr std::string_view kTlsHandshakePrefix = "\x16\x03";

}  // namespace

ClientSession::ClientSession(RouterContext& router_context, Owner& owner, std::unique_ptr<Stream> stream)
    : SessionState(router_context), owner_(owner), stream_(std::move(stream)) {
  stream_->set_handler(*this);
  client_entry->set_descriptor(stream_->get_descriptor());
  update_login_timer();
}

void ClientSession::receive_bytes(std::string_view bytes) {
  client_entry->record_activity(context.upstreams.update_time());
  if (is_discarding_input()) return;
  if (input_.get_stream_offset() == 0 && input_.get_bytes().empty() && bytes.starts_with(kTlsHandshakePrefix)) {
    dispatcher_.close_session("ERR this port does not use TLS");
  }
  BufferLimiter::record_transfer(*this, bytes.size());
  if (const size_t size = input_.get_bytes().size(); size >= kReceiveBytes && input_.get_free_bytes() < bytes.size()) {
    input_.reallocate(size + size / 2 + bytes.size());
  }
  input_.append_bytes(bytes, context.get_time());
  is_input_incomplete_ = false;
  const size_t backlog_bytes = input_.get_bytes().size() + pipeline.get_request_count() * kTypicalReadBytes;
  OpenLoopDetector& detector = admission.detector;
  pipeline.is_empty() ? detector.start_backlog(backlog_bytes, context.get_time())
                      : detector.record_arrival(backlog_bytes, context.get_time());
  if (unsent_bytes_ > 0) detector.record_blocked_send(backlog_bytes);
  advance();
}

void ClientSession::handle_end_of_stream(const Error* failure) {
  context.upstreams.update_time();
  has_peer_closed_ = true;
  failure != nullptr || is_lingering_ ? close() : close_input();
}

void ClientSession::handle_sent_bytes() {
  context.upstreams.update_time();
  advance();
}

void ClientSession::close_input() {
  is_input_closed_ = true;
  dispatcher_.shorten_waits();
  advance();
}

void ClientSession::advance() {
  if (!stream_ || is_lingering_) return;
  do {
    dispatcher_.advance_requests();
  } while (start_requests());
  if (is_input_closed_ && is_input_incomplete_ && !has_peer_closed_ && pipeline.is_empty())
    dispatcher_.add_closing_notice();
  input_.retain_bytes();
  if (const size_t size = input_.get_bytes().size();
      size > 2 * kReceiveBytes && size < input_.get_capacity_bytes() / 2) {
    input_.reallocate(size);
  }
  dispatcher_.visit_upstreams([](Upstream& upstream) { upstream.flush_output(); });
  const bool had_capacity = is_input_incomplete_ || has_capacity();
  const bool had_output_backlog = has_output_backlog();
  const size_t output_bytes = unsent_bytes_ + pipeline.flush_output(*stream_);
  unsent_bytes_ = stream_->get_unsent_bytes();
  BufferLimiter::record_transfer(*this, output_bytes - unsent_bytes_);
  backlog_sent_bytes_ = has_input_backlog() ? backlog_sent_bytes_ + output_bytes - unsent_bytes_ : 0;
  dispatcher_.visit_upstreams([&](Upstream& upstream) { upstream.report_progress(output_bytes - unsent_bytes_); });

  const bool has_more_requests = !dispatcher_.is_closing() && !(is_input_closed_ && is_input_incomplete_);
  if (!has_more_requests && pipeline.is_empty() && unsent_bytes_ == 0) return finish_session();
  update_flow_control();
  if ((!had_capacity && has_capacity()) || (had_output_backlog && !has_output_backlog())) schedule_advance();
  update_login_timer();
}

bool ClientSession::start_requests() {
  const uint64_t end_sequence = pipeline.get_end_sequence();
  if (pipeline.is_empty()) is_next_request_held_ = false;
  while (!is_input_incomplete_ && !is_next_request_held_ && dispatcher_.can_start_request() &&
         !dispatcher_.is_closing() && has_capacity() && start_next_request()) {
  }
  if (dispatcher_.is_in_transaction() && is_input_incomplete_) answer_queued_commands();
  return pipeline.get_end_sequence() != end_sequence;
}

void ClientSession::answer_queued_commands() {
  if (input_.get_bytes().empty() || is_input_closed_) return dispatcher_.answer_queued_commands();
  if (!context.buffers.can_grow(*this)) return;  // The rest may be waiting in the socket.
  const TimePoint deadline = client_entry->get_activity_time() + kPartialCommandTimeout;
  if (context.get_time() >= deadline) return dispatcher_.answer_queued_commands();
  partial_command_timer_.start(deadline, [this] { schedule_advance(); });
}

bool ClientSession::start_next_request() {
  using Outcome = ParseResult::Outcome;
  const std::string_view bytes = input_.get_bytes();
  const ParseResult parsed = parser_.parse_request(bytes, context.arguments);
  is_input_incomplete_ = parsed.outcome == Outcome::kIncomplete;
  const uint64_t end_offset = input_.get_stream_offset() + (is_input_incomplete_ ? bytes.size() : parsed.byte_count);
  if (dispatcher_.is_authenticated()) {
    anonymous_offset_ = end_offset;
  } else if (parser_.is_skipping() || end_offset > anonymous_offset_ + kMaxAnonymousInputBytes) {
    dispatcher_.close_session("NOAUTH Authentication required; the input before AUTH exceeds the limit of 16 KiB.");
    return false;
  }
  if (bytes.size() > kReceiveBytes && pipeline.is_empty()) dispatcher_.set_tenant_of_input(bytes);
  if (is_input_incomplete_) return false;
  const TimePoint arrival_time = input_.get_arrival_time(parsed.byte_count);
  if (parsed.outcome == Outcome::kRequest) {
    Request request(context.arguments, arrival_time);
    if (request.call_database)
      request = {
          {ErrorCode::kInvalidArgument, "STRING.CALL applies to one node, and this is a router"}, false, arrival_time};
    start_bytes = kRequestCopyCount * parsed.byte_count;
    needs_turn_ = !context.buffers.can_grow(*this) && !is_small_write(request, parsed.byte_count);
    if (!needs_turn_) start_bytes = 0;
    is_next_request_held_ = !needs_turn_ && !dispatcher_.try_start_request(request);
    parser_.release_memory();
    if (context.arguments.capacity() > kMaxRetainedArgumentCount) context.arguments = std::vector<std::string_view>();
    if (needs_turn_ || is_next_request_held_) return false;
  } else if (parsed.outcome != Outcome::kSkipped) {
    dispatcher_.reject_input(parsed.error, parsed.outcome == Outcome::kMalformed);
  }
  input_.consume_bytes(parsed.byte_count);
  is_input_incomplete_ = input_.get_bytes().empty();
  return true;
}

bool ClientSession::is_small_write(const Request& request, size_t byte_count) const {
  return request.command != nullptr &&
         (request.command->group == CommandGroup::kWrite || request.command->group == CommandGroup::kTransaction) &&
         dispatcher_.get_memory_bytes() + byte_count <= kMaxBytesWithoutTurn && !dispatcher_.may_return_values(request);
}

bool ClientSession::has_input_backlog() const {
  return !is_input_incomplete_ && input_.get_bytes().size() > 2 * kMaxUnparsedBytes;
}

bool ClientSession::has_capacity() const {
  const bool has_writes = dispatcher_.has_writes();
  if (context.buffers.is_exceeded() && !BufferLimiter::is_small(*this)) {
    const bool has_turn = context.buffers.can_grow(*this);
    const size_t max_bytes = has_turn ? context.options.buffer_limit_bytes / kTurnBytesDivisor : kMaxBytesWithoutTurn;
    if ((needs_turn_ && !has_turn) || unsent_bytes_ > 0 || pipeline.get_memory_bytes() > max_bytes) return false;
  }
  return unsent_bytes_ < kMaxUnsentBytes &&
         pipeline.get_request_count() < (has_writes ? kMaxWriteCount : kMaxReadCount) &&
         pipeline.get_memory_bytes() < (has_writes ? kMaxWriteBytes : kMaxReadBytes);
}

bool ClientSession::needs_input() const {
  // A client that is blocked in sending would never read its last replies.
  if (is_discarding_input()) return true;
  if (!context.buffers.can_grow(*this)) return false;
  if (is_input_incomplete_ && (pipeline.is_empty() || dispatcher_.is_authenticated())) return true;
  // Many client libraries send a whole pipeline before they read a reply, and would deadlock with a low limit.
  // The end of the input, which shortens a long wait, can be behind the backlog too.
  const bool is_wait_long =
      !pipeline.is_empty() && pipeline.get_requests().front()->is_wait_long && !context.buffers.is_exceeded();
  // A backlog keeps the turn, so it has to end.
  const bool may_be_blocked =
      unsent_bytes_ > 0 && (backlog_sent_bytes_ <= kMaxSocketBufferBytes || !context.buffers.is_exceeded());
  return dispatcher_.is_authenticated() &&
         input_.get_bytes().size() < (may_be_blocked || is_wait_long ? kMaxRequestBytes : kMaxUnparsedBytes);
}

void ClientSession::update_flow_control() {
  size_t upstream_bytes = 0;
  announced_bytes = 0;
  dispatcher_.visit_upstreams([&](const Upstream& upstream) {
    upstream_bytes += upstream.get_buffered_bytes();
    announced_bytes = std::max(announced_bytes, upstream.get_announced_bytes());
  });
  const size_t pipeline_bytes = pipeline.get_memory_bytes() + upstream_bytes;
  const uint64_t first_sequence = pipeline.get_first_sequence();
  // If each client passed on its turn with a backlog, their backlogs would add up without a bound.
  const bool has_finished_request = unsent_bytes_ == 0 && !has_input_backlog() &&
                                    std::exchange(accounted_sequence_, first_sequence) != first_sequence &&
                                    !dispatcher_.is_in_transaction();
  has_written_values_ = dispatcher_.expects_written_values() || (has_written_values_ && unsent_bytes_ > 0);
  BufferLimiter& buffers = context.buffers;
  buffers.set_byte_count(*this,
                         input_.get_capacity_bytes() + dispatcher_.get_memory_bytes() + pipeline_bytes + unsent_bytes_,
                         has_finished_request, context.get_time());

  // The reply that the client gets next is admitted whatever the later ones hold, since only it can release them.
  // That of a write without values is smaller than the request that it releases, so it never waits. One with values
  // waits only for its client: on the primary, it holds memory that the writes of the session with the turn may need.
  // Above the limit, it passes through the router one window at a time.
  const bool has_writes = dispatcher_.has_writes();
  const bool has_small_replies = has_writes && !dispatcher_.expects_written_values();
  const bool admits_next_reply = has_small_replies || (has_writes && unsent_bytes_ == 0) ||
                                 (buffers.can_grow(*this) && unsent_bytes_ < kMaxUnsentBytes);
  if (!admits_next_reply) dispatcher_.cancel_hedges();
  const bool admits_later_replies = admits_next_reply && (has_writes || pipeline_bytes < kMaxReadBytes);
  dispatcher_.visit_upstreams([&](Upstream& upstream) {
    const bool is_next = upstream.get_attempts().empty() || upstream.get_attempts().front().sequence <= first_sequence;
    // Unlike a read, a write cannot be repeated on another node.
    const bool admits_last_replies = has_writes && upstream.is_draining() && !buffers.is_exceeded();
    upstream.set_receiving(admits_last_replies || (is_next ? admits_next_reply : admits_later_replies));
  });
  stream_->set_receiving(needs_input());
}

bool ClientSession::has_output_backlog() const {
  return stream_->get_unsent_bytes() > 0 || pipeline.get_output_bytes() > kReceiveBytes;
}

bool ClientSession::is_waiting_for_client() const {
  return unsent_bytes_ > 0 || (pipeline.is_empty() && is_input_incomplete_ && context.buffers.can_grow(*this));
}

bool ClientSession::report_blocked_sender() {
  if (unsent_bytes_ == 0 || context.buffers.can_grow(*this) || !stream_->has_unreceived_bytes()) return false;
  dispatcher_.visit_upstreams([](Upstream& upstream) { upstream.report_progress(kMiB); });
  return true;
}

void ClientSession::evict_client() {
  context.counters.evicted_clients.increment();
  close();
}

void ClientSession::update_login_timer() {
  if (dispatcher_.is_authenticated()) return close_timer_.cancel();
  if (!close_timer_.is_pending())
    close_timer_.start(get_current_time() + context.options.auth_timeout, [this] { close(); });
}

void ClientSession::finish_session() {
  if (has_peer_closed_) return close();
  // Closing with unread input resets the connection, which can destroy replies that the client has not read yet. So the
  // input is discarded until the client closes too.
  is_lingering_ = true;
  stream_->close_output();
  stream_->set_receiving(true);
  linger_until(context.get_time() + (dispatcher_.is_authenticated() ? kMaxLingerDuration : kLingerTimeout));
}

// Closes earlier once the client has stopped sending, and its kernel has all replies.
void ClientSession::linger_until(TimePoint deadline) {
  close_timer_.start(context.get_time() + kLingerTimeout, [this, deadline] {
    const TimePoint now = context.upstreams.update_time();
    const bool is_sending = now - client_entry->get_activity_time() < kLingerTimeout;
    now < deadline && (is_sending || stream_->has_unacknowledged_bytes()) ? linger_until(deadline) : close();
  });
}

void ClientSession::close() {
  client_entry->set_descriptor(-1);
  stream_.reset();
  close_timer_.cancel();
  dispatcher_.close_upstreams();
  context.buffers.set_byte_count(*this, 0, true, context.get_time());
  owner_.remove_session(*this);
}

}  // namespace fstore::router
