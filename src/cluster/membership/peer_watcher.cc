#include "cluster/membership/peer_watcher.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/base/backoff.h"

namespace fstore {
namespace {

constexpr int kSilentIntervalCount = 3;
// A node that serves no reads gets about this many idle updates per kHoldingsInterval, so that the messages of a large
// zone grow linearly.
constexpr int kMaxIdleUpdateCount = 16;
// A starting node waits this long for its peers before it fills its disk without them.
constexpr Duration kContactTimeout = 1s;
// The only copies of a peer that has been unreadable for this long are replaced. A lost connection recovers sooner.
constexpr Duration kReplacementDelay = 3s;
constexpr Duration kSlownessHoldTime = 5s;

}  // namespace

bool PeerWatcher::Peer::is_slow() const { return get_current_time() - late_time < kSlownessHoldTime; }

void PeerWatcher::update_members(DiskState own_state) {
  own_state_ = own_state;
  const std::shared_ptr<const Placement> previous = std::exchange(placement_, placement_holder_.get_placement());
  std::erase_if(peers_, [&](const auto& entry) {
    if (placement_->find_member(entry.first) != nullptr && entry.first != placement_->get_own_id()) return false;
    release_holder_slot(peers_.at(entry.first));
    return true;
  });
  std::vector<const Member*> moved_members;
  for (const Member& member : placement_->get_members()) {
    if (member.id == placement_->get_own_id()) continue;
    if (peers_[member.id].address != member.address && !member.address.empty()) moved_members.push_back(&member);
  }
  for (const Member* member : moved_members) {
    Peer& peer = peers_.at(member->id);
    peer.address = member->address;
    peer.subscription.cancel_all();
    peer.subscription.spawn(maintain_subscription(peer, *member));
  }
  publish_states(!previous->has_same_ownership(*placement_));
}

Task<> PeerWatcher::maintain_subscription(Peer& peer, Member member) {
  PeerConnector connector = client_.create_connector(member.address);
  for (Backoff backoff;; co_await backoff.sleep()) {
    const Status status = co_await receive_updates(peer, member.id, connector);
    peer.channel.reset();
    peer.is_filling = false;
    // Such a peer is only probed.
    const bool is_assumed = has_error_code(status, ErrorCode::kUnsupported);
    if (is_assumed) {
      peer.state = DiskState::kAccepting;
      release_holder_slot(peer);
    } else if (peer.is_reachable) {
      spdlog::debug("lost the holdings of the peer at {}: {}", member.address, status.error().message);
      backoff.reset();
    }
    record_contact(peer, is_assumed);
    if (is_assumed) co_await sleep_for(kSilentIntervalCount * kHoldingsInterval);
  }
}

Task<Status> PeerWatcher::receive_updates(Peer& peer, MemberId id, PeerConnector& connector) {
  Result<std::unique_ptr<Channel>> channel = co_await connector.open_channel();
  FSTORE_CO_RETURN_IF_ERROR(channel);
  const auto lacks_holder_slot = [&] { return peer.holder_slot == 0 && used_slots_.all(); };
  if (lacks_holder_slot()) {
    co_return make_error(ErrorCode::kUnsupported, "the zone has too many members");
  }
  peer.channel = std::move(*channel);
  peer.channel->send_message(share_bytes(std::string{static_cast<char>(PeerMessageType::kHoldingsSubscription)}));
  Duration interval = kHoldingsInterval;
  for (bool is_first = true;; is_first = false) {
    if (get_update_interval() > interval) {
      interval = get_update_interval();
      peer.channel->send_message(encode_message(UpdateInterval{static_cast<uint32_t>(to_milliseconds(interval))}));
    }
    const Result<HoldingsUpdate> update =
        co_await receive_holdings_update(*peer.channel, kSilentIntervalCount * interval);
    FSTORE_CO_RETURN_IF_ERROR(update);
    if (update->member_id != id || lacks_holder_slot()) {
      co_return make_error(ErrorCode::kUnavailable, "cannot follow member {:016x}", update->member_id);
    }
    if (peer.holder_slot == 0) peer.holder_slot = allocate_holder_slot();
    peer.finished_pack = update->finished_pack;
    peer.is_filling = update->is_filling;
    // Before the packs, because the state of a peer without any changes no sum.
    if (std::exchange(peer.state, update->state) != update->state || is_first) record_contact(peer, true);
    if (is_first) {
      copies_.replace_holdings(peer.holder_slot, update->added.list_packs());
    } else {
      for (const PackId pack : update->added.list_packs()) copies_.set_holder(pack, peer.holder_slot, true);
    }
    for (const PackId pack : update->removed.list_packs()) copies_.set_holder(pack, peer.holder_slot, false);
  }
}

Duration PeerWatcher::get_update_interval() const {
  return kHoldingsInterval * (serves_reads_ ? 1 : 1 + std::ssize(peers_) / kMaxIdleUpdateCount);
}

void PeerWatcher::record_contact(Peer& peer, bool is_reachable) {
  if (std::exchange(peer.is_reachable, is_reachable) != is_reachable) peer.transition_time = get_current_time();
  peer.was_contacted = true;
  publish_states();
}

HolderSlot PeerWatcher::allocate_holder_slot() {
  HolderSlot slot = 0;
  while (used_slots_[slot]) ++slot;
  used_slots_.set(slot);
  return slot;
}

void PeerWatcher::release_holder_slot(Peer& peer) {
  if (peer.holder_slot == 0) return;
  copies_.replace_holdings(peer.holder_slot, {});
  used_slots_.reset(std::exchange(peer.holder_slot, 0));
}

// Visits all packs only if a member has changed.
void PeerWatcher::publish_states(bool has_placement_changed) {
  const TimePoint now = get_current_time();
  CopyTracker::Masks masks{.readable = own_state_ < DiskState::kUnreadable ? CopyTracker::kOwnMask : HolderMask()};
  std::map<MemberId, PeerView> views;
  std::vector<MemberId> taking_ids;
  std::vector<MemberId> assumed_ids;
  if (own_state_ == DiskState::kAccepting) taking_ids.push_back(placement_->get_own_id());
  for (auto& [id, peer] : peers_) {
    views[id] = {peer.holder_slot, peer.is_readable()};
    if (peer.is_readable()) peer.readable_time = now;
    const bool is_assumed = peer.is_reachable && peer.holder_slot == 0;
    const HolderSlot slot = is_assumed ? CopyTracker::kAssumedSlot : peer.holder_slot;
    const bool is_retained = peer.state != DiskState::kStopping && now - peer.readable_time < kReplacementDelay;
    if (slot != 0 && peer.is_readable()) masks.readable.set(slot);
    if (slot != 0 && is_retained) masks.retained.set(slot);
    // A disk is unreadable for a moment when its node starts.
    peer.takes_packs = is_retained && !is_assumed && !peer.is_slow() &&
                       (peer.state == DiskState::kAccepting || peer.state == DiskState::kUnreadable);
    if (peer.takes_packs) taking_ids.push_back(id);
    if (is_assumed && placement_->find_member(id)->is_filled) assumed_ids.push_back(id);
  }
  placement_holder_.set_peer_views(std::move(views));
  if (std::exchange(assumed_ids_, assumed_ids) != assumed_ids || (has_placement_changed && !assumed_ids.empty())) {
    for (const PackId pack : copies_.list_packs([](const PackCopies& copies) { return copies.live_bytes > 0; })) {
      copies_.set_holder(pack, CopyTracker::kAssumedSlot, is_assumed_held(pack));
    }
  }
  if (std::exchange(taking_ids_, taking_ids) != taking_ids || masks != copies_.get_masks()) copies_.set_masks(masks);
}

void PeerWatcher::update_assumed_holder(PackId pack, bool is_live) {
  if (!assumed_ids_.empty()) copies_.set_holder(pack, CopyTracker::kAssumedSlot, is_live && is_assumed_held(pack));
}

bool PeerWatcher::is_assumed_held(PackId pack) const {
  return std::ranges::any_of(assumed_ids_,
                             [&](MemberId id) { return placement_->is_owner(*placement_->find_member(id), pack); });
}

bool PeerWatcher::is_settled() const {
  return std::ranges::all_of(peers_, [](const auto& entry) {
    return entry.second.was_contacted || get_current_time() - entry.second.listing_time >= kContactTimeout;
  });
}

bool PeerWatcher::is_any_peer_filling() const {
  return std::ranges::any_of(peers_, [](const auto& entry) { return entry.second.is_filling; });
}

bool PeerWatcher::is_any_peer_accepting() const {
  return std::ranges::any_of(peers_,
                             [](const auto& entry) { return entry.second.takes_packs && entry.second.is_readable(); });
}

size_t PeerWatcher::count_unreachable_peers() const {
  return std::ranges::count_if(peers_, [&](const auto& entry) {
    const auto& [id, peer] = entry;
    return !peer.is_reachable && placement_->find_member(id)->is_connected &&
           get_current_time() - peer.transition_time >= kReplacementDelay;
  });
}

size_t PeerWatcher::count_publishing_peers() const {
  return std::ranges::count_if(peers_, [](const auto& entry) {
    const Peer& peer = entry.second;
    return peer.is_reachable && peer.holder_slot != 0 && get_current_time() - peer.transition_time >= kReplacementDelay;
  });
}

const PeerWatcher::Peer* PeerWatcher::find_peer(const Member& member) const {
  return member.id != placement_->get_own_id() ? &peers_.at(member.id) : nullptr;
}

bool PeerWatcher::is_substitute(PackId pack) const {
  const Member* self = placement_->find_member(placement_->get_own_id());
  return own_state_ == DiskState::kAccepting && self != nullptr &&
         placement_->is_among_first(*self, pack, 1,
                                    [&](const Member& member) { return find_peer(member)->takes_packs; });
}

Placement::Members PeerWatcher::list_expected_holders(PackId pack) const {
  // If several peers are slow, the store is the likely cause, and they are still the best source. But one that is
  // behind all the other slow ones may be the cause itself: they waited for it.
  const auto shares_slowness = [&](const Peer* peer) {
    return peer != nullptr && peer->is_slow() && std::ranges::any_of(peers_, [&](const auto& entry) {
             const Peer& other = entry.second;
             return &other != peer && other.is_slow() && other.finished_pack <= peer->finished_pack;
           });
  };
  Placement::Members holders;
  bool has_substitute = false;
  for (size_t rank = 0; const Member* member : placement_->rank_members(pack)) {
    const bool is_owner = rank++ < placement_->get_copy_count() || member->owns_all_packs;
    const Peer* peer = find_peer(*member);
    // A new peer gets no substitute and receives reads before its first reply, so its copies are awaited too.
    const bool is_followed =
        peer != nullptr && (peer->was_contacted ? peer->is_reachable && peer->holder_slot != 0 : member->is_connected);
    const bool is_accepting = peer != nullptr
                                  ? is_followed && pack > peer->finished_pack && peer->state == DiskState::kAccepting
                                  : own_state_ == DiskState::kAccepting;
    const bool takes_packs = peer != nullptr ? peer->takes_packs : is_accepting;
    if (is_accepting && (is_owner ? takes_packs || shares_slowness(peer) : takes_packs && !has_substitute))
      holders.push_back(member);
    has_substitute = has_substitute || takes_packs;
  }
  return holders;
}

bool PeerWatcher::is_peer_copy_expected(PackId pack) const {
  return std::ranges::any_of(list_expected_holders(pack),
                             [&](const Member* member) { return find_peer(*member) != nullptr; });
}

void PeerWatcher::record_late_copies(std::span<const PackId> packs) {
  for (const PackId pack : packs) {
    for (const Member* member : list_expected_holders(pack)) {
      if (member->id != placement_->get_own_id()) peers_.at(member->id).late_time = get_current_time();
    }
  }
  publish_states();
}

bool PeerWatcher::is_redundant(PackId pack) const {
  const CopyTracker::Masks& masks = copies_.get_masks();
  const HolderMask holders = copies_.find_pack(pack).holders & masks.readable & masks.retained & ~CopyTracker::kOwnMask;
  if (holders.none()) return false;
  if (holders[CopyTracker::kAssumedSlot] && !placement_->owns_pack(pack)) return true;
  for (const Member* member : placement_->rank_members(pack)) {
    const Peer* peer = find_peer(*member);
    if (peer == nullptr) break;
    if (holders[peer->holder_slot]) return true;
  }
  // A disk that fits the database drops nothing, whatever its rank.
  return !placement_->owns_pack(pack) && std::ranges::any_of(peers_, [&](const auto& entry) {
    return holders[entry.second.holder_slot] && placement_->find_member(entry.first)->owns_all_packs;
  });
}

void PeerWatcher::report_damage(MemberId id, PackId pack) {
  const auto entry = peers_.find(id);
  if (entry == peers_.end() || !entry->second.channel || entry->second.channel->get_unsent_bytes() > 0) return;
  entry->second.channel->send_message(encode_message(DamagedPackReport{pack}));
}

}  // namespace fstore
