#include "cluster/quorum_log/member_selector.h"

#include <algorithm>

namespace fstore {

using quorum::MemberProcess;

Task<std::vector<MemberProcess>> MemberSelector::choose_processes(std::vector<std::string> addresses,
                                                                  std::vector<std::string> preferred,
                                                                  bool skips_failed_processes, Duration timeout) {
  std::ranges::sort(addresses, {}, [&](const std::string& address) {
    return std::tuple(std::ranges::count(preferred, address) == 0, histories_[address].failure_time, address);
  });
  const TimePoint deadline = get_current_time() + timeout;
  TaskGroup tasks;
  std::vector<Future<Result<quorum::Description>>> replies;
  replies.reserve(addresses.size());
  for (const std::string& address : addresses) {
    replies.push_back(tasks.spawn(links_.get_link(address).send_request(quorum::Describe(), deadline)));
  }
  std::vector<MemberProcess> processes;
  std::string error;
  for (size_t index = 0; index < addresses.size() && processes.size() < quorum::kMemberCount; ++index) {
    const Result<quorum::Description> reply = co_await replies[index];
    const History& history = histories_[addresses[index]];
    if (!reply) {
      error = fmt::format("log node {}: {}", addresses[index], reply.error().message);
    } else if (std::ranges::count(processes, reply->process_id, &MemberProcess::process_id) > 0) {
      error = fmt::format("log node {} is listed under two addresses", addresses[index]);
    } else if (skips_failed_processes && history.has_process_failed && history.process_id == reply->process_id) {
      error = fmt::format("log node {} has failed, and is tried again after a delay", addresses[index]);
    } else {
      processes.push_back({addresses[index], reply->process_id});
    }
  }
  last_error_ = processes.size() < quorum::kMemberCount ? error : "";
  if (processes.size() < quorum::kQuorumSize) processes.clear();
  co_return processes;
}

Task<quorum::GenerationMembers> MemberSelector::create_generation(quorum::GenerationId id,
                                                                  std::vector<MemberProcess> processes,
                                                                  Duration timeout) {
  if (processes.empty()) co_return quorum::GenerationMembers{id};
  const Result<quorum::GenerationMembers> members =
      co_await quorum::create_generation(links_, id, processes, get_current_time() + timeout);
  if (!members) last_error_ = members.error().message;
  for (const MemberProcess& process : processes) {
    histories_[process.address].process_id = process.process_id;
    histories_[process.address].has_process_failed = false;
    if (members && std::ranges::count(members->addresses, process.address) > 0) continue;
    record_failure(process.address);
    if (members) last_error_ = fmt::format("log node {} has not created the generation", process.address);
  }
  co_return members.value_or(quorum::GenerationMembers{id});
}

void MemberSelector::record_failure(const std::string& address) {
  histories_[address].has_process_failed = true;
  histories_[address].failure_time = get_current_time();
}

}  // namespace fstore
