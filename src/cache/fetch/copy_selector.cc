#include "cache/fetch/copy_selector.h"

#include <algorithm>

namespace fstore {
namespace {

// A copy is avoided while its latency exceeds this multiple of the best one's, plus a margin.
constexpr int kSlowFactor = 2;
constexpr Duration kPeerMargin = 200us;
constexpr double kHedgeShare = 0.1;
constexpr uint64_t kMaxProbeBytes = 8 * kKiB;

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
  const Duration latency_limit = is_store_better ? Duration::zero() : kSlowFactor * best_latency;
  const bool is_local = is_local_within(readers, latency_limit + local_margin);
  RangeReaders fast_readers;
  for (RangeReader* reader : readers) {
    if (is_local ? reader == readers[0] : get_latency(reader) <= latency_limit + kPeerMargin) {
      fast_readers.push_back(reader);
    } else {
      reader->start_probe(run.get_pack(), {run.get_range().offset, std::min(run.get_range().length, kMaxProbeBytes)},
                          now);
    }
  }
  // In rotation, so that a hot pack loads all its copies.
  return fast_readers.empty() ? nullptr : fast_readers[next_reader_index_++ % fast_readers.size()];
}

Duration CopySelector::get_hedge_delay(Duration other_latency) const {
  if (!is_hedging_enabled_) return attempt_timeout_;
  return std::clamp(kSlowFactor * other_latency, min_hedge_delay_, attempt_timeout_);
}

bool CopySelector::try_acquire_hedge(bool has_timed_out) {
  if (!has_timed_out && !hedge_budget_.has_tokens(1)) return false;
  hedge_budget_.spend_token();
  hedge_count_.increment();
  return true;
}

}  // namespace fstore
