#pragma once

#include <span>
#include <vector>

#include "cache/page_fetcher.h"
#include "engine/snapshot.h"
#include "format/catalog.h"

namespace fstore {

// Puts the pages of new checkpoints into the cache before they are adopted, so that no warm row becomes cold.
//
// The node already has the rows that the primary wrote, and usually the pages that it merged them with. It therefore
// repeats the primary's table updates, keeps each page whose checksum equals the primary's, and fetches only the rest.
// A failure here costs cache misses, never a wrong answer.
class CheckpointWarmer {
 public:
  // `snapshot` has applied the log up to the newest of the checkpoints, and outlives the warmer.
  CheckpointWarmer(const Snapshot& snapshot, PageFetcher& fetcher)
      : snapshot_(snapshot), fetcher_(fetcher), cache_(fetcher.get_cache()) {}

  // Called for consecutive checkpoints. `earlier_changes` is the union of the manifests between the snapshot's
  // checkpoint and `checkpoint`, exclusive.
  Task<> rebuild_pages(const Catalog& earlier_changes, const Checkpoint& checkpoint, const PageList& pages);
  Task<Status> fetch_remaining_pages(TimePoint deadline);
  // Called after the adoption.
  void mark_replaced_pages_obsolete();

 private:
  void rebuild_table(TableDescriptor table, std::vector<Row> rows, const TableLayout& layout,
                     std::span<const PageReference> expected_pages, PageCache::Admission admission);

  const Snapshot& snapshot_;
  PageFetcher& fetcher_;
  PageCache& cache_;
  std::array<std::vector<PageReference>, 2> remaining_pages_;  // Indexed by admission.
  std::vector<PageKey> obsolete_pages_;
};

}  // namespace fstore
