#include "server/connection/connection.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include "runtime/base/prefetch.h"
#include "server/connection/listener.h"

namespace fstore {
namespace {

// The loop serves its other connections after sending this much to one.
constexpr size_t kSendSliceBytes = 256 * kKiB;
constexpr Duration kLingerInterval = 1s;
constexpr Duration kLingerTimeout = 30s;
// For a reserved connection's first input, and then for its login and its next request.
constexpr Duration kReservedInputTimeout = 250ms;
constexpr Duration kReservedLoginTimeout = 3s;

bool has_unacknowledged_output(int descriptor) {
  int byte_count = 0;
  return ioctl(descriptor, SIOCOUTQ, &byte_count) == 0 && byte_count > 0;
}

}  // namespace

Connection::Connection(const Environment& environment, Socket socket, const Connection* previous, bool is_reserved)
    : loop_(environment.loop),
      owner_(environment.owner),
      round_(environment.round),
      migration_budget_(environment.migration_budget),
      work_(previous != nullptr ? previous->work_ : MigrationBudget::Work()),
      descriptor_(socket.get_descriptor()),
      socket_(std::move(socket)),
      awaits_first_input_(is_reserved),
      rejected_count_(environment.worker.context.rejected_connection_count),
      auth_timeout_(environment.worker.context.options.auth_timeout),
      session_(
          environment.worker, [this] { synchronize_with_session(); },
          previous != nullptr ? &previous->session_ : nullptr) {
  if (previous == nullptr) session_.get_client_entry().set_descriptor(descriptor_);
  session_.set_input_callback([this] { receive_before_turn(); });
  if (!session_.can_receive()) watched_events_ = EPOLLRDHUP;
  loop_.watch(descriptor_, watched_events_, *this);
  update_login_timer();
  if (is_reserved) {
    session_.restrict_to_operators();
    set_rejection_timer(kReservedInputTimeout);
  }
  if (can_park()) state_.store(State::kParked, std::memory_order_release);
}

Connection::~Connection() {
  if (socket_) session_.get_client_entry().set_descriptor(-1);
  if (linger_timer_) loop_.cancel_timer(*linger_timer_);
  if (login_timer_) loop_.cancel_timer(*login_timer_);
  if (rejection_timer_) loop_.cancel_timer(*rejection_timer_);
  socket_ ? loop_.unwatch(descriptor_) : loop_.forget_watcher(descriptor_, *this);
}

std::optional<Socket> Connection::try_take_socket() {
  State expected = State::kParked;
  if (!state_.compare_exchange_strong(expected, State::kTaken, std::memory_order_acquire)) return std::nullopt;
  return std::exchange(socket_, std::nullopt);
}

bool Connection::try_resume() {
  State state = state_.load(std::memory_order_relaxed);
  return state == State::kActive ||
         (state == State::kParked && state_.compare_exchange_strong(state, State::kActive, std::memory_order_relaxed));
}

bool Connection::can_park() const {
  return !rejection_timer_ && !is_in_round_ && !has_peer_shut_down_ && session_.is_movable();
}

void Connection::drain() {
  if (!try_resume()) return;
  is_draining_ = true;
  synchronize_with_session();
}

void Connection::handle_events(uint32_t events) {
  if (!try_resume()) return;
  if ((events & watched_events_ & EPOLLIN) != 0) {
    if (receive_requests()) return;
  } else if ((events & (EPOLLERR | EPOLLHUP)) != 0) {
    close();
  } else if ((events & EPOLLRDHUP) != 0) {
    has_peer_shut_down_ = true;
    session_.notice_end_of_input();
  }
  synchronize_with_session();
}

bool Connection::receive_requests() {
  prefetch_bytes(this, sizeof(*this));  // The session's state loads during the system call.
  const Socket::Transfer transfer = socket_->receive_bytes(round_.get_receive_buffer());
  if (transfer.is_failed() || (transfer.is_end_of_stream && linger_timer_)) {
    close();
  } else if (transfer.is_end_of_stream) {
    session_.close_input();
  } else if (transfer.byte_count > 0) {
    if (awaits_first_input_) [[unlikely]] {
      awaits_first_input_ = false;
      set_rejection_timer(kReservedLoginTimeout);
    }
    record_transfer(transfer.byte_count, 0);
    is_in_round_ = true;
    round_.add_requests(*this, session_, transfer.byte_count);
    return true;
  }
  return false;
}

// The next poll reports a failure or the end of the stream again.
void Connection::receive_before_turn() {
  if (!socket_) return;
  const std::span<char> buffer = round_.get_receive_buffer();
  const size_t byte_count = socket_->receive_bytes(buffer).byte_count;
  if (byte_count == 0) return;
  record_transfer(byte_count, 0);
  session_.receive_bytes({buffer.data(), byte_count});
}

void Connection::record_transfer(size_t received_bytes, size_t sent_bytes) {
  record_progress(received_bytes + sent_bytes);
  migration_budget_.record_transfer(work_, received_bytes, sent_bytes);
}

void Connection::send_replies() {
  is_in_round_ = false;
  synchronize_with_session();
}

void Connection::synchronize_with_session() {
  if (!try_resume() || !socket_ || linger_timer_) return;
  if (rejection_timer_ && !session_.is_restricted()) loop_.cancel_timer(*std::exchange(rejection_timer_, std::nullopt));
  is_draining_ = is_draining_ || session_.should_disconnect_writer();
  if (is_draining_ && !is_in_round_ && !session_.has_incomplete_request()) session_.close_input();
  update_login_timer();
  for (size_t sent_bytes = 0; sent_bytes < kSendSliceBytes && !session_.get_output().empty();) {
    const std::string_view bytes = session_.get_output().substr(0, kSendSliceBytes);
    const Socket::Transfer transfer = socket_->send_bytes(bytes);
    if (transfer.is_failed()) return close();
    record_transfer(0, transfer.byte_count);
    session_.consume_output(transfer.byte_count);
    if (transfer.byte_count < bytes.size()) {
      session_.record_blocked_send();
      break;
    }
    sent_bytes += transfer.byte_count;
  }
  const bool has_output = !session_.get_output().empty();
  if (!has_output && session_.get_state() != Session::State::kOpen) return finish_session();
  const uint32_t shutdown_event = has_peer_shut_down_ ? 0 : uint32_t{EPOLLRDHUP};
  watch_events((session_.can_receive() ? uint32_t{EPOLLIN} : shutdown_event) | (has_output ? uint32_t{EPOLLOUT} : 0));
  session_.request_move(!rejection_timer_ && migration_budget_.should_move_backlog(work_) && !is_in_round_ &&
                        !has_peer_shut_down_);
  if (session_.can_stop_execution()) {
    session_.stop_execution();  // The budget has room, so the owner takes the socket.
  } else if (!can_park()) {
    return;
  }
  state_.store(State::kParked, std::memory_order_release);
  owner_.handle_parked_connection(descriptor_, work_);
}

void Connection::update_login_timer() {
  if (session_.get_login().is_authenticated() != login_timer_.has_value()) return;
  if (login_timer_) return loop_.cancel_timer(*std::exchange(login_timer_, std::nullopt));
  login_timer_ = loop_.start_timer(loop_.get_time() + auth_timeout_, [this] { close(); });
}

void Connection::set_rejection_timer(Duration timeout) {
  if (rejection_timer_) loop_.cancel_timer(*rejection_timer_);
  rejection_timer_ = loop_.start_timer(loop_.get_time() + timeout, [this] { reject_connection(); });
}

void Connection::reject_connection() {
  if (!socket_ || !session_.is_restricted()) return;
  ++rejected_count_;
  if (!linger_timer_) socket_->send_bytes(kConnectionLimitReply);
  close();
}

void Connection::finish_session() {
  if (session_.get_state() != SessionState::kClosed) return release_socket(session_.get_state());
  if (is_draining_ && session_.expects_closing_notice()) socket_->send_bytes(kClosingNotice);
  const Socket::Transfer transfer = socket_->receive_bytes(round_.get_receive_buffer());
  if (transfer.is_failed() || transfer.is_end_of_stream ||
      (transfer.byte_count == 0 && !has_unacknowledged_output(descriptor_))) {
    return close();
  }
  // Input that is unread at the close, or arrives later, resets the connection, which destroys the replies that the
  // client has not received yet. So the input is discarded until the client closes too.
  socket_->close_output();
  watch_events(EPOLLIN);
  start_linger_timer(loop_.get_time() + kLingerTimeout);
}

void Connection::start_linger_timer(TimePoint deadline) {
  linger_timer_ = loop_.start_timer(loop_.get_time() + kLingerInterval, [this, deadline] {
    socket_&& loop_.get_time() < deadline&& has_unacknowledged_output(descriptor_) ? start_linger_timer(deadline)
                                                                                   : close();
  });
}

void Connection::watch_events(uint32_t events) {
  if (events == watched_events_) return;
  watched_events_ = events;
  loop_.watch(descriptor_, events, *this);
}

void Connection::release_socket(SessionState state) {
  if (!try_resume() || !socket_) return;
  loop_.unwatch(descriptor_);
  session_.get_client_entry().set_descriptor(-1);
  owner_.release_connection(*this, *std::exchange(socket_, std::nullopt), state);
}

}  // namespace fstore
