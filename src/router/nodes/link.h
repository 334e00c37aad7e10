#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "router/nodes/account.h"
#include "router/nodes/upstream.h"

namespace fstore::router {

class UpstreamPool;

// The client for which a stream executes requests.
struct StreamClient {
  RoutedClientId id;
  Account* account;  // Null selects the rights of a client without a login.
  Protocol protocol;
};

// One connection to one reader thread of a node, which carries the Upstreams of many clients and users. The frames of
// one turn of the loop are sent together.
class Link final : private Stream::Handler {
 public:
  // Starts to connect. `index` tells it from the thread's other links to `node`.
  Link(UpstreamPool& pool, Backend& node, size_t index);

  [[nodiscard]] Backend& get_node() const { return *node_; }
  [[nodiscard]] size_t get_index() const { return index_; }
  [[nodiscard]] bool is_connected() const { return stream_ != nullptr; }
  [[nodiscard]] bool is_draining() const { return is_draining_; }
  // True if a ping is unanswered, and nothing has arrived for kNodeTimeout.
  [[nodiscard]] bool has_timed_out() const { return has_timed_out_; }
  [[nodiscard]] bool is_in_use() const { return upstreams_.size() > idle_upstreams_.size(); }
  // A new request goes to the link with the lowest one.
  [[nodiscard]] size_t get_load() const;
  // When the socket was last emptied.
  [[nodiscard]] TimePoint get_steady_time() const { return steady_time_; }

  Upstream& acquire_upstream(const StreamClient& client, Upstream::Owner& owner);
  void remove_account(Account& account);
  void send_frame(const Frame& frame);
  // Its reader thread may be stalled, so it gets no new requests until it delivers a byte.
  void record_late_reply();
  // Called periodically.
  void check_health();
  // Closes the link if `failure` is kLost, or if it is kTimeout and no owner keeps its upstream.
  void fail(Failure failure);

 private:
  friend class Upstream;

  struct Handle {
    Account* account;
    bool is_verified = false;
  };

  Task<> connect();
  Task<Result<std::unique_ptr<Stream>>> open_stream();
  void receive_bytes(std::string_view bytes) override;
  void handle_end_of_stream(const Error* failure) override;
  void receive_frame(const Frame& frame);
  // A copy, since the owner of one can close others.
  [[nodiscard]] std::vector<Upstream*> list_upstreams() const;
  void send_ping();
  [[nodiscard]] uint64_t get_output_offset() const { return flushed_bytes_ + output_.size(); }

  LoginHandle find_or_add_handle(Account& account);
  // Returns the handle's account, or null if it has been removed before.
  Account* remove_handle(LoginHandle handle);
  // The next request of the handle's account logs in again.
  void log_out(LoginHandle handle);
  void receive_logout(LoginHandle handle, LogoutReason reason);
  void log_in_next_account();

  void return_upstream(Upstream& upstream);
  void remove_upstream(Upstream& upstream);

  UpstreamPool& pool_;
  const std::shared_ptr<Backend> node_;
  const size_t index_;
  const size_t max_window_bytes_;
  std::unique_ptr<Stream> stream_;
  FrameReader reader_;
  std::string output_;
  uint64_t flushed_bytes_ = 0;
  Timer flush_timer_;
  TimePoint receive_time_;
  TimePoint steady_time_ = kDistantPast;
  std::optional<TimePoint> ping_time_;  // Nothing has arrived since.
  bool is_late_ = false;
  bool has_timed_out_ = false;
  bool is_saturated_ = false;  // As the node has reported.
  bool is_draining_ = false;
  bool is_closed_ = false;

  boost::unordered_flat_map<StreamId, std::unique_ptr<Upstream>> upstreams_;
  std::deque<Upstream*> idle_upstreams_;  // The most recently used one is last.
  StreamId next_stream_id_ = 0;

  boost::unordered_flat_map<const Account*, LoginHandle> account_handles_;
  boost::unordered_flat_map<LoginHandle, Handle> handles_;
  LoginHandle next_handle_ = kAnonymousHandle + 1;
  size_t unverified_count_ = 0;
  uint64_t next_account_id_ = 0;  // For log_in_next_account().
  TaskGroup tasks_;
};

}  // namespace fstore::router
