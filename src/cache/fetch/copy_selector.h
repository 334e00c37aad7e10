#pragma once

#include <absl/functional/function_ref.h>

#include "cache/fetch/page_runs.h"
#include "cache/fetch/range_reader.h"
#include "runtime/base/request_budget.h"

namespace fstore {

// Chooses among the copies of a pack by measured latency, and keeps the one budget for second requests. The local disk
// is preferred unless it is much slower, because a peer's copy costs the CPU time of two nodes. It belongs to one
// executor and one class of requests.
class CopySelector {
 public:
  // The local disk, if any, is the first of `sources`.
  CopySelector(std::span<CacheSource* const> sources, Priority priority, bool is_hedging_enabled);

  // Returns null if every copy has been asked, or is unusable. Probes those that it avoids.
  RangeReader* select_reader(const PageRun& run, absl::FunctionRef<bool(const RangeReader*)> was_asked, TimePoint now);

  void record_delivery() { hedge_budget_.record_request(); }
  // A read also asks another copy once it has taken much longer than that is expected to. There is no upper limit:
  // if all copies are slow, this node's own link or CPU is the likely cause.
  [[nodiscard]] Duration get_hedge_delay(Duration other_latency) const;
  // After this time, a hedge needs no budget.
  [[nodiscard]] Duration get_attempt_timeout() const { return attempt_timeout_; }
  bool try_acquire_hedge(bool has_timed_out = false);
  // Thread-safe.
  [[nodiscard]] uint64_t get_hedge_count() const { return hedge_count_.get_value(); }

 private:
  const std::span<CacheSource* const> sources_;
  const Priority priority_;
  const bool is_hedging_enabled_;
  const Duration min_hedge_delay_;
  const Duration attempt_timeout_;
  RequestBudget hedge_budget_;
  uint64_t local_read_count_ = 0;  // Of those that compared latencies.
  uint64_t probe_count_ = 0;
  Duration best_latency_{};  // In the last call of select_reader(), so no other copy for that read is faster.
  Counter hedge_count_;
};

}  // namespace fstore
