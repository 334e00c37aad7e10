#pragma once

#include <span>
#include <string>
#include <vector>

#include "cache/fetch/page_loader.h"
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
  std::vector<std::string> first_keys;
  std::vector<PagePointer> interior_pages;

  // `plain_bytes` is a verified page. Returns how many of its bytes are retained.
  size_t add_page(const PageKey& key, std::string_view plain_bytes);
  void append_pages(RelocatedPages other);
};

// Moves a table's live pages out of sparse packs. A live page lies on the search path of its own first key, so only
// the paths of the packs' pages are visited, never the whole tree.
class TableRelocation {
 public:
  // `pages` outlives the relocation. `loader` is in Mode::kBackground.
  TableRelocation(TableDescriptor table, const RelocatedPages& pages, PageLoader& loader);

  // Returns false while pages are missing from the loader.
  bool load_inputs();
  // Called once, after load_inputs() returned true.
  TableDescriptor write_pages(RelocationSink& sink);

 private:
  std::vector<Tree*> get_trees();
  PageReference relocate_subtree(const Subtree& subtree, std::span<const Row> keys, PageLifetime leaf_lifetime,
                                 RelocationSink& sink);

  TableDescriptor table_;
  std::vector<Row> first_keys_;  // Sorted.
  PageLoader& loader_;
};

}  // namespace fstore
