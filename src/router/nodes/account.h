#pragma once

#include <map>
#include <memory>

#include "router/nodes/backend.h"

namespace fstore::router {

// A user and a password that a node has accepted from a client of this thread.
struct Account {
  std::string user;
  std::string password;
  uint64_t id = 0;  // Later accounts have higher ones.
  TimePoint use_time;
  BackendMask refusing_nodes = 0;  // They have rejected the login, the last one at `refusal_time`.
  TimePoint refusal_time = kDistantPast;
  size_t handle_count = 0;   // On all links, with those that are not verified yet.
  bool was_revoked = false;  // By a node, since a client last logged in.
  bool is_rejected = false;  // It was revoked, and no node accepts it any more.
};

using AccountsById = std::map<uint64_t, std::shared_ptr<Account>>;

}  // namespace fstore::router
