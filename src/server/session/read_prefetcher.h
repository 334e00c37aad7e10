#pragma once

#include <deque>
#include <memory>

#include "cache/fetch/page_loader.h"
#include "runtime/base/task_group.h"
#include "server/auth/permissions.h"
#include "server/resp/input_buffer.h"
#include "server/session/read_request.h"
#include "server/session/session_context.h"

namespace fstore {

// Overlaps the page fetches of pipelined reads. While a session's first read is blocked, the following ones are
// executed without a reply, and those that miss fetch their pages, level by level, into the cache. Nothing here
// affects what a read returns.
//
// The pages stay pinned and are handed to their read, and all sessions share a budget for them. Otherwise a backlog
// would evict them before their use, and fetching them twice would make the backlog permanent.
class ReadPrefetcher {
 public:
  struct Prefetch {
    // Waits for the pages that are still on their way, which is cheaper than requesting them again, but not for long.
    Signal::Awaiter wait_until_finished();

    uint64_t end_offset;    // Of its request in the input stream.
    size_t byte_count = 0;  // Of the pages that it has requested.
    PinnedPages pages;
    Signal finished;
  };

  explicit ReadPrefetcher(SessionWorker& worker) : worker_(worker) {}
  ~ReadPrefetcher();

  // Examines a bounded number of the requests in `input` that no earlier call has examined. Needs an open ReadSection.
  // `input` is the same in all calls.
  void prefetch_reads(const InputBuffer& input, const Snapshot& snapshot, const Permissions& permissions);
  // True if the request that ends at `stream_offset` was examined, and so was counted if it missed.
  [[nodiscard]] bool has_examined(uint64_t stream_offset) const { return stream_offset <= examined_offset_; }
  [[nodiscard]] bool is_empty() const { return prefetches_.empty(); }
  // Removes and returns the prefetch of the request that ends at `stream_offset`, or returns null.
  std::shared_ptr<Prefetch> take_prefetch(uint64_t stream_offset) {
    return is_empty() ? nullptr : take_first_prefetch(stream_offset);
  }

 private:
  std::shared_ptr<Prefetch> take_first_prefetch(uint64_t stream_offset);
  void release_finished_prefetches(uint64_t stream_offset);
  Task<> release_prefetches_until_empty(const InputBuffer& input);
  bool is_missing_pages(CommandId command, Arguments arguments, const Snapshot& snapshot);
  Task<> run_prefetch(CommandId command, OwnedArguments arguments, const Snapshot& snapshot,
                      std::shared_ptr<Prefetch> prefetch);
  Task<> fetch_pages(const ReadRequest& request, const Snapshot& snapshot, Prefetch& prefetch);

  SessionWorker& worker_;
  uint64_t examined_offset_ = 0;
  std::deque<std::shared_ptr<Prefetch>> prefetches_;
  size_t byte_count_ = 0;  // The sum over prefetches_.
  TaskGroup tasks_;
  TaskGroup release_task_;  // While it runs, the session has a share of the budget.
};

}  // namespace fstore
