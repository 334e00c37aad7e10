#include "server/process/flight_sampler.h"

#include <pthread.h>
#include <sched.h>
#include <unistd.h>

#include <fstream>
#include <sstream>

#include "runtime/http/message.h"
#include "runtime/metrics/logging.h"

namespace fstore {
namespace {

// The monitor's interval divides a second only roughly.
constexpr Duration kMinSampleInterval = 950ms;
constexpr Duration kMinLogInterval = 10s;
constexpr int kBacklogDivisor = 10;

// The mean steal time of the process's CPUs.
uint64_t read_steal_us() {
  constexpr size_t kStealColumnIndex = 7;
  cpu_set_t cpus;
  if (sched_getaffinity(0, sizeof cpus, &cpus) != 0) return 0;
  uint64_t tick_count = 0;
  std::ifstream file("/proc/stat");
  for (std::string line; std::getline(file, line) && line.starts_with("cpu");) {
    std::istringstream columns(line);
    std::string name;
    columns >> name;
    const std::optional<uint64_t> cpu = parse_decimal(std::string_view(name).substr(3));
    if (!cpu || CPU_ISSET(*cpu, &cpus) == 0) continue;
    uint64_t value = 0;
    for (size_t index = 0; index <= kStealColumnIndex; ++index) columns >> value;
    tick_count += value;
  }
  return tick_count * 1'000'000 / static_cast<uint64_t>(sysconf(_SC_CLK_TCK) * CPU_COUNT(&cpus));
}

// The time in which any task of the machine waited for reclaim, compaction or swap. 0 without pressure accounting.
uint64_t read_memory_stall_us() {
  std::string line;
  std::getline(std::ifstream("/proc/pressure/memory"), line);
  return parse_decimal(std::string_view(line).substr(line.rfind('=') + 1)).value_or(0);
}

}  // namespace

FlightSampler::ThreadAccounts::ThreadAccounts(EventLoop& loop) {
  loop.post([this] {
    run_delay_.emplace();
    is_open_ = pthread_getcpuclockid(pthread_self(), &cpu_clock_) == 0;
  });
}

uint64_t FlightSampler::ThreadAccounts::read_cpu_us() const { return is_open_ ? read_cpu_clock(cpu_clock_) / 1us : 0; }

uint64_t FlightSampler::ThreadAccounts::read_run_delay_us() const {
  return is_open_ && run_delay_ ? run_delay_->read_total_delay().value_or(0s) / 1us : 0;
}

bool FlightSampler::ReaderProbe::poll() {
  const TimePoint now = loop_.get_time();
  const Duration interval = now - std::min(now, std::exchange(poll_time_, now));
  const Duration earlier_wait_time = std::exchange(wait_time_, loop_.get_wait_time(now));
  if (interval > kSlowReadDuration) {
    const Duration work_time = interval - (wait_time_ - earlier_wait_time);
    // A sleep that leaves no backlog has delayed nothing.
    if (work_time < interval / kBacklogDivisor) return false;
    (work_time < interval / 2 ? sleep_us : stall_us).increment((interval - kSlowReadDuration) / 1us);
  }
  return false;
}

FlightSampler::FlightSampler(FlightRecorder& recorder, std::span<EventLoop> reader_loops, EventLoop& warm_loop)
    : recorder_(recorder), warm_(warm_loop) {
  for (EventLoop& loop : reader_loops) readers_.emplace_back(loop);
}

void FlightSampler::observe_condition(const NodeCondition& condition) {
  if (condition.time < next_sample_time_) return;
  next_sample_time_ = condition.time + kMinSampleInterval;
  const std::optional<SlowSecond> second =
      recorder_.add_sample(take_sample(condition), condition.time, get_wall_time_ms(), readers_.size());
  if (!second || condition.time < next_log_time_) return;
  next_log_time_ = condition.time + kMinLogInterval;
  log_event(spdlog::level::info, "slow_second", "the read p99 of the last second was above 5 ms",
            {{"cause", kSlowCauseNames.at(static_cast<size_t>(second->cause))}, {"record", second->format_fields()}});
}

FlightSample FlightSampler::take_sample(const NodeCondition& condition) const {
  using enum FlightSample::Field;
  const ClientActivity& activity = condition.activity;
  const DiskCacheStatistics& disk = condition.status.disk;
  FlightSample sample;
  auto& values = sample.values;
  values[kReads] = activity.read_count + activity.refused_read_count;
  values[kSlowReads] = count_slow_events(activity.read_durations) + activity.refused_read_count;
  values[kStoreReads] = activity.store_read_count;
  values[kDiskReads] = disk.read_latency.get_count();
  values[kSlowDiskReads] = count_slow_events(disk.read_latency) + count_slow_events(disk.read_queue.wait_durations) +
                           disk.read_queue.shed_count;
  for (const auto& [id, peer] : condition.status.peers.peers) values[kSlowPeerReads] += count_slow_events(peer.latency);
  values[kDiskWrittenBytes] = disk.written_bytes;
  values[kReaderCpuUs] = activity.reader_cpu_time / 1us;
  values[kFillCpuUs] = warm_.read_cpu_us();
  uint64_t attributed_cpu_us = values[kFillCpuUs];
  for (const ReaderProbe& reader : readers_) {
    attributed_cpu_us += reader.accounts.read_cpu_us();
    values[kReaderStallUs] += reader.stall_us.get_value();
    values[kReaderSleepUs] += reader.sleep_us.get_value();
    values[kReaderRunDelayUs] += reader.accounts.read_run_delay_us();
  }
  values[kStealUs] = read_steal_us() * readers_.size();
  values[kMemoryStallUs] = read_memory_stall_us();
  values[kAdoptionCpuUs] =
      std::max<uint64_t>(read_cpu_clock(CLOCK_PROCESS_CPUTIME_ID) / 1us, attributed_cpu_us) - attributed_cpu_us;
  return sample;
}

}  // namespace fstore
