#pragma once

#include <boost/container/small_vector.hpp>
#include <optional>
#include <span>

#include "cache/fetch/page_loader.h"
#include "engine/table/row_cursor.h"
#include "storage/format/manifest.h"

namespace fstore {

// What predicts how many leaves the rest of a scan needs.
struct ScanStatistics {
  size_t remaining_row_count = 0;  // Not 0.
  size_t mean_row_bytes = 0;       // Of the rows that it has returned.
  size_t skipped_bytes = 0;        // Of deletions and the rows that they hide.
  bool needs_values = true;
  size_t read_ahead_bytes = 0;  // For each tree, if the scan is long and its leaves are only in the store.
};

// Walks the pages of a tree that are in memory. A parent has the first key of each leaf, so the cursor can be at that
// key without the leaf. A scan that ends before the key never fetches or decodes the leaf, and neither does one that
// skips a large row.
class TreeCursor final : public RowCursor {
 public:
  // The references must outlive the cursor.
  TreeCursor(const Tree& tree, const KeyRange& range, Direction direction, PageLoader& loader);

  void advance() override;
  bool load_row(bool needs_value) override;

  // Notes in the loader the pages that the cursors of one scan are missing, and the leaves that the scan is likely to
  // reach, so that one round of fetches finishes it. That is at most about 1 MiB of further leaves for each tree,
  // unless `scan` allows more.
  static void request_pages(std::span<const TreeCursor> cursors, const ScanStatistics& scan);
  // Pins the pages that it has decoded and is still in, for the cursor that continues the scan after a fetch.
  void pin_decoded_pages() const;

 private:
  struct Frame {
    PageView page;
    size_t index;             // Wraps around below 0.
    const CachedPage* entry;  // Of `page`, which is in the SectionBuffer if this is encoded.
  };
  // The far end of a key range in the cursor's direction: an exclusive upper key, or an inclusive lower one.
  using EndKey = std::optional<std::string_view>;
  // Where a scan starts within a missing leaf is unknown, and so is where it ends.
  enum class Estimate : uint8_t { kNearest, kFurthest };

  // The leaves that one round of a long scan covers in one tree. Interior pages are requested twice as far, so that the
  // next round knows its leaves.
  struct Window {
    size_t max_bytes;
    EndKey end_key;
    bool includes_large_leaves;
    size_t byte_count = 0;  // Of the leaves that have been passed.
    EndKey leaf_end_key{};  // Set once they have reached `max_bytes`.
  };

  [[nodiscard]] Subtree get_current_child() const {
    return path_.empty() ? tree_.root : get_child_subtree(path_.back().page, path_.back().index);
  }
  bool try_stop_before_root();
  bool push_page(const PageReference& reference);
  bool enter_child();
  [[nodiscard]] size_t find_start_index(PageView page) const;
  bool starts_inside_leaf();
  void move_to_valid_row();

  [[nodiscard]] EndKey get_range_end() const { return is_forward_ ? EndKey(range_.upper) : EndKey(range_.lower); }
  [[nodiscard]] bool is_child_past_end(PageView parent, size_t index, EndKey end_key) const;
  // Null unless the cursor is in or before a leaf that has a parent.
  [[nodiscard]] const Frame* find_leaf_parent() const;
  // True if the range starts before the leaf that the cursor has not entered.
  [[nodiscard]] bool is_before_whole_leaf() const;
  // The end of the leaves with which this tree alone would finish the scan, if that is within their parent.
  [[nodiscard]] EndKey estimate_scan_end(const ScanStatistics& scan, Estimate estimate) const;
  void request_leaves(EndKey nearest_end, EndKey furthest_end, bool needs_values) const;
  // Returns false, and does nothing, if the scan is short.
  static bool try_request_windows(std::span<const TreeCursor> cursors, const ScanStatistics& scan);
  // Returns the key at which the window ends.
  [[nodiscard]] EndKey request_window(size_t max_bytes, EndKey end_key, bool needs_values) const;
  // From the child `first_index` on. Returns false at the end of `window`.
  bool request_children(PageView parent, size_t first_index, Window& window) const;
  void request_leaf(const Subtree& leaf, std::string_view first_key, Window& window) const;

  const Tree& tree_;
  const KeyRange& range_;
  bool is_forward_;
  size_t step_;  // 1 or -1.
  PageLoader& loader_;
  // Ends with a leaf at State::kAtRow. Otherwise the page that was not entered is the current child, or the root.
  boost::container::small_vector<Frame, 6> path_;
};

}  // namespace fstore
