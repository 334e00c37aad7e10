#pragma once

#include <boost/container/small_vector.hpp>
#include <optional>
#include <string>

#include "engine/reads/row_batch.h"

namespace fstore {

// What a read has learned about its rows from the first one that missed a page on, so that it does not look them up and
// decompress them again after the fetch. It is valid for one snapshot. Any row may be unknown to it.
class ProbedRows {
 public:
  [[nodiscard]] size_t get_byte_count() const { return values_.size(); }
  void clear() {
    rows_.clear();
    std::string().swap(values_);
  }

  // The row is at `batch_index` in `batch`, whose lookup has noted `missing_pages`. Its table exists.
  void add_row(size_t row_index, const RowBatch& batch, size_t batch_index,
               std::span<const PageReference> missing_pages);
  void add_missing_row(size_t row_index, TableId table, const PageKey& first_missing_page);
  // Returns nothing if the row has to be looked up. The value is valid until the next change, and while the loader's
  // views are.
  std::optional<ValueLookup> find_row(size_t row_index, std::string_view key, const Snapshot& snapshot,
                                      PageLoader& loader) const;

 private:
  struct Probe {
    enum class State : uint8_t { kUnknown, kAbsent, kFound, kMissingPage };

    State state = State::kUnknown;
    uint16_t value_offset = 0;
    uint16_t value_length = 0;
    uint64_t deadline_ms = kNoDeadlineMs;
    TableId table = kNoTable;
    PageKey missing_page;
  };

  void set_probe(size_t row_index, const Probe& probe);

  size_t first_row_index_ = 0;
  boost::container::small_vector<Probe, 1> rows_;
  std::string values_;
};

}  // namespace fstore
