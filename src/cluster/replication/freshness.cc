#include "cluster/replication/freshness.h"

namespace fstore {
namespace {
// Probes follow each other at the pace of their replies, within these limits.
constexpr Duration kMinProbeSpacing = 200us;
constexpr Duration kMaxProbeSpacing = 1ms;
}  // namespace

void FreshnessSchedule::request_proof(TimePoint time) {
  for (TimePoint previous = requested_time_; previous < time;) {
    if (requested_time_.compare_exchange_weak(previous, time)) return requested_.notify_all();
  }
}

void FreshnessSchedule::record_confirmation(TimePoint time) {
  confirmation_time_ = time;
  confirmation_duration_ = get_current_time() - time;
}

Task<bool> FreshnessSchedule::wait_until_due(TimePoint previous_time, Duration interval) {
  co_await sleep_until(previous_time + std::clamp(confirmation_duration_.load(), kMinProbeSpacing, kMaxProbeSpacing));
  while (true) {
    const uint64_t generation = requested_.get_generation();
    if (requested_time_.load() > previous_time) co_return true;
    if (get_current_time() >= previous_time + interval) co_return false;
    co_await requested_.wait_for_change(generation, previous_time + interval);
  }
}

Task<> FreshnessSchedule::send_probes(absl::AnyInvocable<void(const Probe&)> send_probe) {
  for (TimePoint time = kDistantPast;;) {
    const bool is_urgent = co_await wait_until_due(time);
    time = get_current_time();
    send_probe({to_probe_time(time), is_urgent});
  }
}

Freshness get_freshness(const ProbeReply& reply) {
  const TimePoint time = from_probe_time(reply.send_time);
  return {{time, reply.committed_position}, {time, reply.sent_position}};
}

}  // namespace fstore
