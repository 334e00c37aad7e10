#pragma once

#include <deque>
#include <memory>
#include "auth/permissions.h"

#include "base/task_group.h"
#include "server/input_buffer.h"
#include "server/read_request.h"
#include "server/session_context.h"

namespace fstore {

// Overlaps the page fetches of pipelined reads. While a session's first read is blocked, the following ones are
// executed without a reply, and those that miss fetch their pages, level by level, into the cache. Nothing here
// affects what a read returns.
//
// The pages stay pinned until their read has run, and all sessions share a budget for them. Otherwise a backlog would
// evict them before their use, and fetching them twice would make the backlog permanent.
class ReadPrefetcher {
 public:
  explicit ReadPrefetcher(SessionWorker& worker) : worker_(worker) {}
  ~ReadPrefetcher();

  // Examines a bounded number of the requests in `input` that no earlier call has examined. Needs an open ReadSection.
  // `input` is the same in all calls.
  void prefetch_reads(const InputBuffer& input, const Snapshot& snapshot, const Permissions& permissions);
  // True if the request that ends at `stream_offset` was examined, and so was counted if it missed.
  [[nodiscard]] bool has_examined(uint64_t stream_offset) const { return stream_offset <= examined_offset_; }

 private:
  struct Prefetch {
    uint64_t end_offset;    // Of its request in the input stream.
    size_t byte_count = 0;  // Of the pages that it has requested.
    std::vector<PagePointer> pages;
  };

  void release_finished_prefetches(const InputBuffer& input);
  Task<> release_prefetches_until_empty(const InputBuffer& input);
  bool is_missing_pages(CommandId command, Arguments arguments, const Snapshot& snapshot);
  Task<> fetch_pages(CommandId command, OwnedArguments arguments, const Snapshot& snapshot,
                     std::shared_ptr<Prefetch> prefetch);

  SessionWorker& worker_;
  uint64_t examined_offset_ = 0;
  std::deque<std::shared_ptr<Prefetch>> prefetches_;
  TaskGroup tasks_;
  TaskGroup release_task_;  // While it runs, the session has a share of the budget.
};

}  // namespace fstore
