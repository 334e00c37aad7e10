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

NodeRecorder::NodeRecorder(ObjectStore& store) : store_(store) { tasks_.spawn(save_changes()); }

void NodeRecorder::record_node(const std::string& address, uint64_t disk_id) {
  if (address.empty() || address.size() > kMaxAddressBytes) return;
  if (announcement_times_.size() >= kMaxRecentNodeCount && !announcement_times_.contains({address, disk_id})) return;
  TimePoint& time = announcement_times_.try_emplace({address, disk_id}, kDistantPast).first->second;
  if (std::exchange(time, get_current_time()) > get_current_time() - kReturnDelay) return;
  has_arrival_ = true;
  node_arrived_.notify_all();
}

Task<> NodeRecorder::save_changes() {
  Backoff backoff(100ms, 10s);
  TimePoint verification_time = get_current_time() + kVerificationInterval;
  for (StoredNodes saved;;) {
    if (!has_arrival_) co_await node_arrived_.wait(get_current_time() + kCheckInterval);
    std::erase_if(announcement_times_,
                  [](const auto& entry) { return get_current_time() - entry.second > kAbsenceTimeout; });
    if (get_current_time() >= verification_time && !saved.entries.empty()) {
      verification_time = get_current_time() + kVerificationInterval;
      const Result<StoredNodes> current = co_await read_stored_nodes(store_);
      if (current == StoredNodes() || has_error_code(current, ErrorCode::kCorrupt)) has_arrival_ = true;
    }
    StoredNodes expected = saved;
    merge_into(expected);
    if (!std::exchange(has_arrival_, false) && expected == saved) continue;
    const auto update_nodes = [&](StoredNodes& nodes) {
      if (nodes.entries.empty()) nodes = saved;  // The object is lost or damaged.
      merge_into(nodes);
    };
    Result<StoredNodes> stored = co_await update_stored_nodes(store_, update_nodes);
    if (stored) {
      saved = std::move(*stored);
      backoff.reset();
    } else {
      has_arrival_ = true;
      co_await backoff.sleep();
    }
  }
}

void NodeRecorder::merge_into(StoredNodes& nodes) const {
  std::map<std::pair<std::string, uint64_t>, bool> are_absent;
  for (StoredNodes::Entry& entry : std::exchange(nodes.entries, {})) {
    are_absent[{std::move(entry.address), entry.disk_id}] =
        entry.is_absent || get_current_time() - start_time_ > kAbsenceTimeout;
  }
  for (const auto& [node, time] : announcement_times_) are_absent[node] = false;
  for (const auto& [node, is_absent] : are_absent) {
    const auto& [address, disk_id] = node;
    // A node announces itself before it has opened its disk. That entry sorts first.
    if (!is_absent && !nodes.entries.empty() && nodes.entries.back() == StoredNodes::Entry{address})
      nodes.entries.pop_back();
    if (!is_absent || disk_id != 0) nodes.entries.push_back({address, disk_id, is_absent});
  }
}

}  // namespace fstore
