#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cache/fetch/page_loader.h"
#include "engine/table/page_moves.h"
#include "engine/table/page_sink.h"
#include "storage/format/manifest.h"

namespace fstore {

class RelocationSink : public PageSink {
 public:
  // Copies an unchanged page to a new pack and releases the old copy. The page keeps its key, so caches stay warm.
  // Returns `reference` if the page is not in a pack that is being emptied.
  virtual PageReference move_page(const PageReference& reference, PageLifetime lifetime) = 0;
};

// What relocation needs of the pages that a table ever had in some packs. Leaves are not kept: decompressed, they could
// take many times the memory of the packs.
struct RelocatedPages {
  struct Page {
    std::string first_key;
    PackId pack = 0;
    uint32_t offset = 0;
    // Where the last search found it: 0 is the base, and 1 the oldest run.
    std::optional<uint32_t> tree_index;
  };
  std::vector<Page> pages;
  std::vector<PagePointer> interior_pages;

  // `plain_bytes` is a verified page. Returns how many of its bytes are retained.
  size_t add_page(const PageReference& reference, std::string_view plain_bytes);
  void append_pages(RelocatedPages other);
};

// Moves a table's live pages out of sparse packs. A live page lies on the search path of its own first key, so only
// the paths of the packs' pages are visited, never the whole tree.
//
// A pack does not name the tree of a page. The search therefore reads far more than the paths to the live pages, and
// keeps the rest pinned only for one key range at a time.
class TableRelocation {
 public:
  // `loader` is in Mode::kBackground. It pins the paths to the live pages, and those pages of `table` that are not
  // durable. The search of one key range reads about `max_range_bytes`.
  TableRelocation(TableDescriptor table, RelocatedPages pages, PageFetcher& fetcher, PageLoader& loader,
                  size_t max_range_bytes);

  // Returns false while pages are missing from get_search_loader().
  bool load_inputs();
  PageLoader& get_search_loader() { return search_loader_; }

  // One of these two is called once, after load_inputs() returned true. The first speeds up a later relocation.
  RelocatedPages take_live_pages() { return {std::move(live_pages_)}; }
  TableDescriptor write_pages(RelocationSink& sink);
  // The effects of write_pages().
  [[nodiscard]] const PageMoves& get_moves() const { return moves_; }

 private:
  using Page = RelocatedPages::Page;

  [[nodiscard]] uint32_t count_trees() const { return static_cast<uint32_t>(table_.runs.size()) + 1; }
  Tree& get_tree(uint32_t index) { return index == 0 ? table_.base : table_.runs[table_.runs.size() - index]; }
  bool search_next_range();
  bool search_tree(uint32_t tree_index, std::span<Page>& range, std::vector<std::optional<uint32_t>>& found_trees);
  void pin_paths(std::span<const Page> pages);
  PageReference relocate_subtree(const Subtree& subtree, std::span<const Row> keys, PageLifetime leaf_lifetime,
                                 RelocationSink& sink);

  TableDescriptor table_;
  PageLoader& loader_;
  PageLoader search_loader_;
  size_t max_range_bytes_;
  std::vector<Page> searched_pages_;  // Sorted by key.
  size_t next_index_ = 0;             // Of the first one in the current key range.
  size_t range_page_count_ = SIZE_MAX;
  std::vector<Page> displaced_pages_;  // Those that their `tree_index` no longer finds. They are searched again.
  std::vector<Page> live_pages_;
  PageMoves moves_;
};

}  // namespace fstore
