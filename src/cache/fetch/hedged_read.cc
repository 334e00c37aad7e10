#include "cache/fetch/hedged_read.h"

#include "runtime/base/coverage.h"

namespace fstore {
namespace {

// A hedge would double a longer transfer.
constexpr uint64_t kMaxHedgedBytes = 256 * kKiB;

}  // namespace

void HedgedRead::initialize(Group& group, PageRun run) {
  group_ = &group;
  run_ = run;
  ++group.pending_count;
}

TimePoint HedgedRead::advance(TimePoint now) {
  if (state_ != State::kPending) return kNoDeadline;
  if (has_attempt([](const Attempt& attempt) { return attempt.is_pending(); })) {
    if (now >= hedge_time_) start_hedge(now);
    return hedge_time_;
  }
  RangeReader* reader = select_unasked_reader(now);
  if (reader == nullptr || (was_refused_ && !group_->selector.try_acquire_hedge())) {
    set_final_state(was_refused_ ? State::kOverloaded : State::kMissing);
    return kNoDeadline;
  }
  start_attempt(*reader, now);
  return hedge_time_;
}

RangeReader* HedgedRead::select_unasked_reader(TimePoint now) {
  const auto was_asked = [&](const RangeReader* reader) {
    return has_attempt([&](const Attempt& attempt) { return attempt.reader == reader; });
  };
  return group_->selector.select_reader(run_, was_asked, now);
}

void HedgedRead::start_attempt(RangeReader& reader, TimePoint now) {
  Attempt& attempt = first_attempt_.owner == nullptr ? first_attempt_ : later_attempts_.emplace_front();
  attempt.owner = this;
  attempt.reader = &reader;
  attempt.pack = run_.get_pack();
  attempt.range = run_.get_range();
  attempt.page_count = run_.pages.size();
  attempt.page_key = run_.get_only_page_key();
  attempt.request = &group_->request;
  attempt.start_time = now;
  hedge_time_ = attempt.range.length <= kMaxHedgedBytes ? now + group_->selector.get_hedge_delay(0s) : kNoDeadline;
  reader.start_read(attempt);
}

void HedgedRead::start_hedge(TimePoint now) {
  CopySelector& selector = group_->selector;
  const Attempt& last_attempt = get_last_attempt();
  const Duration elapsed = now - last_attempt.start_time;
  const TimePoint timeout_time = last_attempt.start_time + selector.get_attempt_timeout();
  // The intervals double while no other copy is asked.
  hedge_time_ = now < timeout_time ? std::min(now + elapsed, timeout_time) : now + selector.get_attempt_timeout();
  RangeReader* reader = select_unasked_reader(now);
  if (reader == nullptr) return;
  if (const Duration delay = selector.get_hedge_delay(reader->estimate_latency(now).value_or(0s)); elapsed < delay) {
    hedge_time_ = last_attempt.start_time + delay;
    return;
  }
  if (selector.try_acquire_hedge(now >= timeout_time)) start_attempt(*reader, now);
}

std::optional<PageReference> HedgedRead::finish_attempt(const Attempt& attempt, RangeOutcome outcome,
                                                        std::string_view bytes) {
  const bool has_bytes = outcome == RangeOutcome::kStoredBytes || outcome == RangeOutcome::kPlainPage;
  std::optional<PageReference> damaged_page;
  if (has_bytes) damaged_page = run_.decode_pages(bytes, outcome == RangeOutcome::kPlainPage, group_->page_lifetime);
  if (!has_bytes || damaged_page) {
    was_refused_ = was_refused_ || outcome == RangeOutcome::kOverloaded;
    group_->changed.notify_all();
    return damaged_page;
  }
  tier_ = attempt.reader->get_tier();
  if (tier_ == PageTier::kPeer) record_rare_branch("page read from a peer");
  group_->selector.record_delivery();
  first_attempt_.cancel_read();
  for (Attempt& other : later_attempts_) other.cancel_read();
  set_final_state(State::kDelivered);
  if (group_->pending_count == 0) group_->changed.notify_all();
  return std::nullopt;
}

void HedgedRead::set_final_state(State state) {
  state_ = state;
  --group_->pending_count;
}

}  // namespace fstore
