// The messages by which a member tells each peer which packs it holds. They have a connection of their own, so a node
// counts on a copy exactly while it can reach the holder, and needs no primary for that.
//
//   subscriber: PeerMessageType::kHoldingsSubscription                        DamagedPackReport, UpdateInterval ...
//   member:                                             HoldingsUpdate ...
#pragma once

#include <numeric>

#include "cache/disk/disk_statistics.h"
#include "cache/peer/member.h"
#include "cluster/replication/message_types.h"
#include "runtime/base/executor.h"
#include "runtime/net/transport.h"
#include "storage/format/types.h"

namespace fstore {

// An update is sent at least this often, unless the subscriber has sent an UpdateInterval.
inline constexpr Duration kHoldingsInterval = 400ms;

// Sorted ids as differences, which are encoded in a byte or two.
struct PackIdList {
  static PackIdList from_sorted(std::vector<PackId> packs) {
    std::adjacent_difference(packs.begin(), packs.end(), packs.begin());
    return {std::move(packs)};
  }
  [[nodiscard]] std::vector<PackId> list_packs() const {
    std::vector<PackId> packs(differences.size());
    std::partial_sum(differences.begin(), differences.end(), packs.begin());
    return packs;
  }

  std::vector<uint64_t> differences;

  static void visit_fields(auto& self, auto& archive) { archive(self.differences); }
};

struct MemberProgress {
  MemberId member_id = 0;
  DiskState state = DiskState::kUnreadable;
  bool is_filling = false;  // As in Member.
  PackId finished_pack =
      0;  // The member has fetched those of the checkpoints' packs up to this one that it is going to.

  bool operator==(const MemberProgress&) const = default;
};

// The first one on a connection adds all that the member holds.
struct HoldingsUpdate : MemberProgress {
  static constexpr MessageType kType = MessageType::kHoldingsUpdate;
  PackIdList added;
  PackIdList removed;
  bool is_continued = false;  // The next message has more of this update.

  static void visit_fields(auto& self, auto& archive) {
    archive(self.member_id, self.state, self.is_filling, self.added, self.removed, self.finished_pack,
            self.is_continued);
  }
};

// Splits an update that exceeds the message limit of a peer's channel.
void send_holdings_update(Channel& channel, HoldingsUpdate update);
// Joins the parts. `idle_timeout` applies to each.
Task<Result<HoldingsUpdate>> receive_holdings_update(Channel& channel, Duration idle_timeout);

// The member's copy failed verification. The member checks that itself.
struct DamagedPackReport {
  static constexpr MessageType kType = MessageType::kDamagedPackReport;
  PackId pack = 0;

  static void visit_fields(auto& self, auto& archive) { archive(self.pack); }
};

// A subscriber that serves no reads asks for fewer updates. It needs none for a change of `finished_pack` alone.
struct UpdateInterval {
  static constexpr MessageType kType = MessageType::kUpdateInterval;
  uint32_t interval_ms = 0;

  static void visit_fields(auto& self, auto& archive) { archive(self.interval_ms); }
};

}  // namespace fstore
