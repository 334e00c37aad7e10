#include "cluster/membership/member_registry.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/base/coverage.h"

namespace fstore {
namespace {

constexpr Duration kReturnTimeout = 1s;
// Byte counts change with every checkpoint, and each new version sends the whole list to every node.
constexpr Duration kProgressIntervalPerMember = 50ms;
// A copy count falls when the disks lack the first multiple of the database for it, and rises only when they have the
// second, so that it does not alternate.
struct Headroom {
  double keeping;
  double raising;
};
constexpr Headroom kAutomaticHeadroom{1.1, 1.25};
constexpr Headroom kRequestedHeadroom{1.0, 1.05};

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
  Entry& entry = entries_[member.id];
  if (entry.member.is_connected && entry.member.address != member.address) return false;
  if (entry.member.address != member.address) {
    std::erase_if(entries_, [&](const auto& other) {
      return other.second.member.address == member.address && !other.second.member.is_connected;
    });
  }
  has_unpublished_progress_ = has_unpublished_progress_ || entry.member != member;
  entry.member.covered_bytes = member.covered_bytes;
  entry.member.fill_ppm = member.fill_ppm;
  if (entry.member != member) ++version_;
  entry = {std::move(member), announcement.requested_copy_count, now};
  if (announcement.database_bytes >= peak_database_bytes_ || now - peak_time_ > options_.absence_timeout) {
    peak_database_bytes_ = announcement.database_bytes;
    peak_time_ = now;
  }
  update_copy_counts();
  return true;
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
  if (now >= next_progress_time_ && std::exchange(has_unpublished_progress_, false)) {
    ++version_;
    next_progress_time_ = now + kProgressIntervalPerMember * std::ssize(entries_);
  }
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
  for (const auto& [id, entry] : entries_) counts.try_emplace(entry.member.zone);
  for (auto& [zone, count] : counts) {
    const uint64_t requested_count = get_requested_copy_count(zone);
    const Headroom headroom = requested_count != 0 ? kRequestedHeadroom : kAutomaticHeadroom;
    const auto previous = copy_counts_.find(zone);
    count = std::clamp(previous != copy_counts_.end() ? previous->second : 0,
                       count_fitting_copies(zone, headroom.raising), count_fitting_copies(zone, headroom.keeping));
    if (requested_count != 0) count = std::min(count, requested_count);
  }
  if (std::exchange(copy_counts_, counts) != counts) ++version_;
}

uint64_t MemberRegistry::get_requested_copy_count(const std::string& zone) const {
  uint64_t count = options_.copy_count;
  for (const auto& [id, entry] : entries_) {
    if (entry.member.zone == zone) count = std::max(count, entry.requested_copy_count);
  }
  return count;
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
  MemberList list{.version = version_, .requested_copy_count = get_requested_copy_count(zone)};
  for (const auto& [id, entry] : entries_) {
    const Member& member = entry.member;
    if (member.zone == zone) list.members.push_back(member);
  }
  for (Member& member : list.members) member.owns_all_packs = member.owns_all_packs && list.requested_copy_count == 0;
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
