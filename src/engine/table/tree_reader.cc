#include "engine/table/tree_reader.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "cache/memory/compact_index.h"
#include "cache/memory/compressed_leaf.h"

namespace fstore {
namespace {

constexpr size_t kMaxIndexPrefetchBytes = 768;
// Covers a child's entry, or a row's key, unless the key is long.
constexpr size_t kMaxEntryPrefetchBytes = 64;
constexpr size_t kMaxEncodedPrefetchBytes = kKiB;

// Estimates the bytes before the entries of a page without a filter, and an interior page's first key.
size_t estimate_index_bytes(const Subtree& subtree, size_t mean_row_bytes) {
  const size_t length = subtree.page.get_plain_length();
  return std::min(subtree.level == 0 ? PageView::get_leaf_index_bytes(length / mean_row_bytes) : 32 + length / 6,
                  kMaxIndexPrefetchBytes);
}

// `address` is from PageCache::guess_page_address().
void prefetch_index(const char* address, const Subtree& subtree, const Tree& tree) {
  prefetch_bytes(address + sizeof(CachedPage),
                 estimate_index_bytes(subtree, std::max<size_t>(tree.get_mean_row_bytes(), 1)));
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
    state = get_initial_state();
  }

  // The interior root of a run, or else its parents of leaves, have filters, which usually end the descent.
  [[nodiscard]] State get_initial_state() const {
    return tree != query->trees.base && subtree.level > 0 ? State::kAtFilter : State::kAtPage;
  }

  // Prefetches what search_page() reads.
  void prefetch_page() const {
    if (address == nullptr) return;
    if (state == State::kAtPage) return prefetch_index(address, subtree, *tree);
    // The size of any other filter is in its page's header.
    if (state != State::kAtFilter || tree->root.level != 1) return;
    __builtin_prefetch(address + sizeof(CachedPage) +
                       PageView::get_filter_word_offset(query->key, count_filter_words(tree->row_count)));
  }

  // Searches the page of `subtree`, and prefetches what the search leads to. Returns true if the descent continues.
  bool search_page(PageLoader& loader, size_t row_prefetch_bytes) {
    if (state == State::kAbsent) return false;
    if (state != State::kPastFilter) entry = loader.peek_entry(subtree.page.key);
    if (entry == nullptr) {
      state = State::kMissingPage;
      return false;
    }
    // An encoded page keeps its header, its filter and, if it is a leaf, its tags.
    const PageView page = entry->get_view();
    const bool is_plain = !entry->is_encoded();
    if (page.is_leaf()) {
      const std::optional<size_t> index = page.find_candidate_index(query->key);
      state = index ? State::kAtCandidate : State::kAbsent;
      entry_index = index.value_or(0);
      if (index && is_plain) page.prefetch_entries(entry_index, entry_index + 1, row_prefetch_bytes);
    } else if (state != State::kAtFilter) {
      state = State::kAtChild;
      if (is_plain) {
        entry_index = page.find_child_index(query->key.bytes);
        page.prefetch_entries(entry_index, entry_index + 1, kMaxEntryPrefetchBytes);
      }
    } else {
      state = page.may_contain(query->key) ? State::kPastFilter : State::kAbsent;
      is_past_filter = is_past_filter || page.has_filter();
      if (state == State::kPastFilter && is_plain) page.prefetch_interior_index(kMaxIndexPrefetchBytes);
    }
    if (!is_plain && state != State::kAbsent) {
      prefetch_bytes(entry->get_bytes().data(), std::min(entry->get_bytes().size(), kMaxEncodedPrefetchBytes));
    }
    return state == State::kAtChild || state == State::kPastFilter;
  }

  void enter_child() {
    if (state != State::kAtChild) return;
    if (entry->is_encoded()) return enter_compact_index_child();
    const PageView page = entry->get_view();
    subtree = get_child_subtree(page, entry_index);
    state =
        subtree.is_large_leaf() && page.get_key(entry_index) != query->key.bytes ? State::kAbsent : get_initial_state();
  }

  void enter_compact_index_child() {
    const IndexMatch match = search_compact_index(entry->get_bytes(), query->key.bytes);
    subtree = {match.child, static_cast<uint8_t>(entry->get_view().get_level() - 1)};
    state = subtree.is_large_leaf() && !match.is_first_key ? State::kAbsent : get_initial_state();
  }

  // At State::kAtCandidate.
  [[nodiscard]] std::optional<Row> find_row() const {
    return entry->is_encoded() ? search_compressed_leaf(entry->get_bytes(), query->key)
                               : entry->get_view().find_row(query->key, entry_index);
  }

  TableQuery* query;
  const Tree* tree;
  Subtree subtree;
  State state;
  bool is_past_filter = false;  // The run then almost certainly has the row.
  const char* address = nullptr;
  const CachedPage* entry = nullptr;
  size_t entry_index;
};

}  // namespace

void find_table_rows(std::span<TableQuery> queries, PageLoader& loader) {
  const PageCache& cache = loader.get_cache();
  boost::container::small_vector<Descent, 96> descents;
  for (TableQuery& query : queries) {
    visit_trees(query.trees, [&](const Tree& tree) { descents.emplace_back(query, tree); });
  }
  // The caller of a batch prefetches each value while it copies an earlier one.
  const size_t row_prefetch_bytes = queries.size() == 1 ? kMaxValuePrefetchBytes : kMaxEntryPrefetchBytes / 2;
  boost::container::small_vector<Descent*, 96> active;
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
  const TableQuery* query_past_filter = nullptr;
  for (const Descent& descent : descents) {
    RowLookup& result = descent.query->result;
    if (descent.state == Descent::State::kAbsent || result.row) continue;
    if (descent.state == Descent::State::kAtCandidate) {
      result.row = descent.find_row();
      result.leaf = descent.entry;
      continue;
    }
    const Subtree& missing = descent.subtree;
    if (missing.level == 0 && descent.query == query_past_filter) continue;
    if (missing.is_large_leaf() && result.is_missing_page) continue;
    // An encoded parent has no deadlines.
    if (missing.is_large_leaf() && !descent.query->needs_value && descent.tree->root.level > 0) {
      result.row = Row{descent.query->key.bytes, "", false, missing.min_deadline_ms};
      result.leaf = nullptr;
      continue;
    }
    if (descent.is_past_filter) query_past_filter = descent.query;
    result.is_missing_page = true;
    ++result.missing_page_count;
    loader.note_missing_page(missing.page);
  }
}

void add_root_slots(const TableTrees& trees, const PageCache& cache, PrefetchQueue& queue) {
  visit_trees(trees, [&](const Tree& tree) { queue.add_address(cache.get_slot_address(tree.root.page.key)); });
}

void prefetch_roots(const TableTrees& trees, const PageCache& cache) {
  PrefetchQueue queue;
  add_root_slots(trees, cache, queue);
  queue.prefetch_addresses();
  visit_trees(trees, [&](const Tree& tree) {
    const char* address = cache.guess_page_address(tree.root.page.key);
    if (address == nullptr) return;
    __builtin_prefetch(address);
    prefetch_index(address, tree.root, tree);
  });
}

}  // namespace fstore
