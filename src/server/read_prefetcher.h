#pragma once

#include "auth/permissions.h"
#include "base/task_group.h"
#include "server/input_buffer.h"
#include "server/read_request.h"
#include "server/session_context.h"

namespace fstore {

// Overlaps the page fetches of pipelined reads. While a session's first read is blocked, the following ones are
// executed without a reply, and those that miss fetch their pages, level by level, into the cache. Nothing here
// affects what a read returns.
class ReadPrefetcher {
 public:
  explicit ReadPrefetcher(SessionWorker& worker) : worker_(worker) {}

  // Examines a bounded number of the requests in `input` that no earlier call has examined. Needs an open ReadSection.
  void prefetch_reads(const InputBuffer& input, const Snapshot& snapshot, const Permissions& permissions);
  // True if the request that ends at `stream_offset` was examined, and so was counted if it missed.
  [[nodiscard]] bool has_examined(uint64_t stream_offset) const { return stream_offset <= examined_offset_; }

 private:
  bool is_missing_pages(CommandId command, Arguments arguments, const Snapshot& snapshot);
  Task<> fetch_pages(CommandId command, OwnedArguments arguments, const Snapshot& snapshot);

  SessionWorker& worker_;
  uint64_t examined_offset_ = 0;
  TaskGroup tasks_;
};

}  // namespace fstore
