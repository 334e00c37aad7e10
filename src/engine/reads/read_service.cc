#include "engine/reads/read_service.h"

namespace fstore {
namespace {

constexpr Duration kPinReuseDuration = 20ms;

}  // namespace

ReadService::~ReadService() {
  if (recent_pin_) executor.cancel_timer(release_timer_);
}

SharedSnapshotPin ReadService::pin_snapshot(const Snapshot& snapshot) {
  if (!recent_pin_) {
    release_timer_ = executor.start_timer(executor.get_time() + kPinReuseDuration, [this] { recent_pin_.reset(); });
  } else if (&**recent_pin_ == &snapshot) {
    return recent_pin_;
  }
  recent_pin_ = std::make_shared<SnapshotPin>(snapshot, reclaimer);
  return recent_pin_;
}

}  // namespace fstore
