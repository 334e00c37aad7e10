#pragma once

#include <array>
#include <boost/json/fwd.hpp>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/base/executor.h"

namespace fstore::history {

enum class Check : uint8_t {
  kSnapshotConsistency,
  kMonotonicSessions,
  kLogOrder,
  kBoundedStaleness,
  kRecoveryTime,
  kDurability,
  kProtocol,
};
inline constexpr size_t kCheckCount = static_cast<size_t>(Check::kProtocol) + 1;

std::string_view get_check_name(Check check);

struct CheckResult {
  static constexpr size_t kMaxMessageCount = 10;

  uint64_t checked_count = 0;
  uint64_t violation_count = 0;
  std::vector<std::string> messages;  // Of the first violations.
};

struct Verdict {
  std::array<CheckResult, kCheckCount> results;
  uint64_t unchecked_read_count = 0;  // Answers at positions older than the model's horizon.
  uint64_t indeterminate_write_count = 0;
  Duration longest_recovery{};

  [[nodiscard]] const CheckResult& get_result(Check check) const { return results.at(static_cast<size_t>(check)); }
  [[nodiscard]] uint64_t count_violations() const;
};

std::string format_verdict(const Verdict& verdict);
boost::json::object convert_to_json(const Verdict& verdict);

}  // namespace fstore::history
