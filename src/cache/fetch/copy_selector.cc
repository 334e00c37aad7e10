#include "cache/fetch/copy_selector.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>

namespace fstore {
namespace {

// A copy is avoided while its latency exceeds this multiple of the best one's, plus a margin.
constexpr int kSlowFactor = 2;
constexpr Duration kPeerMargin = 200us;
constexpr double kHedgeShare = 0.1;
constexpr uint64_t kMaxProbeBytes = 8 * kKiB;
// A probe costs as much as a read, and on a busy node most reads of the own disk compare it with every peer.
constexpr uint64_t kLocalReadsPerProbe = 32;

}  // namespace

CopySelector::CopySelector(std::span<CacheSource* const> sources, Priority priority, bool is_hedging_enabled)
    : sources_(sources),
      priority_(priority),
      is_hedging_enabled_(is_hedging_enabled),
      min_hedge_delay_(priority == Priority::kBackground ? 20ms : 500us),
      attempt_timeout_(priority == Priority::kBackground ? 500ms : 100ms),
      hedge_budget_(kHedgeShare) {}

RangeReader* CopySelector::select_reader(const PageRun& run, absl::FunctionRef<bool(const RangeReader*)> was_asked,
                                         TimePoint now) {
  const Duration local_margin = kSlowFactor * min_hedge_delay_;
  const auto get_latency = [&](const RangeReader* reader) {
    return reader->estimate_latency(now).value_or(Duration::max());
  };
  const auto is_local_within = [&](const RangeReaders& readers, Duration latency_limit) {
    return !readers.empty() && readers[0]->get_tier() == PageTier::kDisk && get_latency(readers[0]) <= latency_limit;
  };
  best_latency_ = {};
  RangeReaders readers;
  size_t copy_count = 0;
  for (CacheSource* source : sources_) {
    const size_t earlier_count = readers.size();
    source->add_readers(run.get_pack(), priority_, readers);
    copy_count += readers.size() - earlier_count;
    readers.erase(std::ranges::remove_if(readers, was_asked).begin(), readers.end());
    if (is_local_within(readers, local_margin)) return readers[0];
  }

  Duration best_latency = Duration::max();
  for (const RangeReader* reader : readers) best_latency = std::min(best_latency, get_latency(reader));
  // One peer that is far slower than the store may have a fault. If several copies are, they are overloaded.
  const bool is_store_better =
      best_latency == Duration::max() ||
      (copy_count == 1 && readers[0]->get_tier() == PageTier::kPeer && best_latency > kSlowFactor * attempt_timeout_);
  if (!is_store_better) best_latency_ = best_latency;
  const Duration latency_limit = kSlowFactor * best_latency_;
  const bool is_local = is_local_within(readers, latency_limit + local_margin);
  const auto is_fast = [&](const RangeReader* reader) {
    return is_local ? reader == readers[0] : get_latency(reader) <= latency_limit + kPeerMargin;
  };
  if (readers.empty()) return nullptr;
  const ByteRange range = run.get_range();
  if (!is_local || ++local_read_count_ % kLocalReadsPerProbe == 0) {
    RangeReaders slow_readers;
    std::ranges::remove_copy_if(readers, std::back_inserter(slow_readers), is_fast);
    if (!slow_readers.empty()) {
      slow_readers[probe_count_++ % slow_readers.size()]->start_probe(
          run.get_pack(), {range.offset, std::min(range.length, kMaxProbeBytes)}, now);
    }
  }
  // The pages of a hot pack load all its copies, while concurrent reads of one page meet at the same copy.
  const size_t first_index = boost::hash_value(std::pair(run.get_pack(), range.offset)) % readers.size();
  RangeReader* first_fast_reader = nullptr;
  for (size_t count = 0; count < readers.size(); ++count) {
    RangeReader* reader = readers[(first_index + count) % readers.size()];
    if (!is_fast(reader)) continue;
    if (reader->has_delayed_batch()) return reader;
    if (first_fast_reader == nullptr) first_fast_reader = reader;
  }
  return first_fast_reader;
}

Duration CopySelector::get_hedge_delay(Duration other_latency) const {
  return std::max(kSlowFactor * std::max(other_latency, best_latency_),
                  is_hedging_enabled_ ? min_hedge_delay_ : attempt_timeout_);
}

bool CopySelector::try_acquire_hedge(bool has_timed_out) {
  if (!has_timed_out && !hedge_budget_.has_tokens(1)) return false;
  hedge_budget_.spend_token();
  hedge_count_.increment();
  return true;
}

}  // namespace fstore
