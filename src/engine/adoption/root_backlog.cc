#include "engine/adoption/root_backlog.h"

namespace fstore {

Task<> RootBacklog::record_roots() {
  while (true) {
    const uint64_t generation = roots_.get_change_signal().get_generation();
    if (const std::shared_ptr<const Root> root = roots_.get_newest_root()) {
      // After a rollback, a later term may reuse the ids of checkpoints.
      if (!entries_.empty() && entries_.back().root->term != root->term) entries_.clear();
      if (entries_.empty() || entries_.back().root->checkpoint.id < root->checkpoint.id) {
        entries_.push_back({root, get_current_time()});
      }
      discard_old_roots();
    }
    co_await roots_.get_change_signal().wait_for_change(generation);
  }
}

std::shared_ptr<const Root> RootBacklog::find_nearest_root(const Snapshot& snapshot) {
  discard_old_roots();
  std::shared_ptr<const Root> nearest;
  for (const auto& [root, observation_time] : entries_) {
    const bool is_reached = root->get_log_floor() <= snapshot.point.next_slot.sequence;
    if (root->checkpoint.id == snapshot.checkpoint.id + 1 ||
        (is_reached && root->checkpoint.id > snapshot.checkpoint.id)) {
      nearest = root;
    }
  }
  return nearest;
}

void RootBacklog::discard_old_roots() {
  while (entries_.size() > 1 && get_current_time() - entries_[1].observation_time > max_age_) entries_.pop_front();
}

}  // namespace fstore
