// The fixture of the named scenarios: a simulated cluster, with shorthands for clients and for the store's content.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <map>
#include <optional>

#include "engine/table/table_update.h"
#include "runtime/base/coverage.h"
#include "simulation/cluster.h"

namespace fstore::simulation {

// By default node 0 is the primary, node 1 a promotable follower and node 2 a follower.
class ClusterFixture : public testing::Test, private BranchObserver {
 public:
  ~ClusterFixture() override { BranchObserver::current = nullptr; }

 protected:
  static constexpr Duration kRetention = 4s;
  static constexpr std::string_view kFirstTermLog = "log/0000000001/";

  ClusterFixture() {
    spdlog::set_level(spdlog::level::err);
    BranchObserver::current = this;
    options_.node.primary.checkpoint.retention = kRetention;
    options_.node.slices.pause = 50us;
    // The values of fill_table() would shrink to nothing, and the scenarios with them.
    options_.node.primary.checkpoint.compresses_pages = false;
  }

  // Applies options_, and creates the table "t". The followers are streaming, and their challenges have left nothing.
  void start_cluster() {
    cluster_.emplace(options_).start_all_nodes();
    const Node& primary = cluster_->find_primary()->get_node();
    ASSERT_TRUE(run_until([&] { return primary.list_subscribers().size() == options_.roles.size() - 1; }));
    for (const std::string& key : list_keys(kChallengeKeyPrefix)) get_bucket().delete_object(key);
    commit_write({"TABLE.CREATE", "t"});
  }

  Cluster& get_cluster() { return *cluster_; }
  SimulatedNode& get_node(size_t index) { return cluster_->get_node(index); }
  MemoryObjectStore& get_store(size_t index) { return get_node(index).get_store(); }
  MemoryBucket& get_bucket() { return cluster_->get_bucket(); }
  Engine& get_engine(size_t index) { return get_node(index).get_node().get_engine(); }
  std::shared_ptr<const Snapshot> get_snapshot(size_t index) { return get_engine(index).get_snapshot(); }
  size_t get_branch_count(const std::string& name) { return branch_counts_[name]; }

  TimePoint get_time() { return cluster_->get_scheduler().get_time(); }
  void run_for(Duration duration) { cluster_->get_scheduler().run_for(duration); }
  [[nodiscard]] bool run_until(absl::FunctionRef<bool()> predicate, Duration timeout = Scheduler::kDefaultTimeout) {
    return cluster_->get_scheduler().run_until(predicate, timeout);
  }
  Response wait_for_reply(const Future<Response>& reply) { return cluster_->get_scheduler().wait_for_future(reply); }

  // On a new connection, which stays open.
  Future<Response> send_command(size_t index, const CommandLine& command) {
    return connections_.emplace_back(get_node(index).connect_client())->send_command(command);
  }
  Response run_command(size_t index, const CommandLine& command) {
    return cluster_->run_command(*get_node(index).connect_client(), command);
  }
  // The result of a read without its position and checkpoint id, or else the error code.
  static std::string format_result(const Response& response) {
    return response.value.elements.size() == 3 ? response.value.elements[2].to_string()
                                               : std::string(response.get_error_code());
  }
  std::string run_read(size_t index, const CommandLine& command) { return format_result(run_command(index, command)); }
  std::string read_row(size_t index, const std::string& key) { return run_read(index, {"ROW.GET", "t", key}); }

  Position commit_write(const CommandLine& command) {
    SimulatedNode* primary = cluster_->find_primary();
    FSTORE_CHECK(primary != nullptr);
    const Response response = cluster_->run_command(*primary->connect_client(), command);
    EXPECT_EQ(response.get_error_code(), "") << response.value.text;
    return response.get_position().value_or(0);
  }
  Position put_row(const std::string& key, const std::string& value) {
    return commit_write({"ROW.PUT", "t", key, value});
  }

  static std::string make_key(size_t index) { return fmt::format("key{:06}", index); }
  // Writes 200 times `fill` to the rows make_key(0), make_key(stride), and so on.
  void fill_table(const std::string& table, size_t row_count, char fill, size_t stride = 1) {
    CommandLine command{"ROW.PUT", table};
    for (size_t index = 0; index < row_count; ++index) {
      command.insert(command.end(), {make_key(index * stride), std::string(200, fill)});
    }
    commit_write(command);
  }
  // Returns the keys and values, alternating.
  std::vector<std::string> scan_table(size_t index, const std::string& table) {
    const Response response = run_command(index, {"ROW.SCAN", table, "LIMIT", "100000"});
    std::vector<std::string> fields;
    EXPECT_EQ(response.get_error_code(), "") << response.value.text;
    if (response.value.elements.size() != 3) return fields;
    for (const Value& element : response.value.elements[2].elements) fields.push_back(element.text);
    return fields;
  }

  Root read_stored_root() { return *decode_object<Root>(*get_bucket().get_object({std::string(kRootKey)})->body); }
  std::vector<std::string> list_keys(std::string_view prefix) { return get_bucket().get_keys(std::string(prefix)); }
  size_t count_stored_bytes(std::string_view prefix) {
    size_t byte_count = 0;
    for (const std::string& key : list_keys(prefix)) byte_count += get_bucket().get_object({key})->body->size();
    return byte_count;
  }

  // Runs until the primary has adopted a checkpoint of all committed writes, and the followers had time to do so too.
  void wait_for_checkpoint() {
    Engine& engine = cluster_->find_primary()->get_node().get_engine();
    const Position position = engine.get_snapshot()->point.position;
    ASSERT_TRUE(run_until([&] { return engine.get_snapshot()->checkpoint.point.position >= position; }));
    run_for(50ms);
  }
  // Also until no merge is overdue.
  void wait_for_merges() {
    wait_for_checkpoint();
    Engine& engine = cluster_->find_primary()->get_node().get_engine();
    const auto has_no_overdue_merge = [&] {
      bool is_overdue = false;
      engine.get_snapshot()->handles.visit_from(0, [&](TableId /*table*/, const TableHandle& handle) {
        is_overdue = is_merge_overdue(handle.descriptor, options_.node.primary.checkpoint.layout);
        return !is_overdue;
      });
      return !is_overdue;
    };
    ASSERT_TRUE(run_until(has_no_overdue_merge, 10min));
    run_for(50ms);
  }
  void wait_for_collection() {
    wait_for_merges();
    run_for(2 * kRetention);
  }
  void wait_for_takeover(size_t index) {
    ASSERT_TRUE(run_until([&] { return get_node(index).is_primary(); }));
  }
  void restart_node(size_t index) {
    get_node(index).restart();
    ASSERT_TRUE(run_until([&] { return get_node(index).is_serving(); }));
  }

  void inject_fault(size_t index, StoreOperation operation, std::string_view key_prefix, StoreFault fault,
                    size_t request_count = SIZE_MAX) {
    get_store(index).add_fault_rule(
        {operation, std::string(key_prefix), fault, ErrorCode::kUnavailable, request_count});
  }
  // Holds the node's reads of the packs that exist now.
  void hold_reads_of_current_packs(size_t index) {
    for (const std::string& key : list_keys("packs/")) {
      inject_fault(index, StoreOperation::kGet, key, StoreFault::kHoldRequest);
    }
  }
  void remove_faults(size_t index) {
    get_store(index).clear_fault_rules();
    get_store(index).release_held_requests();
  }
  // The result receives the key of each of the node's later requests that matches. It replaces the request hook.
  const std::vector<std::string>& record_requests(size_t index, StoreOperation operation, std::string_view key_prefix) {
    std::vector<std::string>& keys = recorded_keys_.emplace_back();
    get_store(index).set_request_hook([=, &keys](const StoreRequest& request, RequestBehavior& /*behavior*/) {
      if (request.operation == operation && request.key.starts_with(key_prefix)) keys.push_back(request.key);
    });
    return keys;
  }

  ClusterOptions options_;

 private:
  void observe_branch(std::string_view name) override { ++branch_counts_[std::string(name)]; }

  std::map<std::string, size_t> branch_counts_;
  std::deque<std::vector<std::string>> recorded_keys_;
  std::optional<Cluster> cluster_;
  std::vector<std::shared_ptr<ClientConnection>> connections_;
};

}  // namespace fstore::simulation
