#include "server/session/topology_reply.h"

#include "server/session/commands.h"

namespace fstore {

Topology get_topology(ServerState& context) {
  Topology topology{get_node_condition(context), context.info.zone, context.info.advertised_address};
  context.primary_watch.observe_status(topology.condition.status);
  if (!topology.condition.status.is_primary) return topology;
  for (const auto& [address, follower] : context.info.followers) {
    if (!follower.is_connected) continue;
    topology.followers.push_back({address, follower.node_id, follower.newest_stored_format, follower.is_cache_only});
  }
  return topology;
}

NodeCondition get_redis_condition(const Topology& topology) {
  NodeCondition condition = topology.condition;
  if (condition.status.may_be_replaced) condition.status.is_primary = false;
  return condition;
}

std::pair<std::string_view, std::string_view> split_address(std::string_view address) {
  const size_t separator = address.rfind(':');
  if (separator == std::string_view::npos) return {address, {}};
  const std::string_view host = address.substr(0, separator);
  return {host.starts_with('[') ? host.substr(1, host.size() - 2) : host, address.substr(separator + 1)};
}

int64_t get_replication_offset(const NodeCondition& condition) {
  return condition.is_serving ? static_cast<int64_t>(condition.position) : -1;
}

Task<Topology> collect_topology(SessionWorker& worker) {
  worker.context.node.record_client_contact();
  Promise<Topology> promise;
  worker.context.info.executor->post(
      [&context = worker.context, promise]() mutable { promise.set_value(get_topology(context)); });
  Topology topology = co_await promise.get_future();
  topology.options = worker.context.options;
  topology.reader_count = worker.context.counters.size();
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
  const auto write_duration = [&](std::string_view name, Duration value) {
    write_number(name, static_cast<uint64_t>(to_milliseconds(std::max<Duration>(value, 0s))));
  };
  const auto write_text = [&](std::string_view name, std::string_view value) {
    writer.write_string(name);
    writer.write_string(value);
  };
  writer.write_map_header(condition.is_serving ? 22 : 19);
  write_number("node_id", status.node_id);
  write_text("database_id", fmt::format("{:016x}", status.database_id));
  write_text("store_id", fmt::format("{:016x}", topology.options.store_id));
  write_number("term", status.term);
  write_text("claim_id", fmt::format("{:016x}", status.claim_id));
  write_text("role", status.is_primary ? "primary" : "follower");
  write_text("zone", topology.zone);
  write_number("serving", condition.is_serving ? 1 : 0);
  write_number("ready", condition.is_ready() ? 1 : 0);
  write_number("warm_percent", condition.get_warm_percent());
  write_number("draining", condition.is_draining ? 1 : 0);
  write_number("promotable", status.is_promotable ? 1 : 0);
  if (condition.is_serving) {
    write_number("applied_position", condition.position);
    write_number("checkpoint_id", condition.checkpoint.id);
    write_duration("staleness_ms", condition.staleness);
  }
  write_duration("write_timeout_ms", topology.options.write_timeout);
  write_duration("snapshot_timeout_ms", topology.options.snapshot_timeout);
  write_number("reader_count", topology.reader_count);
  write_number("primary_id", status.primary_id);
  // A router compares the terms of all nodes, and binds each write to one, so it needs no proof of this term.
  write_text("primary_address", status.primary_id != 0 ? status.recorded_primary_address : "");
  writer.write_string("followers");
  writer.write_array_header(topology.followers.size());
  for (const SubscriberInfo& follower : topology.followers) {
    writer.write_array_header(2);
    writer.write_integer(follower.node_id);
    writer.write_string(follower.address);
  }
  writer.write_string("cache_only_ids");
  writer.write_array_header(
      static_cast<size_t>(std::ranges::count_if(topology.followers, &SubscriberInfo::is_cache_only)));
  for (const SubscriberInfo& follower : topology.followers) {
    if (follower.is_cache_only) writer.write_integer(follower.node_id);
  }
}

void write_role_reply(const Topology& topology, ReplyWriter writer) {
  const NodeCondition condition = get_redis_condition(topology);
  if (!condition.status.is_primary) {
    const auto [host, port] = split_address(condition.status.primary_address);
    writer.write_array_header(5);
    writer.write_string("slave");
    writer.write_string(host);
    writer.write_integer(parse_unsigned_integer("port", port).value_or(0));
    const std::string_view link_state = condition.is_serving ? "connected" : "sync";
    writer.write_string(host.empty() ? "connect" : link_state);
    return writer.write_signed_integer(get_replication_offset(condition));
  }
  writer.write_array_header(3);
  writer.write_string("master");
  writer.write_signed_integer(get_replication_offset(condition));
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
