#pragma once

#include <atomic>
#include <vector>

#include "runtime/base/address.h"
#include "tools/load_generator/dataset.h"
#include "tools/load_generator/event_queue.h"
#include "tools/load_generator/options.h"
#include "tools/load_generator/protocol.h"

namespace fstore::bench {

// The periods of a run: warm-up from `start_time`, then measurement until `end_time`.
struct Schedule {
  TimePoint start_time;
  TimePoint measurement_start_time;
  std::atomic<TimePoint> end_time;  // An interrupt moves it forward.
};

// What the threads of a run share.
struct Context {
  Context(const Options& run_options, std::vector<SocketAddress> addresses)
      : options(run_options),
        node_addresses(std::move(addresses)),
        dataset(options),
        protocol(create_protocol(options, dataset)) {}

  // Where the connection with `index` to `node` goes if it may be routed.
  [[nodiscard]] const SocketAddress& get_routed_address(uint32_t node, size_t index) const {
    return node_addresses[options.routers.empty() ? node : options.get_node_count() + index % options.routers.size()];
  }

  const Options& options;
  const std::vector<SocketAddress> node_addresses;  // Followed by those of the routers.
  Dataset dataset;
  const std::unique_ptr<const Protocol> protocol;
  EventQueue events;
  Schedule schedule;
  std::atomic<uint32_t> next_session_id = 0;
  std::atomic<bool> is_interrupted = false;
};

}  // namespace fstore::bench
