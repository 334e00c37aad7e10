#include "engine/reads/read_sampling.h"

namespace fstore {
namespace {

constexpr std::string_view kEndOfTable = "\xff\xff\xff\xff";

}  // namespace

void sample_keys(const ReadRequest& request, const AbsentRows& absent_rows, const Snapshot& snapshot,
                 KeySampler& sampler) {
  const auto add_sample = [&](std::string_view name, std::string_view key, size_t row_count) {
    const std::optional<TableId> table = snapshot.names.find_table(name);
    if (table) sampler.add_sample(*table, key, row_count, request.arrival_time);
  };
  if (request.scan_result == ReadRequest::ScanResult::kMatchingKeys) return;
  if (request.type == ReadRequest::Type::kScan) {
    const KeyRange range = request.get_key_range();
    const std::string_view end_key = range.upper ? std::string_view(*range.upper) : kEndOfTable;
    return add_sample(request.table, request.direction == Direction::kForward ? range.lower : end_key, request.limit);
  }
  const size_t row_count = std::min(request.get_row_count(), absent_rows.size());
  for (size_t index = 0; index < row_count && sampler.is_sample_due(request.arrival_time); ++index) {
    // The key of an absent row may have been purged. The empty key still makes a starting node load the table's index.
    add_sample(request.get_table(index), absent_rows[index] ? std::string_view() : request.get_key(index), 1);
  }
}

}  // namespace fstore
