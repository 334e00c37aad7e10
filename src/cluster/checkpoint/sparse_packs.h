// The reading of the packs that the next checkpoint empties.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "cluster/checkpoint/background_reader.h"
#include "cluster/checkpoint/catalog_tables.h"
#include "cluster/checkpoint/checkpoint_context.h"
#include "engine/table/table_relocation.h"
#include "storage/format/page_compression.h"

namespace fstore {

struct TablePage {
  TableId table = 0;
  PageReference reference;
};

// A pack that is being emptied. If its pages compress well, that takes several checkpoints.
struct SparsePack {
  PackUsage usage;
  bool is_purged = false;  // Then a damaged directory is worth a walk of all tables.
  SharedBytes body;        // Null until it is read.
  std::shared_ptr<const std::vector<TablePage>>
      pages;                           // By offset, with at least the live ones. Null until they are listed.
  uint32_t end_offset = 0;             // The pages before it are verified, and are in this batch or an earlier one.
  std::set<uint32_t> damaged_offsets;  // Of the pages that failed. They stay, and keep the pack only if they are live.

  [[nodiscard]] bool is_complete() const { return end_offset >= usage.total_bytes; }
};

// The batch of one checkpoint.
struct SparsePacks {
  std::map<PackId, SparsePack> packs;
  std::map<TableId, RelocatedPages> pages;  // Once a table has been searched, only its live ones.
  std::map<TableId, PageLoader> loaders;    // They pin the pages on the paths to those, as far as they were loaded.
  std::vector<SparsePack> remainder;        // For the next batch. The first one may be in `packs` too.

  // Empty unless the page is to be moved. Pages are moved as they are stored.
  [[nodiscard]] std::optional<StoredPage> find_stored_page(const PageReference& reference) const;
};

// Takes the pages of `packs` that belong to `tables`, until they total `max_plain_bytes` decompressed: the memory of
// their keys and parents depends on that size, not on the stored one. A pack that cannot be read is left out, and added
// to `unreadable_packs`.
Task<SparsePacks> read_sparse_packs(const CheckpointContext& context, BackgroundReader& reader,
                                    const CatalogTables& tables, std::vector<SparsePack> packs, size_t max_plain_bytes,
                                    std::set<PackId>& unreadable_packs);

}  // namespace fstore
