// Which members of a zone should store a pack, and which do. Nodes may disagree about both, which costs time and never
// an answer.
#pragma once

#include <boost/container/small_vector.hpp>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "cache/peer/holder_index.h"
#include "cache/peer/member.h"
#include "runtime/base/signal.h"

namespace fstore {

// What a node has learned about a peer from the peer itself.
struct PeerView {
  HolderSlot holder_slot = 0;  // 0 if it has not published its packs.
  bool is_readable = false;    // It answers, and its disk works.

  bool operator==(const PeerView&) const = default;
};

// One zone as one node sees it. Packs are assigned by weighted rendezvous hashing, so a member that joins or leaves
// moves only its own share. Only the holders change; pointers to members are valid as long as the placement.
class Placement {
 public:
  using Members = boost::container::small_vector<const Member*, 32>;
  static constexpr size_t kMaxSourceCount = 4;

  // No peers: this node owns every pack.
  Placement() = default;
  // `own_id` is 0 for a node without a disk. A node that `members` does not list yet owns every pack if it is empty,
  // and otherwise none.
  Placement(std::vector<Member> members, size_t copy_count, MemberId own_id);

  // Sorted by id. They include this node, if it is a member.
  [[nodiscard]] std::span<const Member> get_members() const { return members_; }
  [[nodiscard]] const Member* find_member(MemberId id) const;
  [[nodiscard]] MemberId get_own_id() const { return own_id_; }
  [[nodiscard]] size_t get_copy_count() const { return copy_count_; }
  [[nodiscard]] bool has_peers() const { return members_.size() > (own_member_index_ ? 1 : 0); }

  // All members. The first get_copy_count() own the pack, as do those with Member::owns_all_packs.
  [[nodiscard]] Members rank_members(PackId pack) const;
  [[nodiscard]] bool is_owner(const Member& member, PackId pack) const;
  [[nodiscard]] bool owns_pack(PackId pack) const;
  // True if fewer than `count` of the members for which `is_counted` holds rank before `member`. For most packs it
  // returns after a few members.
  [[nodiscard]] bool is_among_first(const Member& member, PackId pack, size_t count,
                                    absl::FunctionRef<bool(const Member&)> is_counted) const;
  // Pseudorandom. The higher it is, the earlier this node tends to rank.
  [[nodiscard]] uint64_t get_own_affinity(PackId pack) const;

  // The readable peers that hold the pack. One whose holdings are unknown is assumed to hold those that it owns.
  [[nodiscard]] Members list_holders(PackId pack) const { return select_holders(pack, true, SIZE_MAX); }
  [[nodiscard]] bool has_filled_source(PackId pack) const { return !select_holders(pack, true, 1).empty(); }
  // The peers that a read may ask: at most kMaxSourceCount of those or, if there is none, of the other holders.
  [[nodiscard]] Members list_sources(PackId pack) const;

  // True if both give every pack the same owners.
  [[nodiscard]] bool has_same_ownership(const Placement& other) const;

 private:
  friend class PlacementHolder;

  [[nodiscard]] Members select_holders(PackId pack, bool is_readable, size_t max_count) const;

  std::vector<Member> members_;
  std::vector<PeerView> views_;  // Parallel to `members_`.
  std::shared_ptr<const HolderIndex> holders_;
  size_t copy_count_ = 1;
  MemberId own_id_ = 0;
  std::optional<size_t> own_member_index_;
};

// The current placement. Thread-safe.
class PlacementHolder {
 public:
  // Never null.
  [[nodiscard]] std::shared_ptr<const Placement> get_placement() const;
  void set_placement(Placement placement);
  void set_peer_views(std::map<MemberId, PeerView> views);
  // Notified by these two, up to several times a second.
  [[nodiscard]] Signal& get_change_signal() const { return changed_; }
  HolderIndex& get_holder_index() { return *holders_; }

 private:
  void publish_placement(Placement placement) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const std::shared_ptr<HolderIndex> holders_ = std::make_shared<HolderIndex>();
  mutable Mutex mutex_;
  std::shared_ptr<const Placement> placement_ ABSL_GUARDED_BY(mutex_) = std::make_shared<const Placement>();
  std::map<MemberId, PeerView> views_ ABSL_GUARDED_BY(mutex_);
  mutable Signal changed_;
};

// One thread's copy of the current placement. While that is unchanged, a call writes no shared memory.
class CachedPlacement {
 public:
  explicit CachedPlacement(const PlacementHolder& holder) : holder_(holder) {}

  // Copy the pointer to keep members valid across a suspension.
  const std::shared_ptr<const Placement>& get_placement();

 private:
  const PlacementHolder& holder_;
  uint64_t generation_ = 0;
  std::shared_ptr<const Placement> placement_;
};

}  // namespace fstore
