// Successive generations under random faults. The deposed primary keeps writing during and after each recovery.
#include "quorum/quorum_fixture.h"

namespace fstore::quorum {
namespace {

class RandomFaults : QuorumFixture {
 public:
  explicit RandomFaults(uint64_t seed) : QuorumFixture(seed), random_(seed) {}

  void run_term(Term term) {
    faulty_disk_index_ = random_() % kMemberCount;
    old_image_ = nodes[faulty_disk_index_].disk.bytes;
    if (random_() % 5 == 0) nodes[random_() % kMemberCount].lose_power();
    open_generation(term);
    sent_batches_.clear();
    stored_count_ = 0;
    for (uint64_t count = random_() % 60; count > 0; --count) run_step();

    Result<Batches> tail = recover_tail(stored_count_);
    end_faults();
    if (!tail) tail = recover_tail(stored_count_);
    ASSERT_TRUE(tail) << tail.error().message;
    append_batch(sent_batches_.emplace_back("after the seal"));
    scheduler.run_for(2s);
    EXPECT_FALSE(is_generation_confirmed());
    ASSERT_GE(stored_count_ + tail->size(), writer->get_committed_count());
    ASSERT_LT(stored_count_ + tail->size(), sent_batches_.size());
    ASSERT_TRUE(std::ranges::equal(*tail, std::span(sent_batches_).subspan(stored_count_, tail->size())));

    for (SimulatedLogNode& node : nodes) {
      const auto is_in_use = [](GenerationId /*id*/) { return false; };
      ASSERT_TRUE(
          run_task(delete_unused_generations(links.get_link(node.address), 1, term, is_in_use, get_deadline())));
      ASSERT_EQ(node.disk.bytes.find_first_not_of('\0', kBlockBytes), std::string::npos);
    }
  }

 private:
  void run_step() {
    for (uint64_t count = random_() % 3; count > 0; --count) {
      const size_t byte_count = random_() % (random_() % 4 == 0 ? 10'000 : 100);
      append_batch(sent_batches_.emplace_back(std::to_string(random_()) + std::string(byte_count, 'x')));
    }
    scheduler.run_for(random_() % 10 == 0 ? 30ms : random_() % 1000 * 1us);
    inject_fault(random_() % kMemberCount);
  }

  void inject_fault(size_t index) {
    SimulatedLogNode& node = nodes[index];
    switch (random_() % 60) {
      case 0:
        return node.restart_process();
      case 1:
        return node.lose_power();
      case 2:
        return nodes[faulty_disk_index_].restart_with_disk(random_() % 3 == 0 ? "" : old_image_);
      case 3:
        return network.block_link(random_() % 2 == 0 ? "primary" : "candidate", node.address);
      case 4:
        return network.block_link(node.address, random_() % 2 == 0 ? "primary" : "candidate");
      case 5:
        return network.unblock_all_links();
      case 6:
      case 7:
        return network.reset_connections(node.address);
      case 8:
      case 9:
        node.disk.latency = random_() % 50 * 1ms;
        return;
      case 10:
      case 11:
      case 12:
        old_image_ = nodes[faulty_disk_index_].disk.bytes;
        return;
      case 13:
      case 14:
      case 15:
        return start_trims();
      default:
        return;
    }
  }

  void start_trims() {
    stored_count_ = writer->get_committed_count();
    const Executor::Scope scope(executor);
    for (const std::string& address : generation.addresses) {
      trims_.spawn(links.get_link(address).send_request(Trim{generation.id.bind_to_member(address), stored_count_},
                                                        get_deadline()));
    }
  }

  void end_faults() {
    network.unblock_all_links();
    for (SimulatedLogNode& node : nodes) {
      node.disk.latency = 200us;
      if (!node.member) node.start_process();
    }
    scheduler.run_for(random_() % 5 * 1ms);
  }

  std::mt19937_64 random_;
  Batches sent_batches_;
  BatchIndex stored_count_ = 0;
  size_t faulty_disk_index_ = 0;
  std::string old_image_;
  TaskGroup trims_;
};

TEST(QuorumRandomFaultsTest, RecoveryHasEveryBatchThatEverCommits) {
  for (uint64_t seed = 1; seed <= 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomFaults faults(seed);
    for (Term term = 1; term <= 4 && !HasFailure(); ++term) faults.run_term(term);
  }
}

}  // namespace
}  // namespace fstore::quorum
