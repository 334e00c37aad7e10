#pragma once

#include "router/session/routed_request.h"
#include "server/resp/request_parser.h"

namespace fstore::router {

// Copies what routing needs of `read`, which was parsed from `arguments`.
void store_read(Arguments arguments, const ReadRequest& read, AffinityClassifier& affinities, RoutedRequest& request);
// Appends the command with `options` instead of the client's. `options.after` is set.
void append_read(const RoutedRequest& request, const ReadOptions& options, std::string& output);

}  // namespace fstore::router
