#pragma once

#include "storage/format/catalog.h"
#include "storage/metadata/history_reader.h"

namespace fstore {

struct PastTables {
  Position position = 0;
  uint64_t log_time_ms = 0;
  // The tables at that position, sorted by name, with the trees that they had in the checkpoint or were imported with.
  std::vector<CatalogEntry> tables;
};

struct ReplayCallbacks {
  // Gets a put or a deletion. Of those for one row, the last is its state; some may be for tables not in the result.
  absl::AnyInvocable<Status(const Operation&)> visit_row = [](const Operation&) { return Status(); };
  SegmentVisitor visit_segment = [](const Segment&) { return Status(); };
};

// Replays the log from `catalog`, which is that of a kept checkpoint of `root` or of its newest, for the tables whose
// names start with `prefix` at `target`.
Task<Result<PastTables>> replay_tables(ObjectStore& store, const Root& root, Catalog catalog, HistoryTarget target,
                                       std::string prefix, ReplayCallbacks callbacks, RetryLimit retry_limit = {});

}  // namespace fstore
