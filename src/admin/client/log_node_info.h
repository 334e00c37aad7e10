// What tools learn from the INFO of log nodes.
#pragma once

#include <map>

#include "quorum/protocol/messages.h"
#include "runtime/client/blocking_client.h"
#include "storage/format/root.h"

namespace fstore {

struct LogNodeInfo {
  quorum::Description description;
  client::InfoFields fields;

  // Those of the database with that public id.
  [[nodiscard]] std::vector<quorum::GenerationState> list_generations(uint64_t database_id) const;
  // The state of `generation` on the member at `address`; kUnknown if it lacks it.
  [[nodiscard]] quorum::GenerationState get_state(uint64_t database_id, const LogGeneration& generation,
                                                  std::string_view address) const;
};

using LogNodeInfos = std::map<std::string, Result<LogNodeInfo>>;  // By address.

// The log nodes that may hold rows of the database: the configured ones, the members, and the removed ones. A duplicate
// at `location` has none.
std::vector<std::string> list_log_node_addresses(const Root& root, std::string_view location);

// Asks all of them at once. Each error names its address.
LogNodeInfos fetch_log_node_infos(const std::vector<std::string>& addresses, Duration timeout,
                                  const client::Connector& connector);

// Fails if two of `addresses` that have answered are in one zone or, unless both have a zone, on one machine.
Status check_failure_domains(const LogNodeInfos& infos, const std::vector<std::string>& addresses);

}  // namespace fstore
