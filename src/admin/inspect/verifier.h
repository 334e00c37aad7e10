#pragma once

#include "admin/inspect/findings.h"
#include "storage/format/manifest.h"
#include "storage/object_store/object_store.h"

namespace fstore::inspect {

struct VerifyOptions {
  size_t pack_concurrency = 32;
  // For the references to pages, at 8 bytes each. More of them take further passes over the interior pages.
  size_t reference_memory_bytes = 512 * kMiB;
};

struct Verification {
  Findings findings;
  Checkpoint checkpoint;  // The newest one at the start.
  Position log_end_position = 0;
  uint64_t page_count = 0;
  uint64_t collected_pack_count = 0;   // Replaced and deleted by the running database before they were read.
  uint64_t kept_checkpoint_count = 0;  // Of the history, each with the log after it.
  uint64_t pass_count = 0;
};

// Checks every object that the root needs or retains, its history included, and every page of its packs. Damage is a
// finding; an error means that the verification could not be finished.
Task<Result<Verification>> verify_database(ObjectStore& store, VerifyOptions options);

}  // namespace fstore::inspect
