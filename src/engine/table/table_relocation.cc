#include "engine/table/table_relocation.h"

#include <algorithm>
#include <iterator>
#include <string>
#include <utility>

#include "engine/table/tree_walker.h"

namespace fstore {
namespace {

std::vector<Row> list_sorted_keys(std::span<const RelocatedPages::Page> pages, uint32_t tree_index) {
  std::vector<Row> keys;
  for (const RelocatedPages::Page& page : pages) {
    if (page.tree_index == tree_index) keys.push_back({page.first_key});
  }
  std::ranges::sort(keys, {}, &Row::key);
  return keys;
}

}  // namespace

size_t RelocatedPages::add_page(const PageReference& reference, std::string_view plain_bytes) {
  const PageView page(plain_bytes.data());
  pages.push_back({std::string(page.get_key(0)), reference.pack, reference.offset});
  if (page.is_leaf()) return pages.back().first_key.size();
  interior_pages.push_back(CachedPage::create(reference.key, plain_bytes));
  return plain_bytes.size();
}

void RelocatedPages::append_pages(RelocatedPages other) {
  std::ranges::move(other.pages, std::back_inserter(pages));
  std::ranges::move(other.interior_pages, std::back_inserter(interior_pages));
}

TableRelocation::TableRelocation(TableDescriptor table, RelocatedPages pages, PageFetcher& fetcher, PageLoader& loader,
                                 size_t max_range_bytes)
    : table_(std::move(table)),
      loader_(loader),
      search_loader_(fetcher, PageLoader::Mode::kBackground),
      max_range_bytes_(max_range_bytes),
      searched_pages_(std::move(pages.pages)) {
  for (PagePointer& page : pages.interior_pages) loader_.pin_page(std::move(page));
  std::ranges::sort(searched_pages_, {}, &Page::first_key);
}

bool TableRelocation::load_inputs() {
  while (!searched_pages_.empty()) {
    if (!search_next_range()) return false;
    if (next_index_ < searched_pages_.size()) continue;
    searched_pages_ = std::exchange(displaced_pages_, {});
    next_index_ = 0;
  }
  return true;
}

bool TableRelocation::search_next_range() {
  std::span<Page> range = std::span(searched_pages_).subspan(next_index_);
  range = range.first(std::min(range.size(), range_page_count_));
  std::vector<std::optional<uint32_t>> found_trees(range.size());
  bool is_complete = true;
  for (uint32_t index = 0; index < count_trees(); ++index) {
    is_complete = search_tree(index, range, found_trees) && is_complete;
  }
  // A range only shrinks while its pages are fetched.
  range_page_count_ = is_complete ? SIZE_MAX : range.size();
  if (!is_complete) return false;

  const size_t old_live_count = live_pages_.size();
  for (size_t index = 0; index < range.size(); ++index) {
    Page& page = range[index];
    const bool was_live = std::exchange(page.tree_index, found_trees[index]).has_value();
    if (page.tree_index || was_live) (page.tree_index ? live_pages_ : displaced_pages_).push_back(std::move(page));
  }
  pin_paths(std::span(live_pages_).subspan(old_live_count));
  search_loader_.release_pages();
  next_index_ += range.size();
  return true;
}

// Shortens `range` to the tree's share of the bytes. Returns false if a page is missing.
bool TableRelocation::search_tree(uint32_t tree_index, std::span<Page>& range,
                                  std::vector<std::optional<uint32_t>>& found_trees) {
  const Tree& tree = get_tree(tree_index);
  std::vector<Row> keys;
  std::vector<size_t> page_indexes;  // Of `keys`.
  for (size_t index = 0; index < range.size(); ++index) {
    if (range[index].tree_index.value_or(tree_index) != tree_index || found_trees[index]) continue;
    keys.push_back({range[index].first_key});
    page_indexes.push_back(index);
  }
  if (tree.is_empty() || keys.empty()) return true;
  bool is_complete = true;
  size_t byte_count = 0;
  walk_key_paths(tree.root, keys, [&](const Subtree& subtree, std::span<const Row> subtree_keys) {
    const auto indexes = std::span(page_indexes).subspan(subtree_keys.data() - keys.data(), subtree_keys.size());
    if (byte_count > max_range_bytes_ / count_trees() && subtree_keys.data() != keys.data()) {
      range = range.first(std::min(range.size(), indexes.front()));
      return PageView();
    }
    for (const size_t index : indexes) {
      const Page& page = range[index];
      if (page.pack == subtree.page.pack && page.offset == subtree.page.offset) found_trees[index] = tree_index;
    }
    if (subtree.level == 0) return PageView();
    byte_count += subtree.page.get_plain_length();
    const PageView page = (loader_.is_page_pinned(subtree.page.key) ? loader_ : search_loader_).find_page(subtree.page);
    if (!page) is_complete = false;
    return page;
  });
  return is_complete;
}

void TableRelocation::pin_paths(std::span<const Page> pages) {
  if (!search_loader_.has_pinned_pages()) return;
  for (uint32_t index = 0; index < count_trees(); ++index) {
    const std::vector<Row> keys = list_sorted_keys(pages, index);
    if (keys.empty()) continue;
    walk_key_paths(get_tree(index).root, keys, [&](const Subtree& subtree, std::span<const Row> /*keys*/) {
      if (subtree.level == 0) return PageView();
      const PageKey& key = subtree.page.key;
      if (!loader_.is_page_pinned(key)) loader_.pin_page(search_loader_.get_pinned_page(key));
      return loader_.get_pinned_page(key)->get_view();
    });
  }
}

TableDescriptor TableRelocation::write_pages(RelocationSink& sink) {
  for (uint32_t index = 0; index < count_trees(); ++index) {
    const std::vector<Row> keys = list_sorted_keys(live_pages_, index);
    if (keys.empty()) continue;
    Subtree& root = get_tree(index).root;
    const PageReference moved =
        relocate_subtree(root, keys, index == 0 ? PageLifetime::kLong : PageLifetime::kShort, sink);
    if (moved != root.page) moves_.add_move(std::exchange(root.page, moved), moved);
  }
  return std::move(table_);
}

PageReference TableRelocation::relocate_subtree(const Subtree& subtree, std::span<const Row> keys,
                                                PageLifetime leaf_lifetime, RelocationSink& sink) {
  if (subtree.level > 0) {
    const CachedPage& cached_page = *loader_.get_pinned_page(subtree.page.key);
    const PageView page = cached_page.get_view();
    std::string patched_bytes;  // Stays empty if no child moves.
    while (!keys.empty()) {
      const size_t index = page.find_child_index(keys.front().key);
      const Subtree child = get_child_subtree(page, index);
      const PageReference moved = relocate_subtree(child, take_child_rows(page, index, keys), leaf_lifetime, sink);
      if (moved == child.page) continue;
      moves_.add_move(child.page, moved);
      if (patched_bytes.empty()) patched_bytes = cached_page.get_bytes();
      replace_child(patched_bytes, index, moved);
    }
    if (!patched_bytes.empty()) {
      sink.release_page(subtree.page);
      return sink.write_page(patched_bytes, PageLifetime::kShort);
    }
  }
  return sink.move_page(subtree.page, subtree.level == 0 ? leaf_lifetime : PageLifetime::kShort);
}

}  // namespace fstore
