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
  // `bytes` start at `offset` in the pack. Verifies and sets the pages; the error is that of one that remains null.
  [[nodiscard]] Status decode_pages(std::string_view bytes, uint64_t offset, Priority priority) const;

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
