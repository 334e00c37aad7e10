#include "cluster/membership/node_recorder.h"

#include "runtime/base/backoff.h"

namespace fstore {
namespace {

constexpr Duration kCheckInterval = 1s;
constexpr Duration kVerificationInterval = 10s;  // Between reads that detect a lost or damaged object.
// An operator may have removed the entry of a node that was silent for this long.
constexpr Duration kReturnDelay = 2s;
constexpr size_t kMaxAddressBytes = 261;  // The longest host name, a colon and a port.
constexpr size_t kMaxRecentNodeCount = 4096;

}  // namespace

NodeRecorder::NodeRecorder(ObjectStore& store, bool may_have_unrecorded_disks)
    : store_(store), may_have_unrecorded_disks_(may_have_unrecorded_disks) {
  tasks_.spawn(save_changes());
}

void NodeRecorder::record_node(const Announcement& announcement) {
  const Member& member = announcement.member;
  const uint64_t disk_id = announcement.disk_id;
  if (member.address.empty() || member.address.size() > kMaxAddressBytes) return;
  if (recent_nodes_.size() >= kMaxRecentNodeCount && !recent_nodes_.contains({member.address, disk_id})) return;
  const RecentNode new_node{.member_id = disk_id != 0 ? member.id : 0};
  // The entries of its earlier disks, and the one from before it opened its disk, are absent with it.
  for (auto entry = recent_nodes_.lower_bound({member.address, 0});
       announcement.is_stopping && entry != recent_nodes_.end() && entry->first.first == member.address; ++entry) {
    if (entry->first.second != disk_id) entry->second.is_stopping = true;
  }
  RecentNode& node = recent_nodes_.try_emplace({member.address, disk_id}, new_node).first->second;
  const TimePoint now = get_current_time();
  const bool has_changed = std::exchange(node.is_stopping, announcement.is_stopping) != announcement.is_stopping;
  if (std::exchange(node.announcement_time, now) > now - kReturnDelay && !has_changed) return;
  node.arrival_number = change_count_ + 1;
  note_change();
}

void NodeRecorder::record_stored_members(std::vector<MemberId> member_ids) {
  stored_member_ids_ = std::move(member_ids);
  note_change();
}

void NodeRecorder::note_change() {
  ++change_count_;
  changed_.notify_all();
}

Task<> NodeRecorder::save_changes() {
  Backoff backoff(100ms, 10s);
  for (TimePoint verification_time = kNoDeadline;;) {
    if (saved_change_count_ == change_count_) co_await changed_.wait(get_current_time() + kCheckInterval);
    std::erase_if(recent_nodes_, [](const auto& entry) {
      return get_current_time() - entry.second.announcement_time > kAbsenceTimeout;
    });
    StoredNodes expected = saved_;
    merge_into(expected);
    if (saved_change_count_ == change_count_ && expected == saved_ && get_current_time() < verification_time) continue;
    uint64_t merged_change_count = 0;
    bool are_members_merged = false;
    const auto update_nodes = [&](StoredNodes& nodes) {
      if (nodes == StoredNodes()) nodes = saved_;  // Both copies are lost or damaged.
      if (!are_members_saved_) add_stored_members(nodes);
      merge_into(nodes);
      merged_change_count = change_count_;
      are_members_merged = stored_member_ids_.has_value();
    };
    Result<StoredNodes> stored = co_await update_stored_nodes(store_, update_nodes);
    if (stored) {
      saved_ = std::move(*stored);
      saved_change_count_ = merged_change_count;
      are_members_saved_ = are_members_merged;
      verification_time = get_current_time() + kVerificationInterval;
      backoff.reset();
    } else {
      co_await backoff.sleep();
    }
  }
}

void NodeRecorder::add_stored_members(StoredNodes& nodes) const {
  nodes.includes_members = stored_member_ids_ || (nodes.includes_members && !may_have_unrecorded_disks_);
  if (!stored_member_ids_) return;
  for (const MemberId id : *stored_member_ids_) {
    if (!nodes.has_member(id)) nodes.entries.push_back({"", id, true});
  }
  std::erase_if(nodes.forgotten_disk_ids, [&](uint64_t disk_id) {
    return disk_id != StoredNodes::kUnrecordedDisksId &&
           std::ranges::none_of(*stored_member_ids_, [&](MemberId id) { return is_disk_of_member(disk_id, id); });
  });
}

void NodeRecorder::merge_into(StoredNodes& nodes) const {
  const TimePoint now = get_current_time();
  std::map<std::pair<std::string, uint64_t>, StoredNodes::Entry> entries;
  for (StoredNodes::Entry& entry : std::exchange(nodes.entries, {})) {
    entry.is_absent = entry.is_absent || now - start_time_ > kAbsenceTimeout;
    entries[{entry.address, entry.disk_id}] = entry;
  }
  for (const auto& [key, node] : recent_nodes_) {
    const auto& [address, disk_id] = key;
    const bool is_silent = node.announcement_time <= now - kReturnDelay;
    if (is_silent && node.arrival_number <= saved_change_count_ && !entries.contains(key)) continue;  // Forgotten.
    entries.try_emplace(key, StoredNodes::Entry{address, disk_id}).first->second.is_absent = node.is_stopping;
    const std::pair member_key(address, node.member_id);
    // An empty disk derives its member id from the address, like the one that it replaces.
    if (entries.erase({"", node.member_id}) > 0) {
      entries.try_emplace(member_key, StoredNodes::Entry{address, node.member_id, true});
    }
  }
  for (const auto& [key, entry] : entries) {
    // A node announces itself before it has opened its disk. That entry sorts first.
    if (!entry.is_absent && !nodes.entries.empty() && nodes.entries.back() == StoredNodes::Entry{entry.address})
      nodes.entries.pop_back();
    if (!entry.is_absent || entry.disk_id != 0) nodes.entries.push_back(entry);
  }
}

}  // namespace fstore
