#include "server/connection/connection_group.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "server/connection/socket_channel.h"

namespace fstore {
namespace {

constexpr Duration kStallTimeout = 5s;

struct MemoryHolder {
  Connection* connection;
  MemoryUsage usage;
  bool is_stalled;
};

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

void ConnectionGroup::reclaim_memory() {
  loop_.post([this] { relieve_memory_pressure(); });
}

void ConnectionGroup::relieve_memory_pressure() {
  const MemoryPool& pool = *worker_.reads.memory;
  const bool is_queue_exceeded = pool.get_queue().is_exceeded();
  if (!is_queue_exceeded && !pool.is_under_pressure()) return;
  const TimePoint now = loop_.get_time();
  std::vector<MemoryHolder> holders;
  for (const auto& [key, connection] : connections_) {
    const MemoryUsage usage = connection->is_closed() ? MemoryUsage() : connection->get_session().get_memory_usage();
    const bool holds_scarce_memory =
        (is_queue_exceeded && usage.queue_bytes > 0) || (pool.is_under_pressure() && usage.pool_bytes > 0);
    if (!holds_scarce_memory) continue;
    connection->get_session().shorten_wait();
    holders.push_back({connection.get(), usage, connection->measure_stall(now) >= kStallTimeout});
  }
  size_t pool_bytes = pool.get_used_bytes();  // A closed connection releases its memory only after this call.
  const auto evict_holder = [&](const MemoryHolder& holder) {
    spdlog::warn("closing a client connection that holds {} bytes, because --client-buffer-limit is reached",
                 holder.usage.pool_bytes + holder.usage.queue_bytes);
    worker_.counters.evicted_clients.increment();
    holder.connection->close();
    pool_bytes -= std::min(pool_bytes, holder.usage.pool_bytes);
  };
  // One at a time, since its memory may be enough for the requests that wait.
  const auto get_stalled_queue_bytes = [](const MemoryHolder& holder) {
    return holder.is_stalled ? holder.usage.queue_bytes : 0;
  };
  if (const auto largest = std::ranges::max_element(holders, {}, get_stalled_queue_bytes);
      is_queue_exceeded && largest != holders.end() && get_stalled_queue_bytes(*largest) > 0) {
    evict_holder(*largest);
    holders.erase(largest);
  }
  if (pool_bytes <= pool.get_pressure_bytes()) return;
  const bool is_pool_exceeded = pool_bytes > pool.get_limit_bytes();
  std::ranges::sort(holders, std::greater(), [](const MemoryHolder& holder) { return holder.usage.pool_bytes; });
  for (const MemoryHolder& holder : holders) {
    if (pool_bytes <= pool.get_pressure_bytes() || holder.usage.pool_bytes == 0) return;
    if (holder.is_stalled || is_pool_exceeded) evict_holder(holder);
  }
}

void ConnectionGroup::release_connection(Connection& connection, Socket socket, bool is_subscriber) {
  loop_.post([this, key = &connection] {
    key->get_session().detach_writes();
    connections_.erase(key);
    --connection_count_;
  });
  if (!is_subscriber) return;
  NodeApi& node = worker_.context.node;
  const ChannelKind kind = connection.get_session().get_channel_kind();
  auto& loop = kind == ChannelKind::kLog           ? control_loop_
               : kind == ChannelKind::kClientReads ? loop_
                                                   : dynamic_cast<EventLoop&>(node.get_warm_executor());
  loop.post([&node, &loop, kind, socket = std::move(socket), login = connection.get_login()]() mutable {
    auto channel =
        std::make_unique<SocketChannel>(loop, std::move(socket), SocketChannel::kMaxSubscriberMessageBytes, login);
    kind == ChannelKind::kLog ? node.accept_subscriber(std::move(channel)) : node.accept_peer(std::move(channel), kind);
  });
}

}  // namespace fstore
