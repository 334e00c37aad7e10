#include "server/connection/connection_group.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <boost/container/static_vector.hpp>

#include "server/connection/socket_channel.h"

namespace fstore {
namespace {

constexpr Duration kStallTimeout = 5s;
// Between two polls.
constexpr size_t kMaxAdoptedCount = 8;

struct MemoryHolder {
  SessionOwner* connection;
  MemoryUsage usage;
  bool is_stalled;
};

}  // namespace

ConnectionGroup::ConnectionGroup(SessionContext& context, EventLoop& loop, EventLoop& control_loop,
                                 std::atomic<size_t>& connection_count, std::vector<ConnectionGroup*>& groups)
    : loop_(loop),
      control_loop_(control_loop),
      connection_count_(connection_count),
      groups_(groups),
      worker_(context, loop),
      round_(loop, worker_) {
  groups.push_back(this);
  loop_.observe_polls([this](TimePoint now) {
    worker_.start_round();
    migration_budget_.advance_time(now);
  });
}

void ConnectionGroup::drain_connections() {
  loop_.post([this] {
    is_draining_ = true;
    for (const auto& [key, connection] : connections_) connection->drain();
    for (auto& link : links_) link->get_session().drain();
  });
}

void ConnectionGroup::shed_load(double share, bool is_saturated, ConnectionGroup& target) {
  loop_.post([this, share, is_saturated, &target] {
    migration_budget_.set_share(share, is_saturated);
    migration_target_ = &target;
  });
}

bool ConnectionGroup::steal_connections(ConnectionGroup& victim) {
  std::array<int, kMaxAdoptedCount> buffer{};
  const std::span<const int> descriptors = victim.loop_.find_ready_descriptors(buffer);
  // The victim may have stalled with the lock.
  if (!victim.mutex_.try_lock()) return false;
  MutexLock lock(victim.mutex_, std::adopt_lock);
  boost::container::static_vector<Handover, kMaxAdoptedCount> stolen;
  for (const int descriptor : descriptors) {
    if (std::optional<Handover> handover = victim.try_take_connection(descriptor))
      stolen.push_back(std::move(*handover));
  }
  for (; stolen.size() < kMaxAdoptedCount && !victim.handovers_.empty(); victim.handovers_.pop_front()) {
    stolen.push_back(std::move(victim.handovers_.front()));
  }
  lock.unlock();
  for (Handover& handover : stolen) {
    if (handover.previous != nullptr) worker_.counters.stolen_connections.increment();
    adopt_connection(std::move(handover));
  }
  return !stolen.empty();
}

void ConnectionGroup::queue_handover(Handover handover) {
  MutexLock lock(mutex_);
  handovers_.push_back(std::move(handover));
  if (handovers_.size() > 1) return;
  lock.unlock();
  loop_.post([this] { adopt_queued_connections(); });
}

// A few for each poll, so that a flood of new connections does not delay the established ones.
void ConnectionGroup::adopt_queued_connections() {
  for (size_t count = 0; count < kMaxAdoptedCount; ++count) {
    MutexLock lock(mutex_);
    if (handovers_.empty()) return;
    Handover handover = std::move(handovers_.front());
    handovers_.pop_front();
    lock.unlock();
    adopt_connection(std::move(handover));
  }
  loop_.post([this] { adopt_queued_connections(); });
}

void ConnectionGroup::adopt_connection(Handover handover) {
  const int descriptor = handover.socket.get_descriptor();
  ConnectionGroup* previous_group = handover.previous_group;
  if (previous_group != nullptr) previous_group->loop_.remove_descriptor(descriptor);
  auto owned_connection =
      std::make_unique<Connection>(environment_, std::move(handover.socket), handover.previous, handover.is_reserved);
  Connection& connection = *owned_connection;
  connections_.emplace(&connection, std::move(owned_connection));
  {
    const MutexLock lock(mutex_);
    open_connections_.emplace(descriptor, &connection);
  }
  if (is_draining_) connection.drain();
  if (previous_group == nullptr) return;
  worker_.counters.moved_connections.increment();
  previous_group->loop_.post([previous_group, key = handover.previous] { previous_group->connections_.erase(key); });
}

std::optional<ConnectionGroup::Handover> ConnectionGroup::try_take_connection(int descriptor) {
  const auto entry = open_connections_.find(descriptor);
  if (entry == open_connections_.end()) return std::nullopt;
  Connection* connection = entry->second;
  std::optional<Socket> socket = connection->try_take_socket();
  if (!socket) return std::nullopt;
  open_connections_.erase(entry);
  return Handover{std::move(*socket), connection, this};
}

void ConnectionGroup::handle_parked_connection(int descriptor, MigrationBudget::Work work) {
  if (!migration_budget_.try_charge_connection(work)) return;
  MutexLock lock(mutex_);
  std::optional<Handover> handover = try_take_connection(descriptor);
  lock.unlock();
  if (!handover) return;
  loop_.unwatch(descriptor);
  migration_target_->queue_handover(std::move(*handover));
}

void ConnectionGroup::reclaim_memory() {
  loop_.post([this] { relieve_memory_pressure(); });
}

std::vector<SessionOwner*> ConnectionGroup::list_owners() {
  std::vector<SessionOwner*> owners;
  for (const auto& [key, connection] : connections_) {
    if (connection->is_active()) owners.push_back(connection.get());
  }
  for (auto& link : links_) link->get_session().list_owners(owners);
  return owners;
}

void ConnectionGroup::relieve_memory_pressure() {
  const MemoryPool& pool = *worker_.reads.memory;
  const bool is_queue_exceeded = pool.get_queue().is_exceeded();
  const bool are_writes_waiting =
      worker_.context.node.get_client_memory().get_condition_pool()->get_queue().has_waiters();
  if (!is_queue_exceeded && !are_writes_waiting && !pool.is_under_pressure()) return;
  const TimePoint now = loop_.get_time();
  std::vector<MemoryHolder> holders;
  for (SessionOwner* connection : list_owners()) {
    MemoryUsage usage = connection->get_memory_usage();
    // Of the queues, only those count in which others may wait. Old values also take the output share of both.
    if (!is_queue_exceeded) usage.queue_bytes = 0;
    if (is_queue_exceeded || are_writes_waiting)
      usage.queue_bytes += connection->get_session().get_old_value_usage().queue_bytes;
    const bool holds_scarce_memory = usage.queue_bytes > 0 || (pool.is_under_pressure() && usage.pool_bytes > 0);
    if (!holds_scarce_memory) continue;
    connection->get_session().shorten_wait();
    connection->get_session().release_backlog_memory(now);
    holders.push_back({connection, usage, connection->measure_stall(now) >= kStallTimeout});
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
      largest != holders.end() && get_stalled_queue_bytes(*largest) > 0) {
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

void ConnectionGroup::add_link(Socket socket, const LinkRequest& request) {
  const auto entry = links_.emplace(links_.end());
  entry->emplace(loop_, worker_, std::move(socket), request, [this, entry] {
    loop_.post([this, entry] {
      (*entry)->get_session().detach_writes();
      links_.erase(entry);
      --connection_count_;
    });
  });
  if (is_draining_) (*entry)->get_session().drain();
}

void ConnectionGroup::release_connection(Connection& connection, Socket socket, SessionState state) {
  {
    const MutexLock lock(mutex_);
    open_connections_.erase(socket.get_descriptor());
  }
  loop_.post([this, key = &connection] {
    key->get_session().detach_writes();
    connections_.erase(key);
    --connection_count_;
  });
  if (state == SessionState::kClosed) return;
  if (state == SessionState::kLinking) {
    const LinkRequest& request = connection.get_session().get_link_request();
    ConnectionGroup& group = *groups_[request.reader_index % groups_.size()];
    ++connection_count_;
    return group.loop_.post(
        [&group, socket = std::move(socket), request]() mutable { group.add_link(std::move(socket), request); });
  }
  NodeApi& node = worker_.context.node;
  const ChannelKind kind = connection.get_session().get_channel_kind();
  // A peer's connection never moves, and one busy loop may have accepted all of them.
  auto& loop = kind == ChannelKind::kLog           ? control_loop_
               : kind == ChannelKind::kClientReads ? groups_[next_peer_group_index_++ % groups_.size()]->loop_
                                                   : dynamic_cast<EventLoop&>(node.get_warm_executor());
  loop.post([&node, &loop, kind, socket = std::move(socket), login = connection.get_login()]() mutable {
    auto channel =
        std::make_unique<SocketChannel>(loop, std::move(socket), SocketChannel::kMaxSubscriberMessageBytes, login);
    kind == ChannelKind::kLog ? node.accept_subscriber(std::move(channel)) : node.accept_peer(std::move(channel), kind);
  });
}

}  // namespace fstore
