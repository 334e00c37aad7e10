#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <optional>

#include "runtime/http/server_connection.h"
#include "tools/page_store/blocking_pool.h"
#include "tools/page_store/fault_injector.h"
#include "tools/page_store/object_directory.h"
#include "tools/page_store/page_store.h"
#include "tools/page_store/prefix_limiter.h"
#include "tools/page_store/shared_link.h"

namespace fstore {

// What the requests of all threads share.
struct PageStoreState {
  PageStoreOptions options;
  std::unique_ptr<ObjectDirectory> directory;
  FaultInjector faults;
  SharedLink link;
  PrefixLimiter read_limiter;
  PrefixLimiter write_limiter;
  std::optional<BlockingPool> read_pool;
  std::optional<BlockingPool> write_pool;

  std::atomic<uint64_t> buffered_bytes = 0;  // PUT bodies in memory.
  std::array<std::atomic<uint64_t>, kS3MethodNames.size()> request_counts{};
  std::atomic<uint64_t> cold_read_count = 0;
  std::atomic<uint64_t> bytes_received = 0;
  std::atomic<uint64_t> bytes_sent = 0;
  std::atomic<uint64_t> pack_bytes_sent = 0;
};

// Authenticates and serves one request: an S3 operation, /_faults or /_stats.
Task<> handle_page_store_request(PageStoreState& state, const HttpRequestHead& head, HttpServerConnection& connection);

}  // namespace fstore
