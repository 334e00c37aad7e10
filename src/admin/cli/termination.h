// The signals of a node or a router.
#pragma once

#include <absl/functional/function_ref.h>

#include <csignal>
#include <optional>

#include "runtime/base/future.h"
#include "server/auth/node_security.h"

namespace fstore {

// Called before any thread starts, so that only wait_for_termination() receives the signals.
sigset_t block_termination_signals();

// The first SIGTERM or SIGINT calls `drain`, with `drain_period` or 0, and the second one ends the wait for its result.
// SIGHUP only reloads. Fails with `fatal_error` if that is ready first.
Status wait_for_termination(const sigset_t& signals, NodeSecurity& security, std::optional<Duration> drain_period,
                            absl::FunctionRef<Future<Status>(std::optional<Duration>)> drain,
                            Future<Error> fatal_error = Promise<Error>().get_future());

}  // namespace fstore
