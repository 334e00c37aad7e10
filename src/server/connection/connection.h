#pragma once

#include <sys/epoll.h>

#include <atomic>
#include <optional>

#include "runtime/base/event_loop.h"
#include "runtime/net/socket.h"
#include "server/connection/migration_budget.h"
#include "server/connection/request_round.h"
#include "server/session/session_owner.h"

namespace fstore {

// Moves bytes between a socket and its Session. Level-triggered: a request normally costs one recv and one send.
//
// While its session has no work, a connection is *parked*: any thread may then take its socket, and continue the
// session in a new Connection. So its own thread resumes it before each use, and does nothing if that fails. A
// connection with a backlog is parked only to be handed over at once, with its unparsed input.
class Connection final : public SessionOwner, private EventLoop::Watcher, private RequestRound::Member {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    // The connection of `descriptor`, which has caused `work`, has just been parked.
    virtual void handle_parked_connection(int descriptor, MigrationBudget::Work work) = 0;
    // The connection is finished. The owner destroys it, but not inside this call. After REPLICATE or LINK,
    // `state` says which protocol `socket` carries from now on.
    virtual void release_connection(Connection& connection, Socket socket, SessionState state) = 0;
  };

  // Shared by the connections of one loop.
  struct Environment {
    EventLoop& loop;
    SessionWorker& worker;
    Owner& owner;
    RequestRound& round;
    MigrationBudget& migration_budget;
  };

  // `previous` is null, or the connection that `socket` was taken from. A connection that `is_reserved` exceeds
  // --max-clients. See CommandExecutor::restrict_to_operators().
  Connection(const Environment& environment, Socket socket, const Connection* previous, bool is_reserved);
  ~Connection() override;

  // Thread-safe. Empty unless the connection is parked.
  std::optional<Socket> try_take_socket();

  // Stops receiving once the current request or transaction is complete, and closes after the replies to the requests
  // received so far.
  void drain();
  void close() override { release_socket(SessionState::kClosed); }

  [[nodiscard]] const Login& get_login() const { return session_.get_login(); }
  // False if it is closed, or parked and so holds no memory.
  [[nodiscard]] bool is_active() const { return state_.load(std::memory_order_relaxed) == State::kActive && socket_; }
  Session& get_session() override { return session_; }
  [[nodiscard]] MemoryUsage get_memory_usage() const override { return session_.get_memory_usage(); }

 private:
  enum class State : uint8_t { kActive, kParked, kTaken };

  // Returns false if the socket has been taken.
  [[nodiscard]] bool try_resume();
  [[nodiscard]] bool can_park() const;
  void handle_events(uint32_t events) override;
  // Returns true if the round will call send_replies(), or has called it.
  bool receive_requests();
  void receive_before_turn();
  void record_transfer(size_t received_bytes, size_t sent_bytes);
  void send_replies() override;
  // Sends what the session has produced, and follows its state.
  void synchronize_with_session();
  // The timer runs while the session is unauthenticated.
  void update_login_timer();
  void set_rejection_timer(Duration timeout);
  void reject_connection();
  void finish_session();
  // Closes once the client has received all output, or at `deadline`.
  void start_linger_timer(TimePoint deadline);
  void watch_events(uint32_t events);
  void release_socket(SessionState state);

  EventLoop& loop_;
  Owner& owner_;
  RequestRound& round_;
  MigrationBudget& migration_budget_;
  MigrationBudget::Work work_;
  const int descriptor_;
  std::optional<Socket> socket_;
  std::atomic<State> state_ = State::kActive;
  bool is_in_round_ = false;  // The round holds input that the session has not seen yet.
  uint32_t watched_events_ = EPOLLIN;
  bool has_peer_shut_down_ = false;
  bool is_draining_ = false;
  std::optional<TimerId> linger_timer_;
  std::optional<TimerId> login_timer_;
  std::optional<TimerId> rejection_timer_;  // Set while the session is restricted.
  bool awaits_first_input_;
  std::atomic<uint64_t>& rejected_count_;
  const Duration auth_timeout_;
  Session session_;
};

}  // namespace fstore
