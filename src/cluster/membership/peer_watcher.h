#pragma once

#include <map>

#include "cache/peer/peer_client.h"
#include "cache/peer/placement.h"
#include "cluster/membership/copy_tracker.h"
#include "cluster/membership/holdings_messages.h"
#include "runtime/base/task_group.h"

namespace fstore {

// Subscribes to the holdings of every peer, and derives from them and the placement what each member is going to store.
//
// Owners are chosen by hashing alone, so a restart moves nothing. But a pack that has no copy at all also goes to its
// *substitute*: the first member in its ranking that takes packs. That one rule covers owners that are absent,
// unreachable, full, slow or stopping. Used on the warm executor.
class PeerWatcher {
 public:
  PeerWatcher(PlacementHolder& placement, PeerClient& client, CopyTracker& copies, bool serves_reads)
      : placement_holder_(placement), client_(client), copies_(copies), serves_reads_(serves_reads) {}

  // Applies the current placement and the timeouts. Called several times a second.
  void update_members(DiskState own_state);
  // Called when a pack enters or leaves the catalog.
  void update_assumed_holder(PackId pack, bool is_live);

  [[nodiscard]] const std::shared_ptr<const Placement>& get_placement() const { return placement_; }
  // False while the first reply of a new peer is likely to arrive at any moment.
  [[nodiscard]] bool is_settled() const;
  [[nodiscard]] bool is_any_peer_filling() const;
  [[nodiscard]] bool is_any_peer_accepting() const;
  // These two count only peers that have been members for some seconds.
  [[nodiscard]] size_t count_unreachable_peers() const;
  [[nodiscard]] size_t count_publishing_peers() const;

  [[nodiscard]] bool is_substitute(PackId pack) const;
  // True if a healthy member is going to store a pack that has no copy yet.
  [[nodiscard]] bool is_copy_expected(PackId pack) const { return !list_expected_holders(pack).empty(); }
  // The same for the members other than this node.
  [[nodiscard]] bool is_peer_copy_expected(PackId pack) const;
  // True if a peer that ranks before this node holds the pack. Of two holders, at most one thus drops its copy.
  [[nodiscard]] bool is_redundant(PackId pack) const;

  // The peers that were expected to store `packs` by now count as slow for some seconds, and get substitutes.
  void record_late_copies(std::span<const PackId> packs);
  void report_damage(MemberId id, PackId pack);

 private:
  struct Peer {
    [[nodiscard]] bool is_readable() const { return is_reachable && state < DiskState::kUnreadable; }
    [[nodiscard]] bool is_slow() const;

    std::string address;
    TimePoint listing_time = get_current_time();
    TimePoint readable_time = listing_time;    // When is_readable() was last true.
    TimePoint transition_time = listing_time;  // When `is_reachable` last changed.
    TimePoint late_time = kDistantPast;
    bool is_reachable = false;
    bool was_contacted = false;  // An attempt has ended.
    bool is_filling = false;
    bool takes_packs = false;
    DiskState state = DiskState::kAccepting;
    PackId finished_pack = 0;
    HolderSlot holder_slot = 0;  // As in PeerView.
    std::unique_ptr<Channel> channel;
    TaskGroup subscription;
  };

  Task<> maintain_subscription(Peer& peer, Member member);
  Task<Status> receive_updates(Peer& peer, MemberId id, PeerConnector& connector);
  [[nodiscard]] Duration get_update_interval() const;
  void record_contact(Peer& peer, bool is_reachable);
  HolderSlot allocate_holder_slot();
  void release_holder_slot(Peer& peer);
  void publish_states(bool has_placement_changed = false);
  [[nodiscard]] bool is_assumed_held(PackId pack) const;
  [[nodiscard]] Placement::Members list_expected_holders(PackId pack) const;
  // Null for this node.
  [[nodiscard]] const Peer* find_peer(const Member& member) const;

  PlacementHolder& placement_holder_;
  PeerClient& client_;
  CopyTracker& copies_;
  const bool serves_reads_;
  std::shared_ptr<const Placement> placement_ = placement_holder_.get_placement();
  DiskState own_state_ = DiskState::kUnreadable;
  HolderMask used_slots_ = HolderMask(CopyTracker::kOwnMask).set(CopyTracker::kAssumedSlot);
  std::vector<MemberId> taking_ids_;   // Of the members that take packs.
  std::vector<MemberId> assumed_ids_;  // Of those that CopyTracker::kAssumedSlot stands for.
  std::map<MemberId, Peer> peers_;
};

}  // namespace fstore
