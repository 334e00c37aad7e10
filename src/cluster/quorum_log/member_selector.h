#pragma once

#include <map>

#include "quorum/client/generation_lifecycle.h"

namespace fstore {

// Chooses the members of the next generation among the configured log nodes.
class MemberSelector {
 public:
  explicit MemberSelector(quorum::MemberLinks& links) : links_(links) {}

  // Returns up to quorum::kMemberCount of `addresses` that answer within `timeout`, or none if they are no quorum.
  // Those in `preferred` come first, and then those whose last failure is the oldest. With `skips_failed_processes`,
  // a log node that has failed is left out until it has restarted.
  Task<std::vector<quorum::MemberProcess>> choose_processes(std::vector<std::string> addresses,
                                                            std::vector<std::string> preferred,
                                                            bool skips_failed_processes, Duration timeout);
  // Like quorum::create_generation(), but the result has no addresses if that fails.
  Task<quorum::GenerationMembers> create_generation(quorum::GenerationId id,
                                                    std::vector<quorum::MemberProcess> processes, Duration timeout);
  // Of the process that was last asked to create a generation at `address`.
  void record_failure(const std::string& address);
  // Why the last choice or creation left out a log node, or empty.
  [[nodiscard]] const std::string& get_last_error() const { return last_error_; }

 private:
  struct History {
    uint64_t process_id = 0;
    bool has_process_failed = false;
    TimePoint failure_time = kDistantPast;
  };

  quorum::MemberLinks& links_;
  std::map<std::string, History> histories_;
  std::string last_error_;
};

}  // namespace fstore
