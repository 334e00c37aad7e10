#pragma once

#include <absl/container/btree_map.h>

#include <list>

#include "cluster/membership/copy_tracker.h"
#include "cluster/membership/holdings_messages.h"
#include "runtime/net/transport.h"

namespace fstore {

// Records this node's packs in the CopyTracker, and sends them and their changes to the peers that subscribe. Used on
// one executor.
class HoldingsPublisher {
 public:
  using DamageHandler = absl::AnyInvocable<void(PackId)>;

  HoldingsPublisher(CopyTracker& copies, DamageHandler handle_damage)
      : copies_(copies), handle_damage_(std::move(handle_damage)) {}

  Task<> run();
  // Returns when the connection fails.
  Task<Status> serve_subscriber(Channel& channel);
  [[nodiscard]] bool has_subscribers() const { return !subscribers_.empty(); }

  // Thread-safe.
  void record_holding(PackId pack, bool is_held);
  void set_progress(const MemberProgress& progress);

 private:
  // The changes that a subscriber has not been sent. A slow one thus costs at most one entry per pack.
  using Changes = absl::btree_map<PackId, bool>;

  // `interval` may change meanwhile.
  Task<> send_updates(Channel& channel, const Duration& interval);

  CopyTracker& copies_;
  DamageHandler handle_damage_;
  MemberProgress progress_;
  std::list<Changes> subscribers_;
  Signal changed_;

  Mutex mutex_;
  std::vector<std::pair<PackId, bool>> recorded_ ABSL_GUARDED_BY(mutex_);
  Signal holding_recorded_;
};

}  // namespace fstore
