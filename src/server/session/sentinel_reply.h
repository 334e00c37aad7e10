// The queries of Redis Sentinel. Every node answers them with the primary that it has verified, so it needs no quorum.
#pragma once

#include "server/session/topology_reply.h"

namespace fstore {

inline constexpr std::string_view kSentinelMasterName = "fstore";

enum class SentinelQuery : uint8_t { kMasterAddress, kMaster, kMasters, kReplicas, kSentinels };

// `arguments` starts with SENTINEL and a subcommand.
Result<SentinelQuery> parse_sentinel_query(Arguments arguments);
void write_sentinel_reply(SentinelQuery query, const Topology& topology, ReplyWriter writer);

}  // namespace fstore
