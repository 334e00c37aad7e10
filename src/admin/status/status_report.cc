#include "admin/status/status_report.h"

#include <boost/json/array.hpp>

#include "admin/status/log_report.h"
#include "admin/status/report_values.h"
#include "admin/status/router_report.h"
#include "admin/status/tenant_report.h"
#include "storage/format/standby.h"
#include "storage/metadata/format_upgrade.h"

namespace fstore::monitoring {
namespace {

namespace json = boost::json;

std::string find_peer_histogram(const NodeSample& node, std::string_view address) {
  const std::string suffix = fmt::format(",address={}", address);
  for (size_t index = 0; const std::optional<std::string> field = node.get_text(fmt::format("peer{}", index));
       ++index) {
    if (field->ends_with(suffix)) return field->substr(0, field->size() - suffix.size());
  }
  return {};
}

// What a node did between two samples. Nothing is known of it if it missed one of them or has restarted.
class Interval {
 public:
  Interval(const NodeSample* previous, const NodeSample& current) : previous_(previous), current_(current) {
    if (previous != nullptr && (previous->get_text("process_id") != current.get_text("process_id") ||
                                previous->get_number("uptime_ms") >= current.get_number("uptime_ms"))) {
      previous_ = nullptr;
    }
  }

  [[nodiscard]] std::optional<double> get_rate(std::string_view name) const {
    if (previous_ == nullptr || !previous_->get_number(name) || !current_.get_number(name)) return std::nullopt;
    return static_cast<double>(*current_.get_number(name) - *previous_->get_number(name)) /
           std::chrono::duration<double>(current_.time - previous_->time).count();
  }

  // The share of the served reads that needed no page from the store.
  [[nodiscard]] std::optional<double> get_hit_percent() const {
    const double read_rate = get_rate("reads_total").value_or(0);
    if (read_rate == 0) return std::nullopt;
    return std::max(0.0, 100 * (1 - get_rate("reads_store_miss_total").value_or(0) / read_rate));
  }

  [[nodiscard]] std::optional<double> get_reader_cpu_percent() const {
    const std::optional<double> ms_per_second = get_rate("reader_cpu_ms_total");
    const int64_t thread_count = current_.get_number("reader_threads").value_or(0);
    if (!ms_per_second || thread_count == 0) return std::nullopt;
    return *ms_per_second / 10 / static_cast<double>(thread_count);
  }

  [[nodiscard]] HistogramCounts get_durations(std::string_view name) const {
    if (previous_ == nullptr) return {};
    return subtract_histograms(current_.get_text(name).value_or(""), previous_->get_text(name).value_or(""));
  }

  // Of this node's requests to the peer at `address`.
  [[nodiscard]] HistogramCounts get_peer_durations(std::string_view address) const {
    if (previous_ == nullptr) return {};
    return subtract_histograms(find_peer_histogram(current_, address), find_peer_histogram(*previous_, address));
  }

 private:
  const NodeSample* previous_;
  const NodeSample& current_;
};

bool is_access_denied(const NodeSample& node) {
  return has_error_code(node.info, ErrorCode::kPermissionDenied) || (node.info && !node.get_text("term"));
}

std::string get_state(const NodeSample& node) {
  if (has_error_code(node.info, ErrorCode::kPreconditionFailed)) return "foreign";
  if (!node.info) return is_access_denied(node) ? "denied" : "unreachable";
  if (node.get_number("draining") == 1) return "draining";
  const bool is_ready = node.get_number("ready") != 0;
  const bool is_warm = node.get_number("warm") != 0;
  if (node.get_number("cache_only") == 1) return is_warm ? "caching" : "filling";
  if (node.get_text("state") != "serving") return "recovering";
  if (!is_warm) return is_ready ? "filling" : "prewarming";
  return "serving";
}

// Returns nothing for a node that neither has a disk nor knows a peer with one.
std::optional<int64_t> get_cache_number(const NodeSample& node, std::string_view name) {
  const bool has_disks = node.get_number("cache_members") > 0 || node.get_number("disk_cache_capacity_bytes") > 0;
  return has_disks ? node.get_number(name) : std::nullopt;
}

// The messages of the node's failing health checks, by name.
std::map<std::string, std::string> list_problems(const NodeSample& node) {
  return node.get_fields_with_prefix("problem_");
}

json::array list_problem_names(const NodeSample& node) {
  json::array names;
  for (const auto& [name, message] : list_problems(node)) names.emplace_back(escape_unprintable(name));
  return names;
}

class StatusBuilder {
 public:
  explicit StatusBuilder(const ClusterSample& sample) : sample_(sample) {
    // Without the root, the newest term that any node has seen names the primary.
    for (const auto& [address, node] : sample.nodes) {
      if (!sample.root && node.get_number("term") > term_) {
        term_ = node.get_number("term");
        primary_address_ = node.get_text("primary_address").value_or("");
      }
    }
    if (sample.root) {
      term_ = sample.root->term;
      primary_address_ = sample.root->primary_address;
      database_id_ = fmt::format("{:016x}", sample.root->database_id);
    }
    const auto entry = sample.nodes.find(primary_address_);
    if (entry != sample.nodes.end()) recorded_primary_ = &entry->second;
    has_primary_ = recorded_primary_ != nullptr && recorded_primary_->get_text("role") == "primary" &&
                   !is_foreign(*recorded_primary_);
    if (has_primary_) followers_ = recorded_primary_->get_followers();
  }

  json::object build_report(const ClusterSample& previous) {
    const bool is_denied = recorded_primary_ != nullptr && is_access_denied(*recorded_primary_);
    if (!sample_.root) add_problem("cannot read the root: {}", sample_.root.error().message);
    if (!sample_.node_list_status)
      add_problem("cannot read the list of nodes: {}", sample_.node_list_status.error().message);
    const bool is_standby = sample_.root && is_unclaimed_standby(*sample_.root);
    if (sample_.root && !has_primary_ && !is_denied && !is_standby) {
      add_problem("there is no primary{}",
                  sample_.nodes.size() > 1 ? "" : ", and only it lists the followers; name them with --node");
    }
    for (const auto& [address, node] : sample_.nodes) {
      const auto earlier = previous.nodes.find(address);
      intervals_.try_emplace(address, earlier != previous.nodes.end() ? &earlier->second : nullptr, node);
    }
    json::array nodes;
    std::vector<const NodeSample*> members;
    for (const auto& [address, node] : sample_.nodes) {
      const Interval& interval = intervals_.at(address);
      nodes.insert(address == primary_address_ ? nodes.begin() : nodes.end(), describe_node(address, node, interval));
      find_problems(address, node);
      if (!is_foreign(node)) members.push_back(&node);
    }
    LogReport log = report_log(previous, sample_);
    for (const std::string& problem : log.problems) add_problem("{}", problem);
    const char* health = is_standby ? "standby" : "healthy";
    if (!problems_.empty()) health = "degraded";
    if (!has_primary_ && !is_standby) health = "no_primary";
    if (!sample_.root || is_denied) health = "unknown";
    return {{"health", health},
            {"database_id", to_json(database_id_)},
            {"stored_format", sample_.root ? json::value(fmt::underlying(sample_.root->stored_format)) : nullptr},
            {"term", to_json(term_)},
            {"primary_address", escape_unprintable(primary_address_)},
            {"checkpoint_id", sample_.root ? json::value(sample_.root->checkpoint.id) : nullptr},
            {"nodes", std::move(nodes)},
            {"log", std::move(log.summary)},
            {"merges", describe_merges()},
            {"routers", list_routers(members)},
            {"zones", describe_zones()},
            {"tenants", list_busiest_tenants(members)},
            {"problems", std::move(problems_)}};
  }

 private:
  template <typename... Arguments>
  void add_problem(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    problems_.emplace_back(escape_unprintable(fmt::format(format, std::forward<Arguments>(arguments)...)));
  }

  // A node that has not read the root yet reports the id 0.
  [[nodiscard]] bool is_foreign(const NodeSample& node) const {
    return database_id_ && node.get_number("term") > 0 && node.get_text("database_id") != database_id_;
  }

  [[nodiscard]] json::object describe_node(const std::string& address, const NodeSample& node,
                                           const Interval& interval) const {
    const std::optional<int64_t> position = node.get_number("applied_position");
    const bool has_disk = node.get_number("disk_cache_capacity_bytes") != 0;
    std::optional<int64_t> lag;
    if (has_primary_ && position && !is_foreign(node)) {
      lag = recorded_primary_->get_number("applied_position").value_or(0) - *position;
      const std::optional<int64_t> skipped_count = node.get_number("skipped_positions");  // Absent in 0.4.0.
      const std::optional<int64_t> primary_skipped_count = recorded_primary_->get_number("skipped_positions");
      if (skipped_count && primary_skipped_count) *lag -= *primary_skipped_count - *skipped_count;
      lag = std::max<int64_t>(0, *lag);
    }
    return {{"address", escape_unprintable(address)},
            {"role", to_json(node.get_text("role"))},
            {"state", get_state(node)},
            {"version", to_json(node.get_text("fstore_version"))},
            {"zone", to_json(node.get_text("zone"))},
            {"problems", list_problem_names(node)},
            {"position", to_json(position)},
            {"lag_positions", to_json(lag)},
            {"staleness_ms", to_json(node.get_number("staleness_ms"))},
            {"checkpoint_id", to_json(node.get_number("checkpoint_id"))},
            {"reads_per_second", to_json(interval.get_rate("reads_total"))},
            {"read_p99_us",
             get_p99_us(interval.get_durations("read_fast_duration") += interval.get_durations("read_slow_duration"))},
            {"disk_p99_us", get_p99_us(interval.get_durations("disk_read_duration"))},
            {"as_peer_p99_us", get_p99_us(sum_peer_durations(address))},
            {"store_get_p99_us", get_p99_us(interval.get_durations("store_get_duration"))},
            {"store_put_p99_us", get_p99_us(interval.get_durations("store_put_duration"))},
            {"store_throttled_per_second", to_json(interval.get_rate("store_throttled_total"))},
            {"hit_percent", to_json(interval.get_hit_percent())},
            {"coverage_percent", to_json(get_cache_number(node, "cache_coverage_percent"))},
            {"peer_bytes_per_second", to_json(interval.get_rate("peer_bytes_read_total"))},
            {"fill_percent", has_disk ? to_json(node.get_number("fill_percent")) : nullptr},
            {"fill_remaining_ms", has_disk ? to_json(node.get_number("fill_remaining_ms")) : nullptr},
            {"refusals_per_second", to_json(interval.get_rate("reads_refused_total"))},
            {"writes_per_second", to_json(interval.get_rate("writes_total"))},
            {"client_count", to_json(count_other_clients(node))},
            {"reader_cpu_percent", to_json(interval.get_reader_cpu_percent())},
            {"resident_bytes", to_json(node.get_number("process_rss_bytes"))}};
  }

  [[nodiscard]] HistogramCounts sum_peer_durations(std::string_view peer_address) const {
    HistogramCounts counts;
    for (const auto& [address, interval] : intervals_) counts += interval.get_peer_durations(peer_address);
    return counts;
  }

  // Empty unless the primary has runs to merge.
  [[nodiscard]] json::array describe_merges() const {
    if (!has_primary_ || recorded_primary_->get_number("merge_pending_bytes").value_or(0) == 0) return {};
    const NodeSample& primary = *recorded_primary_;
    json::array merges;
    merges.emplace_back(json::object{
        {"pending_bytes", to_json(primary.get_number("merge_pending_bytes"))},
        {"backlog_bytes", to_json(primary.get_number("merge_backlog_bytes"))},
        {"limited_table_count", to_json(primary.get_number("merge_limited_tables"))},
        {"max_run_count", to_json(primary.get_number("merge_max_runs"))},
        {"input_bytes_per_second", to_json(intervals_.at(primary_address_).get_rate("merge_input_bytes_total"))}});
    return merges;
  }

  // The nodes of a zone agree, except for those that are starting or cut off, and report less.
  [[nodiscard]] json::array describe_zones() const {
    std::map<std::string, const NodeSample*> reporters;
    for (const auto& [address, node] : sample_.nodes) {
      const std::optional<std::string> zone = node.get_text("zone");
      if (!zone || is_foreign(node) || node.get_number("cache_members") < 1) continue;
      const NodeSample*& reporter = reporters.try_emplace(*zone, &node).first->second;
      if (node.get_number("cache_needed_bytes") > reporter->get_number("cache_needed_bytes")) reporter = &node;
    }
    json::array zones;
    for (const auto& [zone, node] : reporters) {
      const int64_t copy_count = std::max({int64_t{1}, node->get_number("cache_copies").value_or(0),
                                           node->get_number("cache_copies_requested").value_or(0)});
      zones.push_back(json::object{{"zone", escape_unprintable(zone)},
                                   {"disk_count", to_json(node->get_number("cache_members"))},
                                   {"connected_disk_count", to_json(node->get_number("cache_members_connected"))},
                                   {"copy_count", to_json(node->get_number("cache_copies"))},
                                   {"capacity_bytes", to_json(node->get_number("cache_zone_capacity_bytes"))},
                                   {"needed_bytes", copy_count * node->get_number("cache_needed_bytes").value_or(0)}});
    }
    return zones;
  }

  static std::optional<int64_t> count_other_clients(const NodeSample& node) {
    const std::optional<int64_t> count = node.get_number("connected_clients");
    return count ? std::optional(*count - 1) : std::nullopt;
  }

  void find_problems(const std::string& address, const NodeSample& node) {
    if (!node.info) return add_problem("{}", node.info.error().message);
    if (is_access_denied(node)) return add_problem("{}: this user lacks the right 'monitor'", address);
    if (is_foreign(node)) return add_problem("{} serves another database", address);
    if (!node.uses_same_store) add_problem("{}", node.uses_same_store.error().message);
    if (const std::string state = get_state(node); state != "serving" && state != "caching") {
      add_problem("{} is {}", address, state);
    }
    if (address != primary_address_ && node.get_text("role") == "primary") {
      add_problem("{} still acts as the primary of an earlier term", address);
    }
    const auto follower = followers_.find(node.get_text("advertised_address").value_or(address));
    if (has_primary_ && address != primary_address_ &&
        (follower == followers_.end() || !follower->second.is_connected)) {
      add_problem("{} does not receive the log from the primary", address);
    }
    if (node.get_number("term") && node.get_number("newest_stored_format") < fmt::underlying(kOldestWritableFormat)) {
      add_problem("{} runs a version of fstore before 0.5.0", address);
    }
    for (const auto& [name, message] : list_problems(node)) add_problem("{}: {}", address, message);
  }

  const ClusterSample& sample_;
  std::optional<int64_t> term_;
  std::optional<std::string> database_id_;
  std::string primary_address_;
  const NodeSample* recorded_primary_ = nullptr;
  bool has_primary_ = false;
  std::map<std::string, FollowerSample> followers_;
  std::map<std::string, Interval> intervals_;
  json::array problems_;
};

}  // namespace

json::object report_status(const ClusterSample& previous, const ClusterSample& current) {
  return StatusBuilder(current).build_report(previous);
}

}  // namespace fstore::monitoring
