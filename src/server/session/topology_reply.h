// The commands with which routers and clients find the nodes of a cluster.
#pragma once

#include <string>
#include <vector>

#include "server/monitoring/info.h"
#include "server/resp/reply_writer.h"
#include "server/session/session_context.h"

namespace fstore {

struct Topology {
  NodeCondition condition;
  std::string zone;
  std::string address;                    // Advertised.
  std::vector<SubscriberInfo> followers;  // The connected ones. Only the primary has any.
  SessionOptions options{};               // Set by collect_topology(), like the next.
  size_t reader_count = 0;
};

// Returns the host, without brackets, and the port. Both are empty if `address` is.
std::pair<std::string_view, std::string_view> split_address(std::string_view address);

// The position, or -1 while the node serves no reads.
int64_t get_replication_offset(const NodeCondition& condition);

// Called on `context.info.executor`.
Topology get_topology(ServerState& context);
// Redis's replies have no term, so a primary that may have been replaced appears in them as a replica without a master.
NodeCondition get_redis_condition(const Topology& topology);
// Runs on the worker's executor, and suspends while the monitor collects the fields.
Task<Topology> collect_topology(SessionWorker& worker);

void write_topology_reply(const Topology& topology, ReplyWriter writer);
// In the format of Redis.
void write_role_reply(const Topology& topology, ReplyWriter writer);

}  // namespace fstore
