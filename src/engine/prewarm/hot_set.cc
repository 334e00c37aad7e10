#include "engine/prewarm/hot_set.h"

#include <algorithm>

#include "engine/table/tree_walker.h"
#include "runtime/base/pacer.h"

namespace fstore {
namespace {

using PageUse = PageCache::PageUse;

constexpr size_t kTablesPerStep = 8;
constexpr Duration kCollectionPeriod = 1s;
constexpr size_t kMaxEncodedBytes = 8 * kMiB;
constexpr size_t kMaxEntryOverheadBytes = 24;

class TableSummarizer {
 public:
  TableSummarizer(TableId table, const PageCache& cache) : cache_(cache), summary_{table} {}

  void add_base(const Tree& base) {
    if (base.is_empty()) return;
    visit_leaves(base, [&](const TreeNode& node, PageUse use) {
      const bool is_hot = use >= PageUse::kProtected;
      const bool is_in_range = summary_.boundaries.size() % 2 == 1;
      if (is_hot != is_in_range) summary_.boundaries.emplace_back(node.lower_key);
      if (is_hot) summary_.byte_count += node.subtree.page.get_plain_length();
    });
  }

  // New runs are protected whether or not the table has readers, so only hits count.
  void add_runs(const std::vector<Tree>& runs) {
    uint64_t byte_count = 0;
    for (const Tree& run : runs) {
      byte_count += run.byte_count;
      visit_leaves(run, [&](const TreeNode&, PageUse use) {
        summary_.has_hot_runs = summary_.has_hot_runs || use == PageUse::kHot;
      });
    }
    if (summary_.has_hot_runs) summary_.byte_count += byte_count;
  }

  [[nodiscard]] bool is_hot() const { return summary_.byte_count > 0; }
  // The share of the leaves that readers hit. The added count ranks a table with little evidence lower.
  [[nodiscard]] double get_score() const {
    return static_cast<double>(hit_count_) / static_cast<double>(leaf_count_ + 4);
  }
  HotTable& get_summary() { return summary_; }

 private:
  // Visits the leaves, and as absent each subtree whose root is not in memory.
  void visit_leaves(const Tree& tree, const auto& visit) {
    std::vector<PagePointer> path(tree.root.level + 1);
    walk_tree({tree.root}, [&](const TreeNode& node) {
      const PageKey& key = node.subtree.page.key;
      PagePointer& page = path[node.subtree.level];
      if (!node.is_leaf()) page = cache_.pin_page(key);
      if (page) return page->get_view();
      const PageUse use = node.is_leaf() ? cache_.get_page_use(key) : PageUse::kAbsent;
      ++leaf_count_;
      if (use == PageUse::kHot) ++hit_count_;
      visit(node, use);
      return PageView();
    });
  }

  const PageCache& cache_;
  HotTable summary_;
  size_t leaf_count_ = 0;
  size_t hit_count_ = 0;
};

}  // namespace

bool HotTable::intersects_range(std::string_view lower, std::optional<std::string_view> upper) const {
  const auto next = std::ranges::upper_bound(boundaries, lower);
  if ((next - boundaries.begin()) % 2 == 1) return true;
  return next != boundaries.end() && (!upper || *next < *upper);
}

bool HotSet::is_valid() const {
  return std::ranges::all_of(tables, [](const HotTable& table) { return std::ranges::is_sorted(table.boundaries); });
}

Task<> visit_tables(const Snapshot& snapshot, absl::AnyInvocable<void(TableId, const TableDescriptor&)> visit,
                    Duration pacing_period) {
  Pacer pacer(snapshot.handles.size() / kTablesPerStep + 1, pacing_period);
  for (std::optional<TableId> next = 0; next;) {
    if (pacer.count_step()) co_await pacer.end_slice();
    size_t count = 0;
    const TableId first = *std::exchange(next, std::nullopt);
    snapshot.handles.visit_from(first, [&](TableId table, const TableHandle& handle) {
      if (count++ == kTablesPerStep) next = table;
      if (!next) visit(table, handle.descriptor);
      return !next;
    });
  }
}

Task<uint64_t> get_database_bytes(Engine& engine) {
  uint64_t byte_count = 0;
  const std::shared_ptr<const Snapshot> snapshot = engine.get_snapshot();
  co_await visit_tables(*snapshot, [&](TableId, const TableDescriptor& table) {
    byte_count += table.base.byte_count;
    for (const Tree& run : table.runs) byte_count += run.byte_count;
  });
  co_return byte_count;
}

Task<HotSet> collect_hot_set(const Snapshot& snapshot, const PageCache& cache) {
  std::vector<std::pair<double, HotTable>> tables;
  co_await visit_tables(
      snapshot,
      [&](TableId table, const TableDescriptor& descriptor) {
        TableSummarizer summarizer(table, cache);
        summarizer.add_base(descriptor.base);
        summarizer.add_runs(descriptor.runs);
        if (summarizer.is_hot()) tables.emplace_back(summarizer.get_score(), std::move(summarizer.get_summary()));
      },
      kCollectionPeriod);
  std::ranges::sort(tables, std::greater(),
                    [](const auto& entry) { return std::pair(entry.first, entry.second.table); });

  HotSet hot_set;
  if (tables.empty() || tables.front().first == 0) co_return hot_set;
  size_t encoded_bytes = 0;
  for (auto& [score, table] : tables) {
    encoded_bytes += kMaxEntryOverheadBytes;
    size_t boundary_count = 0;
    for (; boundary_count < table.boundaries.size() && encoded_bytes < kMaxEncodedBytes; ++boundary_count) {
      encoded_bytes += table.boundaries[boundary_count].size() + 2;
    }
    if (boundary_count < table.boundaries.size()) table.boundaries.resize(boundary_count / 2 * 2);
    hot_set.tables.push_back(std::move(table));
    if (encoded_bytes >= kMaxEncodedBytes) break;
  }
  co_return hot_set;
}

}  // namespace fstore
