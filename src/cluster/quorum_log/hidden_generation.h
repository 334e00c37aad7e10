// A store that ignores If-Match can replace a root with one that does not name its generation. The log nodes are the
// second evidence of that generation.
#pragma once

#include <functional>
#include <optional>

#include "cluster/replication/log.h"
#include "quorum/client/member_link.h"

namespace fstore {

struct GenerationSearch {
  uint64_t database_id = 0;            // The public one.
  std::vector<std::string> addresses;  // Of the configured log nodes.
  // Holds for the generations that primaries of this log may have created after that of the root.
  std::function<bool(quorum::GenerationId)> is_later;
  LogEnd end;  // Of the sealed log in the store.
  // The generation of the root will be recovered in full, so one that may be its unfinished overlap is not needed.
  bool skips_overlap = false;
};

// Seals the later generations, and returns the last one that continues the stored log, without a
// serial. A committed batch is on two log nodes, so it waits for all but one of them, up to a timeout.
Task<std::optional<LogGeneration>> find_hidden_generation(quorum::MemberLinks& links, GenerationSearch search);

}  // namespace fstore
