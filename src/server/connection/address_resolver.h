#pragma once

#include <array>

#include "runtime/base/address.h"
#include "runtime/base/event_loop.h"
#include "runtime/base/future.h"
#include "runtime/base/task.h"

namespace fstore {

// Resolves the addresses of nodes on several threads, so that one slow name delays no other. Used from any EventLoop.
class AddressResolver {
 public:
  AddressResolver();

  Task<Result<SocketAddress>> look_up_address(std::string address, TimePoint deadline);

 private:
  // A host name lookup blocks its thread, so the lookups of one address stay on one thread.
  struct Resolver {
    std::string address;
    std::atomic<size_t> lookup_count = 0;  // Those that are unfinished.
    EventLoop loop;
  };

  Future<Result<SocketAddress>> start_lookup(const std::string& address, TimePoint deadline);

  Mutex mutex_;
  std::array<Resolver, 4> resolvers_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace fstore
