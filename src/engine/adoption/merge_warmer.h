#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <optional>
#include <string>
#include <vector>

#include "cache/fetch/page_loader.h"
#include "engine/adoption/hot_keys.h"
#include "engine/adoption/new_page_fetcher.h"
#include "engine/core/snapshot.h"
#include "engine/table/merge_step.h"
#include "engine/table/tree_walker.h"
#include "runtime/base/pacer.h"

namespace fstore {

using PageKeySet = boost::unordered_flat_set<PageKey>;

struct MergedTable {
  MergeTrees old_trees;
  Subtree new_root;              // Of the target. A level above 0 need not be exact.
  uint32_t read_count;           // See NewPage.
  std::vector<Row> logged_rows;  // The rows that the new target has and `old_trees` lack, sorted by key.
};

// Warms the leaves that merges wrote, when only some of their inputs are local.
//
// The new interior pages give each new leaf's key range. The leaf is rebuilt from the local rows in that range if its
// checksum then matches. Otherwise it is fetched if it holds a row of a local leaf of the target or of a hot leaf of a
// source. A leaf that holds only rows which were local because they were written recently is fetched within a byte
// budget, since one scattered write would otherwise cost a whole leaf.
//
// Without spare memory, a leaf that a disk holds is warmed only if most of it is hot. It is then read from the node's
// own disk cache, whose new packs are usually still in memory, or rebuilt. See journal/adoption-lag.md.
class MergeWarmer {
 public:
  // The sets hold the pages that the merges wrote and replaced, and outlive the warmer.
  MergeWarmer(NewPageFetcher& fetcher, const PageKeySet& new_pages, const PageKeySet& obsolete_pages,
              TimePoint deadline)
      : fetcher_(fetcher),
        cache_(fetcher.get_page_fetcher().get_cache()),
        new_pages_(new_pages),
        obsolete_pages_(obsolete_pages),
        deadline_(deadline) {}

  // Called once.
  Task<Status> warm_tables(std::vector<MergedTable> tables, size_t recent_row_budget_bytes, Duration pacing_period);

 private:
  using NewSubtree = PendingNode<size_t>;  // With the index of its table.

  Task<Status> find_new_leaves(const std::vector<MergedTable>& tables, std::vector<std::vector<NewSubtree>>& leaves);
  struct LocalRows {
    std::vector<Row> rows;
    bool is_complete = true;
  };

  void visit_input_leaves(const Tree& tree, bool is_source, const TreeNode& range, PageLoader& loader,
                          absl::FunctionRef<void(const PageReference&)> visit) const;
  LocalRows collect_local_rows(const Tree& tree, bool is_source, const TreeNode& range, PageLoader& loader) const;
  Task<> warm_leaves(const MergedTable& table, std::span<NewSubtree> leaves, Pacer& pacer);
  void warm_leaf(const MergedTable& table, const TreeNode& leaf, const HotKeys& hot_keys,
                 PageCache::Admission hot_admission, PageLoader& loader);

  NewPageFetcher& fetcher_;
  PageCache& cache_;
  const PageKeySet& new_pages_;
  const PageKeySet& obsolete_pages_;
  const TimePoint deadline_;
  // The leaves to fetch. Those that hold only recently written rows share a budget.
  std::vector<NewPage> warm_leaves_;
  std::vector<NewPage> logged_row_leaves_;
  std::vector<NewPage> run_row_leaves_;
};

}  // namespace fstore
