#include "storage/object_store/hedging_policy.h"

#include <algorithm>

namespace fstore {
namespace {

constexpr size_t kUpdateInterval = 32;
constexpr size_t kTokensPerHedge = 10;
constexpr size_t kMaxTokenCount = 32 * kTokensPerHedge;

}  // namespace

void HedgingPolicy::record_latency(Duration latency) {
  latencies_[latency_count_++ % latencies_.size()] = latency;
  token_count_ = std::min(token_count_ + 1, kMaxTokenCount);
  if (latency_count_ % kUpdateInterval != 0) return;
  auto samples = latencies_;
  const size_t sample_count = std::min(latency_count_, samples.size());
  const size_t rank = sample_count * 95 / 100;
  std::nth_element(samples.begin(), samples.begin() + rank, samples.begin() + sample_count);
  delay_ = std::max(samples[rank], min_delay_);
}

bool HedgingPolicy::try_acquire_hedge() {
  if (token_count_ < kTokensPerHedge) return false;
  token_count_ -= kTokensPerHedge;
  return true;
}

}  // namespace fstore
