#include "server/session/topology_reply.h"

#include "server/session/commands.h"

namespace fstore {

Topology get_topology(ServerState& context) {
  Topology topology{get_node_condition(context), context.info.zone, context.info.advertised_address};
  if (!topology.condition.status.is_primary) return topology;
  for (const auto& [address, follower] : context.info.followers) {
    if (follower.is_connected) topology.followers.push_back({address, follower.node_id});
  }
  return topology;
}

std::pair<std::string_view, std::string_view> split_address(std::string_view address) {
  const size_t separator = address.rfind(':');
  if (separator == std::string_view::npos) return {address, {}};
  const std::string_view host = address.substr(0, separator);
  return {host.starts_with('[') ? host.substr(1, host.size() - 2) : host, address.substr(separator + 1)};
}

Task<Topology> collect_topology(SessionWorker& worker) {
  Promise<Topology> promise;
  worker.context.info.executor->post(
      [&context = worker.context, promise]() mutable { promise.set_value(get_topology(context)); });
  Topology topology = co_await promise.get_future();
  if (topology.condition.is_serving) {
    // Read last, so that the reply has no lower position than a read that this thread has served meanwhile.
    const ReadSection section(worker.reads.reader);
    topology.condition.position = worker.reads.engine.get_readable_snapshot()->point.position;
  }
  co_return topology;
}

void write_topology_reply(const Topology& topology, ReplyWriter writer) {
  const NodeCondition& condition = topology.condition;
  const NodeStatus& status = condition.status;
  const auto write_number = [&](std::string_view name, uint64_t value) {
    writer.write_string(name);
    writer.write_integer(value);
  };
  const auto write_text = [&](std::string_view name, std::string_view value) {
    writer.write_string(name);
    writer.write_string(value);
  };
  writer.write_map_header(13);
  write_number("node_id", status.node_id);
  write_text("database_id", fmt::format("{:016x}", status.database_id));
  write_number("term", status.term);
  write_text("role", status.is_primary ? "primary" : "follower");
  write_text("zone", topology.zone);
  write_number("serving", condition.is_serving ? 1 : 0);
  write_number("ready", condition.is_ready() ? 1 : 0);
  write_number("draining", condition.is_draining ? 1 : 0);
  write_number("applied_position", condition.position);
  write_number("staleness_ms", static_cast<uint64_t>(to_milliseconds(std::max<Duration>(condition.staleness, 0s))));
  write_number("primary_id", status.primary_id);
  write_text("primary_address", status.primary_address);
  writer.write_string("followers");
  writer.write_array_header(topology.followers.size());
  for (const SubscriberInfo& follower : topology.followers) {
    writer.write_array_header(2);
    writer.write_integer(follower.node_id);
    writer.write_string(follower.address);
  }
}

void write_role_reply(const Topology& topology, ReplyWriter writer) {
  const NodeCondition& condition = topology.condition;
  if (!condition.status.is_primary) {
    const auto [host, port] = split_address(condition.status.primary_address);
    writer.write_array_header(5);
    writer.write_string("slave");
    writer.write_string(host);
    writer.write_integer(parse_unsigned_integer("port", port).value_or(0));
    const std::string_view link_state = condition.is_serving ? "connected" : "sync";
    writer.write_string(host.empty() ? "connect" : link_state);
    return condition.is_serving ? writer.write_integer(condition.position) : writer.write_signed_integer(-1);
  }
  writer.write_array_header(3);
  writer.write_string("master");
  writer.write_integer(condition.position);
  writer.write_array_header(topology.followers.size());
  for (const SubscriberInfo& follower : topology.followers) {
    const auto [host, port] = split_address(follower.address);
    writer.write_array_header(3);
    writer.write_string(host);
    writer.write_string(port);
    writer.write_string("0");  // Followers acknowledge no position.
  }
}

}  // namespace fstore
