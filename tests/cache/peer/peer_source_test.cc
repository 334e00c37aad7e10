#include "cache/peer/peer_source.h"

#include <gtest/gtest.h>

#include "cache/fetch/page_fetcher.h"
#include "cache/peer/peer_server.h"
#include "simulation/network.h"
#include "support/fake_disk_source.h"
#include "support/memory_object_store.h"
#include "support/test_pages.h"

namespace fstore {
namespace {

using simulation::Network;

constexpr NodeId kPrimaryId = 999;
constexpr size_t kPackCount = 64;
constexpr Duration kDiskLatency = 200us;

struct Peer {
  Peer(Scheduler& scheduler, Network& network, MemoryBucket& bucket, MemberId id)
      : member{.id = id,
               .address = fmt::format("peer-{}", id),
               .capacity_bytes = kGiB,
               .is_connected = true,
               .is_filled = true},
        executor(scheduler.create_executor()),
        store(bucket),
        responder(store, id),
        server(&disk, memory, identity, [this] { return tasks.spawn(responder.answer_challenge({})); }) {
    disk.latency = kDiskLatency;
    identity.set_own_id(responder.get_node_id());
    network.start_listening(member.address, [this](std::unique_ptr<Channel> channel, ChannelKind kind) {
      executor.post(
          [this, kind, channel = std::move(channel)]() mutable { server.accept_peer(std::move(channel), kind); });
    });
  }

  Member member;
  VirtualExecutor& executor;
  MemoryObjectStore store;
  ChallengeResponder responder;
  TaskGroup tasks;
  FakeDiskSource disk;
  Reclaimer reclaimer;
  PageCache memory{kMiB, reclaimer};
  PeerIdentity identity;
  PeerServer server;
};

struct LoadResult {
  [[nodiscard]] Duration get_percentile(size_t percent) {
    std::ranges::sort(latencies);
    return latencies[(latencies.size() - 1) * percent / 100];
  }

  std::vector<Duration> latencies;
  size_t miss_count = 0;
};

class PeerSourceTest : public testing::Test {
 protected:
  PeerSourceTest() {
    identity_.set_own_id(1);
    identity_.add_verified_primary(kPrimaryId);
  }

  Peer& add_peer(MemoryBucket& bucket, NodeId primary_id) {
    Peer& peer = *peers_.emplace_back(std::make_unique<Peer>(scheduler_, network_, bucket, peers_.size() + 1));
    peer.identity.add_verified_primary(primary_id);
    peer.disk.bytes = page_->get_bytes();
    return peer;
  }

  void start_source(size_t peer_count, size_t copy_count, bool is_hedging_enabled = true) {
    while (peers_.size() < peer_count) add_peer(bucket_, kPrimaryId);
    std::vector<Member> members;
    members.reserve(peers_.size());
    for (const auto& peer : peers_) members.push_back(peer->member);
    placement_.set_placement(Placement(members, copy_count, 0));
    source_.emplace(PeerEnvironment{*transport_, store_, identity_}, placement_,
                    PeerSource::Executors{{&executor_}, {}, executor_});
    fetcher_.emplace(executor_, executor_, page_store_, memory_, std::vector<CacheSource*>{&*source_},
                     is_hedging_enabled);
    source_->start();
    scheduler_.run_for(10ms);
  }

  Task<> read_page(PackId pack, LoadResult& result) {
    const TimePoint start_time = get_current_time();
    PageRead read{make_reference(*page_, pack)};
    FetchOptions options{request_, PageCache::Admission::kNone};
    options.request.deadline = start_time + 5s;
    std::ignore = co_await fetcher_->read_pages({&read, 1}, options);
    result.latencies.push_back(get_current_time() - start_time);
    result.miss_count += read.page ? 0 : 1;
    EXPECT_TRUE(!read.page || read.page->get_bytes() == page_->get_bytes());
  }

  // Open loop.
  LoadResult run_load(size_t read_count, Duration interval = 50us) {
    LoadResult result;
    const Executor::Scope scope(executor_);
    TaskGroup tasks;
    for (size_t index = 0; index < read_count; ++index) {
      executor_.post([&, index] { tasks.spawn(read_page(index % kPackCount, result)); });
      if (interval > 0s) scheduler_.run_for(interval);
    }
    EXPECT_TRUE(scheduler_.run_until([&] { return result.latencies.size() == read_count; }));
    return result;
  }

  Result<SharedBytes> read_pack(const Peer& peer, ByteRange range) {
    return scheduler_.run_task(executor_, source_->read_pack_range(peer.member, 1, range, {}));
  }

  // The latency of every disk rises to 500 ms within a second.
  void schedule_growing_backlog() {
    for (Duration latency = 5ms; latency <= 500ms; latency += 5ms) {
      executor_.start_timer(executor_.get_time() + 2 * latency, [this, latency] {
        for (const auto& peer : peers_) peer->disk.latency = latency;
      });
    }
  }

  // Four peers with two copies, after the source has learned their latency.
  Duration measure_usual_p99(bool is_hedging_enabled = true) {
    start_source(4, 2, is_hedging_enabled);
    return run_load(2000).get_percentile(99);
  }

  Scheduler scheduler_;
  VirtualExecutor& executor_ = scheduler_.create_executor();
  Network network_{scheduler_, {.min_delay = 50us, .max_delay = 150us}, 1};
  MemoryBucket bucket_{network_.get_executor()};
  MemoryBucket copy_bucket_{network_.get_executor()};
  MemoryObjectStore store_{bucket_};
  RequestContext request_{Priority::kRead};
  PagePointer page_ = make_page(1);
  std::vector<std::unique_ptr<Peer>> peers_;
  std::unique_ptr<Transport> transport_ = network_.create_transport("reader");
  PeerIdentity identity_;
  PlacementHolder placement_;
  FakeDiskSource local_disk_;
  std::optional<PeerSource> source_;
  MemoryObjectStore page_store_{bucket_, 0s};  // It has no page.
  Reclaimer reclaimer_;
  PageCache memory_{kKiB, reclaimer_};
  std::optional<PageFetcher> fetcher_;
};

TEST_F(PeerSourceTest, SpreadsReadsOverAllCopiesWithoutTheStore) {
  start_source(4, 4);
  EXPECT_EQ(source_->get_statistics().connection_count, 4);
  EXPECT_EQ(run_load(4000).miss_count, 0);
  for (const auto& peer : peers_) EXPECT_NEAR(static_cast<double>(peer->disk.read_count), 1000, 250);
  EXPECT_LE(source_->get_statistics().hedge_count, 400);
  EXPECT_TRUE(bucket_.get_keys().empty());
}

TEST_F(PeerSourceTest, ConcurrentReadsOfAPageShareOneRequest) {
  measure_usual_p99();
  const uint64_t earlier_count = source_->get_statistics().request_count;
  EXPECT_EQ(run_load(50 * kPackCount, 0s).miss_count, 0);
  EXPECT_EQ(source_->get_statistics().request_count - earlier_count, kPackCount);
}

TEST_F(PeerSourceTest, EquallySlowCopiesGetNoHedges) {
  measure_usual_p99();
  for (const auto& peer : peers_) peer->disk.latency = 150ms;
  run_load(1000, 1ms);
  const uint64_t earlier_count = fetcher_->get_hedge_count();
  EXPECT_EQ(run_load(1000, 1ms).miss_count, 0);
  EXPECT_EQ(fetcher_->get_hedge_count(), earlier_count);
}

TEST_F(PeerSourceTest, ReadsOfABusyLocalDiskSendFewProbes) {
  start_source(4, 4);
  for (const auto& peer : peers_) peer->disk.latency = 3ms;
  local_disk_.bytes = page_->get_bytes();
  local_disk_.latency = 2ms;
  fetcher_.emplace(executor_, executor_, page_store_, memory_, std::vector<CacheSource*>{&local_disk_, &*source_},
                   true);
  run_load(100, 1ms);
  const uint64_t earlier_count = source_->get_statistics().request_count;
  run_load(2000, 1ms);
  EXPECT_LE(source_->get_statistics().request_count - earlier_count, 2100);
}

TEST_F(PeerSourceTest, AvoidsAPausedPeerAndReturnsToIt) {
  const Duration usual_p99 = measure_usual_p99();
  peers_[0]->executor.pause();
  LoadResult result = run_load(4000);
  EXPECT_EQ(result.miss_count, 0);
  EXPECT_LE(result.get_percentile(99), 2 * usual_p99);
  EXPECT_LE(result.get_percentile(100), 4 * usual_p99);
  peers_[0]->executor.resume();
  run_load(1000, 1ms);
  const size_t earlier_count = peers_[0]->disk.read_count;
  run_load(1000);
  EXPECT_GE(peers_[0]->disk.read_count - earlier_count, 100);
}

TEST_F(PeerSourceTest, WithoutHedgingAPauseDelaysReadsUntilTheTimeout) {
  measure_usual_p99(false);
  peers_[0]->executor.pause();
  LoadResult result = run_load(4000);
  EXPECT_EQ(result.miss_count, 0);
  EXPECT_GE(result.get_percentile(100), 100ms);
}

TEST_F(PeerSourceTest, AvoidsAPeerThatIsTenTimesSlower) {
  const Duration usual_p99 = measure_usual_p99();
  peers_[0]->disk.latency = 10 * usual_p99;
  const size_t earlier_count = peers_[0]->disk.read_count;
  LoadResult result = run_load(4000);
  EXPECT_EQ(result.miss_count, 0);
  EXPECT_LE(result.get_percentile(99), 2 * usual_p99);
  EXPECT_LE(peers_[0]->disk.read_count - earlier_count, 40);
}

TEST_F(PeerSourceTest, PeerWithASlowLinkDoesNotRaiseTheTail) {
  const Duration usual_p99 = measure_usual_p99();
  network_.limit_bandwidth("peer-1", 5'000'000, 0);
  LoadResult result = run_load(20'000);
  EXPECT_EQ(result.miss_count, 0);
  EXPECT_LE(result.get_percentile(99), usual_p99 * 3 / 2);
}

TEST_F(PeerSourceTest, RefusalIsRetriedWithinTheBudgetAndNeverReachesTheStore) {
  start_source(2, 2);
  for (const auto& peer : peers_) peer->disk.is_overloaded = true;
  request_ = {.priority = Priority::kRead, .tenant = 77, .weight = 2, .is_sheddable = true};
  LoadResult result = run_load(4000);
  EXPECT_EQ(result.miss_count, 4000);
  EXPECT_LT(result.get_percentile(100), 2ms);
  EXPECT_LE(source_->get_statistics().request_count, 4400);
  EXPECT_EQ(page_store_.get_traffic().request_count, 0);

  const RequestContext& received = peers_[0]->disk.last_request;
  EXPECT_EQ(std::tuple(received.priority, received.tenant, received.weight), std::tuple(Priority::kPeerRead, 77U, 2));
  EXPECT_NEAR(static_cast<double>(to_milliseconds(received.deadline - scheduler_.get_time())), 5000, 5);
}

TEST_F(PeerSourceTest, BacklogAtAllHoldersDoesNotSpillToTheStore) {
  start_source(2, 2);
  schedule_growing_backlog();
  EXPECT_EQ(run_load(1000, 1ms).miss_count, 0);
}

TEST_F(PeerSourceTest, StoreReplacesTheOnlyHolderWhileThatIsFarSlower) {
  start_source(1, 1);
  schedule_growing_backlog();
  EXPECT_GT(run_load(1000, 1ms).miss_count, 300);
}

TEST_F(PeerSourceTest, RetriesAtOnceWhenAPeerDies) {
  const Duration usual_p99 = measure_usual_p99();
  network_.get_executor().start_timer(scheduler_.get_time() + 20ms, [this] {
    network_.stop_listening("peer-1");
    network_.reset_connections("peer-1");
  });
  LoadResult result = run_load(4000);
  EXPECT_EQ(result.miss_count, 0);
  EXPECT_LE(result.get_percentile(100), 3 * usual_p99);
  EXPECT_EQ(source_->get_statistics().connection_count, 3);
  EXPECT_TRUE(has_error_code(read_pack(*peers_[0], {0, 1}), ErrorCode::kUnavailable));
}

TEST_F(PeerSourceTest, LeavesPagesToTheStoreWhileTheOnlyPeerIsSilent) {
  start_source(1, 1);
  network_.silence_connections("peer-1");
  LoadResult result = run_load(1);
  EXPECT_EQ(result.miss_count, 1);
  EXPECT_EQ(result.latencies[0], 200ms);
  scheduler_.run_for(1ms);
  EXPECT_EQ(run_load(1).latencies[0], 0ms);
  scheduler_.run_for(7s);
  EXPECT_EQ(run_load(1).miss_count, 0);
}

TEST_F(PeerSourceTest, AsksTheNextOwnerForAnAbsentOrCorruptPage) {
  start_source(3, 3);
  peers_[0]->disk.bytes.clear();
  peers_[1]->disk.bytes[100] ^= 1;
  EXPECT_EQ(run_load(300).miss_count, 0);
  EXPECT_GT(source_->get_statistics().absent_count, 0);
  EXPECT_GT(source_->get_statistics().error_count, 0);
  ASSERT_FALSE(peers_[1]->disk.damaged_pages.empty());
  EXPECT_EQ(peers_[1]->disk.damaged_pages[0].key, page_->get_key());
  EXPECT_TRUE(peers_[2]->disk.damaged_pages.empty());
}

TEST_F(PeerSourceTest, PeerVerifiesALargePageThatIsReportedAsCorrupt) {
  page_ = make_page(2, kMiB);
  start_source(1, 1);
  peers_[0]->disk.bytes[100] ^= 1;
  EXPECT_EQ(run_load(1).miss_count, 1);
  scheduler_.run_for(10ms);
  EXPECT_EQ(peers_[0]->disk.damaged_pages.size(), 1);
}

TEST_F(PeerSourceTest, NeverDeliversAPageThatTheNetworkCorrupted) {
  start_source(2, 2);
  network_.set_peer_corruption_probability(0.05);
  EXPECT_LT(run_load(4000, 1ms).miss_count, 4000);
  EXPECT_GT(source_->get_statistics().error_count, 0);
  network_.set_peer_corruption_probability(0);
  scheduler_.run_for(10s);
  run_load(200, 10ms);
  EXPECT_EQ(run_load(100).miss_count, 0);
}

TEST_F(PeerSourceTest, ABurstWaitsForAFastDisk) {
  start_source(1, 1);
  EXPECT_EQ(run_load(5000, 0s).miss_count, 0);
  EXPECT_LE(peers_[0]->disk.max_pending_count * page_->get_bytes().size(), 4 * kMiB);
}

TEST_F(PeerSourceTest, PeerAnswersFromItsMemory) {
  start_source(1, 1);
  peers_[0]->memory.insert_page(page_, PageCache::Admission::kProtected);
  EXPECT_EQ(run_load(100).miss_count, 0);
  EXPECT_EQ(peers_[0]->disk.read_count, 0);
}

TEST_F(PeerSourceTest, ReadsPacksAndLargePagesInChunks) {
  page_ = make_page(2, 3 * kMiB + 5);
  start_source(2, 2);
  peers_[1]->disk.bytes.clear();
  EXPECT_EQ(*read_pack(*peers_[0], {7, 3 * kMiB}).value(), page_->get_bytes().substr(7, 3 * kMiB));
  EXPECT_EQ(*read_pack(*peers_[0], {0, 0}).value(), "");
  EXPECT_TRUE(has_error_code(read_pack(*peers_[1], {0, 0}), ErrorCode::kNotFound));
  EXPECT_TRUE(has_error_code(read_pack(*peers_[1], {0, kMiB}), ErrorCode::kNotFound));
  EXPECT_EQ(run_load(4, 10ms).miss_count, 0);
}

TEST_F(PeerSourceTest, ConcurrentFillsWaitInsteadOfBeingRefused) {
  page_ = make_page(2, 2 * kMiB);
  start_source(1, 1);
  const Executor::Scope scope(executor_);
  TaskGroup tasks;
  std::vector<Future<Result<SharedBytes>>> fills(16, make_ready_future(Result<SharedBytes>()));
  for (auto& fill : fills) fill = tasks.spawn(source_->read_pack_range(peers_[0]->member, 1, {0, 2 * kMiB}, {}));
  for (auto& fill : fills) EXPECT_TRUE(scheduler_.wait_for_future(fill));
  EXPECT_LE(peers_[0]->disk.max_pending_count, 16);
}

TEST_F(PeerSourceTest, OneNodesFillsDoNotStarveAnother) {
  page_ = make_page(2, kMiB);
  start_source(1, 1);
  peers_[0]->disk.latency = 50ms;
  const Executor::Scope scope(executor_);
  PeerSource other({*transport_, store_, identity_}, placement_, {{}, {}, executor_});
  TaskGroup tasks;
  for (int count = 0; count < 100; ++count) tasks.spawn(other.read_pack_range(peers_[0]->member, 1, {0, kMiB}, {}));
  scheduler_.run_for(10ms);
  const TimePoint start_time = scheduler_.get_time();
  EXPECT_TRUE(read_pack(*peers_[0], {0, kMiB}));
  EXPECT_LE(scheduler_.get_time() - start_time, 150ms);
}

TEST_F(PeerSourceTest, DoesNotAskItselfAtTheAddressOfAnEarlierMember) {
  identity_.set_own_id(add_peer(bucket_, kPrimaryId).responder.get_node_id());
  start_source(1, 1);
  EXPECT_EQ(source_->get_statistics().connection_count, 0);
}

TEST_F(PeerSourceTest, ChallengesAPeerThatHasVerifiedNoCommonPrimary) {
  add_peer(bucket_, kPrimaryId + 2);
  start_source(1, 1);
  EXPECT_EQ(run_load(1).miss_count, 1);
  scheduler_.run_for(3s);
  EXPECT_EQ(run_load(1).miss_count, 0);
}

TEST_F(PeerSourceTest, ExchangesNoPageWithANodeOfACopy) {
  const Peer& peer = add_peer(copy_bucket_, kPrimaryId + 2);
  start_source(1, 1);
  EXPECT_EQ(run_load(100, 100ms).miss_count, 100);
  EXPECT_FALSE(read_pack(peer, {0, 1}));
  EXPECT_EQ(source_->get_statistics().request_count, 0);
  EXPECT_EQ(copy_bucket_.get_keys().size(), 1) << "one challenge suffices";

  // The server enforces it by itself.
  const std::unique_ptr<Channel> channel =
      scheduler_.run_task(executor_, transport_->connect("peer-1", ChannelKind::kClientReads, kNoDeadline)).value();
  channel->send_message(encode_peer_message(PeerHello{{kPrimaryId}}));
  std::string requests(1, static_cast<char>(PeerMessageType::kRequests));
  append_fixed(requests, PeerRequest{.length = 1});
  channel->send_message(share_bytes(requests));
  EXPECT_EQ(decode_peer_message<PeerHelloReply>(*scheduler_.run_task(executor_, channel->receive_message(1s)).value())
                ->common_id,
            0);
  EXPECT_FALSE(scheduler_.run_task(executor_, channel->receive_message(1s)));
  EXPECT_EQ(peer.disk.read_count, 0);
}

}  // namespace
}  // namespace fstore
