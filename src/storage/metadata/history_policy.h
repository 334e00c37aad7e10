// Which checkpoints a history keeps. journal/history.md has the costs behind these rules.
#pragma once

#include <absl/container/btree_set.h>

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
  bool is_shortened = false;  // By a full store, and it has not grown back to the window.
};

HistoryStatus get_history_status(const Root& root, uint64_t now_ms);

// All times are Unix times in milliseconds.
class HistoryPolicy {
 public:
  HistoryPolicy(uint64_t window_ms, uint64_t now_ms, Duration interval = kKeptCheckpointInterval);

  // True if the newest checkpoint of `root` should be added to its history.
  [[nodiscard]] bool is_checkpoint_due(const Root& root) const;
  // Removes the checkpoints that the window does not need, and thins the others. One that an export in `exports` may be
  // reading is retired instead, until those exports have ended. A later export never prolongs that.
  void remove_checkpoints(DatabaseHistory& history, const absl::btree_set<LeaseId>& exports) const;
  // A time by which the history holds no state before the checkpoint `checkpoint_id`, which has been published,
  // provided that a primary runs and no export delays it.
  [[nodiscard]] uint64_t get_expiry_time_ms(const DatabaseHistory& history, uint64_t checkpoint_id) const;

 private:
  [[nodiscard]] uint64_t get_age_ms(const KeptCheckpoint& kept) const;
  [[nodiscard]] uint64_t get_max_gap_ms(uint64_t age_ms) const;
  [[nodiscard]] std::vector<KeptCheckpoint*> list_unneeded_checkpoints(DatabaseHistory& history) const;

  uint64_t window_ms_;
  uint64_t now_ms_;
  uint64_t interval_ms_;
};

}  // namespace fstore
