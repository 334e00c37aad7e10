#pragma once

#include <deque>
#include <functional>

#include "admin/copy/destination.h"
#include "admin/inspect/pack_check.h"
#include "runtime/base/event_loop.h"

namespace fstore::copy {

// The threads on which the pages of packs are verified.
class VerifierThreads {
 public:
  VerifierThreads();
  ~VerifierThreads();
  VerifierThreads(const VerifierThreads&) = delete;
  VerifierThreads& operator=(const VerifierThreads&) = delete;

  std::vector<Executor*> list_executors();

 private:
  std::deque<EventLoop> loops_;
};

Future<inspect::PackCheck> start_pack_check(Executor& executor, SharedBytes body, const PackUsage& usage);

// A pack that this process has verified in the destination.
struct FinishedPack {
  VerifiedPack verified;
  bool is_copied = false;
};
using FinishedPacks = absl::btree_map<PackId, FinishedPack>;

struct PackCopyOptions {
  size_t concurrency = 32;
  size_t verified_percent = 1;  // The share of the unchanged packs to read again, rounded up.
  Duration retry_timeout = 2min;
  Duration corruption_timeout{};     // A corrupt pack is read a few times in any case.
  std::vector<Executor*> executors;  // They verify the pages. If empty, the caller's does.
  // If set, it gets the packs that this call finishes. Those that it has are not read again while they are unchanged.
  FinishedPacks* finished_packs = nullptr;
  // Called once, with the bytes of all packs that will be read.
  std::function<void(uint64_t byte_count)> report_total = [](uint64_t) {};
  // Called after each pack that was read. An error stops the copy.
  std::function<Status(uint64_t byte_count)> report_pack = [](uint64_t) { return Status(); };
};

struct PackCopySummary {
  size_t copied_count = 0;
  uint64_t copied_bytes = 0;
  size_t repaired_count = 0;  // The copied packs that the previous copy should have had.
  size_t kept_count = 0;
  size_t unread_count = 0;  // The kept packs of which only the size and the ETag were compared.
};

// Afterwards `destination` has each pack of `catalog`, and every page of it has passed its checksum there, in this run
// or, with the same size and ETag, in an earlier one. Fails with kNotFound if the source has deleted one.
Task<Result<PackCopySummary>> copy_packs(ObjectStore& source, const Catalog& catalog, const Destination& destination,
                                         PackCopyOptions options);

}  // namespace fstore::copy
