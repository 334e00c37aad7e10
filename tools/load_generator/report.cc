#include "tools/load_generator/report.h"

#include <fmt/core.h>

#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>

namespace fstore::bench {
namespace {

namespace json = boost::json;

// Returns 0 for a missing field.
double get_number(const json::value& object, std::string_view name) {
  const json::value* field = object.as_object().if_contains(name);
  return field != nullptr ? field->to_number<double>() : 0;
}

std::string format_latency_row(std::string_view name, const json::value& statistics) {
  if (get_number(statistics, "count") == 0) return "";
  std::string text = fmt::format("{:<30}{:>11.0f}", name, get_number(statistics, "count"));
  for (const char* field : {"p50_ms", "p99_ms", "p999_ms", "max_ms"}) {
    text += fmt::format("{:>10.3f}", get_number(statistics, field));
  }
  if (const json::value* outcomes = statistics.as_object().if_contains("outcomes")) {
    text += fmt::format("{:>10.0f}{:>9.0f}", get_number(statistics, "answered_per_second"),
                        get_number(statistics, "failed"));
    for (const auto& [outcome, count] : outcomes->as_object()) {
      if (outcome != "ok") text += fmt::format("  {}={}", std::string_view(outcome), count.to_number<uint64_t>());
    }
  }
  return text + "\n";
}

std::string_view get_address(const json::value& node) { return node.at("address").as_string(); }

std::string format_latencies(const json::value& statistics) {
  std::string text = fmt::format("{:<30}{:>11}{:>10}{:>10}{:>10}{:>10}{:>10}{:>9}\n", "latency in ms", "count", "p50",
                                 "p99", "p99.9", "max", "per s", "failed");
  text += format_latency_row("reads", statistics.at("reads"));
  for (const json::value& node : statistics.at("nodes").as_array()) {
    text += format_latency_row(fmt::format("  on {}", get_address(node)), node.at("reads"));
  }
  for (const auto& [name, field] : {std::pair{"  within 25 ms of an adoption", "reads_near_adoption"},
                                    {"  the same, 300 ms later", "reads_between_adoptions"},
                                    {"  with LATEST", "latest_reads"},
                                    {"  on a new connection", "first_reads"},
                                    {"reads of the burst merchant", "burst_reads"},
                                    {"reads of roaming sessions", "roaming_reads"},
                                    {"writes", "writes"},
                                    {"  read and ROW.CAS", "cas_writes"},
                                    {"writes of the burst merchant", "burst_writes"},
                                    {"schema changes", "schema_changes"},
                                    {"acknowledged to visible", "lag"},
                                    {"generator send delay", "send_delay"}}) {
    text += format_latency_row(name, statistics.at(field));
  }
  return text + fmt::format("read p99 of the worst second: {:.3f} ms\n", get_number(statistics, "worst_second_p99_ms"));
}

std::string format_nodes(const json::value& statistics) {
  const double seconds = get_number(statistics, "seconds");
  std::string text =
      fmt::format("{:<22}{:>10}{:>8}{:>12}{:>12}{:>10}{:>10}{:>8}{:>8}{:>11}{:>12}\n", "node", "adoptions", "rebased",
                  "lock p99 us", "lock max us", "replaced", "misses", "req/s", "PUT/s", "read MB/s", "write MB/s");
  for (const json::value& node : statistics.at("nodes").as_array()) {
    const auto get_field = [&](std::string_view name) { return get_number(node.at("info"), name); };
    text += fmt::format(
        "{:<22}{:>10.0f}{:>8.0f}{:>12.1f}{:>12.1f}{:>10.0f}{:>10.0f}{:>8.0f}{:>8.0f}{:>11.1f}{:>12.1f}\n",
        get_address(node), get_field("adoptions_total"), get_field("adoptions_rebased_total"),
        get_field("adoption_lock_us_p99"), get_field("adoption_lock_us_max"), get_field("handles_replaced_total"),
        get_field("reads_store_miss_total"), get_field("store_requests_total") / seconds,
        get_field("store_puts_total") / seconds, get_field("store_bytes_read_total") / seconds / 1e6,
        get_field("store_bytes_written_total") / seconds / 1e6);
  }
  return text + fmt::format("steepest lag slope: {:.4f} ms/s; longest write outage: {:.0f} ms\n",
                            get_number(statistics.at("lag"), "slope_ms_per_second"),
                            get_number(statistics, "longest_write_outage_ms"));
}

}  // namespace

std::string format_report_as_table(const Report& report) {
  const json::value statistics = report.statistics;
  std::string text = fmt::format("measured for {:.1f} s with seed {}\n\n{}", get_number(statistics, "seconds"),
                                 statistics.at("seed").to_number<uint64_t>(), format_latencies(statistics));
  if (get_number(statistics, "checker_stalls") > 0)
    text += "warning: the checker fell behind and slowed the generator\n";
  if (report.verdict) text += fmt::format("\n{}\n{}", format_nodes(statistics), format_verdict(*report.verdict));
  if (!report.error.empty()) text += fmt::format("FAIL: {}\n", report.error);
  return text;
}

std::string format_report_as_json(const Report& report) {
  json::object result = report.statistics;
  result["passed"] = report.has_passed();
  if (report.verdict) result["verdict"] = convert_to_json(*report.verdict);
  if (!report.error.empty()) result["error"] = report.error;
  return json::serialize(result) + "\n";
}

}  // namespace fstore::bench
