#include "engine/reads/read_pins.h"

namespace fstore {
namespace {

constexpr Duration kPinReuseDuration = 20ms;

}  // namespace

ReadPins::~ReadPins() {
  if (timer_) executor_.cancel_timer(*timer_);
}

std::shared_ptr<const ReadPin> ReadPins::pin_snapshot(const Snapshot& snapshot) {
  if (recent_pin_ && recent_pin_->get_snapshot() == &snapshot) return recent_pin_;
  if (!timer_) start_timer();
  release_recent_pin();
  recent_pin_ = std::make_shared<ReadPin>(snapshot, reclaimer_);
  return recent_pin_;
}

void ReadPins::start_timer() {
  timer_ = executor_.start_timer(executor_.get_time() + kPinReuseDuration, [this] {
    timer_.reset();
    release_recent_pin();
    enforce_budget();
    if (!earlier_pins_.empty()) start_timer();
  });
}

void ReadPins::release_recent_pin() {
  if (recent_pin_.use_count() > 1) earlier_pins_.push_back(recent_pin_);
  recent_pin_.reset();
}

void ReadPins::enforce_budget() {
  if (earlier_pins_.empty()) return;
  const uint64_t checkpoint_id = engine_.get_snapshot()->checkpoint.id;
  std::erase_if(earlier_pins_, [&](const std::weak_ptr<ReadPin>& weak_pin) {
    const std::shared_ptr<ReadPin> pin = weak_pin.lock();
    if (!pin) return true;
    if (pin->get_snapshot()->checkpoint.id == checkpoint_id) return false;
    if (!pin->expiry_) pin->expiry_ = budget_.add_snapshot(*pin->get_snapshot(), SnapshotBudget::Holder::kPendingRead);
    if (pin->expiry_->get_generation() == 0) return false;
    pin->pin_.reset();
    return true;
  });
}

}  // namespace fstore
