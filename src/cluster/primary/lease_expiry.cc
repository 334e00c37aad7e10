#include "cluster/primary/lease_expiry.h"

#include "cluster/primary/lease_request.h"
#include "runtime/base/coverage.h"

namespace fstore {
namespace {

constexpr Duration kPollInterval = 250ms;
constexpr ClientId kExpiryClient = UINT64_MAX;

struct LeaseTimer {
  Lease lease;
  TimePoint deadline;
};

}  // namespace

Task<> expire_leases(const Engine& engine, Sequencer& sequencer) {
  for (absl::btree_map<LeaseId, LeaseTimer> timers;; co_await sleep_for(kPollInterval)) {
    const std::shared_ptr<const Leases> leases = engine.get_leases();
    const TimePoint now = get_current_time();
    absl::erase_if(timers, [&](const auto& timer) { return !leases->contains(timer.first); });
    std::vector<Future<WriteResult>> results;
    for (const auto& [id, lease] : *leases) {
      LeaseTimer& timer = timers[id];
      if (timer.lease != lease) timer = {lease, now + std::chrono::milliseconds(lease.duration_ms)};
      if (now < timer.deadline) continue;
      record_rare_branch("lease expired");
      Promise<WriteResult> reply;
      results.push_back(reply.get_future());
      const LeaseRequest request{LeaseRequest::Action::kExpire, lease};
      sequencer.submit_write(kExpiryClient, {{.type = Mutation::Type::kChangeLease, .value = encode_value(request)}},
                             std::move(reply));
    }
    // After a failure the lease is still there in the next round.
    for (Future<WriteResult>& result : results) std::ignore = co_await result;
  }
}

Task<> publish_ending_leases(const Engine& engine, const Sequencer& sequencer, EndingLeases& ending_leases) {
  for (;; co_await sleep_for(kPollInterval)) {
    const std::shared_ptr<const Leases> leases = engine.get_leases();
    std::set<LeaseId> ids;
    for (const auto& [id, lease] : *leases) {
      if (!sequencer.get_sequenced_leases().contains(id)) ids.insert(id);
    }
    ending_leases.replace_leases(std::move(ids));
  }
}

}  // namespace fstore
