#pragma once

#include <sys/epoll.h>

#include <optional>

#include "runtime/base/event_loop.h"
#include "runtime/net/socket.h"
#include "server/connection/load_meter.h"
#include "server/connection/request_round.h"

namespace fstore {

// Moves bytes between a socket and its Session. Level-triggered: a request normally costs one recv and one send.
class Connection final : private EventLoop::Watcher, private RequestRound::Member {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    // The connection is finished. The owner destroys it, but not inside this call. If `is_subscriber`, the peer has
    // sent REPLICATE and `socket` carries replication messages from now on.
    virtual void release_connection(Connection& connection, Socket socket, bool is_subscriber) = 0;
  };

  // `round` and `load_meter` are shared by the connections of `loop`.
  Connection(EventLoop& loop, SessionWorker& worker, Owner& owner, RequestRound& round, LoadMeter& load_meter,
             Socket socket);
  ~Connection() override;

  // Stops receiving, and closes after the replies to the requests received so far.
  void drain();
  // Closes at once, discarding unsent replies.
  void close() { release_socket(false); }

  [[nodiscard]] const Login& get_login() const { return session_.get_login(); }
  [[nodiscard]] bool is_closed() const { return !socket_; }
  Session& get_session() { return session_; }
  // Called periodically while memory is short. For how long the session has been waiting for a client that transfers
  // almost nothing.
  Duration measure_stall(TimePoint now);

 private:
  void handle_events(uint32_t events) override;
  // Returns true if the round will call send_replies(), or has called it.
  bool receive_requests();
  void send_replies() override { synchronize_with_session(); }
  // Sends what the session has produced, and follows its state.
  void synchronize_with_session();
  // The timer runs while the session is unauthenticated.
  void update_login_timer();
  void finish_session();
  void watch_events(uint32_t events);
  void release_socket(bool is_subscriber);

  EventLoop& loop_;
  Owner& owner_;
  RequestRound& round_;
  LoadMeter& load_meter_;
  LoadMeter::Share load_;
  std::optional<Socket> socket_;
  uint32_t watched_events_ = EPOLLIN;
  EventLoop::Urgency urgency_ = EventLoop::Urgency::kNormal;
  bool has_peer_shut_down_ = false;
  size_t transferred_bytes_ = 0;  // Since stall_start_time_.
  TimePoint stall_start_time_;
  TimePoint stall_check_time_ = kDistantPast;
  std::optional<TimerId> linger_timer_;
  std::optional<TimerId> login_timer_;
  const Duration auth_timeout_;
  Session session_;
};

}  // namespace fstore
