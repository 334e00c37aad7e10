// The primary's part of takeover_notice.h.
#pragma once

#include <functional>

#include "cluster/primary/primary.h"
#include "cluster/primary/takeover_notice.h"

namespace fstore {

struct NoticeContext {
  Replica replica;
  Primary& primary;
  const LogPublisher& publisher;
  Term term = 0;
  bool has_predecessor = false;  // Another node has lost the previous term.
  std::function<Reachability()> get_reachability;
  std::function<TimePoint()> get_write_time;  // Of the last write of a client.
};

// Runs for the whole term.
Task<> respond_to_notices(NoticeContext context);

}  // namespace fstore
