#include "cluster/membership/shared_pack_supplier.h"

#include <spdlog/spdlog.h>

#include "runtime/base/coverage.h"

namespace fstore {
namespace {

using Progress = DownloadReport::Progress;

// The other owners ask for a new pack this much later than the first, which spreads the work of passing packs on.
constexpr Duration kFirstOwnerLead = 50ms;
// Without a coordinator, they wait this long for the first.
constexpr Duration kUncoordinatedLead = 1s;
// A peer gets the first time, and the second for each MiB.
constexpr Duration kPeerTimeout = 1s;
constexpr Duration kPeerTimeoutPerMiB = 500ms;
constexpr int kMaxReferralCount = 3;

}  // namespace

Task<> SharedPackSupplier::run() {
  for (Signal& changed = placement_.get_change_signal();;) {
    const uint64_t generation = changed.get_generation();
    if (membership_.is_placed()) {
      const std::shared_ptr<const Placement> placement = placement_.get_placement();
      if (!role_placement_ || !role_placement_->has_same_ownership(*placement)) {
        role_placement_ = placement;
        get_role_signal().notify_all();
      }
    }
    co_await changed.wait_for_change(generation);
  }
}

PackRole SharedPackSupplier::get_role(PackId pack) const {
  if (!role_placement_) return PackRole::kFirstOwner;
  if (!role_placement_->owns_pack(pack)) return PackRole::kNone;
  return role_placement_->get_own_rank(pack) == 0 ? PackRole::kFirstOwner : PackRole::kOwner;
}

Task<Result<SharedBytes>> SharedPackSupplier::fetch_pack(PackFetch fetch) {
  if (!fetch.is_urgent) {
    if (SharedBytes bytes = co_await copy_from_sources(fetch)) co_return bytes;
    wait_start_times_[fetch.pack] = get_current_time();
  }
  Result<SharedBytes> bytes = co_await fetch_through_coordinator(fetch);
  wait_start_times_.erase(fetch.pack);
  co_return bytes;
}

Duration SharedPackSupplier::get_download_wait_time() const {
  Duration wait_time{};
  for (const auto& [pack, time] : wait_start_times_) wait_time = std::max(wait_time, get_current_time() - time);
  return wait_time;
}

Task<Result<SharedBytes>> SharedPackSupplier::fetch_through_coordinator(PackFetch fetch) {
  const bool is_first_owner = get_role(fetch.pack) == PackRole::kFirstOwner;
  if (fetch.is_urgent && !is_first_owner) co_await sleep_for(kFirstOwnerLead);
  DownloadRequest request{fetch.pack, fetch.is_urgent, fetch.needs_store};
  for (int referral_count = 0; referral_count <= kMaxReferralCount; ++referral_count) {
    request.needs_store = fetch.needs_store || referral_count == kMaxReferralCount;
    const std::optional<MemberId> source = co_await membership_.request_download(request);
    if (!source) {
      if (!is_first_owner) co_await sleep_for(kUncoordinatedLead);
      if (SharedBytes bytes = co_await copy_from_sources(fetch)) co_return bytes;
    }
    if (!source || *source == 0) break;
    if (SharedBytes bytes = co_await copy_from_member(fetch, *source)) co_return bytes;
    record_rare_branch("downloader did not pass a pack on");
    request.failed_source = *source;
  }
  co_return co_await download_pack(fetch);
}

Task<SharedBytes> SharedPackSupplier::copy_from_sources(PackFetch fetch) {
  const std::shared_ptr<const Placement> placement = placement_.get_placement();
  for (const Member* source : placement->list_sources(fetch.pack)) {
    if (!source->is_connected || source->covered_bytes == 0) continue;
    if (SharedBytes bytes = co_await copy_from_member(fetch, source->id)) co_return bytes;
  }
  co_return nullptr;
}

Task<SharedBytes> SharedPackSupplier::copy_from_member(PackFetch fetch, MemberId id) {
  if (fetch.needs_store) co_return nullptr;
  const TimePoint deadline = get_current_time() + kPeerTimeout + kPeerTimeoutPerMiB * fetch.byte_count / kMiB;
  // A member that has just joined may be missing from this node's list.
  const auto is_known = [&] { return placement_.get_placement()->find_member(id) != nullptr; };
  if (!is_known()) co_await sleep_for(2 * kAnnouncementInterval);
  const std::shared_ptr<const Placement> placement = placement_.get_placement();
  const Member* member = placement->find_member(id);
  if (member == nullptr || member->address.empty()) co_return nullptr;
  Result<SharedBytes> bytes =
      co_await peers_.read_pack_range(*member, fetch.pack, {0, fetch.byte_count}, {Priority::kBackground, deadline});
  if (!bytes) {
    spdlog::debug("copying pack {:x}: {}", fetch.pack, bytes.error().message);
    co_return nullptr;
  }
  record_rare_branch("pack copied from a peer");
  peer_bytes_ += fetch.byte_count;
  co_return std::move(*bytes);
}

Task<Result<SharedBytes>> SharedPackSupplier::download_pack(PackFetch fetch) {
  spdlog::debug("downloading pack {:x} of {} bytes", fetch.pack, fetch.byte_count);
  Result<SharedBytes> bytes = co_await PackSupplier::fetch_pack(fetch);
  membership_.report_download({fetch.pack, bytes ? Progress::kDownloaded : Progress::kFailed});
  if (bytes) {
    store_bytes_ += fetch.byte_count;
    downloaded_packs_.insert(fetch.pack);
  }
  co_return bytes;
}

void SharedPackSupplier::finish_fetch(PackId pack, bool is_stored) {
  if (downloaded_packs_.erase(pack) == 0) return;
  membership_.report_download({pack, is_stored ? Progress::kStored : Progress::kFailed});
}

}  // namespace fstore
