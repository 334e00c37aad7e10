#include "cluster/primary/liveness.h"

#include "runtime/base/coverage.h"

namespace fstore {
namespace {

constexpr Duration kPollInterval = 200ms;
constexpr Duration kMaxProbeAge = 4 * kProbeInterval;

// Named like a challenge, so that every version's garbage collector deletes it.
std::string get_request_key(LogSlot slot) { return get_challenge_key(compute_hash(get_log_key(slot))); }

}  // namespace

Task<> request_liveness(ObjectStore& store, LogSlot slot) {
  // A full store must not prevent the takeover.
  std::ignore = co_await store.put_object(
      {.key = get_request_key(slot), .body = share_bytes("liveness request"), .priority = Priority::kControl});
}

Task<> answer_liveness_requests(ObjectStore& store, Term term, LogWriter& writer, const LogPublisher& publisher) {
  while (true) {
    const uint64_t sequence = writer.get_committed_sequence();
    co_await sleep_for(kPollInterval);
    if (writer.get_committed_sequence() != sequence || writer.has_segments_in_flight() ||
        get_current_time() - publisher.get_probe_time() > kMaxProbeAge) {
      continue;
    }
    if (!co_await store.get_object({get_request_key({term, sequence}), {}, Priority::kControl})) continue;
    record_rare_branch("primary answered a liveness request");
    writer.request_segment();
  }
}

}  // namespace fstore
