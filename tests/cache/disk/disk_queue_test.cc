// Open-loop reads of a disk with a limited rate, alone and beside a peer.
#include "cache/disk/disk_fixture.h"
#include "support/fake_disk_source.h"

namespace fstore {
namespace {

constexpr size_t kPackCount = 500;
constexpr DiskBehavior kTenThousandIops{.read_latency = 200us, .queue_depth = 2};

struct Latencies {
  [[nodiscard]] Duration get_percentile(size_t percent) {
    std::ranges::sort(values);
    return values.at((values.size() - 1) * percent / 100);
  }

  std::vector<Duration> values;
};

struct Client {
  size_t reads_per_second = 0;
  RequestContext request{Priority::kRead};
  Latencies served;
  Latencies refused;
};

class DiskQueueTest : public DiskFixture {
 protected:
  void SetUp() override {
    add_packs(kPackCount);
    start_and_fill();
    fetcher_.emplace(executor_, executor_, read_store_, memory_,
                     std::vector<CacheSource*>{&get_cache().get_source(), &peer_});
  }
  void TearDown() override {
    executor_.kill();
    DiskFixture::TearDown();
  }

  void add_peer() {
    peer_.tier = PageTier::kPeer;
    peer_.latency = 400us;
    for (const PackUsage& usage : catalog_) {
      peer_.packs[usage.pack] = *scheduler_.wait_for_future(fill_store_.get_object({get_pack_key(usage.pack)}))->body;
    }
  }

  // Returns when every read has finished.
  void run_clients(std::initializer_list<Client*> clients, Duration duration = 1s) {
    const Executor::Scope scope(executor_);
    TaskGroup tasks;
    for (Client* client : clients) tasks.spawn(send_reads(*client, duration, tasks));
    ASSERT_TRUE(scheduler_.run_until([&] { return tasks.get_task_count() == 0; }));
  }

  VirtualExecutor& executor_ = scheduler_.create_executor();
  FakeDiskSource peer_;

 private:
  Task<> send_reads(Client& client, Duration duration, TaskGroup& tasks) {
    for (const TimePoint end_time = get_current_time() + duration; get_current_time() < end_time;) {
      tasks.spawn(read_page(client));
      co_await sleep_for(Duration(1s) / client.reads_per_second);
    }
  }

  Task<> read_page(Client& client) {
    const TimePoint start_time = get_current_time();
    PageRead read{pages_[1 + read_count_++ % kPackCount][0]};
    const FetchOptions options{client.request, PageCache::Admission::kNone};
    const Status status = co_await fetcher_->read_pages({&read, 1}, options);
    EXPECT_TRUE(status || status.error().code == ErrorCode::kOverloaded);
    (status ? client.served : client.refused).values.push_back(get_current_time() - start_time);
  }

  Reclaimer reclaimer_;
  PageCache memory_{kKiB, reclaimer_};
  std::optional<PageFetcher> fetcher_;
  size_t read_count_ = 0;
};

RequestContext make_sheddable_request(TenantId tenant, Priority priority = Priority::kRead) {
  return {.priority = priority, .tenant = tenant, .is_sheddable = true};
}

TEST_F(DiskQueueTest, OverloadRefusesOnlyTheTenantThatCausesIt) {
  disk_.get_behavior() = kTenThousandIops;
  Client heavy{28'000, make_sheddable_request(10)};
  Client light{2000, make_sheddable_request(11)};
  run_clients({&heavy, &light}, 3s);
  EXPECT_GE(heavy.served.values.size() + light.served.values.size(), 3 * 9900);
  EXPECT_LE(heavy.refused.get_percentile(100), 3ms);
  EXPECT_TRUE(light.refused.values.empty());
  EXPECT_LE(light.served.get_percentile(99), 5ms);
  EXPECT_EQ(get_store_read_count(), 0);
}

TEST_F(DiskQueueTest, OwnClientsPrecedeThoseOfPeersWithoutStarvingThem) {
  disk_.get_behavior() = kTenThousandIops;
  Client own{6000, make_sheddable_request(10)};
  Client remote{30'000, make_sheddable_request(10, Priority::kPeerRead)};
  run_clients({&own, &remote});
  EXPECT_TRUE(own.refused.values.empty());
  EXPECT_GE(remote.served.values.size(), 3900);
}

TEST_F(DiskQueueTest, DeviceWithHighLatencyKeepsItsDepth) {
  disk_.get_behavior() = {.read_latency = 5ms, .queue_depth = 50};
  Client client{30'000, make_sheddable_request(10)};
  run_clients({&client});
  EXPECT_GE(client.served.values.size(), 9500);
}

TEST_F(DiskQueueTest, PeriodOfHighLatencyCausesNoBacklog) {
  Client client{10'000};
  run_clients({&client}, 100ms);
  disk_.get_behavior().read_latency = 10ms;
  executor_.start_timer(executor_.get_time() + 20ms, [this] { disk_.get_behavior().read_latency = 3ms; });
  client.reads_per_second = 20'000;
  run_clients({&client});
  EXPECT_LE(client.served.get_percentile(100), 30ms);
}

TEST_F(DiskQueueTest, BackfillsOfPeersEnterTheDeviceOneAtATimeWhileClientsRead) {
  struct BackfillRead final : RangeRead {
    std::optional<PageReference> finish_read(RangeOutcome result, std::string_view, TimePoint) override {
      outcome = result;
      return std::nullopt;
    }
    std::optional<RangeOutcome> outcome;
  };
  const RequestContext request;
  std::array<BackfillRead, 20> reads;
  const auto start_reads = [&] {
    const Executor::Scope scope(executor_);
    for (PackId pack = 1; BackfillRead & read : reads) {
      RangeReaders readers;
      get_cache().get_source().add_readers(pack, request.priority, readers);
      read.pack = pack++;
      read.range = {0, 4 * kKiB};
      read.is_backfill = true;
      read.request = &request;
      read.start_time = executor_.get_time();
      read.outcome.reset();
      readers.front()->start_read(read);
    }
  };
  const auto count_outcomes = [&](RangeOutcome outcome) {
    return std::ranges::count(reads, std::optional(outcome), &BackfillRead::outcome);
  };
  disk_.get_behavior().read_latency = 2ms;
  start_reads();
  scheduler_.run_for(21ms);
  EXPECT_EQ(count_outcomes(RangeOutcome::kStoredBytes), reads.size());

  Client client{1000};
  run_clients({&client}, 10ms);
  start_reads();
  scheduler_.run_for(21ms);
  EXPECT_EQ(count_outcomes(RangeOutcome::kStoredBytes), 10);
  disk_.hang();
  scheduler_.run_for(1s);
  EXPECT_EQ(count_outcomes(RangeOutcome::kFailed), 10);
}

TEST_F(DiskQueueTest, HealthyDiskNeedsNoPeer) {
  add_peer();
  Client client{40'000};
  run_clients({&client}, 100ms);
  EXPECT_EQ(peer_.call_count, 0);
}

TEST_F(DiskQueueTest, PeerServesWhatADiskWithAQuarterOfTheRateCannot) {
  add_peer();
  disk_.get_behavior() = kTenThousandIops;
  Client client{40'000};
  run_clients({&client});
  EXPECT_LE(client.served.get_percentile(99), 5ms);
  EXPECT_EQ(get_store_read_count(), 0);
  EXPECT_FALSE(get_statistics().is_suspended);

  disk_.get_behavior() = {};
  run_clients({&client}, 100ms);
  const size_t peer_read_count = peer_.read_count;
  run_clients({&client}, 100ms);
  EXPECT_EQ(peer_.read_count, peer_read_count);
}

TEST_F(DiskQueueTest, PeerHidesADiskThatHangs) {
  add_peer();
  Client client{10'000};
  run_clients({&client}, 100ms);
  disk_.hang();
  run_clients({&client});
  EXPECT_TRUE(get_statistics().is_suspended);
  disk_.resume();
  run_clients({&client});
  EXPECT_LE(client.served.get_percentile(100), 2ms);
  EXPECT_EQ(get_store_read_count(), 0);
  EXPECT_LE(peer_.read_count, 15'000);
}

}  // namespace
}  // namespace fstore
