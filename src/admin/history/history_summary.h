#pragma once

#include "storage/format/root.h"
#include "storage/object_store/object_store.h"

namespace fstore {

// The range of a database's history, and what it adds to the store.
struct HistorySummary {
  Root root;
  Position end_position = 0;  // Of the log.
  uint64_t segment_count = 0;
  uint64_t log_bytes = 0;  // Estimated from a sample if the log is long.
  uint64_t pack_count = 0;
  uint64_t pack_bytes = 0;
};

// Fails with kUnavailable if the garbage collector has overtaken `root`.
Task<Result<HistorySummary>> summarize_history(ObjectStore& store, Root root);

}  // namespace fstore
