// Finds the seconds in which the read p99 was above 5 ms, and the cause of each. See journal/flight-recorder.md.
#pragma once

#include <array>
#include <deque>
#include <optional>
#include <string>
#include <string_view>

#include "runtime/metrics/duration_histogram.h"

namespace fstore {

inline constexpr Duration kSlowReadDuration = 5ms;

// Those that took longer than kSlowReadDuration.
uint64_t count_slow_events(const HistogramCounts& counts);

enum class SlowCause : uint8_t {
  kStealTime,
  kOtherProcesses,
  kAdoption,
  kMemory,
  kLoad,
  kDevice,
  kFills,
  kPeers,
  kStore,
  kRequests,
};
// Indexed by SlowCause.
inline constexpr std::array<std::string_view, 10> kSlowCauseNames = {
    "steal_time", "other_processes", "adoption", "memory", "load", "device", "fills", "peers", "store", "requests"};

// Counters since the start of the node, or their increase in an interval. A time is the sum over threads or CPUs.
struct FlightSample {
  enum Field : uint8_t {
    kReads,
    kSlowReads,  // Over kSlowReadDuration inside the node, or refused as UNAVAILABLE.
    kStoreReads,
    kDiskReads,
    kSlowDiskReads,
    kSlowPeerReads,
    kDiskWrittenBytes,
    kReaderCpuUs,
    // What exceeds kSlowReadDuration of each time between two polls of a reader, in which it worked, or slept
    // and then found a backlog.
    kReaderStallUs,
    kReaderSleepUs,
    kReaderRunDelayUs,
    kStealUs,
    kMemoryStallUs,
    kAdoptionCpuUs,  // Of all threads but the readers and the warm thread: mostly the log, adoption and checkpoints.
    kFillCpuUs,
    kFieldCount,
  };
  static constexpr std::array<std::string_view, kFieldCount> kFieldNames = {
      "reads",           "slow_reads",         "store_reads",     "disk_reads",      "slow_disk_reads",
      "slow_peer_reads", "disk_written_bytes", "reader_cpu_us",   "reader_stall_us", "reader_sleep_us",
      "run_delay_us",    "steal_us",           "memory_stall_us", "adoption_cpu_us", "fill_cpu_us"};

  std::array<uint64_t, kFieldCount> values{};
};

struct SlowSecond {
  // Returns "time_ms=N,cause=NAME,slow_percent=N", and then the fields of `increase`.
  [[nodiscard]] std::string format_fields() const;

  uint64_t end_wall_time_ms = 0;
  SlowCause cause = SlowCause::kRequests;
  double slow_share = 0;  // An estimate, which includes the reads that waited in a socket.
  FlightSample increase;
};

class FlightRecorder {
 public:
  static constexpr size_t kMaxRecordCount = 32;

  // Called about once a second. Returns the interval since the previous call, if it was slow.
  std::optional<SlowSecond> add_sample(const FlightSample& sample, TimePoint now, uint64_t wall_time_ms,
                                       size_t reader_count);

  // The newest is first.
  [[nodiscard]] const std::deque<SlowSecond>& get_records() const { return records_; }
  [[nodiscard]] uint64_t get_count(size_t cause_index) const { return counts_.at(cause_index); }

 private:
  FlightSample previous_;
  std::optional<TimePoint> previous_time_;
  std::deque<SlowSecond> records_;
  std::array<uint64_t, kSlowCauseNames.size()> counts_{};
};

}  // namespace fstore
