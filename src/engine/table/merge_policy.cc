#include "engine/table/merge_policy.h"

#include <algorithm>

namespace fstore {
namespace {

// Runs hold at most this fraction of the base, which bounds the space taken by overwritten and deleted rows.
constexpr uint64_t kBaseDivisor = 4;
// A merge becomes urgent when the runs reach a percentage of the base between these two.
constexpr uint64_t kMinUrgentPercent = 17;
constexpr uint64_t kMaxUrgentPercent = 100 / kBaseDivisor;
// A compaction rewrites a run once the newer ones total this multiple of it.
constexpr double kCompactionSizeFactor = 1.75;
// Or once the table has this multiple of TableLayout::max_run_count.
constexpr size_t kMaxRunCountFactor = 2;

// Between a half and one and a half times the layout's threshold. Tables that receive rows at equal rates, as after an
// import, would otherwise all merge within a few checkpoints.
uint64_t compute_merge_threshold_bytes(const Tree& base, const TableLayout& layout) {
  const uint64_t mean_bytes = layout.merge_threshold_bytes;
  return std::min(mean_bytes / 2 + base.root.page.key.checksum % (mean_bytes + 1), base.byte_count / kBaseDivisor);
}

// Estimates the bytes of the base that a scan reads in vain below `row_count` newer rows. A deletion is small, but
// hides as much as any other row. Scans skip the largest rows without reading them, so a row counts as at most a page.
uint64_t estimate_hidden_bytes(const Tree& base, const TableLayout& layout, uint64_t row_count) {
  return row_count * std::min<uint64_t>(base.get_mean_row_bytes(), layout.page_bytes);
}

// A run is absorbed unless it exceeds this multiple of the newer ones. The newest is rewritten at every checkpoint once
// the table has all its runs, so the ratio grows with a run's position. See journal/write-amplification.md.
uint64_t compute_size_ratio(size_t older_run_count) { return std::max<uint64_t>(older_run_count, 1); }

bool is_delta_large(const TableDescriptor& table, const TableLayout& layout, uint64_t threshold_bytes,
                    uint64_t new_bytes = 0, uint64_t new_row_count = 0) {
  uint64_t row_count = new_row_count;
  for (const Tree& run : table.runs) row_count += run.row_count;
  const uint64_t byte_count =
      std::max(new_bytes + count_run_bytes(table), estimate_hidden_bytes(table.base, layout, row_count));
  return byte_count >= threshold_bytes || row_count >= table.base.row_count / kBaseDivisor;
}

// The newest of `runs` that one update may rewrite.
size_t count_absorbable_runs(std::span<const Tree> runs, const TableLayout& layout) {
  uint64_t byte_count = 0;
  for (size_t index = 0; index < runs.size(); ++index) {
    byte_count += runs[index].byte_count;
    if (byte_count > layout.max_absorbed_bytes) return index;
  }
  return runs.size();
}

}  // namespace

uint64_t count_run_bytes(std::span<const Tree> runs) {
  uint64_t byte_count = 0;
  for (const Tree& run : runs) byte_count += run.byte_count;
  return byte_count;
}

bool is_base_merge_due(const TableDescriptor& table, const TableLayout& layout, uint64_t new_bytes,
                       uint64_t new_row_count) {
  return is_delta_large(table, layout, compute_merge_threshold_bytes(table.base, layout), new_bytes, new_row_count);
}

bool is_merge_overdue(const TableDescriptor& table, const TableLayout& layout) {
  return !table.runs.empty() && is_base_merge_due(table, layout, 0, 0);
}

// The percentage varies among tables, like the threshold. It does not depend on the root, which relocation changes.
bool is_merge_urgent(const TableDescriptor& table, const TableLayout& layout) {
  const uint64_t percent = kMinUrgentPercent + table.base.byte_count % (kMaxUrgentPercent - kMinUrgentPercent + 1);
  return is_merge_overdue(table, layout) &&
         is_delta_large(table, layout, compute_max_deferred_bytes(table) * percent / kMaxUrgentPercent);
}

uint64_t compute_max_deferred_bytes(const TableDescriptor& table) { return table.base.byte_count / kBaseDivisor; }

// Each remaining run is larger than all newer ones together, so sizes grow geometrically.
size_t count_absorbed_runs(const TableDescriptor& table, const TableLayout& layout, uint64_t new_bytes,
                           size_t reserved_run_count) {
  const size_t free_run_count = table.runs.size() - std::min(table.runs.size(), reserved_run_count);
  const size_t absorbable_run_count = count_absorbable_runs(std::span(table.runs).first(free_run_count), layout);
  const size_t run_count = std::min(table.runs.size(), absorbable_run_count + 1);  // The others count as one.
  size_t absorbed_run_count = 0;
  uint64_t newer_bytes = new_bytes;
  for (size_t index = 0; index < absorbable_run_count; ++index) {
    const bool has_too_many_runs = run_count - index >= layout.max_run_count;
    if (has_too_many_runs || table.runs[index].byte_count <= newer_bytes * compute_size_ratio(run_count - index - 1)) {
      absorbed_run_count = index + 1;
    }
    newer_bytes += table.runs[index].byte_count;
  }
  return absorbed_run_count;
}

size_t count_runs_to_compact(std::span<const Tree> runs, const TableLayout& layout) {
  size_t source_count =
      runs.size() > kMaxRunCountFactor * layout.max_run_count ? runs.size() - layout.max_run_count : 0;
  uint64_t newer_bytes = 0;
  for (size_t index = 0; index < runs.size(); newer_bytes += runs[index++].byte_count) {
    const uint64_t byte_count = runs[index].byte_count;
    if (newer_bytes + byte_count > layout.max_absorbed_bytes &&
        static_cast<double>(newer_bytes) >= kCompactionSizeFactor * static_cast<double>(byte_count)) {
      source_count = std::max(source_count, index);
    }
  }
  return source_count;
}

}  // namespace fstore
