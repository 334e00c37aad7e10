#pragma once

#include <functional>
#include <vector>

#include "cache/fetch/page_fetcher.h"

namespace fstore {

struct NewPage {
  PageReference reference;
  PageCache::Admission admission;
  uint32_t table_read_count;  // ReadHistory::count_checkpoints_with_reads() of its table.
  bool is_root = false;
};

// Fetches pages for one adoption, and decides which of them it need not wait for.
//
// A page that only the store has would cost a reader tens of milliseconds, so the adoption waits for it. A reader gets
// a page from a disk quickly by itself. Such pages are read in ranges of their packs, and only until
// the caller's condition holds. Roots come first, because every read of a table needs them, and then the most
// frequently read tables. A full cache takes no such page of a table that nobody reads.
class NewPageFetcher {
 public:
  using StopCondition = std::function<bool()>;

  // A fetch from the store pins its pages until the last has arrived, so it takes at most about this many bytes.
  static constexpr size_t kMaxBatchBytes = 32 * kMiB;

  // `pack_tier` is the fastest tier that is expected to get all new packs. Once `should_stop`, which may be null,
  // returns true, the pages that a disk holds are left to the readers.
  NewPageFetcher(PageFetcher& fetcher, PageTier pack_tier, StopCondition should_stop = nullptr)
      : fetcher_(fetcher), pack_tier_(pack_tier), should_stop_(std::move(should_stop)) {}

  [[nodiscard]] PageFetcher& get_page_fetcher() const { return fetcher_; }
  [[nodiscard]] PageTier get_pack_tier() const { return pack_tier_; }
  // True if a disk holds the page, and the stop condition holds.
  [[nodiscard]] bool should_skip_page(const PageReference& page);
  [[nodiscard]] bool has_skipped_pages() const { return has_skipped_pages_; }
  // True if the table's pages are left on the disks that hold them.
  [[nodiscard]] bool should_skip_table(uint32_t table_read_count) const;

  // Caches `pages`, and appends those that were not skipped to `output`, unless that is null. Fails with kUnavailable
  // if the store has not delivered its pages at `store_deadline`.
  Task<Status> warm_pages(std::vector<NewPage> pages, TimePoint store_deadline, Duration pacing_period = {},
                          std::vector<PagePointer>* output = nullptr);
  // These two are the part of warm_pages() that needs no store. The first moves the pages that a disk holds to its
  // result.
  [[nodiscard]] std::vector<NewPage> extract_disk_pages(std::vector<NewPage>& pages) const;
  Task<> read_from_disks(std::vector<NewPage> pages, Duration pacing_period,
                         std::vector<PagePointer>* output = nullptr);

 private:
  [[nodiscard]] bool is_stopped() const { return should_stop_ && should_stop_(); }
  Task<Status> read_from_store(std::span<const NewPage> pages, TimePoint deadline, std::vector<PagePointer>* output);
  Task<> read_range(std::span<const NewPage> pages, std::vector<PagePointer>* output);

  PageFetcher& fetcher_;
  const PageTier pack_tier_;
  const StopCondition should_stop_;
  bool has_skipped_pages_ = false;
  Signal range_finished_;
};

}  // namespace fstore
