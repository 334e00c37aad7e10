#include "server/connection/tls_acceptor.h"

#include <netdb.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <array>
#include <cerrno>

#include "runtime/base/scheduling.h"

namespace fstore {
namespace {

// A handshake holds about 50 KiB, and up to 200 KiB with the largest messages that OpenSSL accepts.
constexpr size_t kMaxNodeActiveCount = 1024;
// While others are queued, a peer gets only this long to answer, so that stalled ones cannot keep every slot.
constexpr Duration kContendedTimeout = 2s;
constexpr Duration kExpiryCheckInterval = 100ms;
constexpr Duration kWarningInterval = 10s;
constexpr char kHandshakeRecordType = 0x16;

bool has_event(const Socket& socket, int16_t event) {
  pollfd request{.fd = socket.get_descriptor(), .events = event};
  return poll(&request, 1, 0) == 1;
}

std::string describe_peer(const Socket& socket) {
  sockaddr_storage storage{};
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  socklen_t length = sizeof storage;
  std::array<char, NI_MAXHOST> host{};
  const bool is_known = getpeername(socket.get_descriptor(), address, &length) == 0 &&
                        getnameinfo(address, length, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST) == 0;
  return is_known ? host.data() : "a disconnected client";
}

}  // namespace

struct TlsAcceptor::Handshake final : EventLoop::Watcher {
  Handshake(TlsAcceptor& owner, Socket accepted_socket, TlsContext tls_context, Receiver socket_receiver)
      : acceptor(owner),
        socket(std::move(accepted_socket)),
        context(std::move(tls_context)),
        receiver(std::move(socket_receiver)) {}

  void handle_events(uint32_t /*events*/) override { acceptor.handle_event(*this); }

  TlsAcceptor& acceptor;
  Socket socket;
  TlsContext context;
  Receiver receiver;
  TimePoint accept_time = get_current_time();
  TimePoint start_time = kNoDeadline;  // The end of the first step.
  HandshakeList* list = &acceptor.silent_;
  HandshakeList::iterator entry;
  AnonymousConnections::Entry anonymous_entry{acceptor.anonymous_connections_, socket.get_descriptor(), accept_time};
};

TlsAcceptor::TlsAcceptor(Duration timeout, size_t acceptor_count, std::atomic<uint64_t>& failure_count,
                         AnonymousConnections& anonymous_connections)
    : timeout_(timeout),
      max_active_count_(kMaxNodeActiveCount / acceptor_count),
      failure_count_(failure_count),
      anonymous_connections_(anonymous_connections) {
  loop_.post(lower_current_thread_priority);
  loop_.enable_time_slicing();
  loop_.post([this] { close_expired_handshakes(); });
  loop_.start_thread("tls-handshake");
}

TlsAcceptor::~TlsAcceptor() { loop_.stop(); }

void TlsAcceptor::add_socket(Socket socket, TlsContext context, Receiver receiver) {
  ++socket_count_;
  loop_.post(
      [this, socket = std::move(socket), context = std::move(context), receiver = std::move(receiver)]() mutable {
        const auto entry =
            silent_.emplace(silent_.end(), *this, std::move(socket), std::move(context), std::move(receiver));
        entry->entry = entry;
        loop_.watch(entry->socket.get_descriptor(), EPOLLIN, *entry);
      });
}

void TlsAcceptor::handle_event(Handshake& handshake) {
  handshake.list == &silent_ ? inspect_first_byte(handshake) : advance_handshake(handshake);
  start_queued_handshakes();
}

void TlsAcceptor::inspect_first_byte(Handshake& handshake) {
  std::array<char, 4096> bytes{};
  const ssize_t byte_count = recv(handshake.socket.get_descriptor(), bytes.data(), 1, MSG_PEEK);
  if (byte_count < 0 && errno == EAGAIN) return;
  if (byte_count <= 0) {
    remove_handshake(handshake);  // A port check, which is no failure.
  } else if (bytes[0] == kHandshakeRecordType) {
    loop_.unwatch(handshake.socket.get_descriptor());
    move_handshake(handshake, queued_);
  } else {
    handshake.socket.receive_bytes(bytes);  // Closing with unread input would reset the connection.
    handshake.socket.send_bytes("-NOAUTH this port requires TLS\r\n");
    fail_handshake(handshake, "the client does not use TLS");
  }
}

void TlsAcceptor::advance_handshake(Handshake& handshake) {
  Socket& socket = handshake.socket;
  const Result<bool> is_established = socket.advance_handshake();
  if (!is_established) return fail_handshake(handshake, is_established.error().message);
  if (!*is_established) {
    handshake.start_time = std::min(handshake.start_time, loop_.get_time());
    return loop_.watch(socket.get_descriptor(), socket.is_handshake_waiting_for_input() ? EPOLLIN : EPOLLOUT,
                       handshake);
  }
  Receiver receiver = std::move(handshake.receiver);
  receiver(remove_handshake(handshake));
}

// The first step runs from the loop, so that handshakes that can finish do not wait behind all that can start.
// The newest starts first: under overload, the client of the oldest would time out after the CPU time was spent.
void TlsAcceptor::start_queued_handshakes() {
  while (!queued_.empty() && active_.size() < max_active_count_) {
    Handshake& handshake = queued_.back();
    if (has_event(handshake.socket, POLLRDHUP)) {
      fail_handshake(handshake, "the client disconnected while its handshake was queued");
      continue;
    }
    move_handshake(handshake, active_);
    handshake.socket.enable_tls(handshake.context);
    loop_.watch(handshake.socket.get_descriptor(), EPOLLIN, handshake);
  }
}

void TlsAcceptor::close_expired_handshakes() {
  const TimePoint now = loop_.get_time();
  for (HandshakeList* list : {&silent_, &queued_, &active_}) {
    for (auto entry = list->begin(); entry != list->end();) {
      Handshake& handshake = *entry++;
      if (is_expired(handshake, now)) fail_handshake(handshake, "timeout");
    }
  }
  start_queued_handshakes();
  loop_.start_timer(now + kExpiryCheckInterval, [this] { close_expired_handshakes(); });
}

// The time in the queue does not count toward the handshake, so that one that has started can finish.
bool TlsAcceptor::is_expired(const Handshake& handshake, TimePoint now) const {
  if (handshake.list != &active_) return handshake.accept_time <= now - timeout_;
  if (handshake.start_time <= now - timeout_) return true;
  // A readable socket waits for this thread, not for its peer.
  return !queued_.empty() && handshake.start_time <= now - kContendedTimeout && !has_event(handshake.socket, POLLIN);
}

void TlsAcceptor::move_handshake(Handshake& handshake, HandshakeList& list) {
  list.splice(list.end(), *std::exchange(handshake.list, &list), handshake.entry);
}

void TlsAcceptor::fail_handshake(Handshake& handshake, std::string_view reason) {
  ++failure_count_;
  if (const TimePoint now = loop_.get_time(); now - last_warning_time_ >= kWarningInterval) {
    last_warning_time_ = now;
    spdlog::warn("the TLS handshake with {} failed: {}", describe_peer(handshake.socket), reason);
  }
  remove_handshake(handshake);
}

Socket TlsAcceptor::remove_handshake(Handshake& handshake) {
  loop_.unwatch(handshake.socket.get_descriptor());
  Socket socket = std::move(handshake.socket);
  handshake.list->erase(handshake.entry);
  --socket_count_;
  return socket;
}

}  // namespace fstore
