#include "router/session/router.h"

#include <spdlog/spdlog.h>

#include "router/session/router_info.h"

namespace fstore::router {
namespace {

constexpr Duration kPeriod = OverloadControl::kPeriod;
constexpr Duration kReportInterval = 1s;
constexpr Duration kWaitingPeriod = 10ms;
// Lets a router with few reads hedge them all.
constexpr double kRetryTokensPerSecond = 20;

}  // namespace

Router::Router(RouterOptions options, ProcessState& process, StreamTransport& transport)
    : context_(
          std::move(options), process, transport, [this] { schedule_waiting_sessions(); },
          [this](RoutedClientId id, std::string_view user) { kill_client(id, user); }) {
  tasks_.spawn(advance_scheduled_sessions());
  tasks_.spawn(retry_waiting_sessions());
  tasks_.spawn(run_periodic_work());
  if (context_.options.routing.is_first_thread) tasks_.spawn(send_reports());
}

void Router::add_client(std::unique_ptr<Stream> stream) {
  ClientSession& session =
      sessions_.emplace_back(context_, static_cast<ClientSession::Owner&>(*this), std::move(stream));
  session.entry = std::prev(sessions_.end());
  sessions_by_id_.emplace(session.routed_id, &session);
  if (is_draining_) session.close_input();
}

void Router::drain_clients() {
  is_draining_ = true;
  context_.upstreams.update_time();
  for (auto entry = sessions_.begin(); entry != sessions_.end();) (entry++)->close_input();
}

void Router::stop_forwarding() {
  context_.is_stopping = true;
  for (ClientSession& session : sessions_) schedule_session(session);
}

void Router::schedule_session(ClientSession& session) {
  if (scheduled_sessions_.empty()) work_added_.notify_all();
  if (!session.scheduled_hook.is_linked()) scheduled_sessions_.push_back(session);
}

void Router::wait_for_node(ClientSession& session) {
  if (waiting_sessions_.empty()) waiter_added_.notify_all();
  if (!session.waiting_hook.is_linked()) waiting_sessions_.push_back(session);
}

void Router::remove_session(ClientSession& session) {
  --context_.process.client_count;
  sessions_by_id_.erase(session.routed_id);
  closed_sessions_.splice(closed_sessions_.end(), sessions_, session.entry);
  work_added_.notify_all();
}

void Router::kill_client(RoutedClientId id, std::string_view user) {
  const auto entry = sessions_by_id_.find(id);
  if (entry == sessions_by_id_.end()) return;
  ClientSession& session = *entry->second;
  if (!session.account || session.account->user == user) session.close();
}

void Router::schedule_waiting_sessions() {
  waiting_sessions_.clear_and_dispose([this](ClientSession* session) { schedule_session(*session); });
}

Task<> Router::advance_scheduled_sessions() {
  while (true) {
    co_await (scheduled_sessions_.empty() ? work_added_.wait() : yield_to_executor());
    // A session that is scheduled again waits for the next round, so that sockets are polled in between.
    auto sessions = std::move(scheduled_sessions_);
    while (!sessions.empty()) {
      ClientSession& session = sessions.front();
      sessions.pop_front();
      context_.upstreams.update_time();
      session.advance();
    }
    closed_sessions_.clear();
  }
}

Task<> Router::retry_waiting_sessions() {
  while (true) {
    while (waiting_sessions_.empty()) co_await waiter_added_.wait();
    context_.directory.request_reports();
    co_await sleep_for(kWaitingPeriod);
    schedule_waiting_sessions();
  }
}

Task<> Router::send_reports() {
  for (RouterSample previous{context_.executor.get_time()};;) {
    co_await sleep_for(kReportInterval);
    context_.upstreams.send_report(format_router_report(context_, previous));
  }
}

Task<> Router::run_periodic_work() {
  while (true) {
    co_await sleep_for(kPeriod);
    context_.retries.budget.add_tokens(kRetryTokensPerSecond * kPeriod / 1s);
    const uint64_t previous_count = context_.counters.evicted_clients.get_value();
    context_.buffers.reclaim_memory(context_.upstreams.update_time());
    if (const uint64_t count = context_.counters.evicted_clients.get_value() - previous_count; count > 0) {
      spdlog::warn("closed {} client connections, because --client-buffer-limit is reached", count);
    }
    context_.overload.finish_period(context_.balancer.is_fleet_full(context_.get_time()),
                                    context_.directory.get_backends());
    if (context_.upstreams.take_rejection()) {
      for (ClientSession& session : sessions_) session.end_rejected_login();
    }
    context_.counters.buffer_bytes = context_.buffers.get_byte_count();
  }
}

}  // namespace fstore::router
