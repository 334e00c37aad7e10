#include "cluster/membership/shared_pack_supplier.h"

#include <spdlog/spdlog.h>

#include "runtime/base/coverage.h"

namespace fstore {
namespace {

using Progress = DownloadReport::Progress;

// The other owners ask for a new pack this much later than the first, which spreads the work of passing packs on.
constexpr Duration kFirstOwnerLead = 50ms;
// Without a coordinator, they wait this long for the first.
constexpr Duration kUncoordinatedLead = 500ms;
constexpr int kMaxReferralCount = 3;

bool is_first_owner(const Placement& placement, PackId pack) {
  return !placement.has_peers() || placement.rank_members(pack).front()->id == placement.get_own_id();
}

}  // namespace

PackRole SharedPackSupplier::get_role(PackId pack) const {
  const bool is_owned = watcher_.get_placement()->owns_pack(pack);
  if (copies_.has_retained_copy(pack)) return is_owned ? PackRole::kOwner : PackRole::kNone;
  return is_owned || watcher_.is_substitute(pack) ? PackRole::kFirstCopy : PackRole::kNone;
}

// Members that fill together use different orders, and so get most packs from each other.
uint64_t SharedPackSupplier::get_fill_order(PackId pack) const {
  const Placement& placement = *watcher_.get_placement();
  return placement.has_peers() ? placement.get_own_affinity(pack) : pack;
}

Task<Result<SharedBytes>> SharedPackSupplier::fetch_pack(PackFetch fetch) {
  if (fetch.is_urgent && !is_first_owner(*watcher_.get_placement(), fetch.pack)) {
    co_await sleep_until(fetch.checkpoint_time + kFirstOwnerLead);
  }
  if (SharedBytes copy = co_await copier_.copy_from_holders(fetch)) co_return copy;
  if (!fetch.is_urgent) wait_start_times_[fetch.pack] = get_current_time();
  Result<SharedBytes> bytes = co_await copy_from_downloader(fetch);
  if (*bytes == nullptr) bytes = co_await download_pack(fetch);
  wait_start_times_.erase(fetch.pack);
  if (has_error_code(bytes, ErrorCode::kUnavailable) && !fetch.is_urgent && !fetch.needs_store) {
    if (SharedBytes copy = co_await copier_.copy_from_slow_holders(fetch)) co_return copy;
  }
  co_return bytes;
}

Duration SharedPackSupplier::get_download_wait_time() const {
  Duration wait_time{};
  for (const auto& [pack, time] : wait_start_times_) wait_time = std::max(wait_time, get_current_time() - time);
  return wait_time;
}

Task<SharedBytes> SharedPackSupplier::copy_from_downloader(PackFetch fetch) {
  DownloadRequest request{.pack = fetch.pack, .is_urgent = fetch.is_urgent, .byte_count = fetch.byte_count};
  for (int referral_count = 0; referral_count <= kMaxReferralCount; ++referral_count) {
    request.needs_store = fetch.needs_store || referral_count == kMaxReferralCount;
    const std::optional<MemberId> source = co_await membership_.request_download(request);
    if (!source) {
      const TimePoint start_time = fetch.is_urgent ? fetch.checkpoint_time : get_current_time();
      if (!is_first_owner(*watcher_.get_placement(), fetch.pack)) co_await sleep_until(start_time + kUncoordinatedLead);
      co_return co_await copier_.copy_from_holders(fetch);
    }
    if (*source == 0) break;
    // A member that has just joined may be missing from this node's list.
    if (watcher_.get_placement()->find_member(*source) == nullptr) co_await sleep_for(2 * kAnnouncementInterval);
    if (SharedBytes copy = co_await copier_.copy_from_member(fetch, *source)) co_return copy;
    record_rare_branch("downloader did not pass a pack on");
    if (SharedBytes copy = co_await copier_.copy_from_holders(fetch)) co_return copy;
    request.failed_source = *source;
  }
  co_return nullptr;
}

Task<Result<SharedBytes>> SharedPackSupplier::download_pack(PackFetch fetch) {
  spdlog::debug("downloading pack {:x} of {} bytes", fetch.pack, fetch.byte_count);
  const TimePoint start_time = get_current_time();
  Result<SharedBytes> bytes = co_await PackSupplier::fetch_pack(fetch);
  membership_.report_download({fetch.pack, bytes ? Progress::kDownloaded : Progress::kFailed});
  if (!bytes) co_return bytes;
  // The caller makes the bytes readable before this executor serves a peer's request.
  membership_.report_download({fetch.pack, Progress::kReadable});
  copier_.get_timer().record_transfer(fetch.byte_count, get_current_time() - start_time);
  store_bytes_ += fetch.byte_count;
  co_return bytes;
}

}  // namespace fstore
