#include "cluster/membership/membership.h"

#include <spdlog/spdlog.h>

#include "runtime/base/coverage.h"

namespace fstore {
namespace {

// Until the node is placed, it announces itself at this interval.
constexpr Duration kStartInterval = 25ms;
// A starting node waits this long after its first failure to reach a primary, or the second time for the list of one
// that answers. Neither counts from the start of the process, which is slow when many nodes start together.
constexpr Duration kContactTimeout = 1s;
constexpr Duration kListTimeout = 10s;
// Covers a takeover. Meanwhile backfills wait, and members that have not reconnected yet count as connected.
constexpr Duration kReconnectTimeout = 4s;
// A congested stream drops replies.
constexpr Duration kResendInterval = 2s;
// By this time, a previous process with the same cache directory no longer counts as connected.
constexpr Duration kConflictTimeout = 3 * MemberRegistry::kSilenceTimeout;

}  // namespace

Task<> Membership::run(DiskCache* disk) {
  has_disk_ = disk != nullptr;
  while (true) {
    if (disk != nullptr) choose_member_id(*disk);
    if (send_message_) send_announcement(disk);
    // A node whose disk does not open is never listed, and keeps the list that it has received.
    if (get_current_time() >= placement_deadline_) mark_placed();
    send_pending_requests();
    co_await attached_.wait(get_current_time() + (is_placed_ ? kAnnouncementInterval : kStartInterval));
  }
}

// An empty disk derives its id from the address, so a node that has lost its disk takes over its former share.
void Membership::choose_member_id(DiskCache& disk) {
  // A node sees conflicts only in its own zone's list, so a clone of a disk must have another id in another zone.
  const uint64_t zone_mask = compute_hash(options_.zone) << 1;
  if (member_id_ == 0 && disk.get_statistics().capacity_bytes != 0) {
    member_id_ = disk.get_member_id() != 0 ? disk.get_member_id() ^ zone_mask : compute_hash(address_) | 1;
  } else if (conflict_time_ < get_current_time() - kConflictTimeout) {
    record_rare_branch("cache member id replaced");
    spdlog::warn("another node has the cache member id {:016x}; choosing a new one", get_member_id());
    member_id_ = random_() | 1;
    conflict_time_ = kNoDeadline;
  } else {
    return;
  }
  list_version_ = 0;  // A conflict does not change the coordinator's version.
  disk.set_member_id(member_id_ ^ zone_mask, static_cast<uint32_t>(random_()));
}

void Membership::send_announcement(DiskCache* disk) {
  Announcement announcement{.member = {.id = member_id_, .address = address_, .zone = options_.zone},
                            .requested_copy_count = options_.copy_count,
                            .list_version = list_version_,
                            .is_stopping = is_stopping_};
  if (disk != nullptr) {
    const DiskCacheStatistics statistics = disk->get_statistics();
    Member& member = announcement.member;
    member.capacity_bytes = statistics.capacity_bytes;
    member.covered_bytes = statistics.covered_bytes;
    member.fill_ppm = static_cast<uint32_t>(kMillion * statistics.get_filled_fraction());
    member.is_filled = member.fill_ppm >= kMinFilledPpm;
    member.is_filling = !disk->is_filled();
    announcement.disk_id = statistics.get_disk_id(member_id_);
    announcement.database_bytes = statistics.database_bytes;
  }
  send_message_(encode_message(announcement));
}

void Membership::mark_placed() {
  if (!is_placed_.exchange(true)) placement_.get_change_signal().notify_all();
}

void Membership::attach_coordinator(MessageSender send_message) {
  send_message_ = std::move(send_message);
  attachment_time_ = get_current_time();
  list_version_ = 0;
  observe_primary();
  attached_.notify_all();
}

void Membership::detach_coordinator() {
  send_message_ = nullptr;
  is_listed_ = false;
  conflict_time_ = kNoDeadline;
}

void Membership::announce_stop() {
  is_stopping_ = true;
  attached_.notify_all();
}

void Membership::observe_primary() {
  if (!std::exchange(has_seen_coordinator_, true)) {
    placement_deadline_ = get_current_time() + kListTimeout;
    listed_time_ = get_current_time();
  }
}

void Membership::observe_connection_failure() {
  if (!has_seen_coordinator_) placement_deadline_ = std::min(placement_deadline_, get_current_time() + kContactTimeout);
}

void Membership::handle_message(const MemberList& list) {
  list_version_ = list.version;
  requested_copy_count_ = std::max<uint64_t>(list.requested_copy_count, options_.copy_count);
  const TimePoint now = get_current_time();
  const std::shared_ptr<const Placement> previous = placement_.get_placement();
  std::vector<Member> members = list.members;
  bool has_conflict = false;
  const bool was_listed = std::exchange(is_listed_, false);
  for (Member& member : members) {
    if (member.id == member_id_ && member.is_connected) (member.address == address_ ? is_listed_ : has_conflict) = true;
    const Member* known = member.address.empty() ? previous->find_member(member.id) : nullptr;
    if (known == nullptr) continue;
    member = *known;
    member.is_connected = member.is_connected && now - attachment_time_ < kReconnectTimeout;
    if (member.is_connected) list_version_ = 0;  // The timeout does not change the coordinator's version.
  }
  conflict_time_ = has_conflict ? std::min(conflict_time_, now) : kNoDeadline;
  if (is_listed_ && !was_listed) {
    for (auto& [pack, pending] : requests_) pending.send_time = kDistantPast;
  }
  placement_.set_placement({std::move(members), list.copy_count, has_conflict ? 0 : get_member_id()});
  if (is_listed_ || !has_disk_) mark_placed();
}

Future<std::optional<MemberId>> Membership::request_download(DownloadRequest request) {
  const Promise<std::optional<MemberId>> promise;
  executor_.post([this, request, promise] {
    requests_.insert_or_assign(request.pack, PendingRequest{request, promise});
    send_pending_requests();
  });
  return promise.get_future();
}

void Membership::send_pending_requests() {
  const TimePoint now = get_current_time();
  if (is_listed_) listed_time_ = now;
  std::vector<DownloadRequest> due_requests;
  for (auto entry = requests_.begin(); entry != requests_.end();) {
    PendingRequest& pending = entry->second;
    if (is_listed_ && now - pending.send_time >= kResendInterval) {
      pending.send_time = now;
      due_requests.push_back(pending.request);
    }
    const bool can_wait = is_listed_ || (!pending.request.is_urgent && now - listed_time_ < kReconnectTimeout);
    if (!can_wait) pending.promise.set_value(std::nullopt);
    entry = can_wait ? std::next(entry) : requests_.erase(entry);
  }
  // The primary's own coordinator replies within the call.
  for (const DownloadRequest& request : due_requests) send_message_(encode_message(request));
}

void Membership::report_download(DownloadReport report) {
  executor_.post([this, report] {
    if (send_message_) send_message_(encode_message(report));
  });
}

void Membership::handle_message(const DownloadReply& reply) {
  if (auto pending = requests_.extract(reply.pack)) pending.mapped().promise.set_value(reply.source);
}

}  // namespace fstore
