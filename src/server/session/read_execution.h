#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string_view>

#include "engine/core/table_cache.h"
#include "server/session/read_request.h"

namespace fstore {

// One read against one snapshot, in slices of some tens of microseconds. It ignores the request's options.
class ReadExecution {
 public:
  enum class Progress : uint8_t { kFinished, kNoTable, kMissingPages, kBudgetExhausted };
  // Receives the strings and nils of the result, each once and in order.
  using ElementVisitor = absl::FunctionRef<void(std::optional<std::string_view> element)>;

  // The references must outlive it.
  ReadExecution(const ReadRequest& request, const Snapshot& snapshot, TableCache& tables, PageLoader& loader)
      : request_(request), snapshot_(snapshot), tables_(tables), loader_(loader) {}

  // Needs an open ReadSection. After kMissingPages, the caller has the loader fetch them before the next slice.
  Progress run_slice(ElementVisitor visit);

  [[nodiscard]] size_t get_element_count() const { return element_count_; }
  // After kNoTable.
  [[nodiscard]] std::string_view get_missing_table() const { return missing_table_; }

 private:
  Progress get_rows(ElementVisitor visit);
  Progress scan_rows(ElementVisitor visit);
  Progress list_tables(ElementVisitor visit);
  std::optional<TableId> find_table(std::string_view name);

  const ReadRequest& request_;
  const Snapshot& snapshot_;
  TableCache& tables_;
  PageLoader& loader_;
  size_t element_count_ = 0;
  size_t batch_size_ = kMaxBatchSize;
  size_t probed_row_count_ = 0;  // The rows for which pages were requested; the pins are kept until they are visited.
  std::string_view missing_table_;
  std::optional<TableScan> scan_;
  std::optional<KeyRange> remaining_names_;
};

}  // namespace fstore
