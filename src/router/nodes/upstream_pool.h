#pragma once

#include "router/nodes/link.h"

namespace fstore::router {

// The links of one router thread to the nodes, and the accounts that they use.
class UpstreamPool {
 public:
  // To each node, so that a stalled reader thread or a lost connection leaves another.
  static constexpr size_t kMinLinkCount = 2;

  // Applies a node's CLIENT KILL, unless the client has another user by now.
  using KillHandler = std::function<void(RoutedClientId id, std::string_view user)>;

  // Starts on the current executor.
  UpstreamPool(const RoutingOptions& options, StreamTransport& transport, NodeDirectory& directory, Balancer& balancer,
               RouterCounters& counters, KillHandler kill_client);

  // The clock is read once for each event.
  TimePoint update_time() { return now_ = executor_.get_time(); }
  [[nodiscard]] TimePoint get_time() const { return now_; }

  // A request waits for up to this long to be sent, and so does its reply to be received. No node is to blame for that.
  void set_turn_duration(Duration duration) { turn_duration_ = duration; }
  // `report` describes the router, for `fstore status`.
  void send_report(std::string_view report);

  // A node has just accepted this login.
  std::shared_ptr<Account> get_account(const std::string& user, const std::string& password);
  // True if Account::is_rejected has been set since the last call.
  bool take_rejection() { return std::exchange(has_rejection_, false); }

  // The result is valid until `owner` releases or closes it.
  Upstream& acquire_upstream(const StreamClient& client, Backend& node, Upstream::Owner& owner);
  void fail_upstreams(const Backend& node, Failure failure);

 private:
  friend class Link;
  friend class Upstream;
  using Links = std::vector<std::unique_ptr<Link>>;

  Links& get_links(const Backend& node);
  // The one with the lowest load among those that accept requests, or null.
  Link* find_link(const Backend& node);
  Link& add_link(Backend& node);
  void remove_link(Link& link);
  // Its methods may still be running.
  void destroy_later(std::shared_ptr<void> object);
  void record_rejection(Account& account, const Backend& node);

  Task<> run_periodic_work();
  void check_links(Backend& node);
  void expire_accounts();

  const RoutingOptions& options_;
  Executor& executor_ = Executor::get_current();
  StreamTransport& transport_;
  NodeDirectory& directory_;
  Balancer& balancer_;
  RouterCounters& counters_;
  KillHandler kill_client_;
  TimePoint now_ = executor_.get_time();
  Duration turn_duration_{};
  AccountsById accounts_;
  boost::unordered_flat_map<std::pair<std::string, std::string>, uint64_t> account_ids_;  // By user and password.
  uint64_t next_account_id_ = 0;
  bool has_rejection_ = false;

  std::deque<Links> links_;  // By Backend::index.
  std::vector<std::shared_ptr<void>> closed_objects_;
  Timer cleanup_timer_;
  TaskGroup tasks_;
};

}  // namespace fstore::router
