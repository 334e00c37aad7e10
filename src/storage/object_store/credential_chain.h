// The standard AWS credential providers: profiles, assumed roles, web identity, single sign-on, processes, containers
// and instance metadata. botocore runs them in a child process. See journal/credentials.md.
#pragma once

#include <chrono>
#include <map>
#include <stop_token>

#include "storage/object_store/credentials.h"

namespace fstore {

using Environment = std::map<std::string, std::string, std::less<>>;

struct ExpiringCredentials {
  Credentials credentials;
  std::optional<std::chrono::system_clock::time_point> expiry_time;
};

Environment read_environment();

// Returns the environment for the chain, or nothing if it is not to run. A machine's or a container's own identity
// is meant for Amazon, so for any other store the chain runs only if a variable selects a provider, and contacts no
// metadata service beyond loopback.
std::optional<Environment> select_chain_environment(Environment environment, bool is_amazon_store);

// Blocks for up to 30 s.
Result<ExpiringCredentials> run_credential_chain(const Environment& environment, const std::stop_token& stop_token);

}  // namespace fstore
