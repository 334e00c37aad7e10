// Which members of a zone store a pack. Nodes may disagree about that, which costs time and never an answer.
#pragma once

#include <boost/container/small_vector.hpp>
#include <memory>
#include <span>
#include <vector>

#include "cache/peer/member.h"
#include "runtime/base/signal.h"
#include "storage/format/types.h"

namespace fstore {

// One zone as one node sees it. Packs are assigned by weighted rendezvous hashing, so a member that joins or leaves
// moves only its own share. Immutable; pointers to members are valid as long as the placement.
class Placement {
 public:
  using Members = boost::container::small_vector<const Member*, 32>;
  static constexpr size_t kMaxSourceCount = 4;

  // Shares from 0 to 1.
  struct Coverage {
    double of_owned_packs = 0;
    double of_other_packs = 0;
  };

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
  // This node's index in rank_members(), or SIZE_MAX.
  [[nodiscard]] size_t get_own_rank(PackId pack) const;
  [[nodiscard]] bool owns_pack(PackId pack) const;
  // At most kMaxSourceCount peers, in the order in which to ask them: the owners and the previous ones and, if none of
  // those is filled, the next in rank. Filled members precede the others, and disconnected members are last.
  [[nodiscard]] Members list_sources(PackId pack) const;
  // True if a peer that is connected and filled owns the pack, or did before the new members joined.
  [[nodiscard]] bool has_filled_source(PackId pack) const;
  // The share of packs that peers can serve. `fills_ppm` has each member's Member::fill_ppm, or 0 for one that this
  // node cannot reach.
  [[nodiscard]] Coverage estimate_peer_coverage(std::span<const uint32_t> fills_ppm) const;

  // True if both give every pack the same owners and previous owners.
  [[nodiscard]] bool has_same_ownership(const Placement& other) const;

 private:
  [[nodiscard]] Members list_holders(const Members& ranking) const;

  std::vector<Member> members_;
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
  // Notified by set_placement(), up to several times a second.
  [[nodiscard]] Signal& get_change_signal() const { return changed_; }

 private:
  mutable Mutex mutex_;
  std::shared_ptr<const Placement> placement_ ABSL_GUARDED_BY(mutex_) = std::make_shared<const Placement>();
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
