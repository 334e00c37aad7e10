#include "admin/client/log_node_info.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <future>

namespace fstore {
namespace {

using quorum::GenerationStatus;

Result<LogNodeInfo> parse_info(const std::string& address, client::InfoFields fields) {
  if (fields["role"] != "log-node") return make_error(ErrorCode::kInvalidArgument, "{} is not a log node", address);
  quorum::Description description{.zone = fields["zone"]};
  bool is_valid = absl::SimpleHexAtoi(fields["instance_id"], &description.process_id) &&
                  absl::SimpleHexAtoi(fields["disk_id"], &description.disk_id) &&
                  absl::SimpleHexAtoi(fields["machine_id"], &description.machine_id) &&
                  absl::SimpleAtoi(fields["capacity_bytes"], &description.capacity_bytes) &&
                  absl::SimpleAtoi(fields["used_bytes"], &description.used_bytes);
  for (size_t index = 0; fields.contains(fmt::format("generation{}", index)); ++index) {
    std::map<std::string, std::string> values =
        absl::StrSplit(fields[fmt::format("generation{}", index)], absl::ByAnyChar(",="));
    quorum::GenerationState& state = description.generations.emplace_back();
    for (const auto status : {GenerationStatus::kOpen, GenerationStatus::kSealed, GenerationStatus::kRestarted}) {
      if (values["status"] == get_status_name(status)) state.status = status;
    }
    is_valid = is_valid && absl::SimpleHexAtoi(values["database_id"], &state.id.database_id) &&
               absl::SimpleAtoi(values["term"], &state.id.term) &&
               absl::SimpleHexAtoi(values["nonce"], &state.id.nonce) &&
               absl::SimpleHexAtoi(values["address_hash"], &state.id.address_hash) &&
               absl::SimpleAtoi(values["first_index"], &state.first_index) &&
               absl::SimpleAtoi(values["end_index"], &state.end_index);
  }
  if (!is_valid) return make_error(ErrorCode::kCorrupt, "the INFO of {} is malformed", address);
  return LogNodeInfo{std::move(description), std::move(fields)};
}

Status check_pair(const std::string& first_address, const quorum::Description& first, const std::string& second_address,
                  const quorum::Description& second) {
  const auto refuse = [&](std::string_view reason) {
    return make_error(ErrorCode::kInvalidArgument, "the log nodes {} and {} {}", first_address, second_address, reason);
  };
  if (first.process_id == second.process_id) return refuse("are the same process");
  if (!first.zone.empty() && first.zone == second.zone) {
    return refuse(fmt::format("are both in zone '{}', so one failure can lose writes", first.zone));
  }
  const bool may_share_machine =
      first.machine_id == second.machine_id || first.machine_id == 0 || second.machine_id == 0;
  if ((first.zone.empty() || second.zone.empty()) && may_share_machine) {
    return refuse(
        fmt::format("{} on the same machine, so one failure can lose writes; for a test, give each a "
                    "different --zone",
                    first.machine_id != 0 && second.machine_id != 0 ? "are" : "may be"));
  }
  return {};
}

}  // namespace

std::vector<quorum::GenerationState> LogNodeInfo::list_generations(uint64_t database_id) const {
  std::vector<quorum::GenerationState> states = description.generations;
  std::erase_if(states, [&](const quorum::GenerationState& state) { return state.id.database_id != database_id; });
  return states;
}

quorum::GenerationState LogNodeInfo::get_state(uint64_t database_id, const LogGeneration& generation,
                                               std::string_view address) const {
  const auto id = quorum::GenerationId{database_id, generation.term, generation.nonce}.bind_to_member(address);
  const auto found = std::ranges::find(description.generations, id, &quorum::GenerationState::id);
  return found != description.generations.end() ? *found : quorum::GenerationState{id};
}

std::vector<std::string> list_log_node_addresses(const Root& root, std::string_view location) {
  std::vector<std::string> addresses;
  if (root.is_duplicate_at(location)) return addresses;
  for (const auto* list : {&root.log_nodes.addresses, &root.generation.members, &root.log_nodes.former_addresses}) {
    for (const std::string& address : *list) {
      if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
    }
  }
  return addresses;
}

LogNodeInfos fetch_log_node_infos(const std::vector<std::string>& addresses, Duration timeout,
                                  const client::Connector& connector) {
  const auto fetch_info = [&](const std::string& address) {
    return client::BlockingClient::connect(address, timeout, connector)
        .and_then(&client::BlockingClient::fetch_info)
        .and_then([&](client::InfoFields fields) { return parse_info(address, std::move(fields)); });
  };
  std::map<std::string, std::future<Result<LogNodeInfo>>> requests;
  for (const std::string& address : addresses) requests[address] = std::async(std::launch::async, fetch_info, address);
  LogNodeInfos infos;
  for (auto& [address, request] : requests) infos.emplace(address, request.get());
  return infos;
}

Status check_failure_domains(const LogNodeInfos& infos, const std::vector<std::string>& addresses) {
  for (auto first = addresses.begin(); first != addresses.end(); ++first) {
    for (auto second = std::next(first); second != addresses.end(); ++second) {
      if (!infos.at(*first) || !infos.at(*second)) continue;
      FSTORE_RETURN_IF_ERROR(
          check_pair(*first, infos.at(*first)->description, *second, infos.at(*second)->description));
    }
  }
  return {};
}

}  // namespace fstore
