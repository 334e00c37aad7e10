#pragma once

#include <list>
#include <map>

#include "engine/feed/feed_request.h"
#include "runtime/base/signal.h"
#include "runtime/base/task.h"

namespace fstore {

// The requests that wait at the end of the log, by their prefixes. A new chunk costs one lookup for each of its changes
// and each distinct length of a prefix, and wakes only the requests that select one of its changes.
class FeedWaiters {
 public:
  // Called at the end of the log. If it is woken, it returns the position up to which the log has no change for
  // `prefixes`. If it returns nothing, that holds for all chunks so far.
  Task<std::optional<Position>> wait_for_change(const std::vector<std::string>& prefixes, TimePoint deadline);
  // `chunk` follows `position`.
  void notify_matching(const ChangeChunk& chunk, Position position);
  // A part of the log after `position` will not be passed to notify_matching().
  void notify_all(Position position);

 private:
  struct Waiter {
    const std::vector<std::string>& prefixes;
    std::vector<std::list<Waiter*>::iterator> entries;  // One for each prefix, until it is removed.
    std::optional<Position> position;
    Signal signal;
  };

  void notify_table(std::string_view table, Position position);
  void notify_waiter(Waiter& waiter, Position position);
  void remove_waiter(Waiter& waiter);

  std::map<std::string, std::list<Waiter*>, std::less<>> waiters_;  // No list is empty.
  std::map<size_t, size_t> prefix_counts_;                          // Of the keys of `waiters_`, by length.
};

}  // namespace fstore
