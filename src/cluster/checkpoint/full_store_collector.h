#pragma once

#include <functional>

#include "storage/format/lease.h"
#include "storage/metadata/root_tracker.h"

namespace fstore {

struct FullStoreCollectorOptions {
  Duration retention{};
  // Set by an operator who is about to store this window. Otherwise that of the root applies.
  std::optional<Duration> history_window;
  // On the primary: true if the end of the lease is sequenced without a commit, even if the store refuses its segment.
  std::function<bool(LeaseId)> is_lease_ending;
};

// Frees space without any PUT whenever `errors` reports a full store. It runs until it is cancelled, and is safe
// beside a running primary.
//
// Besides the garbage of the stored root, it deletes what the next roots would release if they fitted: the history
// outside the window, and the packs of the leases that have ended in the log or passed their duration.
Task<> collect_garbage_when_store_is_full(ObjectStore& store, RootTracker& roots, ErrorReporter& errors,
                                          FullStoreCollectorOptions options);

}  // namespace fstore
