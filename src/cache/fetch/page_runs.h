// The ranges in which a disk, local or a peer's, reads pages.
#pragma once

#include <boost/container/small_vector.hpp>

#include "cache/fetch/page_source.h"
#include "storage/object_store/object_store.h"

namespace fstore {

// Neighbouring pages of one pack, sorted by offset. Not empty.
struct PageRun {
  [[nodiscard]] PackId get_pack() const { return pages.front()->reference.pack; }
  [[nodiscard]] ByteRange get_range() const;
  // Absent unless all its reads are of one page.
  [[nodiscard]] std::optional<PageKey> get_only_page_key() const;
  // `bytes` are those of get_range(), or the only page if `is_plain`. Verifies and sets the null pages, and returns one
  // that remains null, if any.
  [[nodiscard]] std::optional<PageReference> decode_pages(std::string_view bytes, bool is_plain,
                                                          CachedPage::Lifetime lifetime) const;

  std::span<PageRead* const> pages;
};

// Divides the null pages of `reads` into runs, which are valid as long as this object.
class PageRuns {
 public:
  explicit PageRuns(std::span<PageRead> reads);
  PageRuns(const PageRuns&) = delete;
  PageRuns& operator=(const PageRuns&) = delete;

  [[nodiscard]] std::span<const PageRun> get_runs() const { return {runs_.data(), runs_.size()}; }

 private:
  boost::container::small_vector<PageRead*, 4> sorted_;
  boost::container::small_vector<PageRun, 4> runs_;
};

}  // namespace fstore
