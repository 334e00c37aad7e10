#include "admin/bulk_load/progress_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/base/bytes.h"

namespace fstore {
namespace {

constexpr Duration kLogInterval = 2s;

}  // namespace

void ProgressLog::add_bytes(uint64_t byte_count) {
  const uint64_t processed_bytes = processed_bytes_ += byte_count;
  const TimePoint now = BootClock::now();
  TimePoint log_time = log_time_;
  if (now - log_time < kLogInterval || !log_time_.compare_exchange_strong(log_time, now)) return;
  const uint64_t rate = std::max<uint64_t>(processed_bytes * 1000 / to_milliseconds(now - start_time_), 1);
  const uint64_t finished_bytes = processed_bytes + skipped_bytes_;
  if (finished_bytes > total_bytes_) {
    spdlog::info("{}: {} MiB, {} MiB/s", activity_, finished_bytes / kMiB, rate / kMiB);
  } else {
    spdlog::info("{}: {} of {} MiB, {} MiB/s, {} s left", activity_, finished_bytes / kMiB, total_bytes_ / kMiB,
                 rate / kMiB, (total_bytes_ - finished_bytes) / rate);
  }
}

}  // namespace fstore
