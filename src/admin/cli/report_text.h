// Text renderings of the JSON reports of `fstore status` and `fstore inspect`.
#pragma once

#include <boost/json/array.hpp>
#include <boost/json/object.hpp>
#include <initializer_list>
#include <string>
#include <string_view>

namespace fstore {

// The exit status of a report that was completed and found a problem.
inline constexpr int kProblemExitCode = 3;

struct ReportColumn {
  std::string_view header;
  std::string_view key;
};

// Formats a scalar in the unit that ends `key`: "bytes", "_us", "_ms" or "_percent". Null is "-".
std::string format_report_value(std::string_view key, const boost::json::value& value);

// Returns a header line and one aligned line for each object of `rows`.
std::string format_report_table(const boost::json::array& rows, std::initializer_list<ReportColumn> columns);

// These two return an empty line and their text, or nothing if they have none.
std::string format_log_nodes(const boost::json::object& log);
std::string format_problems(const boost::json::array& problems);

}  // namespace fstore
