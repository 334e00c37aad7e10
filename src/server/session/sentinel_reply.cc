#include "server/session/sentinel_reply.h"

#include "server/session/commands.h"

namespace fstore {
namespace {

using enum SentinelQuery;

constexpr auto kQueries = std::to_array<std::pair<std::string_view, SentinelQuery>>({
    {"GET-MASTER-ADDR-BY-NAME", kMasterAddress},
    {"MASTER", kMaster},
    {"MASTERS", kMasters},
    {"REPLICAS", kReplicas},
    {"SLAVES", kReplicas},
    {"SENTINELS", kSentinels},
});

// A follower has verified no other follower.
std::vector<SubscriberInfo> list_replicas(const Topology& topology) {
  const NodeCondition& condition = topology.condition;
  if (!condition.status.is_primary && condition.is_ready()) return {{topology.address, condition.status.node_id}};
  std::vector<SubscriberInfo> replicas = topology.followers;
  std::erase_if(replicas, [](const SubscriberInfo& follower) { return follower.is_cache_only; });
  return replicas;
}

void write_instance(std::string_view name, const std::string& role, const SubscriberInfo& node,
                    std::initializer_list<InfoField> role_fields, ReplyWriter writer) {
  const auto [host, port] = split_address(node.address);
  std::vector<InfoField> fields = {{"name", std::string(name)},
                                   {"ip", std::string(host)},
                                   {"port", std::string(port)},
                                   {"runid", fmt::format("{:040x}", node.node_id)},
                                   {"flags", role},
                                   {"role-reported", role}};
  fields.insert(fields.end(), role_fields);
  writer.write_map_header(fields.size());
  for (const InfoField& field : fields) {
    writer.write_string(field.name);
    writer.write_string(field.value);
  }
}

void write_master(const Topology& topology, ReplyWriter writer) {
  const NodeStatus& status = topology.condition.status;
  write_instance(kSentinelMasterName, "master", {status.primary_address, status.primary_id},
                 {{"config-epoch", std::to_string(status.term)},
                  {"num-slaves", std::to_string(list_replicas(topology).size())},
                  {"num-other-sentinels", "0"},
                  {"quorum", "1"}},
                 writer);
}

void write_replicas(const Topology& topology, ReplyWriter writer) {
  const auto [host, port] = split_address(topology.condition.status.primary_address);
  const std::vector<SubscriberInfo> replicas = list_replicas(topology);
  writer.write_array_header(replicas.size());
  for (const SubscriberInfo& replica : replicas) {
    write_instance(replica.address, "slave", replica,
                   {{"master-link-status", host.empty() ? "err" : "ok"},
                    {"master-host", std::string(host.empty() ? "?" : host)},
                    {"master-port", std::string(host.empty() ? "0" : port)}},
                   writer);
  }
}

}  // namespace

Result<SentinelQuery> parse_sentinel_query(Arguments arguments) {
  for (const auto& [keyword, query] : kQueries) {
    if (!is_keyword(arguments[1], keyword)) continue;
    if (arguments.size() != (query == kMasters ? 2 : 3)) return make_arity_error(fmt::format("SENTINEL {}", keyword));
    if (query == kMasters || arguments[2] == kSentinelMasterName) return query;
    return make_error(ErrorCode::kInvalidArgument, "No such master with that name; expected '{}', not {}",
                      kSentinelMasterName, quote_text(arguments[2]));
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "unknown subcommand {}; SENTINEL only answers queries, and PROMOTE changes the primary",
                    quote_text(arguments[1]));
}

void write_sentinel_reply(SentinelQuery query, const Topology& topology, ReplyWriter writer) {
  const std::string& address = topology.condition.status.primary_address;
  const auto [host, port] = split_address(address);
  switch (query) {
    case kMasterAddress:
      if (host.empty()) return writer.write_nil();
      writer.write_array_header(2);
      writer.write_string(host);
      return writer.write_string(port);
    case kMaster:
      if (host.empty()) return writer.write_error("UNAVAILABLE this node has no verified primary");
      return write_master(topology, writer);
    case kMasters:
      writer.write_array_header(host.empty() ? 0 : 1);
      if (!host.empty()) write_master(topology, writer);
      return;
    case kReplicas:
      return write_replicas(topology, writer);
    case kSentinels:
      // Clients never forget a discovered address, which may later belong to another database.
      return writer.write_array_header(0);
  }
}

}  // namespace fstore
