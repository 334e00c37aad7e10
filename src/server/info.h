// The state and counters of a node, as INFO reports them.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "server/request_parser.h"
#include "server/session_context.h"

namespace fstore {

struct InfoField {
  std::string name;
  std::string value;
};

struct InfoSection {
  std::string_view name;
  std::vector<InfoField> fields;
};

// Called on the worker's executor.
std::vector<InfoSection> collect_info(SessionWorker& worker);

// Formats the sections named in `selection`, or all if it is empty, in the format of Redis.
std::string format_info(const std::vector<InfoSection>& sections, Arguments selection);

}  // namespace fstore
