#pragma once

#include <atomic>
#include <list>
#include <optional>

#include "runtime/base/event_loop.h"
#include "runtime/net/socket.h"
#include "runtime/net/tls_context.h"
#include "server/session/anonymous_connections.h"

namespace fstore {

// Performs the TLS handshakes of accepted sockets on its own low-priority thread, because one takes as long as
// hundreds of reads.
class TlsAcceptor {
 public:
  // Called on the acceptor's thread with an established socket.
  using Receiver = absl::AnyInvocable<void(Socket)>;

  // `timeout` limits the wait until a handshake starts, and then the handshake. The node's `acceptor_count` acceptors
  // share a limit of concurrent handshakes. Each failed one increments `failure_count`.
  TlsAcceptor(Duration timeout, size_t acceptor_count, std::atomic<uint64_t>& failure_count,
              AnonymousConnections& anonymous_connections);
  // Closes the sockets whose handshakes are unfinished.
  ~TlsAcceptor();

  // These two are thread-safe.
  void add_socket(Socket socket, TlsContext context, Receiver receiver);
  [[nodiscard]] size_t get_socket_count() const { return socket_count_; }

 private:
  struct Handshake;
  using HandshakeList = std::list<Handshake>;

  void handle_event(Handshake& handshake);
  void inspect_first_byte(Handshake& handshake);
  void advance_handshake(Handshake& handshake);
  void start_queued_handshakes();
  void close_expired_handshakes();
  [[nodiscard]] bool is_expired(const Handshake& handshake, TimePoint now) const;
  void move_handshake(Handshake& handshake, HandshakeList& list);
  void fail_handshake(Handshake& handshake, std::string_view reason);
  Socket remove_handshake(Handshake& handshake);

  const Duration timeout_;
  const size_t max_active_count_;
  std::atomic<uint64_t>& failure_count_;
  AnonymousConnections& anonymous_connections_;
  std::atomic<size_t> socket_count_ = 0;
  EventLoop loop_;
  HandshakeList silent_;  // Have sent nothing yet.
  HandshakeList queued_;
  HandshakeList active_;  // Only these hold TLS state.
  TimePoint last_warning_time_ = kDistantPast;
};

}  // namespace fstore
