#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "storage/format/history.h"
#include "storage/format/log_generation.h"
#include "storage/format/log_segment.h"
#include "storage/object_store/key_namespace.h"

namespace fstore {

// The positions of a copy start at least this far above the copied one: 11 years at 50,000 writes a second.
inline constexpr Position kMinCopyPositionGap = Position{1} << 44;

// Each origin of a database moves its table and lease ids to the next range of this size.
inline constexpr TableId kOriginTableIdCount = kImportTableCount << 22;

// A database from which this one was copied or duplicated.
struct CopyOrigin {
  uint64_t database_id = 0;
  Position source_position = 0;  // The copy began with the state at this position of that database.
  Position first_position = 0;   // The position of the same state in the copy.
  Term first_term = 0;           // The log of the copy starts in this term.

  [[nodiscard]] PositionGap get_gap() const { return {source_position, first_position}; }
  static void visit_fields(auto& self, auto& archive) {
    archive(self.database_id, self.source_position, self.first_position, self.first_term);
  }
};

// True if a log that ends at `position` can continue with the segment that has `header`.
inline bool continues_at(const std::vector<CopyOrigin>& origins, Position position, const SegmentHeader& header) {
  const Position start = header.get_gap_start();
  return start == position || (start > position && std::ranges::count(origins, start, &CopyOrigin::first_position) > 0);
}

// The only mutable object. It changes by compare-and-swap and never repeats a value.
struct Root {
  static constexpr ObjectType kType = ObjectType::kRoot;
  static constexpr uint8_t kNewestVersion = fmt::underlying(kNewestStoredFormat);

  uint64_t database_id = 0;  // Random.
  uint64_t version = 0;      // Increases with every update.
  Term term = 0;
  std::string primary_address;
  uint64_t primary_nonce = 0;  // Random, so that the updates of two candidates differ.
  Checkpoint checkpoint;       // The newest one.

  // The full catalog is that of this checkpoint; the manifests after it lead to the newest.
  uint64_t catalog_checkpoint_id = 0;
  uint32_t catalog_shard_count = 0;
  // The terms that wrote the retained checkpoints. The last is the newest checkpoint's.
  std::vector<Term> checkpoint_terms;

  // These two are the settings, which tools change while a primary runs.
  StoredFormat stored_format = StoredFormat::k1;
  uint64_t history_window_ms = 0;

  DatabaseHistory history;
  std::vector<CopyOrigin> origins;  // Oldest first.
  KeyNamespace key_namespace;       // 0 unless the database was created in stored format 4 or later.
  // ObjectStore::get_location() of the last primary; empty before stored format 4. A root that is found anywhere else
  // is that of a duplicate, which some other tool has made.
  std::string location;
  uint64_t duplicate_id = 0;  // If not 0, this database began as a duplicate, and this is its public id.
  RecordedAges ages;          // Empty before stored format 4, and without a history.
  LogNodeSettings log_nodes;
  LogGeneration generation;  // Like a setting, it changes independently of the checkpoint.
  BatchCursor floor_batch;   // Follows `checkpoint`.

  [[nodiscard]] bool is_duplicate_at(std::string_view actual_location) const {
    return !location.empty() && location != actual_location;
  }
  // True if log nodes may hold writes that the store lacks. Those of a duplicate belong to its original.
  [[nodiscard]] bool has_open_generation(std::string_view actual_location) const {
    return generation.is_open() && !is_duplicate_at(actual_location);
  }
  // The id that users, routers and clients see. Unlike `database_id`, it differs between a duplicate and its original.
  [[nodiscard]] uint64_t get_public_id(std::string_view actual_location) const;
  // The lowest position that the next write follows, if the log ends at `position`.
  [[nodiscard]] Position skip_position_gap(Position position) const {
    return origins.empty() ? position : std::max(position, origins.back().first_position);
  }
  // New tables and leases get ids from this one on, above those that any origin has issued after the shared state.
  [[nodiscard]] TableId get_min_table_id() const { return origins.size() * kOriginTableIdCount; }
  // Chooses the first position of a copy, a duplicate or a repair of the state at `position`, above all that this
  // database has reached by now. The gap is random, so that two of them do not accept each other's tokens either.
  [[nodiscard]] Result<Position> choose_first_position(Position position, uint64_t random_bits) const;
  // Chooses the length of the gap before the first record of this root's term, if the log ends at `position` and the
  // term begins at the Unix time `time_ms`. It is 0 in term 1 and before stored format 5.
  [[nodiscard]] uint64_t choose_term_gap_length(Position position, uint64_t time_ms) const;

  // Every program reads the root first, and again while it runs. One that lacks the stored format therefore stops here.
  [[nodiscard]] uint8_t get_version() const { return fmt::underlying(stored_format); }

  // Log slots with a lower sequence may have been deleted.
  [[nodiscard]] uint64_t get_log_floor() const { return checkpoint.point.next_slot.sequence; }
  // The history keeps the log from this slot on, which is at most the floor.
  [[nodiscard]] LogSlot get_oldest_log_slot() const { return get_oldest_checkpoint().point.next_slot; }
  [[nodiscard]] const Checkpoint& get_oldest_checkpoint() const {
    return history.checkpoints.empty() ? checkpoint : history.checkpoints.front().checkpoint;
  }

  // A Unix time at which the newest checkpoint was the newest, if `ages` has one.
  [[nodiscard]] std::optional<uint64_t> find_checkpoint_time_ms() const;
  // Returns `history` plus the newest checkpoint, if the primary can still keep that with its recorded time.
  [[nodiscard]] DatabaseHistory get_extended_history() const;
  // Describes the newest checkpoint.
  [[nodiscard]] KeptCheckpoint make_kept_checkpoint(uint64_t time_ms, PackId next_pack) const;
  // Returns a root without history whose newest checkpoint is `kept`, for reading its catalog. It is never stored.
  [[nodiscard]] Root rewind_to(const KeptCheckpoint& kept) const;

  [[nodiscard]] bool retains_checkpoint(uint64_t id) const {
    return id <= checkpoint.id && checkpoint.id - id < checkpoint_terms.size();
  }
  // Requires retains_checkpoint(id).
  [[nodiscard]] CheckpointName get_checkpoint_name(uint64_t id) const {
    return {checkpoint_terms[checkpoint_terms.size() - 1 - (checkpoint.id - id)], id};
  }

  [[nodiscard]] bool is_valid() const {
    if (!is_known_format(stored_format) || checkpoint_terms.size() > checkpoint.id) return false;
    if (!history.is_valid() || generation.members.size() == 1 || generation.members.size() > 3) return false;
    if (catalog_checkpoint_id == 0) return catalog_shard_count == 0 && checkpoint_terms.size() == checkpoint.id;
    return retains_checkpoint(catalog_checkpoint_id);
  }
  static void visit_fields(auto& self, auto& archive) {
    archive(self.database_id, self.version, self.term, self.primary_address, self.primary_nonce, self.checkpoint,
            self.catalog_checkpoint_id, self.catalog_shard_count, self.checkpoint_terms);
    if (archive.get_version() >= 2) archive(self.stored_format);
    if (archive.get_version() >= 3) archive(self.history_window_ms, self.history, self.origins);
    if (archive.get_version() >= 4) archive(self.key_namespace, self.location, self.duplicate_id, self.ages);
    if (archive.get_version() >= 5) archive(self.log_nodes, self.generation, self.floor_batch);
  }
};

}  // namespace fstore
