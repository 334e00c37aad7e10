#include "cluster/primary/lease_expiry.h"

#include <algorithm>

#include "cluster/primary/lease_request.h"
#include "runtime/base/coverage.h"
#include "storage/metadata/stored_objects.h"

namespace fstore {
namespace {

constexpr Duration kPollInterval = 250ms;
// Of one transaction, which copies the leases once. It is validated in one step.
constexpr size_t kMaxExpiryCount = 1024;
constexpr ClientId kExpiryClient = UINT64_MAX;
constexpr std::string_view kTimersKey = "leases";
// The interval grows with the age of the term, so that even short terms pass on most of their time.
constexpr Duration kMinSaveInterval = 500ms;
constexpr Duration kMaxSaveInterval = 30s;
constexpr int kSavesPerTermAge = 4;

struct LeaseTimer {
  Lease lease;
  TimePoint start_time;
};
using LeaseTimers = absl::btree_map<LeaseId, LeaseTimer>;

// A hint. An entry stays a lower bound however old it is, and whichever primary has written it.
struct StoredLeaseTimers {
  static constexpr ObjectType kType = ObjectType::kLeaseTimers;

  struct Entry {
    Lease lease;
    uint64_t elapsed_ms = 0;  // Since the lease got this value.

    static void visit_fields(auto& self, auto& archive) { archive(self.lease, self.elapsed_ms); }
  };
  uint64_t database_id = 0;
  std::vector<Entry> entries;

  static void visit_fields(auto& self, auto& archive) { archive(self.database_id, self.entries); }
};

void continue_timers(const StoredLeaseTimers& stored, TimePoint term_start_time, LeaseTimers& timers) {
  for (const auto& [lease, elapsed_ms] : stored.entries) {
    const auto timer = timers.find(lease.id);
    if (timer == timers.end() || timer->second.lease != lease) continue;
    record_rare_branch("lease timer continued after a takeover");
    timer->second.start_time = term_start_time - std::chrono::milliseconds(std::min(elapsed_ms, lease.duration_ms));
  }
}

Task<> load_and_save_timers(ObjectStore& store, uint64_t database_id, LeaseTimers& timers) {
  const TimePoint term_start_time = get_current_time();
  const std::string key(kTimersKey);
  const Result<StoredLeaseTimers> loaded = co_await read_object<StoredLeaseTimers>(store, {key});
  if (loaded && loaded->database_id == database_id) continue_timers(*loaded, term_start_time, timers);
  for (bool may_exist = !has_error_code(loaded, ErrorCode::kNotFound);;) {
    co_await sleep_for(
        std::clamp((get_current_time() - term_start_time) / kSavesPerTermAge, kMinSaveInterval, kMaxSaveInterval));
    StoredLeaseTimers stored{database_id};
    for (const auto& [id, timer] : timers) {
      if (timer.lease.state == Lease::State::kImported) continue;  // It holds no pack.
      stored.entries.push_back(
          {timer.lease, static_cast<uint64_t>(to_milliseconds(get_current_time() - timer.start_time))});
    }
    if (!stored.entries.empty()) {
      may_exist = true;
      std::ignore = co_await store.put_object({key, share_bytes(encode_object(stored))});
    } else if (may_exist) {
      may_exist = !co_await store.delete_object(key);
    }
  }
}

}  // namespace

Task<> expire_leases(Replica replica, Sequencer& sequencer) {
  LeaseTimers timers;
  TaskGroup tasks;
  tasks.spawn(load_and_save_timers(replica.store, replica.roots.get_newest_root()->database_id, timers));
  for (;; co_await sleep_for(kPollInterval)) {
    const std::shared_ptr<const Leases> leases = replica.engine.get_leases();
    const TimePoint now = get_current_time();
    absl::erase_if(timers, [&](const auto& timer) { return !leases->contains(timer.first); });
    Transaction expiries;
    for (const auto& [id, lease] : *leases) {
      LeaseTimer& timer = timers[id];
      if (timer.lease != lease) timer = {lease, now};
      if (now - timer.start_time < std::chrono::milliseconds(lease.duration_ms) || expiries.size() == kMaxExpiryCount)
        continue;
      record_rare_branch("lease expired");
      const LeaseRequest request{LeaseRequest::Action::kExpire, lease};
      expiries.push_back({.type = Mutation::Type::kChangeLease, .value = encode_value(request)});
    }
    if (expiries.empty()) continue;
    const Promise<WriteResult> reply;
    sequencer.submit_write(kExpiryClient, std::move(expiries), reply);
    // After a failure, such as a renewal of one lease, the others are still there in the next round.
    std::ignore = co_await reply.get_future();
  }
}

Task<> publish_ending_leases(Replica replica, Term term, const Sequencer& sequencer, EndingLeases& ending_leases) {
  for (;; co_await sleep_for(kPollInterval)) {
    if (!replica.errors.is_store_full()) continue;
    const std::shared_ptr<const Leases> leases = replica.engine.get_leases();
    std::set<LeaseId> ids;
    for (const auto& [id, lease] : *leases) {
      if (lease.state != Lease::State::kImported && !sequencer.get_sequenced_leases().contains(id)) ids.insert(id);
    }
    if (std::ranges::all_of(ids, [&](LeaseId id) { return ending_leases.contains(id); })) continue;
    // A deposed sequencer lacks its successor's leases and renewals, so the root must be read after `ids` is computed.
    const Result<StoredRoot> stored = co_await replica.roots.read_root();
    if (!stored) {
      replica.errors.report_error("confirming the term", stored.error());
    } else if (stored->root.term == term) {
      ending_leases.replace_leases(std::move(ids));
    }
  }
}

}  // namespace fstore
