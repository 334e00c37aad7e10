#include "runtime/base/reclaimer.h"

#include <algorithm>

namespace fstore {

Reclaimer::Reader::Reader(Reclaimer& reclaimer) : reclaimer_(reclaimer) {
  const MutexLock lock(reclaimer_.mutex_);
  reclaimer_.readers_.push_back(this);
}

Reclaimer::Reader::~Reader() {
  const MutexLock lock(reclaimer_.mutex_);
  std::erase(reclaimer_.readers_, this);
}

void Reclaimer::collect() {
  uint64_t oldest_epoch = UINT64_MAX;
  {
    const MutexLock lock(mutex_);
    if (!retired_.empty()) batches_.push_back({++epoch_, std::exchange(retired_, {})});
    for (const Reader* reader : readers_) {
      if (const uint64_t epoch = reader->epoch_; epoch != 0) oldest_epoch = std::min(oldest_epoch, epoch);
    }
  }
  if (counted_section_count_ != 0) return;
  while (!batches_.empty() && batches_.front().safe_epoch <= oldest_epoch) batches_.pop_front();
}

}  // namespace fstore
