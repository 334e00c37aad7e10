#pragma once

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "quorum/client/generation_lifecycle.h"
#include "quorum/client/generation_probe.h"
#include "quorum/client/generation_writer.h"
#include "quorum/client/tail_recovery.h"
#include "simulation/simulated_log_node.h"

namespace fstore::quorum {

using simulation::SimulatedLogNode;
using Batches = std::vector<std::string>;

// Three log nodes, and one executor for their clients.
class QuorumFixture {
 public:
  explicit QuorumFixture(uint64_t seed = 1) : scheduler(seed), network(scheduler, {}, seed) {
    spdlog::set_level(spdlog::level::err);
    for (size_t index = 0; index < kMemberCount; ++index) {
      nodes.emplace_back(scheduler, network, fmt::format("log-{}", index), seed * kMemberCount + index).start_process();
    }
  }

  template <typename T>
  T run_task(Task<T> task) {
    return scheduler.run_task(executor, std::move(task));
  }
  [[nodiscard]] TimePoint get_deadline() const { return scheduler.get_time() + 2s; }

  Result<GenerationMembers> try_create_generation(Term term) {
    std::vector<MemberProcess> processes;
    processes.reserve(nodes.size());
    for (const SimulatedLogNode& node : nodes) processes.push_back({node.address, node.process_id});
    return run_task(create_generation(links, {1, term, ++last_nonce_}, processes, get_deadline()));
  }
  void open_generation(Term term = 1) {
    generation = try_create_generation(term).value();
    const Executor::Scope scope(executor);
    writer = std::make_unique<GenerationWriter>(*primary_transport, generation, [] {});
  }
  void append_batch(std::string batch) {
    const Executor::Scope scope(executor);
    writer->append_batch(share_bytes(std::move(batch)), writer->get_appended_count());
  }
  bool wait_until_committed(Duration timeout = 2s) {
    return scheduler.run_until([&] { return writer->get_committed_count() == writer->get_appended_count(); }, timeout);
  }
  // Each gets its own frame on every working member.
  void commit_batches(const Batches& batches) {
    for (const std::string& batch : batches) {
      append_batch(batch);
      ASSERT_TRUE(wait_until_committed());
      scheduler.run_for(5ms);
    }
  }
  Result<Batches> recover_tail(BatchIndex first_index = 0) {
    const Executor::Scope scope(executor);
    TailRecovery recovery(links, generation);
    return run_task(recovery.read_tail(first_index, 2s));
  }
  bool is_generation_confirmed() {
    return run_task(confirm_generation_is_open(links, generation, get_deadline())).has_value();
  }
  template <typename Request>
  Result<StateReply> try_request(size_t node_index, uint64_t argument = 0) {
    const std::string& address = nodes[node_index].address;
    return run_task(
        links.get_link(address).send_request(Request{generation.id.bind_to_member(address), argument}, get_deadline()));
  }
  template <typename Request>
  StateReply send_request(size_t node_index, uint64_t argument = 0) {
    scheduler.run_for(2ms);  // A closed connection is noticed.
    return try_request<Request>(node_index, argument).value();
  }

  Scheduler scheduler;
  simulation::Network network;
  VirtualExecutor& executor = scheduler.create_executor();
  std::deque<SimulatedLogNode> nodes;
  std::unique_ptr<Transport> primary_transport = network.create_transport("primary");
  std::unique_ptr<Transport> candidate_transport = network.create_transport("candidate");
  MemberLinks links{*candidate_transport};
  GenerationMembers generation;
  std::unique_ptr<GenerationWriter> writer;

 private:
  uint64_t last_nonce_ = 0;
};

}  // namespace fstore::quorum
