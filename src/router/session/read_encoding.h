#pragma once

#include "router/session/routed_request.h"
#include "server/resp/request_parser.h"
#include "server/session/slow_log.h"

namespace fstore::router {

// Copies what routing needs of `read`, which was parsed from `arguments`.
void store_read(Arguments arguments, const ReadRequest& read, AffinityClassifier& affinities, RoutedRequest& request);
// The same for a string command of `user`, whose table only the nodes know.
void store_string_read(Arguments arguments, const ReadRequest& read, std::string_view user,
                       AffinityClassifier& affinities, RoutedRequest& request);
// Appends the command with `options` instead of the client's. The sessions of a link accept the added bytes.
void append_read(const RoutedRequest& request, const ReadOptions& options, std::string& output);
// For a read that is answered `now`. The previous reply of its connection was delivered at `previous_time`.
SlowRead describe_slow_read(const RoutedRequest& request, TimePoint previous_time, TimePoint now);

}  // namespace fstore::router
