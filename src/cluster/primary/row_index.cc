#include "cluster/primary/row_index.h"

#include <algorithm>

#include "cluster/primary/record_sorter.h"

namespace fstore {

void RowIndex::add_operation(const Operation& operation) {
  if (operation.type == OperationType::kAttachTable) attachments_[operation.table] = &operation;
  if (operation.changes_schema()) return;
  if (const auto [entry, is_new] = operations_.insert(&operation); !is_new) {
    operations_.erase(entry);
    operations_.insert(&operation);
  }
}

void RowIndex::add_record(const LogRecord& record, bool is_sorted) {
  for (const Operation& operation : record) {
    if (is_sorted && !operation.changes_schema()) break;
    add_operation(operation);
  }
  if (!is_sorted) return;
  erase_if(operations_,
           [&](const Operation* older) { return std::ranges::binary_search(record, *older, is_sorted_before); });
  sorted_records_.push_back(&record);
}

void RowIndex::remove_record(const LogRecord& record) {
  const bool is_sorted = std::erase(sorted_records_, &record) > 0;
  for (const Operation& operation : record) {
    if (operation.type == OperationType::kAttachTable) attachments_.erase(operation.table);
    if (operation.changes_schema()) continue;
    if (is_sorted) break;
    // A later operation on the row may have replaced it.
    const auto entry = operations_.find(&operation);
    if (entry != operations_.end() && *entry == &operation) operations_.erase(entry);
  }
}

const Operation* RowIndex::find_operation(TableId table, std::string_view key) const {
  const Operation probe{.table = table, .key = key};
  if (const auto entry = operations_.find(&probe); entry != operations_.end()) return *entry;
  for (size_t index = sorted_records_.size(); index-- > 0;) {
    const auto found = std::ranges::equal_range(*sorted_records_[index], probe, is_sorted_before);
    if (!found.empty()) return &found.front();
  }
  return nullptr;
}

const Operation* RowIndex::find_attachment(TableId table) const {
  const auto entry = attachments_.find(table);
  return entry != attachments_.end() ? entry->second : nullptr;
}

}  // namespace fstore
