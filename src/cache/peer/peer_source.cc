#include "cache/peer/peer_source.h"

#include <algorithm>

namespace fstore {
namespace {

// Of one call.
constexpr size_t kMaxPendingRunCount = 32;

}  // namespace

PeerSource::PeerSource(const PeerEnvironment& environment, const PlacementHolder& placement, const Executors& executors,
                       bool is_hedging_enabled)
    : placement_(placement), reachable_(environment.reachable), reader_count_(executors.readers.size()) {
  const auto add_pool = [&](Executor& executor, ChannelKind kind) {
    pools_.push_back(std::make_unique<PeerPool>(environment, placement, executor, kind, is_hedging_enabled));
  };
  for (Executor* executor : executors.readers) add_pool(*executor, ChannelKind::kClientReads);
  for (Executor* executor : executors.background) add_pool(*executor, ChannelKind::kBackgroundReads);
  add_pool(executors.fill, ChannelKind::kBackgroundReads);
}

void PeerSource::start() {
  for (size_t index = 0; index < pools_.size(); ++index) pools_[index]->start(index < reader_count_);
}

PeerStatistics PeerSource::get_statistics() const {
  PeerStatistics statistics;
  for (const std::unique_ptr<PeerPool>& pool : pools_) {
    const PeerCounters& counters = pool->get_counters();
    statistics.connection_count += counters.connection_count;
    statistics.request_count += counters.request_count;
    statistics.read_bytes += counters.read_bytes;
    statistics.hedge_count += counters.hedge_count;
    statistics.absent_count += counters.absent_count;
    statistics.error_count += counters.error_count;
  }
  return statistics;
}

bool PeerSource::has_page(const PageReference& reference) const {
  return placement_.get_placement()->has_filled_source(reference.pack);
}

Task<Status> PeerSource::read_pages(std::span<PageRead> reads, const FetchOptions& options) {
  const auto entry = std::ranges::find(pools_, &Executor::get_current(),
                                       [](const std::unique_ptr<PeerPool>& pool) { return &pool->get_executor(); });
  if (entry == pools_.end() || !(*entry)->has_peers()) co_return Status();
  PeerPool& pool = **entry;
  const PageRuns runs(reads);
  TaskGroup tasks;
  for (const PageRun& run : runs.get_runs()) {
    if (&run == &runs.get_runs().back()) {
      co_await pool.read_run(run, options.request);
      break;
    }
    tasks.spawn(pool.read_run(run, options.request));
    if (tasks.get_task_count() >= kMaxPendingRunCount) co_await tasks.wait_for_task_count(kMaxPendingRunCount - 1);
  }
  if (tasks.get_task_count() > 0) co_await tasks.join();
  co_return Status();
}

Task<Result<SharedBytes>> PeerSource::read_pack_range(Member member, PackId pack, ByteRange range,
                                                      RequestContext request) {
  return pools_.back()->read_range(std::move(member), pack, range, request.deadline);
}

}  // namespace fstore
