#include "storage/format/history.h"

#include <algorithm>

namespace fstore {

bool KeptCheckpoint::has_catalog_part(CheckpointName name) const {
  const auto next_start = std::ranges::upper_bound(term_starts, name.id, {}, &CheckpointName::id);
  return name.id <= checkpoint.id && next_start != term_starts.begin() && std::prev(next_start)->term == name.term;
}

bool KeptCheckpoint::is_valid() const {
  return !term_starts.empty() && std::ranges::is_sorted(term_starts, {}, &CheckpointName::id) &&
         term_starts.back().id <= checkpoint.id && (term_starts.front().id > 0 || catalog_shard_count == 0);
}

std::optional<uint64_t> RecordedAges::find_age_ms(uint64_t checkpoint_id) const {
  const auto entry = std::ranges::find(checkpoints, checkpoint_id, &CheckpointAge::checkpoint_id);
  return entry != checkpoints.end() ? std::optional(entry->age_ms) : std::nullopt;
}

const KeptCheckpoint* DatabaseHistory::find_oldest_readable() const {
  const auto oldest = std::ranges::find(checkpoints, false, &KeptCheckpoint::is_retired);
  return oldest != checkpoints.end() ? &*oldest : nullptr;
}

bool DatabaseHistory::holds_pack(const ReleasedPack& released) const {
  const auto first_later = std::ranges::partition_point(
      checkpoints, [&](const KeptCheckpoint& kept) { return kept.checkpoint.id < released.checkpoint_id; });
  if (first_later == checkpoints.begin()) return false;
  return is_import_pack(released.pack) || released.pack < std::prev(first_later)->next_pack;
}

bool DatabaseHistory::holds_checkpoint_object(const std::string& key) const {
  const std::optional<CheckpointName> name = parse_checkpoint_key(key);
  return name && std::ranges::any_of(checkpoints, [&](const KeptCheckpoint& kept) {
           if (!kept.has_catalog_part(*name) || key == get_page_list_key(*name)) return false;
           return (key == get_manifest_key(*name)) == (name->id > kept.term_starts.front().id);
         });
}

bool DatabaseHistory::is_valid() const {
  return std::ranges::all_of(checkpoints, &KeptCheckpoint::is_valid) &&
         std::ranges::is_sorted(checkpoints, {}, [](const KeptCheckpoint& kept) { return kept.checkpoint.id; });
}

}  // namespace fstore
