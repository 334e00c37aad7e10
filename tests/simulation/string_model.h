// The reference behavior of the string commands. It shares no logic with the server.
#pragma once

#include "simulation/client_connection.h"
#include "simulation/database_model.h"

namespace fstore::simulation {

struct StringEvaluation {
  std::string reply;        // As from Value::to_string().
  Transaction transaction;  // Puts, deletions and schema changes with the same effect. Empty if there is none.
};

// Evaluates one command, or a MULTI of several, on the state at `position` with the log time of `time_position`.
// Absolute deadlines before `time_ms` count as past.
StringEvaluation evaluate_string_commands(std::span<const CommandLine> commands, const DatabaseModel& model,
                                          Position position, Position time_position, uint64_t time_ms);

}  // namespace fstore::simulation
