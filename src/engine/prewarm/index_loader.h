#pragma once

#include <map>
#include <span>

#include "cache/fetch/page_fetcher.h"
#include "engine/core/engine.h"

namespace fstore {

// Brings the interior pages of the tables that are read into memory and keeps them there, so that even the first read
// of a key range takes one device read. A pass visits the tables with the most reads per byte first, and ends when
// their pages take a fifth of the memory. It skips the pages that only the store has. Used on one executor.
class IndexLoader {
 public:
  using ReadCounts = std::map<TableId, uint64_t>;
  struct Page {
    PackId pack = 0;
    PagePointer entry;  // Possibly encoded.
  };

  static void add_read_counts(std::span<const SampledKey> keys, ReadCounts& counts);

  IndexLoader(const Engine& engine, PageFetcher& fetcher) : engine_(engine), fetcher_(fetcher) {}

  // Abandons the current pass. The new one returns only pages of the installed checkpoint and of later ones.
  void start_pass(const ReadCounts& counts);
  [[nodiscard]] bool is_finished() const { return tables_.empty() && subtrees_.empty(); }
  // Visits a bounded number of pages, of which it fetches up to `max_fetch_count`. Returns those that are in memory.
  Task<std::vector<Page>> load_next_pages(size_t max_fetch_count);

  // These two are of the current pass. The first is the share of the sampled reads whose tables it has reached.
  [[nodiscard]] double get_progress() const;
  [[nodiscard]] size_t get_visited_bytes() const { return visited_bytes_; }

 private:
  struct Table {
    TableId id = 0;
    uint64_t read_count = 0;
    double reads_per_byte = 0;
  };

  void start_next_table();
  // Returns false if the page is not in memory.
  bool visit_page(const Subtree& subtree, std::vector<Page>& pages);

  const Engine& engine_;
  PageFetcher& fetcher_;
  std::vector<Table> tables_;  // The next one is last, as in subtrees_.
  std::vector<Subtree> subtrees_;
  uint64_t total_read_count_ = 0;
  uint64_t reached_read_count_ = 0;
  size_t visited_bytes_ = 0;
};

}  // namespace fstore
