// The fields that Redis clients, load balancers and health checks expect in INFO.
#pragma once

#include "server/session/topology_reply.h"

namespace fstore {

// The version of Redis that introduced HELLO and AUTH with a user, the newest features that clients select by version.
inline constexpr std::string_view kRedisVersion = "6.0.0";

// The other fields that `redis-cli --stat` shows. It prints garbage for one that is missing.
InfoSection describe_redis_statistics(uint64_t command_count, uint64_t connection_count);

// Redis has `role:master` in the section Replication, and fstore `role:primary` in Server. Clients parse a reply into
// one map, so the first is added only without `has_server_section`.
void add_redis_fields(const Topology& topology, bool has_server_section, std::vector<InfoSection>& sections);

}  // namespace fstore
