#include "simulation/router_fleet.h"

#include <spdlog/spdlog.h>

namespace fstore::simulation {

RouterFleet::RouterFleet(Cluster& cluster, size_t router_count, uint64_t seed) : cluster_(cluster), random_(seed) {
  while (routers_.size() < router_count) {
    router::RouterOptions options;
    options.routing.zone = random_.draw_value({"", "", "second"});
    options.routing.random_seed = random_.draw_seed();
    routers_.emplace_back(cluster, fmt::format("router{}", routers_.size()), options);
  }
}

void RouterFleet::start_faults() {
  for (SimulatedRouter& router : routers_) tasks_.spawn(run_faults(router));
}

void RouterFleet::stop_faults() {
  tasks_.cancel_all();
  for (SimulatedRouter& router : routers_) {
    router.start();
    router.get_executor().resume();
  }
}

Task<> RouterFleet::run_faults(SimulatedRouter& router) {
  Network& network = cluster_.get_network();
  const Duration max_gap = random_.draw_duration(300ms, 10s);
  while (true) {
    router.start();
    co_await sleep_for(random_.draw_duration(max_gap / 20, max_gap));
    const Duration duration = random_.draw_duration(2ms, 5s);
    if (random_.draw_chance(0.6)) {
      std::pair link(router.get_address(),
                     cluster_.get_node(random_.draw_integer(0, cluster_.get_nodes().size() - 1)).get_address());
      if (random_.draw_chance(0.5)) std::swap(link.first, link.second);
      spdlog::info("fault: {} cannot reach {} for {} ms", link.first, link.second, to_milliseconds(duration));
      network.block_link(link.first, link.second);
      co_await sleep_for(duration);
      network.unblock_link(link.first, link.second);
    } else if (random_.draw_chance(0.4)) {
      spdlog::info("fault: {} pauses for {} ms", router.get_address(), to_milliseconds(duration));
      router.get_executor().pause();
      co_await sleep_for(duration);
      router.get_executor().resume();
    } else if (random_.draw_chance(0.6)) {
      spdlog::info("fault: the connections of {} are reset", router.get_address());
      network.reset_connections(router.get_address());
    } else {
      spdlog::info("fault: {} crashes", router.get_address());
      router.crash();
    }
  }
}

}  // namespace fstore::simulation
