#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <vector>

#include "storage/format/log_segment.h"

namespace fstore {

// The newest operation on each row, and the imported tables, among some log records. It points into those records.
class RowIndex {
 public:
  void add_operation(const Operation& operation);
  // The rows of a record from a RecordSorter are searched in place, so adding it takes no time per row.
  void add_record(const LogRecord& record, bool is_sorted);
  // In the order of their addition.
  void remove_record(const LogRecord& record);
  [[nodiscard]] const Operation* find_operation(TableId table, std::string_view key) const;
  [[nodiscard]] const Operation* find_attachment(TableId table) const;

 private:
  struct RowHash {
    size_t operator()(const Operation* operation) const { return compute_hash(operation->key) + operation->table; }
  };
  struct RowEqual {
    bool operator()(const Operation* left, const Operation* right) const {
      return left->table == right->table && left->key == right->key;
    }
  };
  boost::unordered_flat_set<const Operation*, RowHash, RowEqual> operations_;  // Newer than those of sorted_records_.
  std::vector<const LogRecord*> sorted_records_;                               // Oldest first.
  boost::unordered_flat_map<TableId, const Operation*> attachments_;
};

}  // namespace fstore
