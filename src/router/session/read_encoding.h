#pragma once

#include "router/session/routed_request.h"
#include "server/session/log_read_parser.h"
#include "server/session/request.h"
#include "server/session/slow_log.h"

namespace fstore::router {

// Copies what routing needs of the valid read `parsed`.
void store_read(const Request& parsed, AffinityClassifier& affinities, RoutedRequest& request);
// The same for a string command of `user`, whose table only the nodes know.
void store_string_read(const Request& parsed, std::string_view user, AffinityClassifier& affinities,
                       RoutedRequest& request);

struct LogCommand {
  RequestType type;
  LogReadRequest arguments;  // LOG.WAIT has only the `cursor` and the `timeout`.
};
// `request` is LOG.READ or LOG.WAIT.
Result<LogCommand> parse_log_command(const Request& request);
void store_log_command(const LogCommand& command, const TenantRule& tenant_rule, RoutedRequest& request);

// Appends the command with `options` instead of the client's. The sessions of a link accept the added bytes.
void append_read(const RoutedRequest& request, ReadOptions options, std::string& output);
// For a read that is answered `now`. The previous reply of its connection was delivered at `previous_time`.
SlowRead describe_slow_read(const RoutedRequest& request, TimePoint previous_time, TimePoint now);

}  // namespace fstore::router
