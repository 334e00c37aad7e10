#include "simulation/cluster.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace fstore::simulation {

Cluster::Cluster(const ClusterOptions& options)
    : scheduler_(options.seed),
      network_(scheduler_, options.network, options.seed + 1),
      bucket_(network_.get_executor(), options.listing_page_size) {
  std::mt19937_64 random(options.seed + 2);
  for (const StartupRole role : options.roles) {
    NodeOptions node_options = options.node;
    node_options.role = role;
    node_options.advertise_address = fmt::format("node{}:7400", nodes_.size());
    nodes_.emplace_back(scheduler_, network_, bucket_, std::move(node_options), options.session, random());
  }
  for (size_t index = 0; index < options.log_node_count; ++index) {
    log_nodes_.emplace_back(scheduler_, network_, fmt::format("log{}:7500", index), random()).launch_process();
  }
}

Cluster::~Cluster() {
  nodes_.clear();
  log_nodes_.clear();
  get_executor().kill();
}

void Cluster::start_all_nodes() {
  for (SimulatedNode& node : nodes_) {
    if (!node.is_running()) node.start();
  }
  FSTORE_CHECK(scheduler_.run_until(
      [this] { return std::ranges::all_of(nodes_, &SimulatedNode::is_serving) && find_primary() != nullptr; }));
}

Response Cluster::run_command(ClientConnection& connection, const CommandLine& command) {
  return scheduler_.wait_for_future(connection.send_command(command));
}

Task<> Cluster::update_root(std::function<void(Root&)> change) {
  MemoryObjectStore store(bucket_, 10ms);
  ErrorReporter errors;
  RootTracker roots(store, errors);
  for (bool is_stored = false; !is_stored;) {
    const StoredRoot stored = (co_await roots.read_root()).value();
    Root root = stored.root;
    change(root);
    is_stored = (co_await roots.replace_root(stored, std::move(root))).has_value();
  }
}

Task<> Cluster::set_log_nodes(std::vector<std::string> addresses) {
  spdlog::info("the operator chooses the log nodes {}", addresses);
  co_await update_root([&](Root& root) {
    std::vector<std::string>& former_addresses = root.log_nodes.former_addresses;
    std::ranges::copy(std::exchange(root.log_nodes.addresses, addresses), std::back_inserter(former_addresses));
    std::erase_if(former_addresses, [&](const std::string& address) { return std::ranges::count(addresses, address); });
  });
}

void Cluster::isolate_node(size_t index) {
  for (const SimulatedNode& peer : nodes_) {
    network_.block_link(get_node(index).get_address(), peer.get_address());
    network_.block_link(peer.get_address(), get_node(index).get_address());
  }
}

void Cluster::reconnect_node(size_t index) {
  for (const SimulatedNode& peer : nodes_) {
    network_.unblock_link(get_node(index).get_address(), peer.get_address());
    network_.unblock_link(peer.get_address(), get_node(index).get_address());
  }
}

SimulatedNode* Cluster::find_primary() {
  SimulatedNode* primary = nullptr;
  const auto is_newer = [&](const SimulatedNode& node) {
    const NodeStatus status = node.get_node().get_status();
    return status.primary_address == node.get_address() &&
           (primary == nullptr || status.term > primary->get_node().get_status().term);
  };
  for (SimulatedNode& node : nodes_) {
    if (node.is_primary() && is_newer(node)) primary = &node;
  }
  return primary;
}

std::optional<size_t> Cluster::find_primary_index() {
  const SimulatedNode* primary = find_primary();
  for (size_t index = 0; index < nodes_.size(); ++index) {
    if (&nodes_[index] == primary) return index;
  }
  return std::nullopt;
}

}  // namespace fstore::simulation
