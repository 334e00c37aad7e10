#pragma once

#include <spdlog/spdlog.h>

#include <optional>
#include <string>

namespace fstore::simulation {

struct Violation {
  std::string check;  // Has no spaces. It starts with "liveness" unless the check concerns safety.
  std::string message;
};

// Keeps the first violation of a run.
class Verdict {
 public:
  template <typename... Arguments>
  void report_violation(std::string_view check, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (violation_) return;
    violation_ = {std::string(check), fmt::format(format, std::forward<Arguments>(arguments)...)};
    spdlog::error("{}: {}", check, violation_->message);
  }

  [[nodiscard]] const std::optional<Violation>& get_violation() const { return violation_; }

 private:
  std::optional<Violation> violation_;
};

}  // namespace fstore::simulation
