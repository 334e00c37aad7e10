#pragma once

#include "router/session/client_session.h"

namespace fstore::router {

// One thread of `fstore router`: its clients, its connections to the nodes and its own view of them. It starts no
// thread and opens no socket. It is constructed while its executor is current, and used only there.
class Router final : private ClientSession::Owner {
 public:
  Router(RouterOptions options, ProcessState& process, StreamTransport& transport);

  // The caller has counted it in ProcessState::client_count.
  void add_client(std::unique_ptr<Stream> stream);
  // Each session, present or added later, answers the requests that it has received and closes.
  void drain_clients();
  // Every request gets an error from now on, except the writes that a node may have received.
  void stop_forwarding();
  // For how long the thread has worked between its last two polls.
  void set_turn_duration(Duration duration) { context_.upstreams.set_turn_duration(duration); }

  [[nodiscard]] const RouterContext& get_context() const { return context_; }

 private:
  void schedule_session(ClientSession& session) override;
  void wait_for_node(ClientSession& session) override;
  void remove_session(ClientSession& session) override;

  void kill_client(RoutedClientId id, std::string_view user);
  void schedule_waiting_sessions();
  Task<> advance_scheduled_sessions();
  Task<> retry_waiting_sessions();
  Task<> run_periodic_work();
  Task<> send_reports();

  RouterContext context_;
  IntrusiveList<ClientSession, &ClientSession::scheduled_hook> scheduled_sessions_;
  IntrusiveList<ClientSession, &ClientSession::waiting_hook> waiting_sessions_;
  std::list<ClientSession> sessions_;
  boost::unordered_flat_map<RoutedClientId, ClientSession*> sessions_by_id_;
  std::list<ClientSession> closed_sessions_;
  bool is_draining_ = false;
  Signal work_added_;
  Signal waiter_added_;
  TaskGroup tasks_;
};

}  // namespace fstore::router
