#pragma once

#include <vector>

#include "admin/inspect/findings.h"
#include "admin/inspect/store_access.h"
#include "storage/format/root.h"

namespace fstore::inspect {

// The committed log after a checkpoint.
struct LogTail {
  Position end_position = 0;
  uint64_t segment_count = 0;
  uint64_t byte_count = 0;
  // What imports have attached, which no checkpoint lists yet.
  std::vector<CatalogEntry> attached_tables;
  std::vector<PackUsage> attached_packs;
};

// Reads and checks the log after the checkpoint of `root`, and the seal of each earlier term. It goes on past damage.
Task<Result<LogTail>> read_log_tail(ObjectStore& store, const Root& root, Findings& findings);

// True if the history has so many segments that listing them takes more than a few seconds.
bool has_long_log(const Root& root);
// Like read_log_tail(), without a listing. It stops at damage, and finds neither gaps nor missing seals.
Task<Result<LogTail>> follow_log_tail(ObjectStore& store, const Root& root, Findings& findings);

}  // namespace fstore::inspect
