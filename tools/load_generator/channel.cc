#include "tools/load_generator/channel.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <array>

namespace fstore::bench {
namespace {

constexpr Duration kReconnectDelay = 50ms;

}  // namespace

using history::Outcome;

Poller::Poller(int event_count) : epoll_(epoll_create1(EPOLL_CLOEXEC)), event_count_(event_count) {
  FSTORE_CHECK(epoll_.is_open());
}

int Poller::poll_channels(TimePoint deadline) {
  const Duration wait_time = std::max(deadline - BootClock::now(), Duration::zero());
  const timespec timeout{wait_time / 1s, (wait_time % 1s).count()};
  std::array<epoll_event, kMaxEventCount> events;
  const int event_count = epoll_pwait2(epoll_.get(), events.data(), event_count_, &timeout, nullptr);
  FSTORE_CHECK(event_count >= 0 || errno == EINTR);
  for (const epoll_event& event : std::span(events).first(static_cast<size_t>(std::max(event_count, 0)))) {
    if (event.data.ptr != nullptr) static_cast<Channel*>(event.data.ptr)->handle_events(event.events);
  }
  return event_count;
}

void Poller::watch_wakeups(int descriptor) {
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.ptr = nullptr}};
  FSTORE_CHECK(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) == 0);
}

client::Connection& Channel::get_connection() {
  FSTORE_CHECK(connection_.has_value());
  return *connection_;
}

bool Channel::open_connection(const SocketAddress& address, ChannelRole role, TimePoint now) {
  if (is_open() || now < reconnect_time_) return is_open();
  connect_time_ = now;
  if (Result<Socket> socket = protocol_->open_socket(address)) {
    attach_socket(std::move(*socket));
    handshake_reply_count_ = protocol_->append_handshake(get_output(), role);
  } else {
    reconnect_time_ = now + kReconnectDelay;
  }
  return is_open();
}

void Channel::attach_socket(Socket socket) {
  connection_.emplace(std::move(socket));
  input_.clear();
  is_established_ = false;
  watch_socket(EPOLL_CTL_ADD, true);
}

void Channel::watch_socket(int operation, bool needs_writable) {
  epoll_event event{.events = needs_writable ? EPOLLIN | EPOLLOUT : EPOLLIN, .data = {.ptr = this}};
  FSTORE_CHECK(epoll_ctl(poller_.epoll_.get(), operation, get_connection().get_descriptor(), &event) == 0);
  is_watching_writable_ = needs_writable;
}

void Channel::reset_connection() {
  const linger option{.l_onoff = 1, .l_linger = 0};
  FSTORE_CHECK(setsockopt(get_connection().get_descriptor(), SOL_SOCKET, SO_LINGER, &option, sizeof option) == 0);
  close_connection();
}

void Channel::fail_connection(Outcome outcome) {
  close_connection();
  reconnect_time_ = BootClock::now() + kReconnectDelay;
  handle_failure(outcome);
}

void Channel::flush_output() {
  if (!is_established_) return;
  if (!get_connection().flush_output()) {
    fail_connection(Outcome::kDisconnected);
    return;
  }
  const bool needs_writable = get_connection().needs_writable();
  if (needs_writable != is_watching_writable_) watch_socket(EPOLL_CTL_MOD, needs_writable);
}

void Channel::handle_events(uint32_t events) {
  if (is_open() && events != EPOLLOUT) {
    TimePoint receive_time;
    bool is_expected = true;
    bool is_login_refused = false;
    const auto dispatch_reply = [&](client::Reply reply) {
      if (handshake_reply_count_ > 0) {
        --handshake_reply_count_;
        is_login_refused |= reply[0].type == client::ReplyType::kError;
        return;
      }
      if (receive_time == TimePoint()) receive_time = BootClock::now();
      is_expected &= handle_reply(reply, receive_time);
    };
    const Status status = protocol_ != nullptr ? protocol_->receive_replies(get_connection(), input_, dispatch_reply)
                                               : get_connection().receive_replies(dispatch_reply);
    if (!is_expected || has_error_code(status, ErrorCode::kCorrupt)) {
      fail_connection(Outcome::kMalformed);
    } else if (!status || is_login_refused) {
      fail_connection(Outcome::kDisconnected);
    }
  }
  if (is_open() && ((events & EPOLLOUT) != 0 || (!is_watching_writable_ && get_connection().needs_writable()))) {
    is_established_ = true;
    flush_output();
  }
  if (is_open() && (events & EPOLLIN) != 0) finish_replies();
}

}  // namespace fstore::bench
