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
  if (!last_reading_time_ || (!is_in_use_ && (agreed_ms || !is_confirmed_))) {
    start_clock(readings);
  } else {
    advance_clock(readings.time - *last_reading_time_, agreed_ms);
  }
  last_reading_time_ = readings.time;
  may_be_behind_ = may_be_behind_ && !agreed_ms;
  const auto time_ms = static_cast<uint64_t>(to_milliseconds(time_));
  if (agreed_ms && std::max(*agreed_ms, time_ms) - std::min(*agreed_ms, time_ms) <= kToleranceMs) {
    is_confirmed_ = true;
    max_unconfirmed_deadline_ms_ = 0;
  }
  // Whichever clock is right, a row then expires no earlier than its client has asked for.
  uint64_t later_ms = is_confirmed_ ? 0 : agreed_ms.value_or(0);
  if (may_be_behind_) later_ms = is_store_behind_ ? readings.wall_ms : readings.min_store_ms.value_or(0);
  uses_later_clock_ = later_ms > time_ms;
  return {time_ms, std::max(time_ms, later_ms)};
}

void LogClock::note_deadlines(const LogRecord& record) {
  if (is_confirmed_ || uses_later_clock_) return;
  for (const Operation& operation : record) {
    if (operation.deadline_ms != kNoDeadlineMs)
      max_unconfirmed_deadline_ms_ = std::max(max_unconfirmed_deadline_ms_, operation.deadline_ms);
  }
}

void LogClock::start_clock(const ClockReadings& readings) {
  const Duration log_time = is_in_use_ ? time_ : Duration();
  const uint64_t store_ms = readings.min_store_ms.value_or(readings.wall_ms);
  const std::optional<uint64_t> agreed_ms = find_agreed_time_ms(readings);
  const auto is_before_log = [&](uint64_t time_ms) { return milliseconds(time_ms + kToleranceMs) < log_time; };
  // The store's time counts, unless it is before the log or could expire rows that a plausible wall clock would not.
  is_store_behind_ = is_before_log(store_ms + kStoreTimeResolutionMs);
  may_be_behind_ = !agreed_ms && !is_before_log(readings.wall_ms) && (readings.wall_ms < store_ms || is_store_behind_);
  const uint64_t start_ms = agreed_ms.value_or(may_be_behind_ ? std::min(readings.wall_ms, store_ms) : store_ms);
  time_ = std::max<Duration>(log_time, milliseconds(start_ms));
}

void LogClock::advance_clock(Duration elapsed, std::optional<uint64_t> agreed_ms) {
  time_ += elapsed;
  const Duration lag = agreed_ms ? milliseconds(*agreed_ms) - time_ : Duration();
  if (lag > milliseconds(kToleranceMs) && has_expired(max_unconfirmed_deadline_ms_, to_milliseconds(time_))) {
    record_rare_branch("log clock stepped");
    time_ += lag;
  } else {
    time_ += std::clamp(lag, -elapsed / kSlewDivisor, elapsed / kSlewDivisor);
  }
}

}  // namespace fstore
