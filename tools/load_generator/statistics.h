#pragma once

#include <array>
#include <boost/json/object.hpp>
#include <deque>
#include <map>
#include <vector>

#include "tools/load_generator/context.h"
#include "tools/load_generator/histogram.h"
#include "tools/load_generator/hot_row_detector.h"
#include "tools/load_generator/monitor.h"

namespace fstore::bench {

// The latencies and outcomes of one class of requests.
struct RequestStatistics {
  Histogram latency;
  Histogram answer_time;
  Histogram failure_time;
  std::array<uint64_t, history::kOutcomeCount> outcome_counts{};

  // A failed request counts as at least `timeout`, so a failure never improves a percentile.
  void record_request(history::Outcome outcome, Duration elapsed, Duration timeout);
  [[nodiscard]] uint64_t count_failures() const;
};

// Derives all statistics of a run from its events. One thread uses it.
//
// Client threads deliver events late and interleaved, so events wait in buckets by receive time, and are counted in
// time order once a bucket is old enough to be complete.
class Statistics {
 public:
  Statistics(const Context& context, const Monitor& monitor);

  void add_event(const history::Event& event);
  // Requires that the events published before `time` were added.
  void advance_to(TimePoint time);
  // Counts all remaining events and returns the result that docs/benchmarking.md describes.
  boost::json::object finish_report();

 private:
  struct ReadSample {
    TimePoint intended_time;
    TimePoint receive_time;
    history::Position position = 0;
    uint32_t node = 0;
    history::Outcome outcome = history::Outcome::kOk;
    history::Traffic traffic = history::Traffic::kShop;
    bool is_latest = false;
    bool is_cached = false;
    bool has_max_staleness = false;
  };

  struct Bucket {
    std::vector<ReadSample> reads;
    std::vector<history::WriteResult> writes;
  };

  struct Acknowledgement {
    TimePoint time;
    history::Position position = 0;
  };

  struct Node {
    RequestStatistics reads;
    RequestStatistics current_reads;  // In the current second.
    Histogram adoption_latency;
    Histogram lag;
    Histogram current_lag;
    std::vector<double> lag_seconds;  // With lag_medians_ms, the points of the lag's regression line.
    std::vector<double> lag_medians_ms;
    std::deque<Acknowledgement> unseen_writes;
    uint64_t checkpoint_id = 0;
    uint64_t adoption_count = 0;
    std::deque<TimePoint> adoption_times;
  };

  // The part of the measurement since the last line of --report-interval.
  struct Interval {
    RequestStatistics reads;
    RequestStatistics writes;
    Histogram adoption_latency;
    std::vector<NodeStatus> first_statuses;
  };

  void finish_second();
  void finish_interval(int64_t second, const std::vector<NodeStatus>& statuses);
  void count_bucket(Bucket& bucket);
  void count_read(const ReadSample& read);
  void count_write(const history::WriteResult& write);
  void detect_adoption(const history::Read& read);
  [[nodiscard]] bool is_measured(TimePoint time) const;
  [[nodiscard]] boost::json::object describe_node(uint32_t index, double seconds) const;
  Bucket& get_bucket(TimePoint time);

  const Context& context_;
  const Monitor& monitor_;
  std::deque<Bucket> buckets_;
  TimePoint counted_time_;  // The start of the first bucket.
  std::vector<Node> nodes_;

  std::map<history::Traffic, RequestStatistics> reads_;
  std::map<history::Traffic, RequestStatistics> writes_;
  RequestStatistics latest_reads_;
  RequestStatistics cached_latest_reads_;
  RequestStatistics cached_first_reads_;
  HotRowDetector hot_rows_;
  RequestStatistics schema_changes_;
  RequestStatistics current_reads_;
  RequestStatistics current_plain_reads_;  // On open connections, without LATEST or MAXSTALE.
  RequestStatistics current_writes_;
  Interval interval_;
  Histogram adoption_latency_;
  Histogram control_latency_;
  Histogram lag_;
  Histogram current_lag_;
  Histogram send_delay_;
  Histogram minute_latency_;  // Of the reads in the current minute of the measurement.
  boost::json::array minute_p99s_ms_;
  history::Position acknowledged_position_ = 0;
  TimePoint last_commit_time_;
  Duration longest_write_outage_{};
  Duration worst_second_p99_{};

  std::vector<NodeStatus> first_statuses_;  // At the start of the measurement.
  std::vector<NodeStatus> last_statuses_;
  boost::json::array series_;
};

}  // namespace fstore::bench
