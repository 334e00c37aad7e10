#include "cluster/primary/write_prober.h"

#include <algorithm>

#include "storage/format/log_segment.h"
#include "storage/format/object_keys.h"

namespace fstore {
namespace {
constexpr size_t kMaxProbeBytes = 9 * kMiB;  // A full pack with its directory.
constexpr int kProbesPerTimeout = 4;
// A probe's PUT, its DELETE and the delay before the next one fit into this many timeouts.
constexpr int kMaxGapFactor = 3;
}  // namespace

void WriteProber::start_probe(Target target, size_t byte_count) {
  if (tasks_.get_task_count() > 0) return;
  // The garbage collector keeps objects of the size of a seal.
  tasks_.spawn(run_probe(make_probe_key(target), std::clamp(byte_count, kEnvelopeBytes + 1, kMaxProbeBytes)));
}

std::string WriteProber::make_probe_key(Target target) {
  const auto serial = static_cast<uint32_t>(random_());
  if (target == Target::kLog) return get_log_key({.term = 0, .sequence = serial});
  return target == Target::kPack ? get_pack_key(make_pack_id(0, serial)) : get_manifest_key({.term = 0, .id = serial});
}

Duration WriteProber::get_success_duration() const {
  return get_current_time() - last_success_time_ < timeout_ ? last_success_time_ - first_success_time_ : Duration();
}

Duration WriteProber::estimate_write_duration(size_t byte_count) const {
  return last_duration_ * static_cast<int>(1 + std::min(byte_count, kGiB) / kMaxProbeBytes);
}

Task<> WriteProber::run_probe(std::string key, size_t byte_count) {
  const TimePoint start_time = get_current_time();
  const Result<std::string> etag = co_await replica_.store.put_object(
      {.key = key, .body = share_bytes(std::string(byte_count, '\0')), .priority = Priority::kControl});
  const TimePoint now = get_current_time();
  if (etag && now - start_time < timeout_) {
    if (now - last_success_time_ > kMaxGapFactor * timeout_) first_success_time_ = now;
    last_success_time_ = now;
    last_duration_ = now - start_time;
  } else {
    first_success_time_ = last_success_time_ = kDistantPast;
  }
  if (etag) {
    const Status status = co_await replica_.store.delete_object(key);
    if (!status) replica_.errors.report_error("deleting a write probe", status.error());
  } else {
    replica_.errors.report_error("probing write access", etag.error());
  }
  co_await sleep_for(timeout_ / kProbesPerTimeout);
}

}  // namespace fstore
