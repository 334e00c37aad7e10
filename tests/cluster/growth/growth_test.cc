// The work of a whole simulated cluster, counted without a clock, must not depend on the size of its database.
#include "cluster/node/cluster_fixture.h"

namespace fstore::simulation {
namespace {

struct Work {
  double allocated_bytes = 0;
  double lock_count = 0;
  double disk_read_count = 0;
};

thread_local Work counted_work;

}  // namespace

// The linker option --wrap routes operator new and every mutex through these.
// NOLINTBEGIN(misc-use-internal-linkage)
void* allocate_uncounted(size_t byte_count) asm("__real__Znwm");
void* allocate_counted(size_t byte_count) asm("__wrap__Znwm");
void* allocate_counted(size_t byte_count) {
  counted_work.allocated_bytes += static_cast<double>(byte_count);
  return allocate_uncounted(byte_count);
}
int lock_uncounted(pthread_mutex_t* mutex) asm("__real_pthread_mutex_lock");
int lock_counted(pthread_mutex_t* mutex) asm("__wrap_pthread_mutex_lock");
int lock_counted(pthread_mutex_t* mutex) {
  ++counted_work.lock_count;
  return lock_uncounted(mutex);
}
// NOLINTEND(misc-use-internal-linkage)

namespace {

constexpr size_t kFollower = 1;
constexpr size_t kRowsPerTable = 20'000;  // About 4 MiB, in 250 packs.
constexpr size_t kSmallTableCount = 1;
constexpr size_t kLargeTableCount = 16;
constexpr double kMaxGrowth = 1.1;

// Only table "t" is read and written.
class GrowingCluster final : public ClusterFixture {
 public:
  explicit GrowingCluster(size_t idle_table_count) {
    options_.node.memory_cache_bytes = 3 * kMiB;
    options_.node.primary.checkpoint.pack_bytes = 16 * kKiB;
    start_cluster();
    for (size_t index = 0; index < idle_table_count; ++index) {
      commit_write({"TABLE.CREATE", std::to_string(index)});
      fill_table(std::to_string(index), kRowsPerTable, 'a');
      wait_for_merges();
    }
    fill_table("t", kRowsPerTable, 'a');
    wait_for_collection();
    for (const size_t index : {1, 2}) {
      get_node(index).crash();
      get_node(index).attach_disk(512 * kMiB);
      restart_until_warm(index);
    }
    run_workload(30);
  }

  Work measure_workload() {
    return measure_work([&] { run_workload(120); });
  }
  Work measure_restart() {
    return measure_work([&] { restart_until_warm(kFollower); });
  }

 private:
  void TestBody() override {}

  void restart_until_warm(size_t index) {
    restart_node(index);
    ASSERT_TRUE(run_until([&] { return get_node(index).get_node().get_status().is_warm; }, 10min));
  }

  void run_workload(size_t second_count) {
    for (size_t second = 0; second < second_count; ++second) {
      put_row(make_key(second * 100), "value");
      for (size_t index = 0; index < 10; ++index) read_row(kFollower, make_key(index * 1000));
      run_for(1s);
    }
  }

  Work measure_work(absl::FunctionRef<void()> run) {
    const auto count_disk_reads = [&] { return get_node(kFollower).get_disk()->get_counters().read_count; };
    const uint64_t first_read_count = count_disk_reads();
    counted_work = {};
    run();
    counted_work.disk_read_count = static_cast<double>(count_disk_reads() - first_read_count);
    return counted_work;
  }
};

TEST(GrowthTest, PeriodicWorkDoesNotDependOnTheSizeOfTheData) {
  const Work small = GrowingCluster(kSmallTableCount).measure_workload();
  const Work large = GrowingCluster(kLargeTableCount).measure_workload();
  EXPECT_GT(small.lock_count, 0);
  EXPECT_LE(large.lock_count, kMaxGrowth * small.lock_count);
  EXPECT_LE(large.allocated_bytes, kMaxGrowth * small.allocated_bytes);
}

TEST(GrowthTest, RestartReadsNoMorePagesOfALargerDatabase) {
  const Work small = GrowingCluster(kSmallTableCount).measure_restart();
  const Work large = GrowingCluster(kLargeTableCount).measure_restart();
  EXPECT_THAT(small.disk_read_count, testing::AllOf(testing::Gt(0), testing::Lt(50)));  // Ten rows are hot.
  EXPECT_LE(large.disk_read_count, kMaxGrowth * small.disk_read_count);
}

}  // namespace
}  // namespace fstore::simulation
