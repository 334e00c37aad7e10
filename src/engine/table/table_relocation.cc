#include "engine/table/table_relocation.h"

#include <algorithm>
#include <iterator>
#include <string>
#include <utility>

#include "engine/table/tree_walker.h"

namespace fstore {

size_t RelocatedPages::add_page(const PageKey& key, std::string_view plain_bytes) {
  const PageView page(plain_bytes.data());
  first_keys.emplace_back(page.get_key(0));
  if (page.is_leaf()) return first_keys.back().size();
  interior_pages.push_back(CachedPage::create(key, plain_bytes));
  return plain_bytes.size();
}

void RelocatedPages::append_pages(RelocatedPages other) {
  std::ranges::move(other.first_keys, std::back_inserter(first_keys));
  std::ranges::move(other.interior_pages, std::back_inserter(interior_pages));
}

TableRelocation::TableRelocation(TableDescriptor table, const RelocatedPages& pages, PageLoader& loader)
    : table_(std::move(table)), loader_(loader) {
  for (const PagePointer& page : pages.interior_pages) loader_.pin_page(page);
  for (const std::string& key : pages.first_keys) first_keys_.push_back({key});
  std::ranges::sort(first_keys_, {}, &Row::key);
}

bool TableRelocation::load_inputs() {
  bool is_complete = true;
  for (const Tree* tree : get_trees()) {
    walk_key_paths(tree->root, first_keys_, [&](const Subtree& subtree, std::span<const Row> /*keys*/) {
      if (subtree.level == 0) return PageView();
      const PageView page = loader_.find_page(subtree.page);
      if (!page) is_complete = false;
      return page;
    });
  }
  return is_complete;
}

TableDescriptor TableRelocation::write_pages(RelocationSink& sink) {
  for (Tree* tree : get_trees()) {
    const PageLifetime leaf_lifetime = tree == &table_.base ? PageLifetime::kLong : PageLifetime::kShort;
    tree->root.page = relocate_subtree(tree->root, first_keys_, leaf_lifetime, sink);
  }
  return std::move(table_);
}

std::vector<Tree*> TableRelocation::get_trees() {
  std::vector<Tree*> trees;
  if (!table_.base.is_empty()) trees.push_back(&table_.base);
  for (Tree& run : table_.runs) trees.push_back(&run);
  return trees;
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
