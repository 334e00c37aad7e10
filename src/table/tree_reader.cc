#include "table/tree_reader.h"

#include <algorithm>

namespace fstore {
namespace {

constexpr size_t kMaxRowPrefetchBytes = kKiB;
constexpr size_t kMaxScanPrefetchBytes = 2 * kKiB;

// Covers the header, tags and offsets of a typical page, and an interior page's first key.
void prefetch_page_start(const Subtree& subtree, const PageCache& cache) {
  constexpr size_t kLeafBytes = 128;
  constexpr size_t kMaxInteriorBytes = 768;
  cache.prefetch_page_start(subtree.page.key, subtree.level == 0
                                                  ? kLeafBytes
                                                  : std::min<size_t>(64 + subtree.page.length / 6, kMaxInteriorBytes));
}

// Newest first.
void visit_trees(const TableTrees& trees, auto visit) {
  for (const Tree& run : trees.runs) visit(run);
  if (trees.base != nullptr) visit(*trees.base);
}

// The search of one tree for one key.
struct Descent {
  enum class State : uint8_t { kDescending, kAtCandidate, kAbsent, kMissingPage };

  TableQuery* query;
  Subtree subtree;
  State state = State::kDescending;
  PageView page;
  size_t child_index = 0;

  // Searches the page of `subtree`, and prefetches the entry that the search leads to.
  void search_page(PageLoader& loader) {
    page = loader.peek_page(subtree.page);
    if (!page) {
      state = State::kMissingPage;
    } else if (page.is_leaf()) {
      const std::optional<size_t> index = page.find_candidate_index(query->key);
      if (index) page.prefetch_entries(*index, *index + 1, kMaxRowPrefetchBytes);
      state = index ? State::kAtCandidate : State::kAbsent;
    } else if (page.may_contain(query->key)) {
      child_index = page.find_child_index(query->key.bytes);
      page.prefetch_entries(child_index, child_index + 1, kMaxRowPrefetchBytes);
    } else {
      state = State::kAbsent;
    }
  }
};

}  // namespace

void find_table_rows(std::span<TableQuery> queries, PageLoader& loader) {
  const PageCache& cache = loader.get_cache();
  boost::container::small_vector<Descent, 80> descents;
  for (TableQuery& query : queries) {
    visit_trees(query.trees, [&](const Tree& tree) {
      cache.prefetch_slot(tree.root.page.key);
      descents.push_back({&query, tree.root});
    });
  }
  boost::container::small_vector<Descent*, 80> active;
  for (Descent& descent : descents) active.push_back(&descent);
  // Each loop reads what the previous one prefetched.
  while (!active.empty()) {
    for (const Descent* descent : active) prefetch_page_start(descent->subtree, cache);
    for (Descent* descent : active) descent->search_page(loader);
    size_t active_count = 0;
    for (Descent* descent : active) {
      if (descent->state != Descent::State::kDescending) continue;
      descent->subtree = get_child_subtree(descent->page, descent->child_index);
      cache.prefetch_slot(descent->subtree.page.key);
      active[active_count++] = descent;
    }
    active.resize(active_count);
  }
  for (const Descent& descent : descents) {
    RowLookup& result = descent.query->result;
    if (result.row) continue;
    if (descent.state == Descent::State::kAtCandidate) result.row = descent.page.find_row(descent.query->key);
    if (descent.state != Descent::State::kMissingPage) continue;
    result.is_missing_page = true;
    loader.note_missing_page(descent.subtree.page);
  }
}

void prefetch_roots(const TableTrees& trees, const PageCache& cache) {
  visit_trees(trees, [&](const Tree& tree) { cache.prefetch_slot(tree.root.page.key); });
  visit_trees(trees, [&](const Tree& tree) { prefetch_page_start(tree.root, cache); });
}

TreeCursor::TreeCursor(const Tree& tree, const KeyRange& range, Direction direction, size_t read_ahead_bytes,
                       PageLoader& loader)
    : range_(range),
      is_forward_(direction == Direction::kForward),
      step_(is_forward_ ? 1 : SIZE_MAX),
      read_ahead_bytes_(read_ahead_bytes),
      loader_(loader) {
  for (PageReference reference = tree.root.page; push_page(reference);) {
    Frame& frame = path_.back();
    frame.index = find_start_index(frame.page);
    if (frame.page.is_leaf()) {
      move_to_valid_row();
      return;
    }
    reference = frame.page.get_child(frame.index);
  }
}

void TreeCursor::advance() {
  path_.back().index += step_;
  move_to_valid_row();
}

// Enters the page at its first entry in the cursor's direction.
bool TreeCursor::push_page(const PageReference& reference) {
  const PageView page = loader_.find_page(reference);
  if (!page) {
    state_ = State::kMissingPage;
    request_read_ahead();
    return false;
  }
  if (page.is_leaf() && is_forward_) page.prefetch_entries(0, page.get_entry_count(), kMaxScanPrefetchBytes);
  path_.push_back({page, is_forward_ ? 0 : page.get_entry_count() - 1});
  return true;
}

void TreeCursor::request_read_ahead() {
  if (path_.empty() || path_.back().page.get_level() != 1) return;
  const PageView parent = path_.back().page;
  size_t byte_count = 0;
  for (size_t index = path_.back().index + step_; index < parent.get_entry_count(); index += step_) {
    const bool is_outside_range = is_forward_ ? range_.upper && parent.get_key(index) >= *range_.upper
                                              : parent.get_key(index + 1) <= range_.lower;
    const PageReference leaf = parent.get_child(index);
    byte_count += leaf.length;
    if (is_outside_range || byte_count > read_ahead_bytes_) return;
    loader_.find_page(leaf);
  }
}

size_t TreeCursor::find_start_index(PageView page) const {
  if (is_forward_) return page.is_leaf() ? page.count_keys_below(range_.lower) : page.find_child_index(range_.lower);
  if (!range_.upper) return page.get_entry_count() - 1;
  return page.is_leaf() ? page.count_keys_below(*range_.upper) - 1 : page.find_child_index(*range_.upper);
}

void TreeCursor::move_to_valid_row() {
  while (true) {
    const Frame& frame = path_.back();
    if (frame.index >= frame.page.get_entry_count()) {
      path_.pop_back();
      if (path_.empty()) {
        state_ = State::kAtEnd;
        return;
      }
      path_.back().index += step_;
    } else if (frame.page.is_leaf()) {
      state_ = State::kAtRow;
      row_ = frame.page.get_row(frame.index);
      return;
    } else if (!push_page(frame.page.get_child(frame.index))) {
      return;
    }
  }
}

}  // namespace fstore
