#pragma once

#include <string>
#include <vector>

#include "storage/format/log_generation.h"

namespace fstore {

struct LogMemberStatus {
  std::string address;
  bool is_working = false;  // It has acknowledged a batch, or had all of them, within the last moments.
  uint64_t lag_batch_count = 0;
  std::string last_error;
};

// Where writes commit, as far as a node knows.
struct LogStatus {
  // From the newest root.
  LogNodeSettings settings;
  LogGeneration generation;
  Position stored_position = 0;  // The store has the log up to here.

  // The rest is known only on the primary.
  std::vector<LogMemberStatus> members;
  uint64_t switch_count = 0;  // The generations that this process has opened or closed.
  uint64_t unstored_bytes = 0;
  uint64_t unstored_age_ms = 0;  // Of the oldest batch that the store lacks.
  std::string last_error;        // Why writes do not commit on as many log nodes as they should.
};

}  // namespace fstore
