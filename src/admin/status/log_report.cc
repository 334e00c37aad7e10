#include "admin/status/log_report.h"

#include <algorithm>
#include <boost/json/array.hpp>

#include "admin/status/report_values.h"

namespace fstore::monitoring {
namespace {

namespace json = boost::json;

bool contains(const std::vector<std::string>& addresses, const std::string& address) {
  return std::ranges::count(addresses, address) > 0;
}

std::string get_state(const Root& root, const std::string& address, const Result<LogNodeInfo>& info) {
  if (!info) return has_error_code(info, ErrorCode::kPermissionDenied) ? "denied" : "unreachable";
  if (!contains(root.generation.members, address)) {
    return info->list_generations(root.database_id).empty() ? "idle" : "erasing";
  }
  const quorum::GenerationStatus status = info->get_state(root.database_id, root.generation, address).status;
  return status == quorum::GenerationStatus::kUnknown ? "lost" : std::string(get_status_name(status));
}

json::value get_sync_p99_us(const ClusterSample& previous, const std::string& address, const LogNodeInfo& info) {
  const auto get_histogram = [](const LogNodeInfo& source) {
    return client::InfoFields(source.fields)["sync_duration"];
  };
  const auto earlier = previous.log_nodes.find(address);
  const bool is_same_process = earlier != previous.log_nodes.end() && earlier->second &&
                               earlier->second->description.process_id == info.description.process_id;
  return get_p99_us(subtract_histograms(get_histogram(info), is_same_process ? get_histogram(*earlier->second) : ""));
}

bool has_promotable_follower(const ClusterSample& sample) {
  return std::ranges::any_of(sample.nodes, [&](const auto& entry) {
    return entry.first != sample.root->primary_address && entry.second.get_number("promotable") == 1;
  });
}

}  // namespace

LogReport report_log(const ClusterSample& previous, const ClusterSample& current) {
  LogReport report{{{"commits_on", nullptr},
                    {"stored_position", nullptr},
                    {"unstored_bytes", nullptr},
                    {"unstored_age_ms", nullptr},
                    {"nodes", json::array()}}};
  if (!current.root) return report;
  const Root& root = *current.root;
  report.summary["commits_on"] = root.generation.is_open() ? "log_nodes" : "store";
  const NodeSample* primary = current.find_primary();
  if (primary != nullptr) {
    for (const std::string name : {"stored_position", "unstored_bytes", "unstored_age_ms"}) {
      report.summary[name] = to_json(primary->get_number("log_" + name));
    }
  }
  for (const auto& [address, info] : current.log_nodes) {
    const bool is_member = contains(root.generation.members, address);
    const bool is_listed = contains(root.log_nodes.addresses, address);
    const std::string state = get_state(root, address, info);
    client::InfoFields fields = info ? info->fields : client::InfoFields();
    report.summary["nodes"].get_array().push_back(
        json::object{{"address", escape_unprintable(address)},
                     {"role", is_member   ? "member"
                              : is_listed ? "spare"
                                          : "removed"},
                     {"state", state},
                     {"zone", info ? json::value(escape_unprintable(info->description.zone)) : nullptr},
                     {"version", info ? json::value(escape_unprintable(fields["fstore_version"])) : nullptr},
                     {"sync_p99_us", info ? get_sync_p99_us(previous, address, *info) : nullptr},
                     {"used_bytes", info ? json::value(info->description.used_bytes) : nullptr},
                     {"capacity_bytes", info ? json::value(info->description.capacity_bytes) : nullptr}});
    if (!is_member && !is_listed) continue;
    if (!info) {
      report.problems.push_back("log node " + info.error().message);
    } else if (fields["full"] == "1") {
      report.problems.push_back(fmt::format("log node {} is full", address));
    } else if (is_member && state != "open") {
      report.problems.push_back(fmt::format("log node {} takes no writes: its log is {}", address, state));
    }
  }
  if (root.log_nodes.addresses.empty()) return report;
  if (const Status status = check_failure_domains(current.log_nodes, root.log_nodes.addresses); !status) {
    report.problems.push_back(status.error().message);
  }
  if (root.generation.members.size() < quorum::kMemberCount) {
    report.problems.emplace_back(root.generation.is_open() ? "writes commit on only two log nodes"
                                                           : "writes commit in the store instead of on the log nodes");
  }
  if (primary != nullptr && primary->get_number("promotable") && !has_promotable_follower(current)) {
    report.problems.emplace_back(
        "no follower is --promotable, so LATEST and new connections can wait while the primary is down");
  }
  return report;
}

}  // namespace fstore::monitoring
