#include "server/session/redis_info.h"

namespace fstore {
namespace {

using Fields = std::vector<InfoField>;

// Adds the section if it is missing.
Fields& get_fields(std::string_view section_name, std::vector<InfoSection>& sections) {
  const auto section = std::ranges::find(sections, section_name, &InfoSection::name);
  return section != sections.end() ? section->fields : sections.emplace_back(section_name).fields;
}

void add_alias(std::string alias, std::string_view name, Fields& fields) {
  const auto field = std::ranges::find(fields, name, &InfoField::name);
  if (field != fields.end()) fields.push_back({std::move(alias), field->value});
}

Fields describe_master(const Topology& topology) {
  Fields fields = {{"connected_slaves", std::to_string(topology.followers.size())}};
  for (size_t index = 0; index < topology.followers.size(); ++index) {
    const auto [host, port] = split_address(topology.followers[index].address);
    // Followers acknowledge no position.
    fields.emplace_back(fmt::format("slave{}", index), fmt::format("ip={},port={},state=online", host, port));
  }
  fields.emplace_back("master_repl_offset", std::to_string(get_replication_offset(topology.condition)));
  return fields;
}

Fields describe_replica(const NodeCondition& condition) {
  const auto [host, port] = split_address(condition.status.primary_address);
  return {{"master_host", std::string(host)},
          {"master_port", std::string(host.empty() ? "0" : port)},
          {"master_link_status", !host.empty() && condition.is_serving ? "up" : "down"},
          {"master_sync_in_progress", condition.is_serving ? "0" : "1"},
          {"slave_repl_offset", std::to_string(get_replication_offset(condition))}};
}

}  // namespace

InfoSection describe_redis_statistics(uint64_t command_count, uint64_t connection_count) {
  return {.name = "Stats",
          .fields = {{"total_commands_processed", std::to_string(command_count)},
                     {"total_connections_received", std::to_string(connection_count)},
                     {"blocked_clients", "0"},
                     {"rdb_bgsave_in_progress", "0"},
                     {"aof_rewrite_in_progress", "0"}}};
}

void add_redis_fields(const Topology& topology, bool has_server_section, std::vector<InfoSection>& sections) {
  const NodeCondition condition = get_redis_condition(topology);
  get_fields("Server", sections).emplace_back("redis_version", std::string(kRedisVersion));
  get_fields("Server", sections).emplace_back("redis_mode", "standalone");
  get_fields("Persistence", sections).emplace_back("loading", condition.is_serving ? "0" : "1");
  get_fields("Cluster", sections).emplace_back("cluster_enabled", "0");

  Fields& memory = get_fields("Memory", sections);
  add_alias("used_memory", "heap_allocated_bytes", memory);
  add_alias("used_memory_rss", "process_rss_bytes", memory);
  add_alias("maxmemory", "memory_limit_bytes", memory);

  const bool is_primary = condition.status.is_primary;
  Fields& replication = get_fields("Replication", sections);
  if (!has_server_section) replication.insert(replication.begin(), InfoField{"role", is_primary ? "master" : "slave"});
  std::ranges::move(is_primary ? describe_master(topology) : describe_replica(condition),
                    std::back_inserter(replication));
}

}  // namespace fstore
