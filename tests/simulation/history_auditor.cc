#include "simulation/history_auditor.h"

#include <algorithm>

namespace fstore::simulation {

uint64_t HistoryAuditor::find_window_start(const Root& root, uint64_t time_ms) const {
  uint64_t start_id = 0;
  for (const KeptCheckpoint& kept : root.history.checkpoints) {
    if (kept.time_ms + root.history_window_ms <= time_ms)
      start_id = kept.checkpoint.id + (root.history_window_ms == 0 ? 1 : 0);
  }
  // The newest checkpoint starts the window even if no root has kept it.
  if (checkpoint_time_ms_ + root.history_window_ms <= time_ms && !root.history.checkpoints.empty() &&
      start_id == root.history.checkpoints.back().checkpoint.id) {
    return root.checkpoint.id;
  }
  return start_id;
}

void HistoryAuditor::observe_segment(const Segment& segment) {
  const SegmentHeader& header = segment.header;
  for (const RecordTime& batch : header.earlier_times) {
    positions_[batch.time_ms] = header.previous_position + batch.end_index;
  }
  positions_[header.time_ms] = header.previous_position + segment.records.size();
  sequences_[get_log_key(header.slot)] = header.slot.sequence;
  for (const LogRecord& record : segment.records) {
    for (const Operation& operation : record) {
      if (operation.type != OperationType::kAttachPacks) continue;
      for (const PackUsage& usage : decode_valid_value<std::vector<PackUsage>>(operation.value)) {
        sequences_[get_pack_key(usage.pack)] = header.slot.sequence;
      }
    }
  }
}

void HistoryAuditor::observe_checkpoint(const Root& root, const Catalog& catalog) {
  std::set<std::string>& keys = checkpoint_keys_[root.checkpoint.id];
  for (uint32_t index = 0; index < root.catalog_shard_count; ++index) {
    keys.insert(get_catalog_shard_key(root.get_checkpoint_name(root.catalog_checkpoint_id), index));
  }
  for (uint64_t id = root.catalog_checkpoint_id + 1; id <= root.checkpoint.id; ++id) {
    keys.insert(get_manifest_key(root.get_checkpoint_name(id)));
  }
  for (const auto& [pack, usage] : catalog.packs) keys.insert(get_pack_key(pack));
}

void HistoryAuditor::observe_root(const Root& previous, const Root& root, uint64_t time_ms) {
  window_start_id_ = std::max(window_start_id_, find_window_start(previous, time_ms));
  if (root.checkpoint != previous.checkpoint) checkpoint_time_ms_ = time_ms;
  // Retired checkpoints serve only earlier exports, which need no import that is checkpointed afterwards.
  if (previous.history.find_oldest_readable() == nullptr && root.checkpoint != previous.checkpoint) {
    std::erase_if(sequences_, [&](const auto& entry) {
      return entry.second >= previous.get_log_floor() && entry.second < root.get_log_floor() &&
             parse_pack_key(entry.first);
    });
  }
  min_window_ms_ = std::min(min_window_ms_, root.history_window_ms);
  if (root.history == previous.history) return;
  const uint64_t window_ms = std::exchange(min_window_ms_, root.history_window_ms);
  const KeptCheckpoint* previous_oldest = previous.history.find_oldest_readable();
  if (previous_oldest == nullptr || window_ms == 0) return;
  const KeptCheckpoint* oldest = root.history.find_oldest_readable();
  if (oldest == nullptr || (*oldest != *previous_oldest && oldest->time_ms + window_ms > time_ms)) {
    verdict_.report_violation("history-window", "version {} of the root loses a part of the last {} ms", root.version,
                              window_ms);
  }
}

bool HistoryAuditor::needs_object(const Root& root, const std::string& key) const {
  const std::vector<KeptCheckpoint>& checkpoints = root.history.checkpoints;
  if (checkpoints.empty()) return false;
  const uint64_t first_sequence = checkpoints.front().checkpoint.point.next_slot.sequence;
  if (const auto entry = sequences_.find(key); entry != sequences_.end() && entry->second >= first_sequence) {
    return true;
  }
  return key == root.history.held_pack_list_key || std::ranges::any_of(checkpoints, [&](const KeptCheckpoint& kept) {
           return checkpoint_keys_.at(kept.checkpoint.id).contains(key);
         });
}

void HistoryAuditor::observe_export(LeaseId lease, const Root& root, uint64_t time_ms) {
  const uint64_t start_id = std::max(window_start_id_, find_window_start(root, time_ms));
  export_start_ids_.try_emplace(lease, was_store_full_ ? start_id : 0);
}

Root HistoryAuditor::remove_released_checkpoints(Root root, uint64_t time_ms,
                                                 const std::set<LeaseId>& live_exports) const {
  const uint64_t start_id = std::max(window_start_id_, find_window_start(root, time_ms));
  std::erase_if(root.history.checkpoints, [&](const KeptCheckpoint& kept) {
    const bool is_held = std::ranges::any_of(live_exports, [&](LeaseId lease) {
      return kept.precedes_lease(lease) && lease <= kept.last_reader &&
             kept.checkpoint.id >= export_start_ids_.at(lease);
    });
    return was_store_full_ && !is_held && (kept.is_retired() || kept.checkpoint.id < start_id);
  });
  return root;
}

Position HistoryAuditor::find_position(uint64_t time_ms) const {
  return std::prev(positions_.upper_bound(time_ms))->second;
}

}  // namespace fstore::simulation
