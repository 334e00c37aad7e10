#include "storage/format/root.h"

#include "runtime/base/executor.h"

namespace fstore {
namespace {

constexpr Position kMaxFirstPosition = (Position{1} << 53) - 2 * kMinCopyPositionGap;

// Returns the position at which a term of `root` begins at the Unix time `time_ms`, if the log ends at `position`.
// Returns 0 if the clock is wrong, or the terms of the stored format have no gaps.
//
// No database commits a write per microsecond. So a term that begins at the Unix time in microseconds passes all the
// positions of a history that a rollback has removed, and the count of terms does not affect the positions.
Position get_clock_position(const Root& root, Position position, uint64_t time_ms) {
  constexpr uint64_t kMaxTimeMs = (uint64_t{1} << 52) / 1000;        // In the year 2112.
  constexpr Position kMaxChosenGapLength = 2 * kMinCopyPositionGap;  // What choose_first_position() adds.
  if (root.stored_format < StoredFormat::k5 || time_ms > kMaxTimeMs) return 0;
  // A copy stays ahead of its source. Most of a longer gap has only caught up with the clock, but its low bits are
  // random, and separate the terms of two copies of one source.
  Position offset = 0;
  Position total_gap_length = 0;
  for (const CopyOrigin& origin : root.origins) {
    const Position gap_length = origin.first_position - origin.source_position;
    offset += std::min(gap_length, kMaxChosenGapLength + gap_length % kMinCopyPositionGap);
    total_gap_length += gap_length;
  }
  // The primaries of release 0.5.0 add the whole gaps.
  if (position > time_ms * 1000 + offset + kMaxChosenGapLength) offset = total_gap_length;
  return time_ms * 1000 + offset <= kMaxFirstPosition ? time_ms * 1000 + offset : 0;
}

}  // namespace

uint64_t Root::get_public_id(std::string_view actual_location) const {
  const uint64_t id = duplicate_id != 0 ? duplicate_id : database_id;
  return is_duplicate_at(actual_location) ? compute_hash(fmt::format("{}/{}", id, actual_location)) : id;
}

Result<Position> Root::choose_first_position(Position position, uint64_t random_bits) const {
  position = skip_position_gap(std::max(position, checkpoint.point.position));
  position = std::max(position, get_clock_position(*this, position, get_wall_time_ms()));
  const Position first_position = position + kMinCopyPositionGap + random_bits % kMinCopyPositionGap;
  if (first_position <= kMaxFirstPosition) return first_position;
  return make_error(ErrorCode::kUnsupported,
                    "the source is the last of {} generations of copies; use fstore export and fstore import",
                    origins.size());
}

uint64_t Root::choose_term_gap_length(Position position, uint64_t time_ms) const {
  if (stored_format < StoredFormat::k5 || term == 1) return 0;
  const Position clock_position = get_clock_position(*this, position, time_ms);
  if (clock_position > position) return clock_position - position;
  // This clock or an earlier one is wrong. The lengths fall harmonically, so that 2^22 terms skip less than 2^45.
  const Term term_count = term - (origins.empty() ? 1 : origins.back().first_term);
  const uint64_t min_length = (uint64_t{1} << 40) / (uint64_t{256} + term_count);
  return min_length + primary_nonce % min_length;
}

std::optional<uint64_t> Root::find_checkpoint_time_ms() const {
  if (ages.checkpoints.empty() || ages.checkpoints.back().checkpoint_id != checkpoint.id) return std::nullopt;
  return ages.newest_time_ms;
}

DatabaseHistory Root::get_extended_history() const {
  DatabaseHistory extended = history;
  const std::optional<uint64_t> time_ms = find_checkpoint_time_ms();
  if (time_ms && history.find_oldest_readable() != nullptr &&
      history.checkpoints.back().checkpoint.id < checkpoint.id) {
    extended.checkpoints.push_back(make_kept_checkpoint(*time_ms, make_pack_id(term + 1, 0)));
  }
  return extended;
}

KeptCheckpoint Root::make_kept_checkpoint(uint64_t time_ms, PackId next_pack) const {
  KeptCheckpoint kept{checkpoint, time_ms, catalog_shard_count, {}, next_pack};
  for (uint64_t id = catalog_checkpoint_id; id <= checkpoint.id; ++id) {
    const CheckpointName name = id == 0 ? CheckpointName() : get_checkpoint_name(id);
    if (kept.term_starts.empty() || kept.term_starts.back().term != name.term) kept.term_starts.push_back(name);
  }
  return kept;
}

Root Root::rewind_to(const KeptCheckpoint& kept) const {
  Root root = *this;
  root.checkpoint = kept.checkpoint;
  root.catalog_checkpoint_id = kept.term_starts.front().id;
  root.catalog_shard_count = kept.catalog_shard_count;
  root.checkpoint_terms.clear();
  root.history = {};
  auto start = kept.term_starts.begin();
  for (uint64_t id = std::max<uint64_t>(start->id, 1); id <= kept.checkpoint.id; ++id) {
    if (std::next(start) != kept.term_starts.end() && std::next(start)->id == id) ++start;
    root.checkpoint_terms.push_back(start->term);
  }
  return root;
}

}  // namespace fstore
