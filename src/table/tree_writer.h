// Copy-on-write construction of B+trees. All row lists are sorted by key.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "cache/page_loader.h"
#include "format/manifest.h"
#include "table/page_sink.h"

namespace fstore {

// Keeps trees shallow when keys are large compared with a page.
inline constexpr size_t kMinChildCount = 8;

// On equal keys the row of `newer` wins.
std::vector<Row> merge_rows(std::span<const Row> newer, std::span<const Row> older);

// Removes from the front of `rows`, and returns, those that belong to the children of `page` up to `child_index`.
std::span<const Row> take_child_rows(PageView page, size_t child_index, std::span<const Row>& rows);

// Writes `rows`, deletions included. If they need several leaves, the root gets a filter.
Tree write_run(std::span<const Row> rows, size_t page_bytes, PageSink& sink);

// Applies `rows` to a `base` that is empty or one leaf, which `loader` holds.
Tree merge_into_base(const Tree& base, std::span<const Row> rows, size_t page_bytes, PageLoader& loader,
                     PageSink& sink);

// Applies rows to a base of any size, rewriting only the pages on their paths. It proceeds in key order, one window at
// a time, so that the pages in memory do not grow with the number of rows. Windows end between two parents of leaves,
// and have no effect on the pages written.
class BaseMerge {
 public:
  // `rows` is not empty. It and `loader`, which is in Mode::kBackground, outlive the merge.
  BaseMerge(const Tree& base, std::span<const Row> rows, size_t page_bytes, PageLoader& loader)
      : tree_(base), remaining_rows_(rows), window_rows_(rows), page_bytes_(page_bytes), loader_(loader) {}

  // Pins the input pages of the next window, about `window_bytes` of them. Returns false while some are missing.
  bool load_window(size_t window_bytes);
  // Called after load_window() returned true. Returns the new base after the last window. After any other, it releases
  // the loader's pins.
  std::optional<Tree> write_window(PageSink& sink);

 private:
  // An interior page on the path to the next window.
  struct Frame {
    PagePointer page;
    std::span<const Row> rows;  // For the children from `next_index` on.
    size_t next_index = 0;
    std::vector<ChildEntry> new_children;
  };
  struct WindowLoad {
    size_t max_bytes;
    size_t byte_count = 0;
    size_t row_count = 0;
    bool is_complete = true;
  };

  void load_subtree(const Subtree& subtree, std::span<const Row> rows, WindowLoad& load);

  Tree tree_;  // Has the old root, and totals that include the windows written so far.
  std::span<const Row> remaining_rows_;
  std::span<const Row> window_rows_;  // A prefix of remaining_rows_. Each round of loading can only shorten it.
  size_t page_bytes_;
  PageLoader& loader_;
  std::vector<Frame> path_;
};

}  // namespace fstore
