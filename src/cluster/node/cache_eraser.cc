#include "cluster/node/cache_eraser.h"

#include <spdlog/spdlog.h>

#include "runtime/base/backoff.h"
#include "runtime/base/coverage.h"
#include "storage/metadata/pending_erasure.h"
#include "storage/metadata/stored_objects.h"

namespace fstore {
namespace {
// The first polls are frequent, because a node learns its disk's id only after its start.
constexpr Duration kMinPollInterval = 1s;
constexpr Duration kMaxPollInterval = 30s;
}  // namespace

PurgeReply CacheEraser::poll_erasure(uint64_t checkpoint_id) {
  if (erasure_ && erasure_->is_ready()) {
    const Status status = erasure_->take_value();
    erasure_.reset();
    if (erasure_checkpoint_id_ >= checkpoint_id) return status.map([] { return std::vector{true}; });
  }
  start_erasure(checkpoint_id);
  return std::vector{false};
}

Task<> CacheEraser::run_missed_erasures(ObjectStore& store, std::string address, const PlacementHolder& placement) {
  for (Backoff backoff(kMinPollInterval, kMaxPollInterval);;) {
    co_await backoff.sleep();
    const Result<PendingErasure> pending =
        co_await read_object<PendingErasure>(store, {std::string(kPendingErasureKey)});
    if (!pending || erased_checkpoint_id_ >= pending->checkpoint_id) continue;
    const uint64_t disk_id =
        disk_ == nullptr ? 0 : disk_->get_statistics().get_disk_id(placement.get_placement()->get_own_id());
    if (pending->names_node(address, disk_id)) start_erasure(pending->checkpoint_id);
  }
}

void CacheEraser::start_erasure(uint64_t checkpoint_id) {
  const std::optional<uint64_t> adopted_id = get_checkpoint_id_();
  if ((erasure_ && !erasure_->is_ready()) || !adopted_id || *adopted_id < checkpoint_id) return;
  erasure_checkpoint_id_ = *adopted_id;
  erasure_ = tasks_.spawn(erase_caches());
}

Task<Status> CacheEraser::erase_caches() {
  co_await yield_to_executor();  // The checkpoint's changes may still be queued for the disk.
  co_await hot_set_saver_.discard_samples();
  if (disk_ != nullptr) disk_->release_all_staged_packs();
  const TimePoint release_time = get_current_time();
  // Readers lose no pack that they still use, and their keys are sampled again before the hot set is replaced.
  co_await sleep_for(release_delay_);
  if (disk_ != nullptr) FSTORE_CO_RETURN_IF_ERROR(co_await disk_->erase_released_packs(release_time));
  if (hot_page_saver_ != nullptr) FSTORE_CO_RETURN_IF_ERROR(co_await hot_page_saver_->erase_pages());
  record_rare_branch("caches erased for a purge");
  FSTORE_CO_RETURN_IF_ERROR(co_await hot_set_saver_.replace_hot_set());
  FSTORE_CO_RETURN_IF_ERROR(unused_hot_page_status_);
  erased_checkpoint_id_ = erasure_checkpoint_id_;
  spdlog::info("erased the caches for a purge, at checkpoint {}", erasure_checkpoint_id_);
  co_return Status();
}

}  // namespace fstore
