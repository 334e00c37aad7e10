// The past states that a database keeps. Each is one kept checkpoint plus the log after it.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "storage/format/manifest.h"

namespace fstore {

// A checkpoint whose catalog and packs stay in the store.
struct KeptCheckpoint {
  Checkpoint checkpoint;
  uint64_t time_ms = 0;  // A Unix time at which it was the newest checkpoint.
  uint32_t catalog_shard_count = 0;
  // Its full catalog, or id 0, and then the first manifest of each further term on the way from there.
  std::vector<CheckpointName> term_starts;
  PackId next_pack = 0;  // Primaries wrote the packs from this one on for later checkpoints.
  // If not 0, it has left the history, and stays only for the exports up to this one.
  LeaseId last_reader = 0;

  [[nodiscard]] bool is_retired() const { return last_reader != 0; }
  [[nodiscard]] bool precedes_lease(LeaseId lease) const {
    return checkpoint.point.next_table_id <= get_first_import_table(lease);
  }
  // True if `name` is its full catalog, or one of the manifests after that.
  [[nodiscard]] bool has_catalog_part(CheckpointName name) const;

  [[nodiscard]] bool is_valid() const;
  bool operator==(const KeptCheckpoint&) const = default;
  static void visit_fields(auto& self, auto& archive) {
    archive(self.checkpoint, self.time_ms, self.catalog_shard_count, self.term_starts, self.next_pack,
            self.last_reader);
  }
};

// A pack that has left the catalog.
struct ReleasedPack {
  PackId pack = 0;
  uint32_t total_bytes = 0;
  uint64_t checkpoint_id = 0;  // Neither this checkpoint nor a later one has the pack.

  static void visit_fields(auto& self, auto& archive) { archive(self.pack, self.total_bytes, self.checkpoint_id); }
};

// The packs that the history needs, among those that were released up to its newest checkpoint.
struct HeldPackList {
  static constexpr ObjectType kType = ObjectType::kHeldPackList;
  std::vector<ReleasedPack> packs;

  static void visit_fields(auto& self, auto& archive) { archive(self.packs); }
};

// A lower bound for the time since a checkpoint was published. Only monotonic clocks advance it.
struct CheckpointAge {
  uint64_t checkpoint_id = 0;
  uint64_t age_ms = 0;

  bool operator==(const CheckpointAge&) const = default;
  static void visit_fields(auto& self, auto& archive) { archive(self.checkpoint_id, self.age_ms); }
};

// What the primary had measured when it sent a root. It stays true in every later root.
struct RecordedAges {
  std::vector<CheckpointAge> checkpoints;  // The kept checkpoints and the newest one, by id.
  uint64_t newest_time_ms = 0;             // A Unix time at which the last of `checkpoints` was the newest.
  // The primary's monotonic clock, or 0, and its reading, rounded up. Processes that share it add the time since.
  uint64_t clock_id = 0;
  uint64_t clock_time_ms = 0;

  [[nodiscard]] std::optional<uint64_t> find_age_ms(uint64_t checkpoint_id) const;

  bool operator==(const RecordedAges&) const = default;
  static void visit_fields(auto& self, auto& archive) {
    archive(self.checkpoints, self.newest_time_ms, self.clock_id, self.clock_time_ms);
  }
};

// Part of the root. Only the primary changes it.
struct DatabaseHistory {
  std::vector<KeptCheckpoint> checkpoints;  // Oldest first.
  std::string held_pack_list_key;           // Empty if the list is.
  uint64_t truncation_time_ms = 0;          // When a full store last shortened the history, or 0.

  // Null if no past state can be read.
  [[nodiscard]] const KeptCheckpoint* find_oldest_readable() const;
  // True if a kept checkpoint has the pack, or the kept log attaches it.
  [[nodiscard]] bool holds_pack(const ReleasedPack& released) const;
  // True if `key` is a manifest or a catalog shard that a kept checkpoint needs.
  [[nodiscard]] bool holds_checkpoint_object(const std::string& key) const;

  [[nodiscard]] bool is_valid() const;
  bool operator==(const DatabaseHistory&) const = default;
  static void visit_fields(auto& self, auto& archive) {
    archive(self.checkpoints, self.held_pack_list_key, self.truncation_time_ms);
  }
};

}  // namespace fstore
