#pragma once

#include <forward_list>

#include "cache/fetch/copy_selector.h"
#include "runtime/base/signal.h"

namespace fstore {

// Reads one PageRun from the disks that have its pack. It asks the best copy, and another one when that lacks the pack,
// fails, or is later than usual. After a refusal it asks another one only within the budget of hedges.
class HedgedRead {
 public:
  // What the reads of one coroutine share.
  struct Group {
    CopySelector& selector;
    const RequestContext& request;
    CachedPage::Lifetime page_lifetime;
    size_t pending_count = 0;
    Signal changed;  // Notified when a read needs advance(), or none is pending.
  };
  enum class State : uint8_t { kPending, kDelivered, kOverloaded, kMissing };

  void initialize(Group& group, PageRun run);
  // Starts the requests that are due, and returns the time of the next call.
  TimePoint advance(TimePoint now);

  [[nodiscard]] State get_state() const { return state_; }
  // For kDelivered.
  [[nodiscard]] PageTier get_tier() const { return tier_; }

 private:
  struct Attempt final : RangeRead {
    std::optional<PageReference> finish_read(RangeOutcome outcome, std::string_view bytes, TimePoint /*now*/) override {
      return owner->finish_attempt(*this, outcome, bytes);
    }

    HedgedRead* owner = nullptr;
    const RangeReader* reader = nullptr;  // Valid until the attempt has finished.
  };

  [[nodiscard]] bool has_attempt(auto predicate) const {
    return predicate(first_attempt_) || std::ranges::any_of(later_attempts_, predicate);
  }
  Attempt& get_last_attempt() { return later_attempts_.empty() ? first_attempt_ : later_attempts_.front(); }
  RangeReader* select_unasked_reader(TimePoint now);
  void start_attempt(RangeReader& reader, TimePoint now);
  void start_hedge(TimePoint now);
  std::optional<PageReference> finish_attempt(const Attempt& attempt, RangeOutcome outcome, std::string_view bytes);
  void set_final_state(State state);

  Group* group_ = nullptr;
  PageRun run_;
  State state_ = State::kPending;
  PageTier tier_ = PageTier::kDisk;
  bool was_refused_ = false;
  TimePoint hedge_time_;
  Attempt first_attempt_;
  std::forward_list<Attempt> later_attempts_;  // Newest first.
};

}  // namespace fstore
