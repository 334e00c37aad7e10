#pragma once

#include <boost/json/object.hpp>
#include <optional>
#include <string>

#include "history/verdict.h"

namespace fstore::bench {

struct Report {
  boost::json::object figures;
  std::optional<history::Verdict> verdict;  // Absent for a null target.
  std::string error;                        // Why the final verification or the history file is incomplete.

  [[nodiscard]] bool has_passed() const { return error.empty() && (!verdict || verdict->count_violations() == 0); }
};

std::string format_report_as_table(const Report& report);
std::string format_report_as_json(const Report& report);

}  // namespace fstore::bench
