// Handles that an adoption closes and that sessions must reopen before they read the table.
#pragma once

#include "cache/page_fetcher.h"
#include "engine/engine.h"
#include "server/read_request.h"

namespace fstore::experiment {

// Closes every handle in O(1). Requires the schema lock. Until the first call, all handles are open.
void invalidate_all_handles(const Engine& engine, PageFetcher& fetcher);

// Reopens the request's handles where that needs no wait. Returns true if all of them are open afterwards.
bool try_open_handles(const ReadRequest& request, const Snapshot& snapshot);

// Reopens the request's handles: under the schema lock, it resolves each descriptor and reads its root pages through
// the page cache. A failed fetch leaves the handle closed, and the read that follows reports the error.
Task<> open_handles(const ReadRequest& request);

}  // namespace fstore::experiment
