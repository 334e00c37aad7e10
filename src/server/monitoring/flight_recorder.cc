#include "server/monitoring/flight_recorder.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <span>

namespace fstore {
namespace {

using enum FlightSample::Field;

constexpr double kMaxSlowShare = 0.01;
// Fewer reads have no p99.
constexpr double kMinReadCount = 100;
// At this rate a reader that sleeps for kSlowReadDuration has not merely lacked requests.
constexpr double kMinReadsPerReaderUs = 0.002;
constexpr double kSaturatedUtilization = 0.85;
// Replies are ordered, so one slow fetch delays several reads. A cause must explain this part of the slow ones.
constexpr double kMinExplainedShare = 0.1;
// Writes are the cause of a slow device if they are a quarter of its traffic, at 4 KiB for each read.
constexpr double kMinWrittenBytesPerRead = 4096.0 / 3;

// The increase of a FlightSample, as shares of the reads or of the readers' time.
class Interval {
 public:
  Interval(const FlightSample& increase, double reader_time_us) : increase_(increase), time_us_(reader_time_us) {}

  [[nodiscard]] bool is_slow() const { return get_value(kReads) >= kMinReadCount && get_slow_share() > kMaxSlowShare; }
  [[nodiscard]] double get_slow_share() const {
    return std::min(1.0, std::max(get_read_share(kSlowReads), get_stall_share()));
  }

  [[nodiscard]] SlowCause find_cause() const {
    const double stall_share = get_stall_share();
    // The reads that are in flight during a stall also appear slow at their source.
    const auto [share, cause] = std::max({std::pair(2 * stall_share, find_stall_cause()),
                                          std::pair(get_read_share(kStoreReads), SlowCause::kStore),
                                          std::pair(get_read_share(kSlowDiskReads), find_disk_cause()),
                                          std::pair(get_read_share(kSlowPeerReads), SlowCause::kPeers)});
    const bool is_explained = share >= kMinExplainedShare * get_slow_share();
    const double lost_share = get_time_share(kReaderRunDelayUs) + get_time_share(kStealUs);
    if (get_time_share(kReaderCpuUs) + lost_share < kSaturatedUtilization) {
      return is_explained ? cause : SlowCause::kRequests;
    }
    // A saturated reader takes its completions late, so its disk seems slow.
    if (is_explained && cause != find_disk_cause()) return cause;
    // The node's own threads are part of its load.
    const SlowCause competitor = find_stall_cause();
    const bool is_external = competitor == SlowCause::kStealTime || competitor == SlowCause::kOtherProcesses;
    return is_external && lost_share > 1 - kSaturatedUtilization ? competitor : SlowCause::kLoad;
  }

 private:
  [[nodiscard]] double get_value(FlightSample::Field field) const {
    return static_cast<double>(increase_.values.at(field));
  }
  [[nodiscard]] double get_read_share(FlightSample::Field field) const { return get_value(field) / get_value(kReads); }
  [[nodiscard]] double get_time_share(FlightSample::Field field) const { return get_value(field) / time_us_; }

  // Of the reads that waited in their sockets. A long sleep counts only as far as the thread was denied its CPU.
  [[nodiscard]] double get_stall_share() const {
    const double denied_share = get_time_share(kStealUs) + get_time_share(kReaderRunDelayUs);
    const bool is_busy = get_time_share(kReads) >= kMinReadsPerReaderUs;
    return get_time_share(kReaderStallUs) + (is_busy ? std::min(get_time_share(kReaderSleepUs), denied_share) : 0);
  }

  [[nodiscard]] SlowCause find_stall_cause() const {
    const auto [share, cause] = std::max({std::pair(get_time_share(kStealUs), SlowCause::kStealTime),
                                          std::pair(get_time_share(kReaderRunDelayUs), find_competitor()),
                                          std::pair(get_time_share(kMemoryStallUs), SlowCause::kMemory)});
    return share >= get_stall_share() / 2 ? cause : SlowCause::kRequests;
  }

  // A thread cannot have delayed the readers for longer than it ran.
  [[nodiscard]] SlowCause find_competitor() const {
    if (get_value(kAdoptionCpuUs) + get_value(kFillCpuUs) < get_value(kReaderRunDelayUs) / 2) {
      return SlowCause::kOtherProcesses;
    }
    return get_value(kAdoptionCpuUs) >= get_value(kFillCpuUs) ? SlowCause::kAdoption : SlowCause::kFills;
  }

  [[nodiscard]] SlowCause find_disk_cause() const {
    return get_value(kDiskWrittenBytes) > kMinWrittenBytesPerRead * get_value(kDiskReads) ? SlowCause::kFills
                                                                                          : SlowCause::kDevice;
  }

  const FlightSample& increase_;
  double time_us_;
};

}  // namespace

uint64_t count_slow_events(const HistogramCounts& counts) {
  const auto buckets = std::span(counts.bucket_counts).subspan(find_bucket_index(kSlowReadDuration) + 1);
  return std::accumulate(buckets.begin(), buckets.end(), uint64_t{0});
}

std::string SlowSecond::format_fields() const {
  std::string text = fmt::format("time_ms={},cause={},slow_percent={:.1f}", end_wall_time_ms,
                                 kSlowCauseNames.at(static_cast<size_t>(cause)), 100 * slow_share);
  for (size_t index = 0; index < kFieldCount; ++index) {
    text += fmt::format(",{}={}", FlightSample::kFieldNames.at(index), increase.values.at(index));
  }
  return text;
}

std::optional<SlowSecond> FlightRecorder::add_sample(const FlightSample& sample, TimePoint now, uint64_t wall_time_ms,
                                                     size_t reader_count) {
  FlightSample increase;
  // A sum falls when a peer leaves.
  std::ranges::transform(sample.values, std::exchange(previous_, sample).values, increase.values.begin(),
                         [](uint64_t value, uint64_t earlier) { return value - std::min(value, earlier); });
  const TimePoint start_time = std::exchange(previous_time_, now).value_or(now);
  if (start_time == now || reader_count == 0) return std::nullopt;
  const Interval interval(increase, static_cast<double>((now - start_time) / 1us) * static_cast<double>(reader_count));
  if (!interval.is_slow()) return std::nullopt;
  records_.push_front({wall_time_ms, interval.find_cause(), interval.get_slow_share(), increase});
  if (records_.size() > kMaxRecordCount) records_.pop_back();
  ++counts_.at(static_cast<size_t>(records_.front().cause));
  return records_.front();
}

}  // namespace fstore
