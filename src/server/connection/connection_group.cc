#include "server/connection/connection_group.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "server/connection/socket_channel.h"

namespace fstore {
namespace {

constexpr Duration kStallTimeout = 5s;

}  // namespace

ConnectionGroup::ConnectionGroup(SessionContext& context, EventLoop& loop, EventLoop& control_loop)
    : loop_(loop), control_loop_(control_loop), worker_(context, loop), round_(loop, worker_) {
  loop_.observe_polls([this](const PollTimes& times) { worker_.turn_quota.record_poll(times); });
}

void ConnectionGroup::add_connection(Socket socket) {
  ++connection_count_;
  loop_.post([this, socket = std::move(socket)]() mutable {
    Owner& owner = *this;
    auto connection = std::make_unique<Connection>(loop_, worker_, owner, round_, load_meter_, std::move(socket));
    const Connection* key = connection.get();
    connections_.emplace(key, std::move(connection));
  });
}

void ConnectionGroup::drain_connections() {
  loop_.post([this] {
    for (const auto& [key, connection] : connections_) connection->drain();
  });
}

void ConnectionGroup::evict_connections() {
  loop_.post([this] { evict_largest_holders(); });
}

void ConnectionGroup::evict_largest_holders() {
  const BufferBudget& budget = worker_.context.budget;
  std::vector<Connection*> holders;
  for (const auto& [key, connection] : connections_) {
    if (connection->get_buffered_bytes() > 0) holders.push_back(connection.get());
  }
  std::ranges::sort(holders, std::greater(), &Connection::get_buffered_bytes);
  // Other loops evict at the same time. Sparing holders below the mean leaves the eviction to the loop with the
  // largest.
  const size_t mean_bytes = budget.get_mean_holder_bytes();
  const TimePoint now = loop_.get_time();
  size_t released_bytes = 0;  // A closed connection frees its buffers only after this call.
  for (Connection* connection : holders) {
    const size_t byte_count = connection->get_buffered_bytes();
    if (!budget.is_under_pressure(released_bytes) || byte_count < mean_bytes) return;
    if (connection->measure_stall(now) < kStallTimeout && !budget.is_exceeded(released_bytes)) continue;
    spdlog::warn("closing a client connection that buffers {} bytes; all clients buffer {} bytes", byte_count,
                 budget.get_used_bytes());
    worker_.counters.evicted_clients.increment();
    connection->close();
    released_bytes += byte_count;
  }
}

void ConnectionGroup::release_connection(Connection& connection, Socket socket, bool is_subscriber) {
  loop_.post([this, key = &connection] {
    connections_.erase(key);
    --connection_count_;
  });
  if (!is_subscriber) return;
  control_loop_.post([this, socket = std::move(socket), login = connection.get_login()]() mutable {
    worker_.context.node.accept_subscriber(std::make_unique<SocketChannel>(
        control_loop_, std::move(socket), SocketChannel::kMaxSubscriberMessageBytes, login));
  });
}

}  // namespace fstore
