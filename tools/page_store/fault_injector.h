#pragma once

#include <optional>
#include <random>
#include <string>
#include <vector>

#include "runtime/base/mutex.h"
#include "runtime/base/signal.h"
#include "tools/page_store/s3_api.h"

namespace fstore {

enum class FaultKind : uint8_t {
  kStatus503,
  kStatus409,
  kStatus507,
  kReset,
  kLoseReply,
  kLatePut,
  kStall,
  kTruncateBody,
  kCorruptBody,
  kStatus,
  kIgnoreIfNoneMatch,
  kIgnoreIfMatch,
  kNonAtomicPut,
  kRejectQuotedEtag,
  kIgnoreRange,
};

// Body faults are drawn once a response has a body, so that every counted injection is observable.
enum class FaultStage : uint8_t { kRequest, kResponseBody };

struct Fault {
  FaultKind kind = FaultKind::kStatus503;
  Duration delay{};
  bool hangs = false;  // The connection stays open without a response instead of being reset.
  int status = 500;    // For kStatus, like the S3 error code.
  std::string code;
  uint64_t generation = 0;  // Of FaultInjector::get_change_signal() when the fault was drawn.
};

// The run-time fault rules; docs/page-store.md has their JSON format. Thread-safe.
class FaultInjector {
 public:
  struct Rule {
    Fault fault;
    double probability = 1;
    std::vector<std::string> methods;  // Empty matches all.
    std::string key_contains;
    std::optional<uint64_t> max_count;
    uint64_t injected_count = 0;
  };

  // Replaces the rules, unless `json` is invalid.
  Status set_rules(std::string_view json);
  void clear_rules();
  // Returns JSON that set_rules() accepts, with each rule's injected_count.
  std::string format_rules();

  // Returns the fault of the first rule that matches and fires.
  std::optional<Fault> draw_fault(FaultStage stage, const S3Operation& operation);
  // Notified when the rules change, which releases stalled requests.
  Signal& get_change_signal() { return rules_changed_; }

 private:
  void replace_rules(uint64_t seed, std::vector<Rule> rules);

  Signal rules_changed_;
  Mutex mutex_;
  std::vector<Rule> rules_ ABSL_GUARDED_BY(mutex_);
  uint64_t seed_ ABSL_GUARDED_BY(mutex_) = 0;
  std::mt19937_64 random_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace fstore
