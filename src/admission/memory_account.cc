#include "admission/memory_account.h"

#include <algorithm>

namespace fstore {
namespace {

// Sixteenths of the limit.
constexpr size_t kRequestQueueShare = 6;
constexpr size_t kOutputShare = 2;
constexpr size_t kReaderPoolsShare = 6;
constexpr size_t kConditionQueueShare = 1;
constexpr size_t kConditionPoolShare = 1;

size_t get_share_bytes(size_t limit_bytes, size_t share) { return limit_bytes / 16 * share; }

}  // namespace

MemoryAccount::MemoryAccount(size_t limit_bytes)
    : limit_bytes_(limit_bytes),
      request_queue_(std::make_shared<MemoryQueue>(get_share_bytes(limit_bytes, kRequestQueueShare))),
      output_share_(std::make_shared<MemoryQueue>(get_share_bytes(limit_bytes, kOutputShare))),
      condition_pool_(std::make_shared<MemoryPool>(
          std::make_shared<MemoryQueue>(get_share_bytes(limit_bytes, kConditionQueueShare)), output_share_,
          get_share_bytes(limit_bytes, kConditionPoolShare))) {}

std::shared_ptr<MemoryPool> MemoryAccount::create_reader_pool() {
  const MutexLock lock(mutex_);
  reader_pools_.push_back(std::make_shared<MemoryPool>(request_queue_, output_share_, 0));
  const size_t pool_bytes = get_share_bytes(limit_bytes_, kReaderPoolsShare) / reader_pools_.size();
  for (const auto& pool : reader_pools_) pool->limit_bytes_ = pool_bytes;
  return reader_pools_.back();
}

size_t MemoryAccount::get_used_bytes() const {
  size_t byte_count = request_queue_->get_used_bytes() + output_share_->get_used_bytes() +
                      condition_pool_->get_used_bytes() + condition_pool_->get_queue().get_used_bytes();
  const MutexLock lock(mutex_);
  for (const auto& pool : reader_pools_) byte_count += pool->get_used_bytes();
  return byte_count;
}

bool MemoryAccount::is_under_pressure() const {
  const MutexLock lock(mutex_);
  return request_queue_->is_exceeded() || condition_pool_->get_queue().has_waiters() ||
         std::ranges::any_of(reader_pools_, &MemoryPool::is_under_pressure);
}

}  // namespace fstore
