#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "admission/memory_reservation.h"
#include "cache/fetch/page_loader.h"
#include "cluster/primary/condition.h"
#include "engine/core/snapshot.h"

namespace fstore {

// Counts the committed changes of the rows whose conditions a ConditionReader remembers. Rows with equal hashes share
// a count, which only repeats a lookup.
class RowVersions {
 public:
  void record_commit(const LogRecord& record);

 private:
  friend class ConditionReader;

  struct Entry {
    size_t reader_count = 0;
    uint64_t version = 0;
  };

  boost::unordered_flat_map<uint64_t, Entry> entries_;  // By the hash of the table and the key.
};

// Evaluates the conditions of one transaction on committed rows, in rounds of validation and page fetches.
//
// A few bytes of conditions can name gigabytes of pages. So a round requests a bounded amount, and once many pages are
// pinned, the results are remembered and the pages released. So are those of a prefetch. Such a result is used only
// while no change of its row has been committed, and the row has not expired.
class ConditionReader {
 public:
  ConditionReader(PageFetcher& fetcher, const std::shared_ptr<MemoryPool>& pool, RowVersions& versions)
      : loader_(fetcher, PageLoader::Mode::kReader), pool_(pool), versions_(versions) {}
  ~ConditionReader();
  ConditionReader(const ConditionReader&) = delete;
  ConditionReader& operator=(const ConditionReader&) = delete;

  // Needs an open ReadSection. `snapshot` has every committed change of the row. The log time never decreases.
  ConditionResult check_condition(const Snapshot& snapshot, TableId table, const Mutation& condition,
                                  const WriteTime& time);
  // The validations of a prefetch only look for missing pages. They run outside the fair queues and without a
  // reservation, so they copy no large value.
  void set_prefetching(bool is_prefetch) { is_prefetch_ = is_prefetch; }
  [[nodiscard]] size_t get_max_copied_bytes() const;
  // The validation should stop, and be repeated after a fetch.
  [[nodiscard]] bool is_round_full() const;

  // These two follow a validation with missing pages. The first returns false at `deadline`.
  Task<bool> reserve_memory(MemoryOwner owner, TimePoint deadline);
  Task<Status> fetch_missing_pages(RequestContext request);
  // Instead of both: fetches the pages only if there are a few and memory is free, and returns true if it did.
  // Otherwise it releases all pages and memory, and keeps only the results.
  Task<bool> prefetch_missing_pages(RequestContext request);
  // True if the last call of it has failed only because other conditions held the memory.
  [[nodiscard]] bool lacks_prefetch_memory() const { return lacks_prefetch_memory_; }

 private:
  struct KnownResult {
    TableId table;
    uint64_t row_hash;
    uint64_t version;
    ConditionResult result;
  };

  void remember_result(TableId table, const Mutation& condition, const ConditionResult& result);
  void forget_result(const KnownResult& result);
  void collect_missing_pages();
  // Ends the round, and returns the memory that its fetch needs.
  size_t finish_round();

  PageLoader loader_;
  const std::shared_ptr<MemoryPool>& pool_;
  RowVersions& versions_;
  std::shared_ptr<MemoryReservation> memory_;
  boost::unordered_flat_map<PageKey, PageReference> missing_pages_;
  size_t missing_bytes_ = 0;
  bool remembers_results_ = false;
  bool lacks_prefetch_memory_ = false;
  bool is_prefetch_ = false;
  bool has_new_results_ = false;  // In this round.
  boost::unordered_flat_map<const Mutation*, KnownResult> known_results_;
};

}  // namespace fstore
