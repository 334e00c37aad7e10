#include "cache/peer/peer_source.h"

#include <algorithm>

namespace fstore {

PeerSource::PeerSource(const PeerEnvironment& environment, const PlacementHolder& placement, const Executors& executors)
    : placement_(placement), environment_(environment), reader_count_(executors.readers.size()) {
  const auto add_pool = [&](Executor& executor, ChannelKind kind) {
    pools_.push_back(std::make_unique<PeerPool>(environment, placement, executor, kind));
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
    pool->add_statistics(statistics);
  }
  return statistics;
}

bool PeerSource::has_page(const PageReference& reference) const {
  return placement_.get_placement()->has_filled_source(reference.pack);
}

void PeerSource::add_readers(PackId pack, Priority /*priority*/, RangeReaders& readers) {
  const auto pool = std::ranges::find(pools_, &Executor::get_current(),
                                      [](const std::unique_ptr<PeerPool>& entry) { return &entry->get_executor(); });
  if (pool != pools_.end()) (*pool)->add_readers(pack, readers);
}

Task<Result<SharedBytes>> PeerSource::read_pack_range(Member member, PackId pack, ByteRange range,
                                                      RequestContext request) {
  const Result<std::shared_ptr<PeerLink>> link = pools_.back()->find_link(member);
  FSTORE_CO_RETURN_IF_ERROR(link);
  co_return co_await (*link)->read_chunks(pack, range, std::move(request));
}

}  // namespace fstore
