#pragma once

#include <ctime>
#include <map>
#include <string>
#include <vector>

#include "admission/tenant_totals.h"
#include "admission/tenant_usage.h"
#include "runtime/base/reclaimer.h"
#include "server/monitoring/flight_recorder.h"
#include "server/monitoring/router_reports.h"
#include "storage/format/stored_format.h"
#include "storage/metadata/store_challenge.h"

namespace fstore {

class EventLoop;
class NodeSecurity;

// What collect_info() needs beyond the node and the workers' counters. The Monitor maintains it.
struct InfoState {
  struct Follower {
    bool is_connected = false;
    TimePoint last_seen_time;
    StoredFormat newest_stored_format = StoredFormat::k1;
    NodeId node_id = 0;
    bool is_cache_only = false;
  };

  struct ReaderThread {
    clockid_t cpu_clock;
    const EventLoop* loop;
  };

  InfoState(Executor& info_executor, Reclaimer& reclaimer) : executor(&info_executor), reader(reclaimer) {}

  // Runs collect_info(), and is the only user of the other members. It changes only before the first session.
  Executor* executor;
  Reclaimer::Reader reader;
  TimePoint start_time = executor->get_time();
  std::string advertised_address;
  std::string zone;
  size_t memory_limit_bytes = 0;
  const NodeSecurity* security = nullptr;
  bool is_draining = false;
  // NodeStatus::is_usable() has held once. What lowers the coverage later, such as a store outage, the loss of peers or
  // a large import, affects all followers together, and a load balancer would remove them all.
  bool has_been_usable = false;
  Duration checkpoint_lag{};  // For how long the oldest applied write has been in no adopted checkpoint.
  std::map<std::string_view, std::string> problems;  // The messages of the failing health checks, by name.
  std::map<std::string, Follower> followers;         // By advertised address. Only the primary has any.
  RouterReports routers;                             // Links write it from their threads.
  UsageHistory tenants;
  TenantTotals tenant_totals;
  FlightRecorder flight_recorder;
  std::vector<ReaderThread> reader_threads;
  Duration reader_poll_time{};
  Duration reader_work_time{};  // The highest value reported.
};

}  // namespace fstore
