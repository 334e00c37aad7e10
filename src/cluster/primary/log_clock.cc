#include "cluster/primary/log_clock.h"

#include "runtime/base/coverage.h"
#include "storage/object_store/object_store.h"

namespace fstore {
namespace {

using std::chrono::milliseconds;

// Two clocks agree if they are this close. A smaller error of the log clock is corrected by its rate.
constexpr uint64_t kToleranceMs = 2000;
// The rate differs from that of the monotonic clock by at most this fraction, as in NTP.
constexpr int kSlewDivisor = 2000;

std::optional<uint64_t> find_agreed_time_ms(const ClockReadings& readings) {
  if (!readings.min_store_ms || readings.wall_ms + kToleranceMs < *readings.min_store_ms ||
      readings.wall_ms > *readings.min_store_ms + kStoreTimeResolutionMs + kToleranceMs) {
    return std::nullopt;
  }
  return std::min(readings.wall_ms, std::max(readings.max_store_ms, *readings.min_store_ms));
}

}  // namespace

WriteTime LogClock::read_time(const ClockReadings& readings) {
  const std::optional<uint64_t> agreed_ms = find_agreed_time_ms(readings);
  if (!last_reading_time_ || !is_in_use_) {
    start_clock(readings);
  } else {
    const Duration elapsed = readings.time - *last_reading_time_;
    time_ += elapsed;
    const Duration lag = agreed_ms ? milliseconds(*agreed_ms) - time_ : Duration();
    if (lag > milliseconds(kToleranceMs)) record_rare_branch("log clock stepped");
    time_ += lag > milliseconds(kToleranceMs) ? lag : std::clamp(lag, -elapsed / kSlewDivisor, elapsed / kSlewDivisor);
  }
  last_reading_time_ = readings.time;
  may_be_behind_ = may_be_behind_ && !agreed_ms;
  const auto time_ms = static_cast<uint64_t>(to_milliseconds(time_));
  // Whichever clock is right, a row then expires no earlier than its client has asked for.
  return {time_ms, may_be_behind_ ? std::max(time_ms, readings.min_store_ms.value_or(0)) : time_ms};
}

void LogClock::start_clock(const ClockReadings& readings) {
  const Duration log_time = is_in_use_ ? time_ : Duration();
  const uint64_t store_ms = readings.min_store_ms.value_or(readings.wall_ms);
  const std::optional<uint64_t> agreed_ms = find_agreed_time_ms(readings);
  // The store's time counts unless it could expire rows that the wall clock would not, and that clock may be right.
  may_be_behind_ = !agreed_ms && is_in_use_ && readings.wall_ms < store_ms &&
                   milliseconds(readings.wall_ms + kToleranceMs) >= log_time;
  time_ = std::max<Duration>(log_time, milliseconds(agreed_ms.value_or(may_be_behind_ ? readings.wall_ms : store_ms)));
}

}  // namespace fstore
