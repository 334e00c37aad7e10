#pragma once

#include "tools/page_store/request_handler.h"
#include "tools/page_store/s3_api.h"

namespace fstore {

// Executes a validated operation and responds, with the profile's latency and bandwidth and any injected fault. The
// operation takes effect at a uniformly random point of its latency.
Task<> run_s3_operation(PageStoreState& state, const HttpRequestHead& head, const S3Operation& operation,
                        HttpServerConnection& connection);

}  // namespace fstore
