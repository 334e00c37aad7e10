#include "cluster/membership/member_registry.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/base/coverage.h"

namespace fstore {
namespace {

constexpr Duration kReturnTimeout = 1s;
// The automatic copy count falls when the disks lack the first multiple of the database, and rises only when they
// have the second, so that it does not alternate.
constexpr double kMinHeadroom = 1.1;
constexpr double kRaisingHeadroom = 1.25;

}  // namespace

MemberRegistry::MemberRegistry(MembershipOptions options, StoredMembers stored, TimePoint now)
    : options_(std::move(options)), start_time_(now), unconfirmed_(std::move(stored)) {}

bool MemberRegistry::record_announcement(const Announcement& announcement, TimePoint now) {
  Member member = announcement.member;
  member.is_connected = true;
  if (!entries_.contains(member.id) && member.covered_bytes > 0 &&
      std::ranges::count(unconfirmed_.entries, member.id, &StoredMembers::Entry::id) > 0) {
    restore_members();
  }
  member.owns_all_packs = member.capacity_bytes >= announcement.database_bytes;
  member.is_new = !entries_.contains(member.id) || entries_[member.id].member.is_new;
  Entry& entry = entries_[member.id];
  if (entry.member.is_connected && entry.member.address != member.address) return false;
  if (entry.member.address != member.address) {
    std::erase_if(entries_, [&](const auto& other) {
      return other.second.member.address == member.address && !other.second.member.is_connected;
    });
  }
  if (entry.member != member) ++version_;
  entry = {std::move(member), announcement.requested_copy_count, now};
  if (announcement.database_bytes >= peak_database_bytes_ || now - peak_time_ > options_.absence_timeout) {
    peak_database_bytes_ = announcement.database_bytes;
    peak_time_ = now;
  }
  update_copy_counts();
  settle_new_members(announcement.member.zone);
  return true;
}

// All at once: a new member that is filled has only its share, and not the packs of new members that rank before it.
void MemberRegistry::settle_new_members(const std::string& zone) {
  for (const auto& [id, entry] : entries_) {
    const Member& member = entry.member;
    const bool has_finished = member.is_filled || (member.is_connected && !member.is_filling);
    if (member.zone == zone && member.is_new && !has_finished) return;
  }
  for (auto& [id, entry] : entries_) {
    if (entry.member.zone == zone && std::exchange(entry.member.is_new, false)) ++version_;
  }
}

void MemberRegistry::restore_members() {
  record_rare_branch("cache members restored");
  for (const StoredMembers::Entry& stored : std::exchange(unconfirmed_.entries, {})) {
    const Member member{.id = stored.id, .zone = stored.zone, .capacity_bytes = stored.capacity_bytes};
    entries_.try_emplace(stored.id, Entry{member, stored.requested_copy_count, start_time_});
    copy_counts_[stored.zone] = stored.copy_count;
  }
  ++version_;
}

void MemberRegistry::record_disconnection(MemberId id) {
  const auto entry = entries_.find(id);
  if (entry != entries_.end() && std::exchange(entry->second.member.is_connected, false)) ++version_;
}

void MemberRegistry::advance_time(TimePoint now) {
  if (now - start_time_ > options_.absence_timeout) unconfirmed_ = {};
  for (const auto& [id, entry] : entries_) {
    if (now - entry.announcement_time > kSilenceTimeout) record_disconnection(id);
  }
  const size_t removed_count = std::erase_if(entries_, [&](const auto& entry) {
    const auto& [member, requested_copy_count, announcement_time] = entry.second;
    if (member.is_connected || now - announcement_time <= options_.absence_timeout) return false;
    record_rare_branch("absent cache member removed");
    spdlog::info("cache member {:016x} {} has been absent for {} ms; its packs are reassigned", member.id,
                 member.address, to_milliseconds(now - announcement_time));
    return true;
  });
  if (removed_count == 0) return;
  ++version_;
  update_copy_counts();
}

void MemberRegistry::update_copy_counts() {
  std::map<std::string, uint64_t> counts;
  for (const auto& [id, entry] : entries_) {
    uint64_t& count = counts[entry.member.zone];
    count = std::max({count, entry.requested_copy_count, options_.copy_count});
  }
  for (auto& [zone, count] : counts) {
    if (count != 0) continue;
    const auto previous = copy_counts_.find(zone);
    count = std::clamp(previous != copy_counts_.end() ? previous->second : 0,
                       count_fitting_copies(zone, kRaisingHeadroom), count_fitting_copies(zone, kMinHeadroom));
  }
  if (std::exchange(copy_counts_, counts) != counts) ++version_;
}

// A disk holds at most one copy, however large it is.
uint64_t MemberRegistry::count_fitting_copies(const std::string& zone, double headroom) const {
  const auto copy_bytes = static_cast<uint64_t>(headroom * static_cast<double>(peak_database_bytes_)) + 1;
  uint64_t usable_bytes = 0;
  for (const auto& [id, entry] : entries_) {
    if (entry.member.zone == zone) usable_bytes += std::min(entry.member.capacity_bytes, copy_bytes);
  }
  return std::max<uint64_t>(usable_bytes / copy_bytes, 1);
}

bool MemberRegistry::is_settled(TimePoint now) const {
  return unconfirmed_.entries.empty() || now - start_time_ >= kReturnTimeout;
}

bool MemberRegistry::is_connected(MemberId id) const {
  const auto entry = entries_.find(id);
  return entry != entries_.end() && entry->second.member.is_connected;
}

MemberList MemberRegistry::make_list(const std::string& zone) const {
  MemberList list{.version = version_};
  size_t connected_count = 0;
  size_t cold_count = 0;
  bool is_count_automatic = options_.copy_count == 0;
  for (const auto& [id, entry] : entries_) {
    const Member& member = entry.member;
    if (member.zone == zone) list.members.push_back(member);
    if (member.zone == zone && entry.requested_copy_count != 0) is_count_automatic = false;
    connected_count += member.is_connected ? 1 : 0;
    cold_count += member.is_connected && member.is_filling && !member.is_filled ? 1 : 0;
  }
  for (Member& member : list.members) member.owns_all_packs = member.owns_all_packs && is_count_automatic;
  // A single member says nothing about the nodes without a disk, or of version 0.1.0, which may be warm.
  list.is_fleet_cold = cold_count >= 2 && 2 * cold_count > connected_count;
  if (!list.members.empty()) list.copy_count = copy_counts_.at(zone);
  return list;
}

StoredMembers MemberRegistry::make_stored_members() const {
  StoredMembers stored;
  for (const auto& [id, entry] : entries_) {
    const Member& member = entry.member;
    stored.entries.push_back(
        {id, member.zone, member.capacity_bytes, entry.requested_copy_count, copy_counts_.at(member.zone)});
  }
  return stored;
}

}  // namespace fstore
