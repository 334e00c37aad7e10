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
  [[nodiscard]] size_t get_buffered_bytes() const { return socket_ ? session_.get_buffered_bytes() : 0; }
  // The time since the first of the calls to this method between which the socket transferred nothing.
  Duration measure_stall(TimePoint now);

 private:
  void handle_events(uint32_t events) override;
  // Returns true if the round will call execute_requests(), or has called it.
  bool receive_requests();
  void execute_requests(std::string_view bytes) override;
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
  TimePoint stall_start_time_ = kNoDeadline;
  std::optional<TimerId> linger_timer_;
  std::optional<TimerId> login_timer_;
  const Duration auth_timeout_;
  Session session_;
};

}  // namespace fstore
