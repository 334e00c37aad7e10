#pragma once

#include <boost/container/static_vector.hpp>

#include "engine/core/table_cache.h"

namespace fstore {

// Up to kMaxBatchSize rows, named as in a request, that are looked up together.
class RowBatch {
 public:
  void add_row(std::string_view table, std::string_view key, bool needs_value = true) {
    table_names_.push_back(table);
    queries_.push_back({{}, HashedKey(key), {}, needs_value});
  }
  [[nodiscard]] size_t get_row_count() const { return queries_.size(); }
  void clear() {
    table_names_.clear();
    queries_.clear();
  }

  // Needs an open ReadSection.
  void look_up_rows(const Snapshot& snapshot, TableCache& tables, PageLoader& loader);
  // Null if the row's table does not exist. It also prefetches a later value, whose load thus overlaps with the
  // caller's work on this one.
  [[nodiscard]] const ValueLookup* get_result(size_t index) const {
    prefetch_value(index + kPrefetchDistance);
    return queries_[index].table.id != kNoTable ? &queries_[index].result : nullptr;
  }
  [[nodiscard]] TableId get_table_id(size_t index) const { return queries_[index].table.id; }
  // The row's part of `missing_pages`, which are all that the loader has noted in look_up_rows().
  [[nodiscard]] std::span<const PageReference> get_missing_pages(size_t index,
                                                                 std::span<const PageReference> missing_pages) const;

 private:
  static constexpr size_t kPrefetchDistance = 2;

  void prefetch_value(size_t index) const {
    if (index >= queries_.size()) return;
    const std::string_view value = queries_[index].result.value.value_or(std::string_view());
    prefetch_bytes(value.data(), std::min(value.size(), kMaxValuePrefetchBytes));
  }

  boost::container::static_vector<std::string_view, kMaxBatchSize> table_names_;
  boost::container::static_vector<RowQuery, kMaxBatchSize> queries_;
};

}  // namespace fstore
