#include "cache/peer/peer_pool.h"

namespace fstore {

PeerPool::PeerPool(PeerEnvironment environment, const PlacementHolder& placement, Executor& executor, ChannelKind kind)
    : environment_(environment), placement_holder_(placement), executor_(executor), kind_(kind) {}

void PeerPool::start(bool connects_in_advance) {
  executor_.post([this, connects_in_advance] { tasks_.spawn(follow_placement(connects_in_advance)); });
}

Task<> PeerPool::follow_placement(bool connects_in_advance) {
  Signal& changed = placement_holder_.get_change_signal();
  while (true) {
    const uint64_t generation = changed.get_generation();
    const Placement& placement = *placement_.get_placement();
    const auto close_if_absent = [&](const auto& entry) {
      const bool has_left = placement.find_member(entry.first) == nullptr;
      if (has_left) entry.second->close();
      return has_left;
    };
    {
      const MutexLock lock(links_mutex_);
      boost::unordered::erase_if(links_, close_if_absent);
    }
    for (const Member& member : placement.get_members()) {
      if (connects_in_advance && member.id != placement.get_own_id()) get_link(member);
    }
    co_await changed.wait_for_change(generation);
  }
}

const std::shared_ptr<PeerLink>& PeerPool::get_link(const Member& member) {
  if (const auto entry = links_.find(member.id); entry != links_.end()) {
    if (entry->second->get_address() == member.address || member.address.empty()) return entry->second;
    entry->second->close();
  }
  auto link = std::make_shared<PeerLink>(environment_, kind_, member, counters_);
  const MutexLock lock(links_mutex_);
  return links_[member.id] = std::move(link);
}

void PeerPool::add_readers(PackId pack, RangeReaders& readers) {
  for (const Member* member : placement_.get_placement()->list_sources(pack))
    readers.push_back(get_link(*member).get());
}

Result<std::shared_ptr<PeerLink>> PeerPool::find_link(const Member& member) {
  // The caller's placement may be older, and must not replace or revive a link.
  const Member* current = placement_.get_placement()->find_member(member.id);
  if (current == nullptr) return make_error(ErrorCode::kUnavailable, "{} is no longer a member", member.address);
  return get_link(*current);
}

void PeerPool::add_statistics(PeerStatistics& statistics) const {
  statistics.connection_count += counters_.connection_count;
  statistics.request_count += counters_.request_count;
  statistics.read_bytes += counters_.read_bytes;
  statistics.absent_count += counters_.absent_count;
  statistics.error_count += counters_.error_count;
  if (kind_ != ChannelKind::kClientReads) return;
  const MutexLock lock(links_mutex_);
  for (const auto& [id, link] : links_) {
    PeerStatistics::Peer& peer = statistics.peers[id];
    peer.address = link->get_address();
    peer.latency += link->get_latencies();
  }
}

}  // namespace fstore
