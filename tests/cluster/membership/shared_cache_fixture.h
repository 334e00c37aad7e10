#pragma once

#include "cluster/node/cluster_fixture.h"

namespace fstore::simulation {

inline constexpr auto kGet = StoreOperation::kGet;
inline constexpr size_t kRowCount = 10'000;  // About 2 MiB.
inline constexpr size_t kLargeDiskBytes = 512 * kMiB;
inline constexpr Duration kAbsenceTimeout = 20s;

// Node 0 is the primary, and has no disk.
class SharedCacheFixture : public ClusterFixture {
 protected:
  SharedCacheFixture() {
    options_.node.memory_cache_bytes = 512 * kKiB;
    options_.node.primary.checkpoint.pack_bytes = 16 * kKiB;
    options_.node.membership.absence_timeout = kAbsenceTimeout;
  }

  // Leaves the followers stopped, with empty disks.
  void create_database(size_t follower_count, size_t table_count = 1) {
    options_.roles = {StartupRole::kPrimary};
    options_.roles.resize(1 + follower_count, StartupRole::kFollower);
    start_cluster();
    for (size_t index = 1; index <= follower_count; ++index) get_node(index).crash();
    fill_table("t", kRowCount, 'a');
    for (size_t table = 1; table < table_count; ++table) {
      commit_write({"TABLE.CREATE", std::to_string(table)});
      fill_table(std::to_string(table), kRowCount, 'a');
    }
    wait_for_collection();
    for (size_t index = 1; index <= follower_count; ++index) {
      get_node(index).attach_disk(kLargeDiskBytes);
      get_store(index).set_request_hook([this](const StoreRequest& request, RequestBehavior& behavior) {
        if (request.operation == kGet && request.key.starts_with("packs/")) ++download_counts_[request.key];
        delay_request(request, behavior);
      });
    }
  }
  // All requests share one link, in the order of their arrival.
  void delay_request(const StoreRequest& request, RequestBehavior& behavior) {
    if (link_bytes_per_second_ == 0) return;
    const uint64_t byte_count = request.range ? request.range->length : 200;
    link_free_time_ = std::max(link_free_time_, get_time()) + Duration(1s) * byte_count / link_bytes_per_second_;
    behavior.response_latency = 40ms + (link_free_time_ - get_time());
  }

  void start_followers(size_t first_index, size_t last_index) {
    for (size_t index = first_index; index <= last_index; ++index) get_node(index).start();
  }
  // Members learn their shares before they fill, and so get no other packs.
  void start_together(size_t first_index, size_t last_index) {
    for (size_t index = first_index; index <= last_index; ++index)
      inject_fault(index, kGet, "packs/", StoreFault::kHoldRequest);
    start_followers(first_index, last_index);
    run_for(1s);
    for (size_t index = first_index; index <= last_index; ++index) remove_faults(index);
  }
  NodeStatus get_status(size_t index) { return get_node(index).get_node().get_status(); }
  bool are_disks_filled() {
    return std::ranges::all_of(get_cluster().get_nodes(), [](SimulatedNode& node) {
      if (!node.is_running() || node.get_disk() == nullptr) return true;
      const DiskCacheStatistics disk = node.get_node().get_status().disk;
      return disk.live_bytes > 0 && disk.unfilled_bytes == 0 && disk.get_coverage_percent() == 100;
    });
  }
  void wait_for_fills() {
    ASSERT_TRUE(run_until([&] { return are_disks_filled(); }, 2min));
    run_for(2s);
  }
  uint64_t count_written_bytes() {
    uint64_t byte_count = 0;
    for (SimulatedNode& node : get_cluster().get_nodes()) {
      if (node.get_disk() != nullptr) byte_count += node.get_disk()->get_counters().written_data_bytes;
    }
    return byte_count;
  }
  double get_downloads_per_pack() {
    size_t count = 0;
    for (const auto& [key, download_count] : download_counts_) count += download_count;
    return static_cast<double>(count) / static_cast<double>(download_counts_.size());
  }
  void expect_scan_without_store(size_t index) {
    download_counts_.clear();
    EXPECT_EQ(scan_table(index, "t").size(), 2 * kRowCount);
    EXPECT_THAT(download_counts_, testing::IsEmpty());
  }
  // Sorted.
  std::vector<Duration> measure_writes(absl::FunctionRef<bool(size_t)> is_finished) {
    std::vector<Duration> durations;
    while (!is_finished(durations.size())) {
      const TimePoint start_time = get_time();
      commit_write({"ROW.PUT", "log", "key", "value"});
      durations.push_back(get_time() - start_time);
    }
    std::ranges::sort(durations);
    return durations;
  }

  std::map<std::string, size_t> download_counts_;  // By followers, of any part of a pack.
  uint64_t link_bytes_per_second_ = 0;
  TimePoint link_free_time_;
};

}  // namespace fstore::simulation
