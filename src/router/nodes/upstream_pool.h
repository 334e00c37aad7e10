#pragma once

#include <map>

#include "router/nodes/upstream.h"
#include "server/resp/reply_writer.h"

namespace fstore::router {

// A user with one password and one protocol version. Only its own sessions use its connections.
struct Account {
  using UpstreamList = IntrusiveList<Upstream, &Upstream::account_hook>;

  // Its connections to one node.
  struct Connections {
    UpstreamList idle;     // The most recently used one is last.
    UpstreamList waiting;  // For a stream.
    size_t waiting_count = 0;
    size_t connecting_count = 0;
    size_t open_count = 0;
    TimePoint failure_time = kDistantPast;
  };

  std::optional<std::string> login_command;  // Encoded, and empty for no user. Absent for the router's own user.
  Protocol protocol = Protocol::kResp2;
  std::vector<std::unique_ptr<Connections>> connections;  // By Backend::index.
  size_t reserve_count = 0;        // The connections that it should have to each node, for a burst.
  size_t acquisition_count = 0;    // Since `reserve_count` was set.
  BackendMask refusing_nodes = 0;  // They have rejected its login, the last one at `refusal_time`.
  TimePoint refusal_time = kDistantPast;
};

// The connections of one router thread to the nodes. It opens them in the background, and notices late replies.
class UpstreamPool {
 public:
  // Starts on the current executor.
  UpstreamPool(const RoutingOptions& options, StreamTransport& transport, NodeDirectory& directory, Balancer& balancer,
               RouterCounters& counters);
  ~UpstreamPool();
  UpstreamPool(const UpstreamPool&) = delete;
  UpstreamPool& operator=(const UpstreamPool&) = delete;

  // The clock is read once for each event.
  TimePoint update_time() { return now_ = executor_.get_time(); }
  [[nodiscard]] TimePoint get_time() const { return now_; }

  std::shared_ptr<Account> get_account(const std::string& login_command, Protocol protocol);
  // Its connections carry nothing but AUTH, which changes their user.
  [[nodiscard]] const std::shared_ptr<Account>& get_login_account() const { return login_account_; }

  // The result is valid until `owner` releases or closes it. If no connection is idle, it gets the next one that is
  // released or established.
  Upstream& acquire_upstream(const std::shared_ptr<Account>& account, Backend& node, Upstream::Owner& owner);
  // Opens the connections that a burst of `client_count` clients would need. `interval` is the time since the last
  // call.
  void update_reserves(Duration interval, size_t client_count);
  void fail_upstreams(const Backend& node, Failure failure);
  // Closes the idle connections of `account` that logged in before `time`.
  static void close_logins_before(Account& account, TimePoint time) {
    close_idle_upstreams(account, &Upstream::login_time_, time);
  }

 private:
  friend class Upstream;
  using UpstreamList = IntrusiveList<Upstream, &Upstream::state_hook>;

  // Restarts the wait for the reply to the first attempt.
  void start_waiting(Upstream& upstream);
  void return_upstream(Upstream& upstream);
  // Gives its stream to the next waiter of the same account and node, or makes it idle.
  void reuse_upstream(Upstream& upstream);
  // A waiter that can get a stream only if one of `connections` is closed, and has waited longer than theirs. Or null.
  [[nodiscard]] Upstream* find_starved_upstream(const Account::Connections& connections);
  // Those whose `field` is before `time`.
  static void close_idle_upstreams(Account& account, TimePoint Upstream::* field, TimePoint time);
  void remove_upstream(Upstream& upstream);

  Upstream& create_upstream(const std::shared_ptr<Account>& account, Backend& node);
  void open_connections(const std::shared_ptr<Account>& account, Backend& node);
  Task<> open_connection(std::shared_ptr<Account> account, std::shared_ptr<Backend> node);
  Task<Result<std::unique_ptr<Stream>>> connect_and_log_in(const Account& account, const Backend& node);

  void schedule_check(TimePoint time);
  void find_late_replies();
  Task<> expire_upstreams();
  void expire_idle_upstream(Upstream& upstream);
  void check_unwatched_upstream(Upstream& upstream);

  const RoutingOptions& options_;
  Executor& executor_ = Executor::get_current();
  StreamTransport& transport_;
  NodeDirectory& directory_;
  Balancer& balancer_;
  RouterCounters& counters_;
  TimePoint now_ = executor_.get_time();
  std::map<std::pair<std::string, Protocol>, std::weak_ptr<Account>> accounts_;
  std::shared_ptr<Account> login_account_ = std::make_shared<Account>();
  size_t stream_count_ = 0;  // Includes those that are connecting.

  // Each open upstream is in one of these three.
  UpstreamList idle_;                                         // The least recently used one is first.
  UpstreamList watched_;                                      // The first attempt can become late.
  UpstreamList unwatched_;                                    // It is late already, or cannot be.
  IntrusiveList<Upstream, &Upstream::waiting_hook> waiting_;  // For a stream, of all accounts. The oldest is first.
  std::list<Upstream> upstreams_;
  std::list<Upstream> closed_upstreams_;  // Their methods may still be running.
  TimerId check_timer_{kNoDeadline};
  std::optional<TimerId> cleanup_timer_;
  TaskGroup tasks_;
};

}  // namespace fstore::router
