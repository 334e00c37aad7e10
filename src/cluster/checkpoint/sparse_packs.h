// The choice and reading of the packs that the next checkpoint empties.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "cluster/checkpoint/checkpoint_context.h"
#include "engine/table/table_relocation.h"
#include "storage/format/page_compression.h"

namespace fstore {

struct SparsePacks {
  std::set<PackId> packs;
  std::map<PackId, SharedBytes> bodies;     // Verified. Pages are moved as they are stored.
  std::map<TableId, RelocatedPages> pages;  // Live or not.
  std::map<TableId, PageLoader> loaders;    // They pin the pages on the paths to those, as far as they were loaded.

  // `reference` is to a page in `packs`.
  [[nodiscard]] StoredPage get_stored_page(const PageReference& reference) const;
};

// Returns the sparsest packs, as far as rewriting them is worthwhile. Packs from `first_young_pack` on are left alone,
// newest first up to a limit on their garbage, since most of their pages are about to be replaced anyway. So are those
// in `excluded_packs`. `written_pack_count` is that of the last checkpoint.
std::vector<PackUsage> choose_sparse_packs(const Catalog& catalog, PackId first_young_pack,
                                           const std::set<PackId>& excluded_packs, size_t pack_bytes,
                                           size_t written_pack_count);

// A pack that cannot be read is left out, and added to `unreadable_packs` if the cause is not transient.
Task<SparsePacks> read_sparse_packs(const CheckpointContext& context, std::vector<PackUsage> packs,
                                    std::set<PackId>& unreadable_packs);

}  // namespace fstore
