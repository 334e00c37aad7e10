// PURGE step checkpoint [id ...] [RATE bytes]
#pragma once

#include "cluster/node/node_api.h"
#include "server/resp/reply_writer.h"
#include "server/resp/request_parser.h"

namespace fstore {

Result<PurgeRequest> parse_purge_command(Arguments arguments);
// Completes within a timeout.
Task<PurgeReply> run_purge_step(NodeApi& node, PurgeRequest request);
void write_purge_reply(const std::vector<bool>& is_finished, ReplyWriter writer);

}  // namespace fstore
