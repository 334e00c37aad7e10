#include <ranges>
#include <set>

#include "router/session/router_fixture.h"

namespace fstore::router {
namespace {

constexpr size_t kFollowerCount = 8;
constexpr size_t kTableCount = 400;
constexpr Duration kReadInterval = 50us;
constexpr Duration kUsualLatency = 200us;

using CountsByNode = std::map<const FakeNode*, size_t>;

size_t get_max_count(const CountsByNode& counts) { return std::ranges::max(std::views::values(counts)); }

// Open-loop reads of eight followers, whose latencies the test sets.
class RouterBalancingTest : public RouterTest {
 protected:
  struct Outcome {
    std::vector<Duration> latencies;  // Sorted.
    size_t failure_count = 0;
    size_t attempt_count = 0;
    CountsByNode attempt_counts;
    std::map<std::string, CountsByNode> attempt_counts_by_table;

    [[nodiscard]] Duration get_p99() const { return latencies[latencies.size() * 99 / 100]; }
    [[nodiscard]] double get_max_load_ratio() const {
      return static_cast<double>(get_max_count(attempt_counts) * kFollowerCount) / static_cast<double>(attempt_count);
    }
    [[nodiscard]] double get_added_share() const {
      return static_cast<double>(attempt_count) / static_cast<double>(latencies.size()) - 1;
    }
  };

  RouterBalancingTest() {
    while (nodes_.size() <= kFollowerCount) add_follower();
    on_request_ = [this](const Forwarded& read) {
      ++outcome_.attempt_count;
      ++outcome_.attempt_counts[read.node];
      ++outcome_.attempt_counts_by_table[read.text.substr(0, read.text.find(" k"))][read.node];
      TimePoint& time = reply_times_[read.connection];
      time = std::max(time, executor_.get_time() + get_latency_(*read.node));
      if (read.text.find(" LATEST") != std::string::npos) time = std::max(time, executor_.get_time() + proof_delay_);
      executor_.start_timer(time, [this, read] {
        if (!read.node->is_paused) read.connection->peer->send_bytes(get_reply_(*read.node));
      });
    };
  }

  void start_clients() {
    start_router();
    run_for(10s);  // The slow start ends.
    clients_.resize(client_count_);
    for (Client& client : clients_) {
      client.peer = connect_client();
      client.peer->on_input = [this, &client] { record_replies(client); };
    }
    run_reads(500ms);
  }

  void restart_victim() {
    kill_node(victim_);
    victim_.report.node_id += 100;
    victim_.is_listening = true;
    set_primary(0, 1);
  }

  void send_read(size_t client_index) {
    Client& client = clients_[client_index % clients_.size()];
    client.send_times.push_back(executor_.get_time());
    const bool is_latest = latest_percent_ > 0 && random_() % 100 < latest_percent_;
    client.peer->send_bytes(fmt::format("ROW.GET {} k {}\n", draw_table_(), is_latest ? "LATEST" : read_option_));
  }

  // Each node serves its reads in order. The followers together serve `ratio` times the clients' rate.
  void set_total_capacity(double ratio, bool is_limited_by_cpu = true) {
    const auto service_time = duration_cast<Duration>(kFollowerCount * read_interval_ / ratio);
    get_latency_ = [this, service_time, is_limited_by_cpu](FakeNode& node) {
      TimePoint& time = idle_times_[&node];
      if (time < executor_.get_time()) busy_start_times_[&node] = executor_.get_time();
      set_saturated(node, is_limited_by_cpu && executor_.get_time() - busy_start_times_[&node] >= 5ms);
      time = std::max(time, executor_.get_time()) + service_time;
      return time - executor_.get_time();
    };
  }

  // The outcome excludes `warmup`.
  Outcome run_reads(Duration duration, const std::function<void()>& inject_fault = [] {}, Duration warmup = 0s) {
    const auto read_count = static_cast<size_t>(duration / read_interval_);
    for (size_t index = 0; index < read_count; ++index) {
      send_read(index);
      run_for(read_interval_);
      if (index > 0 && std::cmp_equal(index, warmup / read_interval_)) outcome_ = {};
      if (index == 100) inject_fault();
    }
    EXPECT_TRUE(scheduler_.run_until(
        [&] { return std::ranges::all_of(clients_, [](const Client& client) { return client.send_times.empty(); }); }));
    std::ranges::sort(outcome_.latencies);
    return std::exchange(outcome_, {});
  }

  Duration read_interval_ = kReadInterval;
  size_t client_count_ = 200;
  std::string read_option_ = "AFTER 0";
  size_t latest_percent_ = 0;
  Duration proof_delay_{};
  std::mt19937_64 random_{1};
  FakeNode& victim_ = nodes_[1];
  std::function<std::string()> draw_table_ = [this] { return fmt::format("t{}", random_() % kTableCount); };
  std::function<Duration(FakeNode&)> get_latency_ = [](const FakeNode&) { return kUsualLatency; };
  // The position advances as often as a primary commits.
  std::function<std::string(const FakeNode&)> get_reply_ = [this](const FakeNode&) {
    return make_row_reply(static_cast<Position>(executor_.get_time().time_since_epoch() / 12ms));
  };

 private:
  struct Client {
    std::shared_ptr<Peer> peer;
    std::deque<TimePoint> send_times;
  };

  void record_replies(Client& client) {
    for (const char type : std::exchange(client.peer->input, {})) {
      if (type != '*' && type != '-') continue;
      if (type == '-') ++outcome_.failure_count;
      outcome_.latencies.push_back(executor_.get_time() - client.send_times.front());
      client.send_times.pop_front();
    }
  }

  std::vector<Client> clients_;
  std::map<const FakeNode::Connection*, TimePoint> reply_times_;
  std::map<const FakeNode*, TimePoint> idle_times_;
  std::map<const FakeNode*, TimePoint> busy_start_times_;
  Outcome outcome_;
};

TEST_F(RouterBalancingTest, EachTableIsReadOnTwoFollowers) {
  start_clients();
  Outcome outcome = run_reads(6s);
  EXPECT_EQ(outcome.get_added_share(), 0);
  for (const auto& [table, counts] : outcome.attempt_counts_by_table) EXPECT_EQ(counts.size(), 2) << table;
  EXPECT_EQ(outcome.attempt_counts.size(), kFollowerCount);
  for (const auto& [node, count] : outcome.attempt_counts) EXPECT_NEAR(count, 15000, 3000);

  // The other follower of each pair takes over.
  kill_node(victim_);
  for (const auto& [table, counts] : run_reads(200ms).attempt_counts_by_table) {
    for (const auto& [node, count] : counts) EXPECT_TRUE(outcome.attempt_counts_by_table[table].contains(node));
  }
}

TEST_F(RouterBalancingTest, OneFollowerGetsMostReadsOfAllTablesOfATenant) {
  draw_table_ = [this] { return fmt::format("shop{}:t{}", random_() % kTableCount, random_() % 8); };
  start_clients();
  const Outcome outcome = run_reads(1s);
  std::map<std::string, CountsByNode> counts_by_tenant;
  for (const auto& [table, counts] : outcome.attempt_counts_by_table) {
    for (const auto& [node, count] : counts) counts_by_tenant[table.substr(0, table.find(':'))][node] += count;
  }
  size_t first_node_count = 0;
  for (const auto& [tenant, counts] : counts_by_tenant) {
    EXPECT_LE(counts.size(), 2) << tenant;
    first_node_count += get_max_count(counts);
  }
  EXPECT_GT(first_node_count, outcome.attempt_count * 9 / 10);
}

TEST_F(RouterBalancingTest, HotTenantsLoadTheFollowersEvenly) {
  // A log-uniform rank has about the Zipf distribution, in which the first of 2,000 tenants has more than a tenth.
  std::uniform_real_distribution<double> draw_exponent(std::log(0.5), std::log(2000.5));
  draw_table_ = [&] { return fmt::format("shop{:.0f}:t{}", std::exp(draw_exponent(random_)), random_() % 8); };
  start_clients();
  EXPECT_LT(run_reads(1s).get_max_load_ratio(), 1.1);

  draw_table_ = [this] { return fmt::format("only:t{}", random_() % 64); };
  run_reads(500ms);
  EXPECT_LT(run_reads(1s).get_max_load_ratio(), 1.1);
}

TEST_F(RouterBalancingTest, BurstFindsOpenConnectionsEvenToARestartedFollower) {
  start_clients();
  restart_victim();
  victim_.report.is_ready = false;
  EXPECT_FALSE(run_reads(400ms).attempt_counts.contains(&victim_));
  victim_.report.is_ready = true;
  const uint64_t opened_count = get_context().counters.opened_upstreams.get_value();
  run_reads(4s);
  Outcome outcome = run_reads(10ms, [&] {
    for (size_t index = 0; index < 80; ++index) send_read(index);
  });
  EXPECT_GT(outcome.attempt_counts[&victim_], 20);
  EXPECT_EQ(get_context().counters.opened_upstreams.get_value(), opened_count);
}

TEST_F(RouterBalancingTest, RestartedFollowerGetsItsShareGradually) {
  start_clients();
  const size_t usual_count = run_reads(1s).attempt_counts[&victim_];
  restart_victim();
  EXPECT_LT(run_reads(1s).attempt_counts[&victim_], usual_count / 5);
  EXPECT_LT(run_reads(1s).attempt_counts[&victim_], usual_count / 2);
  run_reads(2s);
  EXPECT_GT(run_reads(1s).attempt_counts[&victim_], usual_count * 9 / 10);
}

TEST_F(RouterBalancingTest, DistantFollowerGetsItsWeightWithoutReads) {
  victim_.report_delay = 5ms;
  start_router();
  run_for(10s);
  for (const auto& node : get_context().directory.get_backends()) EXPECT_EQ(node->weight, 1);
}

TEST_F(RouterBalancingTest, StallOfAllNodesDoesNotEndHedging) {
  start_clients();
  get_latency_ = [](const FakeNode&) { return 20ms; };
  run_reads(150ms);
  EXPECT_LT(get_context().balancer.get_hedge_delay(LatencyClass::kGet), 2ms);
  // Reads that stay this slow are no longer late.
  run_reads(2s);
  EXPECT_EQ(run_reads(200ms).get_added_share(), 0);
}

TEST_F(RouterBalancingTest, HotTableUsesTheCapacityOfAllFollowers) {
  start_clients();
  draw_table_ = [] { return "t0"; };
  set_total_capacity(1 / 0.85);
  run_reads(500ms);
  const Outcome outcome = run_reads(1s);
  EXPECT_EQ(outcome.failure_count, 0);
  EXPECT_LT(outcome.get_p99(), 10ms);
}

TEST_F(RouterBalancingTest, ExcessLoadGoesToThePrimaryAndIsThenRefusedAtOnce) {
  read_interval_ = 10us;
  client_count_ = 100;
  start_clients();
  set_total_capacity(0.5);
  Outcome outcome = run_reads(4s, [] {}, 2s);
  const size_t served_count = outcome.latencies.size() - outcome.failure_count;
  EXPECT_GT(served_count, outcome.latencies.size() / 2 * 9 / 10);
  EXPECT_GT(outcome.attempt_counts[&nodes_[0]], served_count / 12);
  EXPECT_LT(outcome.attempt_count, served_count * 21 / 20);
  EXPECT_LT(outcome.get_p99(), 5ms);
  EXPECT_LT(outcome.latencies.back(), 50ms);
  set_total_capacity(2);
  EXPECT_EQ(run_reads(1s, [] {}, 500ms).failure_count, 0);
}

TEST_F(RouterBalancingTest, BacklogBehindPeersOrTheStoreIsRefused) {
  read_interval_ = 100us;
  client_count_ = 50;
  start_clients();
  set_total_capacity(0.25, false);
  const Outcome outcome = run_reads(30s, [] {}, 12s);
  EXPECT_GT(outcome.latencies.size() - outcome.failure_count, outcome.latencies.size() / 4 * 9 / 10);
  EXPECT_LT(outcome.latencies.back(), 2500ms);
  set_total_capacity(2, false);
  EXPECT_EQ(run_reads(12s, [] {}, 10s).failure_count, 0);
}

TEST_F(RouterBalancingTest, BacklogBehindPeersOrTheStoreIsRefusedAlthoughAllReadsNeedProofs) {
  read_interval_ = 100us;
  client_count_ = 50;
  latest_percent_ = 100;
  for (FakeNode& node : nodes_) node.report.staleness = 150ms;
  start_clients();
  set_total_capacity(0.25, false);
  EXPECT_LT(run_reads(16s, [] {}, 12s).latencies.back(), 2500ms);
}

TEST_F(RouterBalancingTest, ReadsThatWaitBehindProofsAreNoOverload) {
  read_interval_ = 1ms;
  client_count_ = 50;
  latest_percent_ = 5;
  start_clients();
  proof_delay_ = 1500ms;
  for (FakeNode& node : nodes_) node.report.staleness = proof_delay_;
  EXPECT_EQ(run_reads(6s).failure_count, 0);
}

TEST_F(RouterBalancingTest, UnreadyFollowersSpareTheUnreadyPrimaryAndAreHedged) {
  for (FakeNode& node : nodes_) node.report.is_ready = false;
  for (FakeNode& node : nodes_) node.report.warm_percent = 10;
  start_clients();
  get_latency_ = [&](const FakeNode& node) { return &node == &victim_ ? 500ms : kUsualLatency; };
  const Outcome outcome = run_reads(100ms);
  EXPECT_FALSE(outcome.attempt_counts.contains(&nodes_[0]));
  EXPECT_LT(outcome.latencies.back(), 5ms);
}

TEST_F(RouterBalancingTest, FirstReadyFollowersOfAFleetDoNotGetAllReads) {
  for (size_t index = 3; index < nodes_.size(); ++index) {
    nodes_[index].report.is_ready = false;
    nodes_[index].report.warm_percent = 91;
  }
  start_clients();
  EXPECT_LT(run_reads(500ms).get_max_load_ratio(), 1.3);
}

TEST_F(RouterBalancingTest, FollowerThatAnswersReadsButNoProbeStaysInUse) {
  start_clients();
  victim_.report_delay = 1h;
  run_reads(3200ms);
  EXPECT_GT(run_reads(200ms).attempt_counts[&victim_], 200);
}

TEST(OverloadControlTest, LongBacklogThatGrowsSlowlyIsAnOverload) {
  OverloadControl control;
  OverloadControl::Client client;
  for (size_t step = 1; step < 8; ++step) client.detector.record_arrival(kKiB << step, TimePoint(step * 20ms));
  for (int period = 0; period < 10; ++period) {
    if (period < 5) {
      EXPECT_TRUE(control.try_admit_read(client, 1, Backend(), 1s));
    }
    control.record_reply(client, 3s + period * 10ms, 3s);
    control.finish_period(true, {});
  }
  EXPECT_FALSE(control.try_admit_read(client, 1, Backend(), 1s));
}

TEST_F(RouterBalancingTest, LatencyOfTheStoreIsNoOverload) {
  start_clients();
  get_latency_ = [&](const FakeNode&) { return 20ms + random_() % 200 * 1ms; };
  EXPECT_EQ(run_reads(3s).failure_count, 0);
}

TEST_F(RouterBalancingTest, JitterOfTheNetworkIsNoOverload) {
  read_interval_ = 10us;
  client_count_ = 500;
  start_clients();
  set_total_capacity(2);
  // Between 1 and 30 ms for all nodes at once, and rising for the first second.
  get_latency_ = [this, get_queue_delay = get_latency_, start_time = executor_.get_time()](FakeNode& node) {
    const Duration elapsed_time = executor_.get_time() - start_time;
    const Duration jitter = elapsed_time < 1s ? elapsed_time / 35 : 30ms / (1 + elapsed_time / 40ms * 7919 % 29);
    return get_queue_delay(node) + 1ms + jitter;
  };
  Outcome outcome = run_reads(3s);
  EXPECT_EQ(outcome.failure_count, 0);
  EXPECT_LT(outcome.get_p99(), 70ms);
  EXPECT_LT(outcome.attempt_counts[&nodes_[0]], outcome.attempt_count / 100);
}

TEST_F(RouterBalancingTest, FrequentCommitsRepeatFewPipelinedReads) {
  client_count_ = 2;
  start_clients();
  get_latency_ = [&](const FakeNode&) { return 100us + random_() % 300 * 1us; };
  get_reply_ = [&](const FakeNode&) { return make_row_reply(executor_.get_time().time_since_epoch() / 200us); };
  const Outcome outcome = run_reads(3s);
  EXPECT_EQ(outcome.failure_count, 0);
  EXPECT_LT(outcome.get_added_share(), 0.02);
}

TEST_F(RouterBalancingTest, PrefersItsZoneAndAvoidsUnreadyAndLaggingNodes) {
  options_.routing.zone = "east";
  for (const size_t index : {1, 2, 3}) nodes_[index].report.zone = "east";
  nodes_[2].report.is_ready = false;
  nodes_[3].report.staleness = 2s;
  start_clients();
  EXPECT_THAT(run_reads(100ms).attempt_counts, testing::ElementsAre(testing::Key(&victim_)));
  kill_node(victim_);
  const Outcome outcome = run_reads(100ms);
  EXPECT_EQ(outcome.attempt_counts.size(), 5);
  for (const size_t index : {0, 2, 3}) EXPECT_FALSE(outcome.attempt_counts.contains(&nodes_[index]));
}

TEST_F(RouterBalancingTest, KilledFollowerFailsNoRead) {
  start_clients();
  const Outcome outcome = run_reads(200ms, [&] { kill_node(victim_); });
  EXPECT_EQ(outcome.failure_count, 0);
  EXPECT_LE(outcome.latencies.back(), 2 * kUsualLatency);
}

TEST_F(RouterBalancingTest, EjectionAloneHidesAPausedFollowerWhichProbesReadmit) {
  options_.routing.is_hedging_enabled = false;
  start_clients();
  const Outcome outcome = run_reads(500ms, [&] { victim_.is_paused = true; });
  EXPECT_EQ(outcome.failure_count, 0);
  EXPECT_LT(outcome.latencies.back(), 4ms);
  resume_node(victim_);
  EXPECT_GT(run_reads(500ms).attempt_counts[&victim_], 1000);
}

TEST_F(RouterBalancingTest, EjectionsAreCapped) {
  start_clients();
  size_t ejection_count = 0;
  run_reads(50ms, [&] {
    for (FakeNode& node : nodes_) node.is_paused = &node != &nodes_.back();
    executor_.start_timer(executor_.get_time() + 100ms,
                          [&] { ejection_count = get_context().counters.ejections.get_value(); });
  });
  EXPECT_EQ(ejection_count, 3);
}

TEST_F(RouterBalancingTest, SlowFollowerIsHedgedAndThenAvoided) {
  start_clients();
  get_latency_ = [&](const FakeNode& node) { return &node == &victim_ ? 500ms : kUsualLatency; };
  Outcome outcome = run_reads(1s);
  EXPECT_LT(outcome.latencies.back(), 2ms);
  EXPECT_LT(outcome.attempt_counts[&victim_], 100);
  EXPECT_EQ(get_context().counters.ejections.get_value(), 0);
}

TEST_F(RouterBalancingTest, FollowerWithSlowProofsIsAvoided) {
  read_option_ = "LATEST";
  start_clients();
  get_latency_ = [&](const FakeNode& node) { return &node == &victim_ ? 200ms : kUsualLatency; };
  Outcome outcome = run_reads(2s, [] {}, 1s);
  EXPECT_LT(outcome.attempt_counts[&victim_], 100);
}

TEST_F(RouterBalancingTest, SlowProofsOfAllFollowersLowerNoWeight) {
  read_option_ = "LATEST";
  start_clients();
  get_latency_ = [](const FakeNode&) { return 200ms; };
  run_reads(100ms);
  for (const auto& node : get_context().directory.get_backends()) EXPECT_GT(node->weight, 0.5);
}

TEST_F(RouterBalancingTest, FewSteadyPipelinesOnOneFollowerDoNotThrottleEachOther) {
  client_count_ = 2;
  read_interval_ = 500us;
  read_option_ = "LATEST";
  draw_table_ = [] { return "t"; };
  get_latency_ = [](const FakeNode&) { return 45ms; };
  start_clients();
  const Outcome outcome = run_reads(10s);
  EXPECT_EQ(outcome.failure_count, 0);
  EXPECT_LT(outcome.get_p99(), 150ms);
}

TEST_F(RouterBalancingTest, RefusalsOfOneFollowerFailNoRead) {
  start_clients();
  const auto get_row_reply = get_reply_;
  get_reply_ = [&](const FakeNode& node) {
    return &node == &victim_ ? "-UNAVAILABLE overloaded\r\n" : get_row_reply(node);
  };
  EXPECT_EQ(run_reads(1s).failure_count, 0);
}

TEST_F(RouterBalancingTest, OverloadIsNotMultiplied) {
  start_clients();
  const auto get_row_reply = get_reply_;
  get_reply_ = [&](const FakeNode& node) {
    return random_() % 3 == 0 ? get_row_reply(node) : "-UNAVAILABLE overloaded\r\n";
  };
  get_latency_ = [&](const FakeNode&) { return 5ms + random_() % 40 * 1ms; };
  EXPECT_LT(run_reads(1s).get_added_share(), 0.1);
  get_reply_ = get_row_reply;
  get_latency_ = [](const FakeNode&) { return kUsualLatency; };
  const Outcome outcome = run_reads(200ms);
  EXPECT_EQ(outcome.failure_count, 0);
  EXPECT_EQ(outcome.get_p99(), kUsualLatency);
}

TEST_F(RouterBalancingTest, BacklogIsNotMultiplied) {
  start_clients();
  set_total_capacity(1.0 / 3);
  EXPECT_LT(run_reads(2s).get_added_share(), 0.1);
}

TEST_F(RouterBalancingTest, RefusalsAreNotMovedToNodesWithABacklog) {
  start_clients();
  get_latency_ = [](const FakeNode&) { return 1s; };
  // Half of the followers start to refuse their backlog before the others do.
  const TimePoint refusal_time = executor_.get_time() + 1500ms;
  get_reply_ = [&](const FakeNode& node) {
    const bool is_refusing = node.report.node_id % 2 == 0 && executor_.get_time() > refusal_time;
    return is_refusing ? "-UNAVAILABLE overloaded\r\n" : make_row_reply(1'000'000);
  };
  EXPECT_LT(run_reads(2s).get_added_share(), 0.1);
}

TEST_F(RouterTest, CacheOnlyFollowerIsNotContacted) {
  options_.routing.seed_addresses = {nodes_[0].address};
  nodes_[0].cache_only_ids = {nodes_[2].report.node_id};
  start_router();
  EXPECT_THAT(list_links(nodes_[1]), testing::SizeIs(UpstreamPool::kMinLinkCount));
  EXPECT_THAT(nodes_[2].connections, testing::IsEmpty());
}

TEST_F(RouterTest, WaitForAFuturePositionIsNeitherLatencyNorSilence) {
  start_router();
  send_commands("ROW.GET t k AFTER 99 WAIT 60000");
  run_for(30s);
  send_reply(take_request(), make_row_reply(99));
  EXPECT_EQ(take_replies(), make_row_reply(99));
  EXPECT_EQ(get_context().counters.ejections.get_value(), 0);
  for (const auto& node : get_context().directory.get_backends()) {
    EXPECT_EQ(node->weight, 1);
    EXPECT_EQ(node->latencies, kInitialLatencies);
  }
}

TEST(ReplyScannerTest, FindsTheEndOfAReplyHoweverItIsSplit) {
  for (const std::string reply : {"+OK\r\n", "-ERR $5 *3\r\n", ":-1\r\n", "$-1\r\n", "_\r\n", "*0\r\n", "$0\r\n\r\n",
                                  "*3\r\n:7\r\n:2\r\n*2\r\n$4\r\n*9\r\n\r\n_\r\n", "%1\r\n+a\r\n=5\r\ntxt:b\r\n"}) {
    const std::string bytes = reply + "+NEXT\r\n";
    for (size_t offset = 0; offset < reply.size(); ++offset) {
      ReplyScanner scanner;
      scanner.start_reply(1);
      EXPECT_EQ(scanner.scan_bytes(bytes.substr(0, offset)), offset);
      EXPECT_FALSE(scanner.is_complete());
      EXPECT_EQ(scanner.scan_bytes(bytes.substr(offset)), reply.size() - offset) << reply;
      EXPECT_TRUE(scanner.is_complete());
    }
  }
}

}  // namespace
}  // namespace fstore::router
