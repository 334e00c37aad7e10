#include "engine/reads/probed_rows.h"

namespace fstore {
namespace {

constexpr size_t kMinValueCapacityBytes = 6 * kKiB;
constexpr size_t kMaxCopiedBytes = UINT16_MAX;

}  // namespace

void ProbedRows::add_row(size_t row_index, const RowBatch& batch, size_t batch_index,
                         std::span<const PageReference> missing_pages) {
  const ValueLookup& lookup = *batch.get_result(batch_index);
  if (lookup.is_missing_page) {
    return add_missing_row(row_index, batch.get_table_id(batch_index),
                           batch.get_missing_pages(batch_index, missing_pages).front().key);
  }
  const std::optional<std::string_view>& value = lookup.value;
  if (!value) return set_probe(row_index, {Probe::State::kAbsent});
  if (values_.size() + value->size() > kMaxCopiedBytes) return set_probe(row_index, {});
  set_probe(row_index, {Probe::State::kFound, static_cast<uint16_t>(values_.size()),
                        static_cast<uint16_t>(value->size()), lookup.deadline_ms});
  if (values_.empty()) values_.reserve(kMinValueCapacityBytes);
  values_.append(*value);
}

void ProbedRows::add_missing_row(size_t row_index, TableId table, const PageKey& first_missing_page) {
  set_probe(row_index, {.state = Probe::State::kMissingPage, .table = table, .missing_page = first_missing_page});
}

void ProbedRows::set_probe(size_t row_index, const Probe& probe) {
  if (rows_.empty()) first_row_index_ = row_index;
  if (row_index < first_row_index_) return;
  const size_t offset = row_index - first_row_index_;
  if (offset > 0) rows_.reserve(kMaxBatchSize);
  if (offset >= rows_.size()) rows_.resize(offset + 1);
  rows_[offset] = probe;
}

std::optional<ValueLookup> ProbedRows::find_row(size_t row_index, std::string_view key, const Snapshot& snapshot,
                                                PageLoader& loader) const {
  if (row_index < first_row_index_ || row_index - first_row_index_ >= rows_.size()) return std::nullopt;
  const Probe& probe = rows_[row_index - first_row_index_];
  if (probe.state == Probe::State::kUnknown) return std::nullopt;
  if (probe.state == Probe::State::kAbsent) return ValueLookup();
  if (probe.state == Probe::State::kFound) {
    return ValueLookup{.value = std::string_view(values_).substr(probe.value_offset, probe.value_length),
                       .deadline_ms = probe.deadline_ms};
  }
  return resume_row_lookup(snapshot, probe.table, key, probe.missing_page, loader);
}

}  // namespace fstore
