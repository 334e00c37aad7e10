// The one list of what can be wrong with a node. It feeds the log, INFO, the metrics and so `fstore status` and the
// alerts. See journal/health.md.
#pragma once

#include <boost/json/object.hpp>
#include <span>

#include "server/monitoring/info.h"

namespace fstore {

// Rates and latencies are judged over this time.
inline constexpr Duration kHealthWindow = 10s;

struct HealthInput {
  const NodeCondition& current;
  const NodeCondition& earlier;  // About kHealthWindow before, or from the start of the node.
  const InfoState& state;
  Duration max_checkpoint_lag;
  bool is_reported = false;  // The problem that is being checked.
};

struct Diagnosis {
  bool is_problem = false;
  std::string message;         // With the cause and the values.
  boost::json::object fields;  // Of both log events.
};

struct HealthCheck {
  std::string_view name;  // Of the INFO field, the metric's label and the log event.
  std::string_view recovery_event;
  Duration delay;  // The problem is reported once it has lasted this long.
  Diagnosis (*diagnose)(const HealthInput& input);
};

std::span<const HealthCheck> list_health_checks();

// The space that one copy of the database needs on the disks of a zone, with room for new packs.
uint64_t get_needed_disk_bytes(const DiskCacheStatistics& disk);
uint64_t get_zone_capacity_bytes(const Placement& placement);

}  // namespace fstore
