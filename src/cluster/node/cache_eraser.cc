#include "cluster/node/cache_eraser.h"

#include "runtime/base/coverage.h"

namespace fstore {

PurgeReply CacheEraser::poll_erasure(uint64_t checkpoint_id) {
  if (erasure_ && erasure_->is_ready()) {
    const Status status = erasure_->take_value();
    erasure_.reset();
    if (erasure_checkpoint_id_ >= checkpoint_id) return status.map([] { return std::vector{true}; });
  }
  if (const std::optional<uint64_t> adopted_id = get_checkpoint_id_();
      !erasure_ && adopted_id && *adopted_id >= checkpoint_id) {
    erasure_checkpoint_id_ = *adopted_id;
    erasure_ = tasks_.spawn(erase_caches());
  }
  return std::vector{false};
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
  co_return co_await hot_set_saver_.replace_hot_set();
}

}  // namespace fstore
