#include "cache/disk/write_spreader.h"

#include <algorithm>

#include "cache/disk/disk_device.h"

namespace fstore {
namespace {

// 8 MiB/s, which is a fifteenth of the baseline of a cloud volume.
constexpr Duration kMaxTimePerMib = 125ms;

Duration scale_duration(Duration duration, uint64_t numerator, uint64_t denominator) {
  return std::chrono::round<Duration>(duration * (static_cast<double>(numerator) / static_cast<double>(denominator)));
}

}  // namespace

void WriteSpreader::set_deadline(TimePoint deadline) {
  deadline_ = deadline;
  if (deadline_ > get_current_time()) return;
  next_start_time_ = kDistantPast;
  deadline_passed_.notify_all();
}

WriteSpreader::Period WriteSpreader::reserve_period(uint64_t byte_count, uint64_t later_bytes) {
  const TimePoint start_time = std::max(next_start_time_, get_current_time());
  if (start_time >= deadline_) return {start_time};
  // A small pack is on the disk sooner than the deadline requires.
  const Duration duration = std::min(scale_duration(deadline_ - start_time, byte_count, byte_count + later_bytes),
                                     scale_duration(kMaxTimePerMib, byte_count, kMiB));
  next_start_time_ = start_time + duration;
  return {start_time, duration};
}

Task<uint64_t> WriteSpreader::wait_for_due_bytes(Period period, uint64_t byte_count, uint64_t offset) {
  const TimePoint due_time = period.start_time + scale_duration(period.duration, offset, byte_count);
  while (get_current_time() < std::min(due_time, deadline_)) co_await deadline_passed_.wait(due_time);
  const TimePoint now = get_current_time();
  if (now >= std::min(period.start_time + period.duration, deadline_)) co_return byte_count - offset;
  const Duration interval = std::max(scale_duration(period.duration, kYieldingRequestBytes, byte_count), Duration(1));
  co_return kYieldingRequestBytes * (1 + static_cast<uint64_t>((now - due_time) / interval));
}

}  // namespace fstore
