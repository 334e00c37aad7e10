#include "admin/cli/report_text.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json/value.hpp>
#include <vector>

#include "runtime/metrics/rounded_text.h"

namespace fstore {

std::string format_report_value(std::string_view key, const boost::json::value& value) {
  if (value.is_null() || value == "") return "-";
  if (value.is_string()) return std::string(value.get_string());
  if (value.is_bool()) return value.get_bool() ? "yes" : "no";
  const auto number = value.to_number<double>();
  if (key.ends_with("bytes") || key.ends_with("bytes_per_second")) return format_bytes(number);
  if (key.ends_with("_us")) return format_microseconds(number);
  if (key.ends_with("_ms")) return format_microseconds(number * 1e3);
  if (key.ends_with("_percent")) return fmt::format("{:.1f}%", number);
  if (value.is_double()) return fmt::format("{:.0f}", number);
  return value.is_int64() ? fmt::to_string(value.get_int64()) : fmt::to_string(value.get_uint64());
}

std::string format_report_table(const boost::json::array& rows, std::initializer_list<ReportColumn> columns) {
  std::vector<std::string> lines(rows.size() + 1);
  for (const ReportColumn& column : columns) {
    std::vector<std::string> cells{std::string(column.header)};
    for (const boost::json::value& row : rows) cells.push_back(format_report_value(column.key, row.at(column.key)));
    size_t width = 0;
    for (const std::string& cell : cells) width = std::max(width, cell.size());
    const bool is_numeric = std::ranges::any_of(rows, [&](const auto& row) { return row.at(column.key).is_number(); });
    for (size_t index = 0; index < lines.size(); ++index) {
      lines[index] +=
          is_numeric ? fmt::format("{:>{}}  ", cells[index], width) : fmt::format("{:<{}}  ", cells[index], width);
    }
  }
  std::string text;
  for (const std::string& line : lines) text.append(line, 0, line.find_last_not_of(' ') + 1).push_back('\n');
  return text;
}

std::string format_log_nodes(const boost::json::object& log) {
  const boost::json::array& rows = log.at("nodes").get_array();
  if (rows.empty()) return "";
  return "\n" + format_report_table(rows, {{"LOG-NODE", "address"},
                                           {"ROLE", "role"},
                                           {"STATE", "state"},
                                           {"ZONE", "zone"},
                                           {"VERSION", "version"},
                                           {"SYNC", "sync_p99_us"},
                                           {"USED", "used_bytes"},
                                           {"CAPACITY", "capacity_bytes"}});
}

std::string format_problems(const boost::json::array& problems) {
  std::string text = problems.empty() ? "" : "\n";
  for (const boost::json::value& problem : problems) text += fmt::format("problem: {}\n", problem.get_string().c_str());
  return text;
}

}  // namespace fstore
