#include "tools/load_generator/statistics.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>
#include <boost/math/statistics/linear_regression.hpp>

namespace fstore::bench {
namespace {

namespace json = boost::json;
using history::Outcome;
using history::Traffic;

constexpr Duration kBucketWidth = 50ms;
constexpr Duration kDeliveryDelay = 200ms;
constexpr Duration kAdoptionWindow = 25ms;
// A slow read is more likely to overlap any window, so the control is an equal window in which no adoption runs.
constexpr Duration kControlWindowDelay = 300ms;
constexpr size_t kMaxUnseenWriteCount = 1'000'000;  // Per node.
constexpr std::array<std::string_view, 7> kSeriesFields = {
    "applied_position",       "checkpoint_id",        "staleness_ms",          "table_count",
    "reads_store_miss_total", "store_requests_total", "store_bytes_read_total"};

// Whether such a read is part of the report's `reads`.
bool is_shop_read(Traffic traffic) {
  return traffic == Traffic::kShop || traffic == Traffic::kNewConnection || traffic == Traffic::kCompareAndSet;
}

double convert_to_ms(Duration duration) { return std::round(static_cast<double>(duration.count()) / 1e3) / 1e3; }

json::object describe_histogram(const Histogram& histogram) {
  return {{"count", histogram.get_count()},
          {"p50_ms", convert_to_ms(histogram.get_percentile(50))},
          {"p99_ms", convert_to_ms(histogram.get_percentile(99))},
          {"p999_ms", convert_to_ms(histogram.get_percentile(99.9))},
          {"max_ms", convert_to_ms(histogram.get_max())}};
}

json::object describe_requests(const RequestStatistics& requests, double seconds) {
  json::object result = describe_histogram(requests.latency);
  const uint64_t failure_count = requests.count_failures();
  result["answered_per_second"] =
      std::round(static_cast<double>(requests.latency.get_count() - failure_count) / seconds);
  result["failed"] = failure_count;
  result["time_to_answer"] = describe_histogram(requests.answer_time);
  result["time_to_failure"] = describe_histogram(requests.failure_time);
  json::object& outcomes = result["outcomes"].emplace_object();
  for (size_t index = 0; index < history::kOutcomeCount; ++index) {
    const uint64_t count = requests.outcome_counts.at(index);
    if (count > 0) outcomes[get_outcome_name(static_cast<Outcome>(index))] = count;
  }
  return result;
}

json::object describe_second(const RequestStatistics& reads, const Histogram& lag) {
  return {{"reads", reads.latency.get_count()},
          {"failed_reads", reads.count_failures()},
          {"read_p99_ms", convert_to_ms(reads.latency.get_percentile(99))},
          {"lag_p99_ms", convert_to_ms(lag.get_percentile(99))}};
}

// Returns the last value of each field, and for a counter its increase.
json::object describe_info(const NodeStatus& first_status, const NodeStatus& last_status) {
  json::object info;
  for (const auto& [name, value] : last_status.fields) {
    const auto first = name.ends_with("_total") ? first_status.fields.find(name) : first_status.fields.end();
    const double number = value - (first != first_status.fields.end() ? first->second : 0);
    info[name] = number == std::round(number) ? json::value(std::llround(number)) : json::value(number);
  }
  return info;
}

}  // namespace

void RequestStatistics::record_request(Outcome outcome, Duration elapsed, Duration timeout) {
  latency.record_duration(history::has_position(outcome) ? elapsed : std::max(elapsed, timeout));
  (history::has_position(outcome) ? answer_time : failure_time).record_duration(elapsed);
  ++outcome_counts.at(static_cast<size_t>(outcome));
}

uint64_t RequestStatistics::count_failures() const { return failure_time.get_count(); }

Statistics::Statistics(const Context& context, const Monitor& monitor)
    : context_(context),
      monitor_(monitor),
      counted_time_(context.schedule.start_time),
      nodes_(context.options.get_node_count()),
      last_commit_time_(context.schedule.measurement_start_time) {}

bool Statistics::is_measured(TimePoint time) const { return time >= context_.schedule.measurement_start_time; }

Statistics::Bucket& Statistics::get_bucket(TimePoint time) {
  const auto index = static_cast<size_t>(std::max<int64_t>((time - counted_time_) / kBucketWidth, 0));
  if (index >= buckets_.size()) buckets_.resize(index + 1);
  return buckets_[index];
}

void Statistics::add_event(const history::Event& event) {
  if (const auto* read = std::get_if<history::Read>(&event); read != nullptr) {
    if (read->traffic == Traffic::kVerification || read->traffic == Traffic::kLoad) return;
    get_bucket(read->receive_time)
        .reads.push_back({read->intended_time, read->receive_time, read->position, read->node, read->outcome,
                          read->traffic, read->is_latest, hot_rows_.record_read(*read),
                          read->max_staleness_ms.has_value()});
    if (!is_shop_read(read->traffic)) return;
    if (is_measured(read->intended_time)) send_delay_.record_duration(read->send_time - read->intended_time);
    detect_adoption(*read);
  } else if (const auto* write = std::get_if<history::WriteResult>(&event)) {
    if (write->traffic != Traffic::kLoad) get_bucket(write->receive_time).writes.push_back(*write);
  }
}

void Statistics::detect_adoption(const history::Read& read) {
  Node& node = nodes_[read.node];
  if (read.outcome != Outcome::kOk) return;
  if (read.checkpoint_id > node.checkpoint_id && std::exchange(node.checkpoint_id, read.checkpoint_id) != 0) {
    node.adoption_times.push_back(read.receive_time);
    if (is_measured(read.receive_time)) ++node.adoption_count;
  } else if (read.checkpoint_id == node.checkpoint_id && !node.adoption_times.empty()) {
    node.adoption_times.back() = std::min(node.adoption_times.back(), read.receive_time);
  }
}

void Statistics::advance_to(TimePoint time) {
  const Schedule& schedule = context_.schedule;
  if (first_statuses_.empty() && is_measured(time)) first_statuses_ = monitor_.get_statuses();
  if (last_statuses_.empty() && time >= schedule.end_time.load()) last_statuses_ = monitor_.get_statuses();
  while (counted_time_ + kBucketWidth + kDeliveryDelay <= time) {
    count_bucket(get_bucket(counted_time_));
    buckets_.pop_front();
    counted_time_ += kBucketWidth;
    const bool is_second_complete = (counted_time_ - schedule.start_time) % 1s == 0s;
    if (is_second_complete && counted_time_ <= schedule.end_time.load()) finish_second();
  }
}

void Statistics::count_bucket(Bucket& bucket) {
  for (const history::WriteResult& write : bucket.writes) count_write(write);
  // A closed loop has too many samples to sort, which costs its lag statistics a few milliseconds of precision.
  if (!context_.options.is_closed_loop()) std::ranges::sort(bucket.reads, {}, &ReadSample::receive_time);
  for (const ReadSample& read : bucket.reads) count_read(read);
}

void Statistics::count_write(const history::WriteResult& write) {
  const Options& options = context_.options;
  const Duration elapsed = write.receive_time - write.intended_time;
  current_writes_.record_request(write.outcome, elapsed, options.write_timeout);
  interval_.writes.record_request(write.outcome, elapsed, options.write_timeout);
  if (is_measured(write.intended_time)) {
    RequestStatistics& requests = write.is_schema_change ? schema_changes_ : writes_[write.traffic];
    requests.record_request(write.outcome, elapsed, options.write_timeout);
    if (write.traffic == Traffic::kCompareAndSet) {
      writes_[Traffic::kShop].record_request(write.outcome, elapsed, options.write_timeout);
    }
  }
  if (write.outcome != Outcome::kOk) return;
  longest_write_outage_ = std::max(longest_write_outage_, write.receive_time - last_commit_time_);
  last_commit_time_ = std::max(last_commit_time_, write.receive_time);
  // A write below an acknowledged position is visible no later than that one, so each queue stays sorted.
  if (write.position <= acknowledged_position_) return;
  acknowledged_position_ = write.position;
  for (Node& node : std::span(nodes_).subspan(options.get_first_read_node())) {
    if (node.unseen_writes.size() < kMaxUnseenWriteCount)
      node.unseen_writes.push_back({write.receive_time, write.position});
  }
}

void Statistics::count_read(const ReadSample& read) {
  const Duration elapsed = read.receive_time - read.intended_time;
  const Duration timeout = context_.options.read_timeout;
  const bool is_counted = is_measured(read.intended_time);
  if (is_counted && read.traffic != Traffic::kShop) reads_[read.traffic].record_request(read.outcome, elapsed, timeout);
  if (!is_shop_read(read.traffic)) return;

  Node& node = nodes_[read.node];
  current_reads_.record_request(read.outcome, elapsed, timeout);
  if (read.traffic == Traffic::kShop && !read.is_latest && !read.has_max_staleness) {
    current_plain_reads_.record_request(read.outcome, elapsed, timeout);
  }
  if (context_.options.report_interval_seconds > 0) interval_.reads.record_request(read.outcome, elapsed, timeout);
  node.current_reads.record_request(read.outcome, elapsed, timeout);
  for (; !node.unseen_writes.empty() && node.unseen_writes.front().position <= read.position;
       node.unseen_writes.pop_front()) {
    const Duration lag = read.receive_time - node.unseen_writes.front().time;
    for (Histogram* histogram : {&current_lag_, &node.current_lag}) histogram->record_duration(lag);
    if (!is_measured(node.unseen_writes.front().time)) continue;
    for (Histogram* histogram : {&lag_, &node.lag}) histogram->record_duration(lag);
  }
  if (!is_counted) return;

  reads_[Traffic::kShop].record_request(read.outcome, elapsed, timeout);
  if (read.is_latest) latest_reads_.record_request(read.outcome, elapsed, timeout);
  if (read.is_cached && read.is_latest) cached_latest_reads_.record_request(read.outcome, elapsed, timeout);
  if (read.is_cached && read.traffic == Traffic::kNewConnection) {
    cached_first_reads_.record_request(read.outcome, elapsed, timeout);
  }
  node.reads.record_request(read.outcome, elapsed, timeout);
  while (node.adoption_times.size() > 1 && node.adoption_times.front() < read.receive_time - 2 * timeout) {
    node.adoption_times.pop_front();
  }
  const auto overlaps_window = [&](Duration delay) {
    const auto adoption = std::ranges::lower_bound(node.adoption_times, read.intended_time - delay - kAdoptionWindow);
    return adoption != node.adoption_times.end() && *adoption + delay <= read.receive_time + kAdoptionWindow;
  };
  const Duration latency = history::has_position(read.outcome) ? elapsed : std::max(elapsed, timeout);
  minute_latency_.record_duration(latency);
  if (overlaps_window(kControlWindowDelay)) control_latency_.record_duration(latency);
  if (!overlaps_window(0s)) return;
  for (Histogram* histogram : {&adoption_latency_, &node.adoption_latency, &interval_.adoption_latency}) {
    histogram->record_duration(latency);
  }
}

void Statistics::finish_second() {
  const int64_t second = (counted_time_ - context_.schedule.measurement_start_time) / 1s;
  if (context_.options.shows_progress) {
    fmt::print(stderr,
               "{:>5} s  reads {:>8}  failed {:>6}  p50 {:>7.3f}  p99 {:>7.3f}  p99.9 {:>7.3f} | writes {:>6}  failed "
               "{:>5}  p99 {:>6.1f} | lag p99 {:>7.3f} ms\n",
               second, current_reads_.latency.get_count(), current_reads_.count_failures(),
               convert_to_ms(current_reads_.latency.get_percentile(50)),
               convert_to_ms(current_reads_.latency.get_percentile(99)),
               convert_to_ms(current_reads_.latency.get_percentile(99.9)), current_writes_.latency.get_count(),
               current_writes_.count_failures(), convert_to_ms(current_writes_.latency.get_percentile(99)),
               convert_to_ms(current_lag_.get_percentile(99)));
  }
  if (second > 0) worst_second_p99_ = std::max(worst_second_p99_, current_reads_.latency.get_percentile(99));
  if (second > 0 && second % 60 == 0) {
    minute_p99s_ms_.emplace_back(convert_to_ms(std::exchange(minute_latency_, {}).get_percentile(99)));
  }
  json::object point = describe_second(std::exchange(current_reads_, {}), std::exchange(current_lag_, {}));
  point["second"] = second;
  point["failed_plain_reads"] = current_plain_reads_.count_failures();
  point["plain_read_p99_ms"] = convert_to_ms(std::exchange(current_plain_reads_, {}).latency.get_percentile(99));
  point["writes"] = current_writes_.latency.get_count();
  point["failed_writes"] = current_writes_.count_failures();
  point["write_p99_ms"] = convert_to_ms(std::exchange(current_writes_, {}).latency.get_percentile(99));
  json::array& node_points = point["nodes"].emplace_array();
  const std::vector<NodeStatus> statuses = monitor_.get_statuses();
  for (size_t index = 0; index < nodes_.size(); ++index) {
    Node& node = nodes_[index];
    if (second > 0 && node.current_lag.get_count() > 0) {
      node.lag_seconds.push_back(static_cast<double>(second));
      node.lag_medians_ms.push_back(convert_to_ms(node.current_lag.get_percentile(50)));
    }
    json::object node_point =
        describe_second(std::exchange(node.current_reads, {}), std::exchange(node.current_lag, {}));
    node_point["serving"] = statuses[index].report.state == history::NodeState::kServing;
    for (const std::string_view name : kSeriesFields) {
      const auto field = statuses[index].fields.find(name);
      if (field != statuses[index].fields.end()) node_point[name] = std::llround(field->second);
    }
    node_points.emplace_back(std::move(node_point));
  }
  series_.emplace_back(std::move(point));
  const int64_t interval_seconds = context_.options.report_interval_seconds;
  if (interval_seconds > 0 && second >= 0 && second % interval_seconds == 0) finish_interval(second, statuses);
}

void Statistics::finish_interval(int64_t second, const std::vector<NodeStatus>& statuses) {
  const Interval interval = std::exchange(interval_, {.first_statuses = statuses});
  if (second == 0) return;
  const std::vector<NodeStatus>& first_statuses =
      interval.first_statuses.empty() ? first_statuses_ : interval.first_statuses;
  json::array nodes;
  for (size_t index = 0; index < statuses.size(); ++index) {
    nodes.emplace_back(json::object{{"info", describe_info(first_statuses[index], statuses[index])}});
  }
  const double seconds = context_.options.report_interval_seconds;
  const json::object summary{{"second", second},
                             {"end_boot_ms", to_milliseconds(counted_time_.time_since_epoch())},
                             {"seconds", seconds},
                             {"reads", describe_requests(interval.reads, seconds)},
                             {"reads_near_adoption", describe_histogram(interval.adoption_latency)},
                             {"writes", describe_requests(interval.writes, seconds)},
                             {"nodes", std::move(nodes)}};
  fmt::print(stderr, "{}\n", json::serialize(summary));
}

json::object Statistics::describe_node(uint32_t index, double seconds) const {
  const Node& node = nodes_[index];
  json::object lag = describe_histogram(node.lag);
  lag["slope_ms_per_second"] =
      node.lag_seconds.size() < 2
          ? 0.0
          : boost::math::statistics::simple_ordinary_least_squares(node.lag_seconds, node.lag_medians_ms).second;
  return {{"address", context_.options.get_node_address(index)},
          {"role", last_statuses_[index].is_primary ? "primary" : "follower"},
          {"reads", describe_requests(node.reads, seconds)},
          {"reads_near_adoption", describe_histogram(node.adoption_latency)},
          {"adoptions_seen", node.adoption_count},
          {"lag", std::move(lag)},
          {"info", describe_info(first_statuses_[index], last_statuses_[index])}};
}

json::object Statistics::finish_report() {
  const TimePoint end_time = context_.schedule.end_time;
  const TimePoint last_time = counted_time_ + static_cast<int64_t>(buckets_.size()) * kBucketWidth;
  advance_to(std::max({last_time, end_time, context_.schedule.measurement_start_time}) + kBucketWidth + kDeliveryDelay);
  if (!writes_.empty()) longest_write_outage_ = std::max(longest_write_outage_, end_time - last_commit_time_);
  const double seconds = std::max(convert_to_ms(end_time - context_.schedule.measurement_start_time), 1.0) / 1e3;

  json::array nodes;
  for (uint32_t index = 0; index < nodes_.size(); ++index) nodes.emplace_back(describe_node(index, seconds));
  json::object lag = describe_histogram(lag_);
  double steepest_slope = 0;
  for (const json::value& node : nodes) {
    steepest_slope = std::max(steepest_slope, node.at("lag").at("slope_ms_per_second").as_double());
  }
  lag["slope_ms_per_second"] = steepest_slope;
  return {{"seconds", seconds},
          {"reads", describe_requests(reads_[Traffic::kShop], seconds)},
          {"worst_second_p99_ms", convert_to_ms(worst_second_p99_)},
          {"latest_reads", describe_requests(latest_reads_, seconds)},
          {"cached_latest_reads", describe_requests(cached_latest_reads_, seconds)},
          {"cached_first_reads", describe_requests(cached_first_reads_, seconds)},
          {"first_reads", describe_requests(reads_[Traffic::kNewConnection], seconds)},
          {"reads_near_adoption", describe_histogram(adoption_latency_)},
          {"reads_between_adoptions", describe_histogram(control_latency_)},
          {"burst_reads", describe_requests(reads_[Traffic::kBurst], seconds)},
          {"roaming_reads", describe_requests(reads_[Traffic::kRoaming], seconds)},
          {"writes", describe_requests(writes_[Traffic::kShop], seconds)},
          {"cas_writes", describe_requests(writes_[Traffic::kCompareAndSet], seconds)},
          {"burst_writes", describe_requests(writes_[Traffic::kBurst], seconds)},
          {"schema_changes", describe_requests(schema_changes_, seconds)},
          {"lag", std::move(lag)},
          {"longest_write_outage_ms", convert_to_ms(longest_write_outage_)},
          {"send_delay", describe_histogram(send_delay_)},
          {"checker_stalls", context_.events.get_stall_count()},
          {"nodes", std::move(nodes)},
          {"read_p99_ms_by_minute", std::move(minute_p99s_ms_)},
          {"series", std::move(series_)}};
}

}  // namespace fstore::bench
