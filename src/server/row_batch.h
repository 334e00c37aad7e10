#pragma once

#include <boost/container/static_vector.hpp>

#include "engine/table_cache.h"

namespace fstore {

// Up to kMaxBatchSize rows, named as in a request, that are looked up together.
class RowBatch {
 public:
  void add_row(std::string_view table, std::string_view key) {
    table_names_.push_back(table);
    queries_.push_back({{}, HashedKey(key)});
  }
  [[nodiscard]] size_t get_row_count() const { return queries_.size(); }
  [[nodiscard]] std::string_view get_key(size_t index) const { return queries_[index].key.bytes; }
  void clear() {
    table_names_.clear();
    queries_.clear();
  }

  // Needs an open ReadSection.
  void look_up_rows(const Snapshot& snapshot, TableCache& tables, PageLoader& loader);
  // Null if the row's table does not exist.
  [[nodiscard]] const ValueLookup* get_result(size_t index) const {
    return queries_[index].table.id != kNoTable ? &queries_[index].result : nullptr;
  }

 private:
  boost::container::static_vector<std::string_view, kMaxBatchSize> table_names_;
  boost::container::static_vector<RowQuery, kMaxBatchSize> queries_;
};

}  // namespace fstore
