// The search for a table's expired rows. Interior pages and the catalog have the earliest deadline below each page, so
// it reads only the leaves that hold an expired row.
#pragma once

#include <absl/container/btree_set.h>

#include <optional>
#include <string>
#include <vector>

#include "cache/fetch/page_loader.h"
#include "engine/core/snapshot.h"

namespace fstore {

struct SweepRange {
  TableId table = kNoTable;
  std::string first_key;
  uint64_t min_deadline_ms = 0;  // Rows with earlier deadlines are known to have been replaced.
  uint64_t time_ms = 0;
  // The rows below these pages are skipped, and so are those of which one may hold a newer version.
  absl::btree_set<PageKey> unreadable_pages;
};

struct SweepStep {
  std::vector<std::string> expired_keys;         // Sorted. The newest version of each has expired.
  std::optional<std::string> end_key;            // Exclusive, and above the first key. Absent at the end of the table.
  uint64_t min_deadline_ms = kNoDeadlineMs;      // Bounds the other rows before the end key.
  uint64_t skipped_deadline_ms = kNoDeadlineMs;  // Bounds the skipped rows instead.
  size_t scanned_bytes = 0;
  size_t expired_bytes = 0;
};

// Covers as many keys as take a fraction of a millisecond. Returns nothing if `loader`, which is in Mode::kBackground,
// has to fetch pages first. It needs an open ReadSection, and runs on the thread that applies the log.
std::optional<SweepStep> find_expired_rows(const Snapshot& snapshot, const SweepRange& range, PageLoader& loader);

}  // namespace fstore
