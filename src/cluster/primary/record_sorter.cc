#include "cluster/primary/record_sorter.h"

#include <algorithm>
#include <tuple>

namespace fstore {
namespace {

std::strong_ordering compare_operations(const Operation& left, const Operation& right) {
  if (left.changes_schema() || right.changes_schema())
    return static_cast<int>(right.changes_schema()) <=> static_cast<int>(left.changes_schema());
  return std::tie(left.table, left.key) <=> std::tie(right.table, right.key);
}

// Equivalent operations keep their order.
bool is_stably_before(const Operation* left, const Operation* right) {
  const std::strong_ordering order = compare_operations(*left, *right);
  return std::is_eq(order) ? left < right : std::is_lt(order);
}

}  // namespace

bool is_sorted_before(const Operation& left, const Operation& right) {
  return std::is_lt(compare_operations(left, right));
}

RecordSorter::RecordSorter(LogRecord record, size_t slice_operation_count)
    : input_(std::move(record)), slice_operation_count_(slice_operation_count) {
  run_operations_.reserve(input_.size());
  output_.reserve(input_.size());
}

bool RecordSorter::is_run_later(Run left, Run right) { return is_stably_before(right.front(), left.front()); }

bool RecordSorter::sort_slice() {
  const size_t first_index = run_operations_.size();
  if (const size_t count = std::min(slice_operation_count_, input_.size() - first_index); count > 0) {
    for (const Operation& operation : std::span(input_).subspan(first_index, count))
      run_operations_.push_back(&operation);
    std::ranges::sort(runs_.emplace_back(Run(run_operations_).last(count)), is_stably_before);
    std::ranges::push_heap(runs_, is_run_later);
    return false;
  }
  for (size_t count = 0; count < slice_operation_count_ && !runs_.empty(); ++count) {
    std::ranges::pop_heap(runs_, is_run_later);
    Run& run = runs_.back();
    const Operation& operation = *run.front();
    if (!operation.changes_schema() && !output_.empty() && !is_sorted_before(output_.back(), operation))
      output_.pop_back();
    output_.push_back(operation);
    run = run.subspan(1);
    if (run.empty()) {
      runs_.pop_back();
    } else {
      std::ranges::push_heap(runs_, is_run_later);
    }
  }
  return runs_.empty();
}

}  // namespace fstore
