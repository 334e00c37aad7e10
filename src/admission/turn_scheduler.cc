#include "admission/turn_scheduler.h"

#include <algorithm>
#include <utility>

namespace fstore {
namespace {

// A flow that has been the only one for this long has nobody to yield to, and is spared the cost of queueing.
constexpr Duration kSoleFlowTime = 1s;

RequestContext make_context(CpuFlow flow) {
  return {.priority = Priority::kRead, .tenant = flow.id, .weight = flow.weight};
}

}  // namespace

void TurnScheduler::Awaiter::await_suspend(std::coroutine_handle<> coroutine) {
  coroutine_ = coroutine;
  scheduler_.queue_.push(*this, make_context(flow_), 1, scheduler_.executor_.get_time());
  scheduler_.schedule_dispatch();
}

TurnScheduler::~TurnScheduler() {
  if (timer_) executor_.cancel_timer(*timer_);
}

void TurnScheduler::start_round() {
  virtual_time_ += kTurnBytes;
  previous_inline_work_bytes_ = std::exchange(round_work_bytes_, 0) - std::exchange(queued_work_bytes_, 0);
}

bool TurnScheduler::can_run_now(CpuFlow flow) const {
  if (is_sole_flow(flow)) return true;
  return tags_[flow.id % tags_.size()] < virtual_time_ + kTurnBytes && !has_queued_turn(flow.id);
}

void TurnScheduler::record_work(size_t work_bytes, CpuFlow flow, TimePoint now) {
  record_work(work_bytes);
  if (flow.has_table) {
    if (std::exchange(last_flow_id_, flow.id) != flow.id) flow_change_time_ = now;
    has_sole_flow_ = now - flow_change_time_ > kSoleFlowTime;
  }
  if (!is_sole_flow(flow)) {
    uint64_t& tag = tags_[flow.id % tags_.size()];
    tag = std::max(tag, virtual_time_) + static_cast<uint64_t>(static_cast<float>(work_bytes) / flow.weight);
    max_tag_ = std::max(max_tag_, tag);
  }
  if (queue_.is_empty() || !queue_.is_over_share(Priority::kRead, flow.id)) return;
  queue_.charge_cost(make_context(flow), work_bytes);
  // A read whose pages have arrived finishes without a turn. Its flow then starts fewer others.
  if (!is_dispatching_ && !is_sole_flow(flow) && has_queued_turn(flow.id)) dispatch_debt_bytes_ += work_bytes;
}

void TurnScheduler::schedule_dispatch() {
  if (!timer_) timer_ = executor_.start_timer(kDistantPast, [this] { dispatch_turns(); });
}

// The queued flows get a turn each, like the others, but together no more than half of a round.
void TurnScheduler::dispatch_turns() {
  const size_t budget_bytes =
      std::max(kTurnBytes, std::min(queue_.get_waiting_tenant_count() * kTurnBytes, previous_inline_work_bytes_));
  const size_t start_bytes = round_work_bytes_;
  const auto get_used_bytes = [&] { return dispatch_debt_bytes_ + round_work_bytes_ - start_bytes; };
  const TimePoint now = executor_.get_time();
  is_dispatching_ = true;
  for (size_t count = queue_.get_entry_count(); count > 0 && get_used_bytes() < budget_bytes; --count) {
    if (FairQueue::Entry* entry = queue_.pop(now)) static_cast<Awaiter*>(entry)->coroutine_.resume();
  }
  is_dispatching_ = false;
  queued_work_bytes_ += round_work_bytes_ - start_bytes;
  dispatch_debt_bytes_ = get_used_bytes() - std::min(get_used_bytes(), budget_bytes);
  timer_.reset();
  if (!queue_.is_empty()) return schedule_dispatch();
  // No flow wants more, and an idle thread has no rounds in which debts would be paid.
  dispatch_debt_bytes_ = 0;
  virtual_time_ = std::max(virtual_time_, max_tag_);
}

}  // namespace fstore
