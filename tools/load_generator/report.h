#pragma once

#include <boost/json/object.hpp>
#include <optional>
#include <string>

#include "tools/history/verdict.h"

namespace fstore::bench {

struct Report {
  boost::json::object statistics;
  std::optional<history::Verdict> verdict;  // Absent for a null target or a peer.
  std::string error;                        // A failure that the verdict does not include.

  [[nodiscard]] bool has_passed() const { return error.empty() && (!verdict || verdict->count_violations() == 0); }
};

std::string format_report_as_table(const Report& report);
std::string format_report_as_json(const Report& report);

}  // namespace fstore::bench
