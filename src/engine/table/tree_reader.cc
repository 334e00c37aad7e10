#include "engine/table/tree_reader.h"

#include <algorithm>

namespace fstore {
namespace {

constexpr size_t kMaxIndexPrefetchBytes = 768;
constexpr size_t kMaxScanPrefetchBytes = 2 * kKiB;
// Covers a child's entry, or a row's key, unless the key is long.
constexpr size_t kMaxEntryPrefetchBytes = 64;

// Estimates the bytes before the entries of a page without a filter, and an interior page's first key.
size_t estimate_index_bytes(const Subtree& subtree, size_t mean_row_bytes) {
  const size_t length = subtree.page.length;
  return std::min(subtree.level == 0 ? PageView::get_leaf_index_bytes(length / mean_row_bytes) : 32 + length / 6,
                  kMaxIndexPrefetchBytes);
}

size_t get_mean_row_bytes(const Tree& tree) { return std::max<size_t>(tree.byte_count / tree.row_count, 1); }

// `address` is from PageCache::guess_page_address().
void prefetch_index(const char* address, const Subtree& subtree, const Tree& tree) {
  prefetch_bytes(address + sizeof(CachedPage), estimate_index_bytes(subtree, get_mean_row_bytes(tree)));
}

// Newest first.
void visit_trees(const TableTrees& trees, auto visit) {
  for (const Tree& run : trees.runs) visit(run);
  if (trees.base != nullptr) visit(*trees.base);
}

// The search of one tree for one key.
struct Descent {  // NOLINT(cppcoreguidelines-pro-type-member-init): search_page() sets entry_index.
  enum class State : uint8_t { kAtFilter, kPastFilter, kAtPage, kAtChild, kAtCandidate, kAbsent, kMissingPage };

  Descent(TableQuery& table_query, const Tree& searched_tree)
      : query(&table_query), tree(&searched_tree), subtree(searched_tree.root) {
    // The interior root of a run has a filter, which usually ends the descent.
    state = tree != query->trees.base && subtree.level > 0 ? State::kAtFilter : State::kAtPage;
  }

  // Prefetches what search_page() reads.
  void prefetch_page() const {
    if (address == nullptr) return;
    if (state == State::kAtPage) return prefetch_index(address, subtree, *tree);
    if (state != State::kAtFilter) return;
    __builtin_prefetch(address + sizeof(CachedPage) +
                       PageView::get_filter_word_offset(query->key, count_filter_words(tree->row_count)));
  }

  // Searches the page of `subtree`, and prefetches what the search leads to. Returns true if the descent continues.
  bool search_page(PageLoader& loader, size_t row_prefetch_bytes) {
    if (state != State::kPastFilter) page = loader.peek_page(subtree.page);
    if (!page) {
      state = State::kMissingPage;
    } else if (page.is_leaf()) {
      const std::optional<size_t> index = page.find_candidate_index(query->key);
      state = index ? State::kAtCandidate : State::kAbsent;
      entry_index = index.value_or(0);
      if (index) page.prefetch_entries(entry_index, entry_index + 1, row_prefetch_bytes);
    } else if (state != State::kAtFilter) {
      state = State::kAtChild;
      entry_index = page.find_child_index(query->key.bytes);
      page.prefetch_entries(entry_index, entry_index + 1, kMaxEntryPrefetchBytes);
    } else {
      state = page.may_contain(query->key) ? State::kPastFilter : State::kAbsent;
      if (state == State::kPastFilter) page.prefetch_interior_index(kMaxIndexPrefetchBytes);
    }
    return state == State::kAtChild || state == State::kPastFilter;
  }

  void enter_child() {
    if (state != State::kAtChild) return;
    subtree = get_child_subtree(page, entry_index);
    state = State::kAtPage;
  }

  TableQuery* query;
  const Tree* tree;
  Subtree subtree;
  State state;
  const char* address = nullptr;
  PageView page;
  size_t entry_index;
};

}  // namespace

void find_table_rows(std::span<TableQuery> queries, PageLoader& loader) {
  const PageCache& cache = loader.get_cache();
  boost::container::small_vector<Descent, 80> descents;
  for (TableQuery& query : queries) {
    visit_trees(query.trees, [&](const Tree& tree) { descents.emplace_back(query, tree); });
  }
  // The caller of a batch prefetches each value while it copies an earlier one.
  const size_t row_prefetch_bytes = queries.size() == 1 ? kMaxValuePrefetchBytes : kMaxEntryPrefetchBytes / 2;
  boost::container::small_vector<Descent*, 80> active;
  for (Descent& descent : descents) active.push_back(&descent);
  // Each loop reads what the previous one prefetched.
  while (!active.empty()) {
    PrefetchQueue queue;
    for (const Descent* descent : active) queue.add_address(cache.get_slot_address(descent->subtree.page.key));
    queue.prefetch_addresses();
    for (Descent* descent : active) {
      descent->address = cache.guess_page_address(descent->subtree.page.key);
      queue.add_address(descent->address);
    }
    queue.prefetch_addresses();
    for (const Descent* descent : active) descent->prefetch_page();
    size_t active_count = 0;
    for (Descent* descent : active) {
      active[active_count] = descent;
      active_count += descent->search_page(loader, row_prefetch_bytes) ? 1 : 0;
    }
    active.resize(active_count);
    for (Descent* descent : active) descent->enter_child();
  }
  for (const Descent& descent : descents) {
    RowLookup& result = descent.query->result;
    if (descent.state == Descent::State::kAbsent || result.row) continue;
    if (descent.state == Descent::State::kAtCandidate) {
      result.row = descent.page.find_row(descent.query->key, descent.entry_index);
    } else {
      result.is_missing_page = true;
      ++result.missing_page_count;
      loader.note_missing_page(descent.subtree.page);
    }
  }
}

void prefetch_roots(const TableTrees& trees, const PageCache& cache) {
  visit_trees(trees, [&](const Tree& tree) { __builtin_prefetch(cache.get_slot_address(tree.root.page.key)); });
  visit_trees(trees, [&](const Tree& tree) {
    const char* address = cache.guess_page_address(tree.root.page.key);
    if (address == nullptr) return;
    __builtin_prefetch(address);
    prefetch_index(address, tree.root, tree);
  });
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
  Frame& leaf = path_.back();
  leaf.index += step_;
  if (leaf.index >= leaf.page.get_entry_count()) return move_to_valid_row();
  row_ = leaf.page.get_row(leaf.index);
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
