#include "tools/history/verdict.h"

#include <fmt/core.h>

#include <boost/json/value.hpp>

namespace fstore::history {
namespace {

constexpr std::array<std::string_view, kCheckCount> kCheckNames = {
    "snapshot_consistency", "monotonic_sessions", "log_order", "bounded_staleness",
    "recovery_time",        "durability",         "protocol"};

}  // namespace

std::string_view get_check_name(Check check) { return kCheckNames.at(static_cast<size_t>(check)); }

uint64_t Verdict::count_violations() const {
  uint64_t count = 0;
  for (const CheckResult& result : results) count += result.violation_count;
  return count;
}

std::string format_verdict(const Verdict& verdict) {
  std::string text = fmt::format("{:<24}{:>12}{:>12}\n", "check", "checked", "violations");
  for (size_t index = 0; index < kCheckCount; ++index) {
    const CheckResult& result = verdict.results.at(index);
    text += fmt::format("{:<24}{:>12}{:>12}\n", kCheckNames.at(index), result.checked_count, result.violation_count);
    for (const std::string& message : result.messages) text += fmt::format("    {}\n", message);
  }
  text += fmt::format("unchecked reads: {}; indeterminate writes: {}; longest recovery: {} ms\n",
                      verdict.unchecked_read_count, verdict.indeterminate_write_count,
                      to_milliseconds(verdict.longest_recovery));
  const uint64_t violation_count = verdict.count_violations();
  return text + (violation_count == 0 ? "PASS: no violation\n" : fmt::format("FAIL: {} violations\n", violation_count));
}

boost::json::object convert_to_json(const Verdict& verdict) {
  boost::json::object checks;
  for (size_t index = 0; index < kCheckCount; ++index) {
    const CheckResult& result = verdict.results.at(index);
    checks[kCheckNames.at(index)] = {{"checked", result.checked_count},
                                     {"violations", result.violation_count},
                                     {"messages", boost::json::array(result.messages.begin(), result.messages.end())}};
  }
  return {{"violations", verdict.count_violations()},
          {"unchecked_reads", verdict.unchecked_read_count},
          {"indeterminate_writes", verdict.indeterminate_write_count},
          {"longest_recovery_ms", to_milliseconds(verdict.longest_recovery)},
          {"checks", std::move(checks)}};
}

}  // namespace fstore::history
