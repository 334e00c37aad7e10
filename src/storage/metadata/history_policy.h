// Which checkpoints a history keeps. journal/history.md has the costs behind these rules.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include "runtime/base/executor.h"
#include "storage/format/root.h"

namespace fstore {

inline constexpr Duration kDefaultHistoryWindow = 24h;
inline constexpr Duration kMaxHistoryWindow = 3660 * 24h;
// Reading a recent position replays at most this much log.
inline constexpr Duration kKeptCheckpointInterval = 5min;

struct HistoryStatus {
  Duration window{};
  Duration length{};  // The age of the oldest state.
  std::optional<Position> oldest_position;
  bool is_shortened = false;  // By a primary of version 0.3.0 on a full store, and it has not grown back.
};

HistoryStatus get_history_status(const Root& root, uint64_t now_ms);

// Removes the checkpoints before `checkpoint_id`. One that an export in `exports` may be reading is retired instead,
// until those exports have ended. A later export never prolongs that.
void remove_checkpoints_before(uint64_t checkpoint_id, DatabaseHistory& history,
                               const absl::btree_set<LeaseId>& exports);

// All times are Unix times in milliseconds.
class HistoryPolicy {
 public:
  // `predecessor_id` is the checkpoint from which the positions after checkpoint `id` would then be restored.
  using ThinningPredicate = absl::FunctionRef<bool(uint64_t id, uint64_t predecessor_id)>;

  HistoryPolicy(uint64_t window_ms, uint64_t now_ms, Duration interval = kKeptCheckpointInterval);

  // True if the newest checkpoint of `root` should be added to its history.
  [[nodiscard]] bool is_checkpoint_due(const Root& root) const;
  // Returns the `time_ms` for keeping the newest checkpoint of `root`: the time at which it became due, if downtime or
  // a full store has delayed that. An earlier or a future time would hide a backward clock step from readers.
  [[nodiscard]] uint64_t choose_kept_time_ms(const Root& root) const;
  // A kept checkpoint that is dated in the future lets none before it expire, and an idle database keeps no further
  // one. So if that is the newest checkpoint of `root`, it gets the time of its publication by the current clock.
  void correct_future_time(Root& root) const;
  // True if `current_ages` should be stored without any other change, since a successor may lose the time after them.
  [[nodiscard]] bool is_age_update_due(const Root& root, const RecordedAges& current_ages) const;
  // Returns the id of the oldest checkpoint that the window needs, or UINT64_MAX for a window of 0. Wall clocks can be
  // wrong, so it is at most `expired_id`: a checkpoint that is older than the window by CheckpointAges.
  [[nodiscard]] uint64_t find_window_start(const DatabaseHistory& history, uint64_t expired_id) const;
  // Removes the checkpoints before find_window_start(), and thins those from `intact_id` on. It calls `may_thin`
  // for each checkpoint that thinning would remove.
  void remove_checkpoints(DatabaseHistory& history, const absl::btree_set<LeaseId>& exports, uint64_t expired_id,
                          uint64_t intact_id, ThinningPredicate may_thin) const;
  // Returns the oldest checkpoint that can become the start of the window if a primary, whose window is still
  // `stored_window_ms`, thins the checkpoint `start_id` from find_window_start().
  [[nodiscard]] uint64_t find_start_after_thinning(const DatabaseHistory& history, uint64_t start_id,
                                                   uint64_t stored_window_ms) const;
  // Between two kept checkpoints. A state leaves the history at most this long after it has left the window.
  [[nodiscard]] uint64_t get_widest_gap_ms() const { return get_max_gap_ms(window_ms_); }

 private:
  [[nodiscard]] uint64_t get_age_ms(const KeptCheckpoint& kept) const;
  [[nodiscard]] uint64_t get_max_gap_ms(uint64_t age_ms) const;
  void retire_close_checkpoints(DatabaseHistory& history, uint64_t start_id, ThinningPredicate may_thin) const;

  uint64_t window_ms_;
  uint64_t now_ms_;
  uint64_t interval_ms_;
};

}  // namespace fstore
