#pragma once

#include <map>
#include <set>
#include <string>

#include "simulation/verdict.h"
#include "storage/format/catalog.h"
#include "storage/format/log_segment.h"
#include "storage/format/root.h"

namespace fstore::simulation {

// Derives, from the committed log and the published catalogs, which objects the database's history needs.
class HistoryAuditor {
 public:
  explicit HistoryAuditor(Verdict& verdict) : verdict_(verdict) {}

  void observe_segment(const Segment& segment);
  // `catalog` is that of the root's new checkpoint.
  void observe_checkpoint(const Root& root, const Catalog& catalog);
  void observe_root(const Root& previous, const Root& root, uint64_t time_ms);
  // Only the first call for `lease` has an effect.
  void observe_export(LeaseId lease, const Root& root, uint64_t time_ms);
  // From then on, the objects of checkpoints that have left the window may be deleted before a root says so.
  void observe_full_store() { was_store_full_ = true; }

  [[nodiscard]] bool needs_object(const Root& root, const std::string& key) const;
  // Returns `root` without the checkpoints whose objects a full store may have released by `time_ms`. A retired
  // checkpoint stays if one of `live_exports` holds it, unless it may have been released before that export began.
  [[nodiscard]] Root remove_released_checkpoints(Root root, uint64_t time_ms,
                                                 const std::set<LeaseId>& live_exports) const;
  // Of the last segment that was sent by then.
  [[nodiscard]] Position find_position(uint64_t time_ms) const;

 private:
  [[nodiscard]] uint64_t find_window_start(const Root& root, uint64_t time_ms) const;

  Verdict& verdict_;
  std::map<std::string, uint64_t> sequences_;  // Of the segment with this key, or the one that attaches this pack.
  std::map<uint64_t, std::set<std::string>> checkpoint_keys_{{0, {}}};
  std::map<uint64_t, Position> positions_{{0, 0}};  // By time.
  std::map<LeaseId, uint64_t> export_start_ids_;    // The oldest checkpoint that was certainly intact at its start.
  bool was_store_full_ = false;
  uint64_t window_start_id_ = 0;     // The highest under the earlier roots.
  uint64_t checkpoint_time_ms_ = 0;  // When the newest checkpoint was published.
  uint64_t min_window_ms_ = 0;       // Since the primary's last update of the root.
};

}  // namespace fstore::simulation
