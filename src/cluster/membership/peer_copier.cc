#include "cluster/membership/peer_copier.h"

#include <spdlog/spdlog.h>

#include "cache/disk/pack_trailer.h"
#include "cache/peer/peer_protocol.h"
#include "runtime/base/coverage.h"
#include "storage/format/page_reference.h"

namespace fstore {
namespace {

constexpr Duration kMinUrgentTimeout = 400ms;
constexpr Duration kMinBackfillTimeout = 1s;
constexpr Duration kSlowHolderTimeout = 30s;
constexpr Duration kAvoidanceTime = 5s;
// A copy has at most 1 MiB in flight, so this bounds what a client's page can queue behind. See journal/fill-queue.md.
constexpr size_t kMaxBackfillCopyCount = 2;
// Source::recent_bytes halve whenever this much has been requested.
constexpr uint64_t kDecayBytes = 32 * kMaxPackBytes;

}  // namespace

bool PeerCopier::is_avoided(MemberId id) { return get_current_time() - sources_[id].timeout_time < kAvoidanceTime; }

Task<SharedBytes> PeerCopier::copy_from_holders(PackFetch fetch) {
  for (std::set<MemberId> tried_ids; !fetch.needs_store;) {
    std::vector<MemberId> ids;
    for (const auto placement = placement_.get_placement();
         const Member* holder : placement->list_holders(fetch.pack)) {
      if (!tried_ids.contains(holder->id) && !is_avoided(holder->id)) ids.push_back(holder->id);
    }
    if (ids.empty()) break;
    if (!fetch.is_urgent && backfill_count_ >= kMaxBackfillCopyCount) {
      co_await copy_ended_.wait();
      continue;
    }
    const MemberId id = std::ranges::min(ids, {}, [&](MemberId holder) { return sources_[holder].recent_bytes; });
    tried_ids.insert(id);
    if (SharedBytes bytes = co_await copy_from_member(fetch, id)) co_return bytes;
  }
  co_return nullptr;
}

Task<SharedBytes> PeerCopier::copy_from_member(PackFetch fetch, MemberId id) {
  if (fetch.needs_store || is_avoided(id)) co_return nullptr;
  co_return co_await copy_pack(fetch, id, fetch.is_urgent ? kMinUrgentTimeout : kMinBackfillTimeout);
}

Task<SharedBytes> PeerCopier::copy_from_slow_holders(PackFetch fetch) {
  for (const auto placement = placement_.get_placement(); const Member* holder : placement->list_holders(fetch.pack)) {
    if (SharedBytes bytes = co_await copy_pack(fetch, holder->id, kSlowHolderTimeout)) co_return bytes;
  }
  co_return nullptr;
}

void PeerCopier::record_request(MemberId id, uint64_t byte_count) {
  sources_[id].recent_bytes += byte_count;
  bytes_since_decay_ += byte_count;
  if (bytes_since_decay_ < kDecayBytes) return;
  bytes_since_decay_ = 0;
  for (auto& [source_id, source] : sources_) source.recent_bytes /= 2;
  std::erase_if(sources_, [placement = placement_.get_placement()](const auto& entry) {
    return placement->find_member(entry.first) == nullptr;
  });
}

Task<SharedBytes> PeerCopier::copy_pack(PackFetch fetch, MemberId id, Duration min_timeout) {
  const std::shared_ptr<const Placement> placement = placement_.get_placement();
  const Member* member = placement->find_member(id);
  if (member == nullptr || member->address.empty()) co_return nullptr;
  const TimePoint start_time = get_current_time();
  const TimePoint deadline = start_time + timer_.get_timeout(fetch.byte_count, min_timeout);
  record_request(id, fetch.byte_count);
  backfill_count_ += fetch.is_urgent ? 0 : 1;
  Result<SharedBytes> bytes = co_await read_pack(fetch, *member, deadline);
  backfill_count_ -= fetch.is_urgent ? 0 : 1;
  copy_ended_.notify_all();
  const bool has_timed_out = !bytes && get_current_time() >= deadline;
  if (bytes || has_timed_out) timer_.record_transfer(fetch.byte_count, get_current_time() - start_time);
  if (has_timed_out) {
    record_rare_branch("slow copy from a peer abandoned");
    sources_[id].timeout_time = get_current_time();
  }
  if (bytes) bytes = co_await verify_pack_copy(fetch.pack, std::move(*bytes), fetch.byte_count, store_);
  if (!bytes) {
    spdlog::debug("copying pack {:x} from {}: {}", fetch.pack, member->address, bytes.error().message);
    if (bytes.error().code == ErrorCode::kCorrupt) {
      record_rare_branch("damaged copy from a peer rejected");
      watcher_.report_damage(id, fetch.pack);
    }
    co_return nullptr;
  }
  record_rare_branch("pack copied from a peer");
  copied_bytes_ += fetch.byte_count;
  co_return std::move(*bytes);
}

// A pack that version 0.2.0 stored ends before the trailer.
Task<Result<SharedBytes>> PeerCopier::read_pack(PackFetch fetch, Member member, TimePoint deadline) {
  const RequestContext request{.priority = Priority::kBackground,
                               .deadline = deadline,
                               .tenant = kFillTenant,
                               .weight = fetch.is_urgent ? 1 : kBackfillWeightPercent / 100.0F};
  const Result<SharedBytes> trailer =
      co_await client_.read_pack_range(member, fetch.pack, {fetch.byte_count, kPackTrailerBytes}, request);
  if (!trailer && trailer.error().code != ErrorCode::kNotFound) co_return trailer;
  const ByteRange range{0, uint64_t{fetch.byte_count} + (trailer ? kPackTrailerBytes : 0)};
  co_return co_await client_.read_pack_range(member, fetch.pack, range, request);
}

}  // namespace fstore
