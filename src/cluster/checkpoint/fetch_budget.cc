#include "cluster/checkpoint/fetch_budget.h"

#include <utility>

namespace fstore {

FetchBudget::Reservation::Reservation(FetchBudget& budget) : budget_(budget), serial_(budget.next_serial_++) {
  budget_.live_serials_.insert(serial_);
}

FetchBudget::Reservation::~Reservation() {
  budget_.live_serials_.erase(serial_);
  budget_.waiting_.erase(serial_);
  release_bytes();
}

Task<> FetchBudget::Reservation::reserve_bytes(size_t byte_count) {
  const uint64_t generation = granted_.get_generation();
  requested_bytes_ = byte_count;
  budget_.waiting_.emplace(serial_, this);
  budget_.grant_requests();
  co_await granted_.wait_for_change(generation);
}

void FetchBudget::Reservation::release_bytes() {
  budget_.reserved_bytes_ -= std::exchange(reserved_bytes_, 0);
  budget_.grant_requests();
}

void FetchBudget::grant_requests() {
  while (!waiting_.empty()) {
    Reservation& reservation = *waiting_.begin()->second;
    const bool is_oldest = reservation.serial_ == *live_serials_.begin();
    if (!is_oldest && reserved_bytes_ + reservation.requested_bytes_ > limit_bytes_) return;
    waiting_.erase(waiting_.begin());
    reserved_bytes_ += reservation.requested_bytes_;
    reservation.reserved_bytes_ += reservation.requested_bytes_;
    reservation.granted_.notify_all();
  }
}

}  // namespace fstore
