#include "router/nodes/node_prober.h"

#include <algorithm>

namespace fstore::router {
namespace {

constexpr Duration kReportInterval = 100ms;
constexpr Duration kShortReportInterval = 10ms;
constexpr Duration kMinSilenceTimeout = 2ms;
// A node whose CPU is shared pauses for milliseconds at a time. Ejections for that would only repeat reads.
constexpr Duration kMaxBriefPause = 10ms;
constexpr Duration kPeakDecayTime = 10s;
// The estimate of the round trip grows by at most 1 ms per second, so that a queue does not count as distance.
constexpr int kRoundTripDriftDivisor = 1000;
constexpr const char* kPingCommand = "*1\r\n$4\r\nPING\r\n";

}  // namespace

NodeProber::NodeProber(Backend& node, StreamTransport& transport, Observer& observer)
    : node_(node), transport_(transport), observer_(observer), silence_timeout_(kMinSilenceTimeout) {
  tasks_.spawn(run());
}

void NodeProber::suspect_silence(TimePoint now) {
  if (now - node_.receive_time >= kMinSilenceTimeout / 4 && !std::exchange(is_suspected_, true)) changed_.notify_all();
}

void NodeProber::request_report() {
  if (!std::exchange(is_report_requested_, true)) changed_.notify_all();
}

Task<> NodeProber::run() {
  co_await yield_to_executor();  // The observer is still adding this prober.
  while (true) {
    const Status status = co_await probe_until_failure();
    // On a congested network a probe can time out while the links deliver. The last report then stays valid.
    const bool is_answering =
        get_current_time() - request_time_ >= kNodeTimeout && get_current_time() - node_.receive_time < kReportInterval;
    if (!is_answering) observer_.handle_probe_failure(node_, status.error());
    // A rejected password costs the node a hash.
    co_await sleep_for(status.error().code == ErrorCode::kPermissionDenied ? 10 * kReportInterval : kReportInterval);
  }
}

Task<Status> NodeProber::probe_until_failure() {
  request_time_ = get_current_time();
  CommandChannel channel(changed_);
  FSTORE_CO_RETURN_IF_ERROR(co_await channel.connect(transport_, node_.address, kNodeTimeout));
  round_trip_count_ = 0;
  TimePoint report_time = kDistantPast;
  const auto get_due_time = [&] {
    return report_time + (is_report_requested_ || node_.is_ejected ? kShortReportInterval : kReportInterval);
  };
  while (true) {
    const TimePoint send_time = request_time_ = get_current_time();
    const bool is_report_due = send_time >= get_due_time();
    if (is_report_due) is_report_requested_ = false;
    channel.send_command(is_report_due ? kTopologyCommand : kPingCommand);
    co_await wait_for_reply(channel, send_time);
    const Result<std::string> reply = channel.take_reply();
    FSTORE_CO_RETURN_IF_ERROR(reply);
    is_suspected_ = false;
    node_.receive_time = get_current_time();
    const Duration round_trip_time = node_.receive_time - send_time;
    record_round_trip(round_trip_time);
    if (is_report_due) {
      Result<NodeReport> report = parse_node_report(*reply);
      FSTORE_CO_RETURN_IF_ERROR(report);
      report->request_time = report_time = send_time;
      observer_.receive_report(node_, std::move(*report), round_trip_time <= silence_timeout_);
    } else if (node_.is_silent) {
      report_time = kDistantPast;
    }
    while (!is_suspected_ && !channel.is_finished() && get_current_time() < get_due_time()) {
      co_await changed_.wait(get_due_time());
    }
  }
}

Task<> NodeProber::wait_for_reply(const CommandChannel& channel, TimePoint send_time) {
  const auto get_silence = [&](TimePoint now) { return now - std::max(send_time, node_.receive_time); };
  while (!channel.is_finished()) {
    const TimePoint now = get_current_time();
    const Duration timeout = is_suspected_ ? silence_timeout_ : std::max(silence_timeout_, kReportInterval);
    if (get_silence(now) >= timeout || now >= send_time + kNodeTimeout) {
      // This thread may have been paused itself, with replies waiting in its sockets.
      co_await yield_to_executor();
      if (channel.is_finished() || now >= send_time + kNodeTimeout) break;
    }
    const Duration silence = get_silence(now);
    if (silence >= timeout) observer_.handle_silence(node_, silence);
    const Duration delay = silence >= timeout ? std::min(silence, kReportInterval) : timeout - silence;
    co_await changed_.wait(std::min(now + delay, send_time + kNodeTimeout));
  }
}

void NodeProber::record_round_trip(Duration duration) {
  const Duration interval = node_.receive_time - std::exchange(sample_time_, node_.receive_time);
  if (round_trip_count_ == 0) round_trip_times_.fill(node_.round_trip_time = duration);
  node_.round_trip_time = std::min(duration, node_.round_trip_time + interval / kRoundTripDriftDivisor);
  peak_delay_ = duration_cast<Duration>(peak_delay_ / (1 + std::chrono::duration<double>(interval) / kPeakDecayTime));
  if (duration <= kMaxBriefPause) peak_delay_ = std::max(peak_delay_, duration);
  round_trip_times_[round_trip_count_++ % round_trip_times_.size()] = duration;
  auto sorted_times = round_trip_times_;
  std::ranges::sort(sorted_times);
  silence_timeout_ = std::max({kMinSilenceTimeout, 4 * sorted_times[sorted_times.size() / 2 - 1], 2 * peak_delay_});
}

}  // namespace fstore::router
