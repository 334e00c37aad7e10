// A production Router in virtual time, between a scripted client and scripted nodes.
#pragma once

#include <gmock/gmock.h>

#include <deque>
#include <functional>

#include "router/session/router.h"
#include "support/scheduler.h"

namespace fstore::router {

// The test's end of a connection.
class Peer : public std::enable_shared_from_this<Peer> {
 public:
  explicit Peer(Executor& executor) : executor_(executor) {}

  // Returns the router's end.
  std::unique_ptr<Stream> open_stream();
  void send_bytes(std::string_view bytes);
  // The router notices it after the bytes.
  void close_output();
  // While it is false, the router's bytes stay unsent.
  void set_reading(bool is_reading);

  [[nodiscard]] bool is_open() const { return is_open_; }
  // Those that the router has not received.
  [[nodiscard]] size_t get_unsent_bytes() const { return output_.size() - output_offset_; }

  std::string input;
  std::function<void()> on_input = [] {};

 private:
  class RouterStream;
  void schedule_delivery();
  void deliver_bytes();

  Executor& executor_;
  Stream::Handler* handler_ = nullptr;
  std::string output_;
  size_t output_offset_ = 0;
  std::string blocked_input_;
  bool is_open_ = true;
  bool is_reading_ = true;
  bool is_router_receiving_ = true;
  bool is_end_pending_ = false;
};

// It answers TOPOLOGY, PING, AUTH, LINK and CLIENT TERM itself.
struct FakeNode {
  struct Link;
  // A socket, or a stream of a link.
  struct Connection {
    std::shared_ptr<Peer> peer;
    std::string user;
    std::string write_term;
    std::string unparsed_input;
    bool is_stream = false;
    std::shared_ptr<Link> link;  // Of a socket that has sent LINK.
    bool is_dropped = false;
  };

  std::string address;
  NodeReport report;  // Its members are only the followers.
  std::string primary_address;
  std::vector<NodeId> cache_only_ids;
  bool is_listening = true;
  bool is_paused = false;
  Duration report_delay{};
  Duration window_delay{};
  std::deque<Connection> connections;
  size_t login_count = 0;
  bool rejects_logins = false;
  bool is_saturated = false;
};

// Any other command that a node has received.
struct Forwarded {
  FakeNode* node = nullptr;
  FakeNode::Connection* connection = nullptr;
  std::string text;  // The arguments, separated by spaces.
};

// The reply to ROW.GET.
std::string make_row_reply(Position position, std::string_view value = "v", uint64_t checkpoint_id = 1);

// Node 0 is the primary of term 1, and nodes 1 and 2 follow it. All are at position 10.
class RouterTest : public testing::Test, private StreamTransport {
 protected:
  RouterTest();

  // With `options_`, in which all nodes are seeds unless the test has named others.
  void start_router();
  std::shared_ptr<Peer> connect_client();
  FakeNode& add_follower();
  void set_primary(size_t index, Term term);
  void kill_node(FakeNode& node);
  void set_position(Position position);
  // The router's open links deliver no further request.
  void drop_links();
  // The nodes revoke the handles of `user`.
  void change_password(const std::string& user, const std::string& password);
  // The sockets of the open links to `node`.
  static std::vector<Peer*> list_links(const FakeNode& node);
  static void set_saturated(FakeNode& node, bool is_saturated);
  void resume_node(FakeNode& node);

  // These two run the router until it is idle, without advancing the time. `commands` are inline, one per line.
  void send_commands(std::string_view commands, Peer* client = nullptr);
  void send_reply(const Forwarded& request, std::string_view reply);
  void run_for(Duration duration) { scheduler_.run_for(duration); }

  // These return what has arrived since their last call. The second one requires exactly one request.
  std::vector<Forwarded> take_requests() { return std::exchange(requests_, {}); }
  Forwarded take_request();
  std::vector<std::string> take_request_texts();
  std::string take_replies() { return std::exchange(client_->input, {}); }

  // Makes the client's first read, which needs the barrier.
  void read_first_row();
  // Pipelines `command` twice. The node refuses the first, which the router repeats on another. Returns the two
  // attempts that are then outstanding.
  std::vector<Forwarded> spread_reads(std::string_view command);
  [[nodiscard]] const RouterContext& get_context() const { return router_->get_context(); }

  Scheduler scheduler_;
  VirtualExecutor& executor_ = scheduler_.create_executor();
  Executor::Scope scope_{executor_};
  std::deque<FakeNode> nodes_;
  std::map<std::string, std::string> passwords_;  // By user.
  std::function<void(const Forwarded&)> on_request_ = [this](const Forwarded& request) {
    requests_.push_back(request);
  };
  RouterOptions options_;
  ProcessState process_;
  std::optional<Router> router_;
  size_t thread_count_ = 1;  // New clients go to the threads in turn.
  std::deque<Router> further_threads_;
  std::shared_ptr<Peer> client_;

 private:
  Task<Result<std::unique_ptr<Stream>>> connect(std::string address, TimePoint deadline) override;
  void execute_commands(FakeNode& node, FakeNode::Connection& connection);
  void receive_frame(FakeNode& node, FakeNode::Link& link, const Frame& frame);

  std::vector<Forwarded> requests_;
};

}  // namespace fstore::router
