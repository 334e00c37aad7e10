#pragma once

#include <vector>

#include "tools/load_generator/context.h"

namespace fstore::bench {

// Sessions that share one request rate. A stream of new connections adds sessions as it needs them.
struct ReadStream {
  history::Traffic traffic = history::Traffic::kShop;
  uint32_t node = 0;
  uint32_t session_count = 0;
  double rate = 0;
};

// Returns the streams of each reader thread. A node has as few threads as the thread count allows.
std::vector<std::vector<ReadStream>> assign_read_streams(const Options& options);

// Sends reads on the calling thread until the schedule ends, then waits for their replies.
void run_reader(Context& context, const std::vector<ReadStream>& streams, Random random);

}  // namespace fstore::bench
