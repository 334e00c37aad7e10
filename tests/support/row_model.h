// A reference model of one table, and the reads that tests compare with it.
#pragma once

#include <algorithm>
#include <map>
#include <random>
#include <vector>

#include "engine/core/reads.h"
#include "support/page_environment.h"

namespace fstore {

using RowModel = std::map<std::string, std::string>;
using RowList = std::vector<std::pair<std::string, std::string>>;

struct ScanRequest {
  KeyRange range;
  Direction direction = Direction::kForward;
  size_t limit = SIZE_MAX;
  size_t budget_bytes = SIZE_MAX;
};

// Few distinct bytes, so that keys repeat and are prefixes of each other. Includes the empty key.
inline std::string generate_key(std::mt19937_64& random, size_t max_length) {
  constexpr std::string_view kAlphabet("\0ab\xFF", 4);
  std::string key(random() % (max_length + 1), '\0');
  for (char& byte : key) byte = kAlphabet[random() % kAlphabet.size()];
  return key;
}

inline ScanRequest generate_scan(std::mt19937_64& random) {
  ScanRequest request{{generate_key(random, 2), std::nullopt}};
  if (random() % 3 != 0) request.range.upper = generate_key(random, 4);
  if (random() % 2 == 0) request.direction = Direction::kReverse;
  if (random() % 2 == 0) request.limit = random() % 20;
  if (random() % 2 == 0) request.budget_bytes = random() % 2000;
  return request;
}

inline RowList scan_model(const RowModel& model, const ScanRequest& request) {
  RowList rows;
  for (auto row = model.lower_bound(request.range.lower); row != model.end(); ++row) {
    if (request.range.upper && row->first >= *request.range.upper) break;
    rows.emplace_back(*row);
  }
  if (request.direction == Direction::kReverse) std::ranges::reverse(rows);
  rows.resize(std::min(rows.size(), request.limit));
  return rows;
}

inline std::optional<std::string> read_model(const RowModel& model, const std::string& key) {
  const auto row = model.find(key);
  return row != model.end() ? std::optional(row->second) : std::nullopt;
}

inline RowList scan_table(PageEnvironment& pages, const Snapshot& snapshot, TableId table, const ScanRequest& request) {
  RowList rows;
  PageLoader loader(pages.fetcher, PageLoader::Mode::kReader);
  TableScan scan(table, request.range, request.direction, request.limit);
  const auto append_row = [&](std::string_view key, std::string_view value) { rows.emplace_back(key, value); };
  pages.repeat_with_fetches(loader, [&] {
    auto progress = TableScan::Progress::kBudgetExhausted;
    while (progress == TableScan::Progress::kBudgetExhausted) {
      progress = scan.run_slice(snapshot, loader, request.budget_bytes, append_row);
    }
    return progress == TableScan::Progress::kFinished;
  });
  return rows;
}

inline std::optional<std::string> read_table(PageEnvironment& pages, const Snapshot& snapshot, TableId table,
                                             std::string_view key) {
  std::optional<std::string> value;
  PageLoader loader(pages.fetcher, PageLoader::Mode::kReader);
  pages.repeat_with_fetches(loader, [&] {
    const ValueLookup lookup = get_row_value(snapshot, table, key, loader);
    value = lookup.value;
    return !lookup.is_missing_page;
  });
  return value;
}

}  // namespace fstore
