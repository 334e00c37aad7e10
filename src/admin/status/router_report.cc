#include "admin/status/router_report.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <boost/json/object.hpp>

#include "admin/status/report_values.h"

namespace fstore::monitoring {
namespace {

using Fields = std::map<std::string, std::string>;

Fields parse_fields(const std::string& text) {
  Fields fields;
  for (const absl::string_view word : absl::StrSplit(text, ' ')) {
    fields.insert(std::pair<std::string, std::string>(absl::StrSplit(word, absl::MaxSplits('=', 1))));
  }
  return fields;
}

boost::json::object describe_router(Fields& fields) {
  const auto get_number = [&](const std::string& name) {
    uint64_t number = 0;
    return absl::SimpleAtoi(fields[name], &number) ? number : 0;
  };
  const auto get_rate = [&](uint64_t count) {
    return 1000 * static_cast<double>(count) / static_cast<double>(std::max<uint64_t>(get_number("interval_ms"), 1));
  };
  const HistogramCounts reads = parse_histogram(fields["reads"]).value_or(HistogramCounts());
  const HistogramCounts writes = parse_histogram(fields["writes"]).value_or(HistogramCounts());
  return {{"host", escape_unprintable(fields["host"])},
          {"listen_address", escape_unprintable(fields["listen"])},
          {"healthy_node_count", get_number("healthy_nodes")},
          {"client_count", get_number("clients")},
          {"reads_per_second", get_rate(reads.get_count())},
          {"read_p99_us", get_p99_us(reads)},
          {"refusals_per_second", get_rate(get_number("refusals"))},
          {"writes_per_second", get_rate(writes.get_count())},
          {"write_p99_us", get_p99_us(writes)}};
}

}  // namespace

boost::json::array list_routers(const std::vector<const NodeSample*>& nodes) {
  std::map<std::pair<std::string, std::string>, Fields> routers;  // By listening address and id.
  for (const NodeSample* node : nodes) {
    for (size_t index = 0; const std::optional<std::string> text = node->get_text(fmt::format("router{}", index));
         ++index) {
      Fields fields = parse_fields(*text);
      routers.try_emplace({fields["listen"], fields["id"]}, fields);
    }
  }
  boost::json::array rows;
  for (auto& [key, fields] : routers) rows.push_back(describe_router(fields));
  return rows;
}

}  // namespace fstore::monitoring
