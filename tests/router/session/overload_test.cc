#include <cmath>

#include "router/session/router_fixture.h"

namespace fstore::router {
namespace {

constexpr double kTenantCount = 2000;

// Several threads share two followers and the primary. Reads arrive at random, with a few hot tenants.
class RouterOverloadTest : public RouterTest {
 protected:
  struct Outcome {
    std::vector<Duration> answer_times;
    std::vector<Duration> refusal_times;
    size_t primary_attempt_count = 0;
  };

  // A node serves its reads in order, in exponentially distributed times. `delay` follows, and needs no capacity.
  struct Service {
    Duration mean_time = 100us;
    Duration delay = 50us;
    bool is_limited_by_cpu = true;
    TimePoint busy_start_time;
    TimePoint idle_time;
  };

  RouterOverloadTest() {
    thread_count_ = 4;
    on_request_ = [this](const Forwarded& read) {
      const TimePoint now = executor_.get_time();
      if (read.node == &nodes_[0]) ++outcome_.primary_attempt_count;
      Service& service = services_.at(read.node->report.node_id - nodes_[0].report.node_id);
      if (service.idle_time < now) service.busy_start_time = now;
      set_saturated(*read.node, service.is_limited_by_cpu && now - service.busy_start_time >= 5ms);
      service.idle_time = std::max(service.idle_time, now) + draw_interval(service.mean_time);
      TimePoint& time = reply_times_[read.connection];
      time = std::max(time, service.idle_time + service.delay);
      if (read.text.find("LATEST") != std::string::npos) time = std::max(time, proof_time_);
      executor_.start_timer(time, [read] { read.connection->peer->send_bytes(make_row_reply(10)); });
    };
  }

  void start_clients(size_t count) {
    start_router();
    run_for(10s);  // The slow start ends.
    clients_.resize(count);
    for (Client& client : clients_) {
      client.peer = connect_client();
      client.peer->on_input = [this, &client] { record_replies(client); };
    }
  }

  // Returns the replies that arrive meanwhile.
  Outcome run_reads(double rate, Duration duration) {
    std::uniform_real_distribution<double> draw_exponent(std::log(0.5), std::log(kTenantCount + 0.5));
    for (const TimePoint end_time = executor_.get_time() + duration; executor_.get_time() < end_time;) {
      Client& client = clients_[read_count_++ % clients_.size()];
      client.send_times.push_back(executor_.get_time());
      client.peer->send_bytes(fmt::format("ROW.GET shop{:.0f}:t k AFTER 0{}\n", std::exp(draw_exponent(random_)),
                                          client.needs_proofs && random_() % 10 == 0 ? " LATEST WAIT 10000" : ""));
      run_for(draw_interval(duration_cast<Duration>(1s / rate)));
    }
    return std::exchange(outcome_, {});
  }

  static Duration get_percentile(std::vector<Duration> times, size_t percent) {
    std::ranges::sort(times);
    return times.empty() ? Duration() : times[(times.size() - 1) * percent / 100];
  }

  struct Client {
    std::shared_ptr<Peer> peer;
    std::deque<TimePoint> send_times;
    bool needs_proofs = false;  // Its answers are not recorded.
  };

  std::array<Service, 3> services_{};
  std::vector<Client> clients_;
  TimePoint proof_time_ = kDistantPast;  // Reads with LATEST wait until then.

 private:
  Duration draw_interval(Duration mean) {
    return duration_cast<Duration>(mean * std::exponential_distribution()(random_));
  }

  void record_replies(Client& client) {
    for (const char type : std::exchange(client.peer->input, {})) {
      if (type != '*' && type != '-') continue;
      const Duration latency = executor_.get_time() - client.send_times.front();
      client.send_times.pop_front();
      if (type == '-') outcome_.refusal_times.push_back(latency);
      if (type == '*' && !client.needs_proofs) outcome_.answer_times.push_back(latency);
    }
  }

  std::mt19937_64 random_{1};
  size_t read_count_ = 0;
  std::map<const FakeNode::Connection*, TimePoint> reply_times_;
  Outcome outcome_;
};

TEST_F(RouterOverloadTest, PrimaryThatReadsFromTheStoreIsNoSpareNode) {
  services_[0].delay = 100ms;
  start_clients(256);
  run_reads(10'000, 1s);
  run_reads(32'000, 1s);
  run_reads(32'000, 1s);
  for (int second = 0; second < 4; ++second) {
    const Outcome outcome = run_reads(32'000, 1s);
    EXPECT_GT(outcome.answer_times.size(), 18'000);
    EXPECT_LT(get_percentile(outcome.answer_times, 99), 5ms);
    EXPECT_LT(get_percentile(outcome.refusal_times, 99), 50ms);
  }

  services_[0].delay = 50us;
  run_reads(40'000, 5s);
  const Outcome outcome = run_reads(40'000, 1s);
  EXPECT_GT(outcome.answer_times.size(), 27'000);
  EXPECT_LT(get_percentile(outcome.answer_times, 99), 5ms);
}

TEST_F(RouterOverloadTest, BacklogBehindPeersIsRefusedQuickly) {
  services_.fill({.mean_time = 200us, .delay = 10ms, .is_limited_by_cpu = false});
  start_clients(256);
  run_reads(3000, 1s);
  for (int second = 0; second < 8; ++second) run_reads(30'000, 1s);
  for (int second = 0; second < 12; ++second) {
    const Outcome outcome = run_reads(30'000, 1s);
    EXPECT_GT(outcome.answer_times.size(), 9000);
    EXPECT_LT(get_percentile(outcome.answer_times, 99), 100ms);
    EXPECT_LT(get_percentile(outcome.refusal_times, 50), 50ms);
    EXPECT_LT(outcome.primary_attempt_count, 500);
  }
  run_reads(8000, 2s);
  EXPECT_THAT(run_reads(8000, 1s).refusal_times, testing::IsEmpty());
}

TEST_F(RouterOverloadTest, BacklogBehindASlowStoreKeepsItsThroughput) {
  start_clients(256);
  for (const Duration delay : {20ms, 40ms, 80ms, 150ms, 250ms}) {
    SCOPED_TRACE(delay / 1ms);
    services_.fill({.mean_time = 400us, .delay = delay, .is_limited_by_cpu = false});
    EXPECT_GT(run_reads(15'000, 12s).answer_times.size(), 12 * 4000);
    run_reads(4500, 6s);
    EXPECT_THAT(run_reads(4500, 3s).refusal_times, testing::IsEmpty());
  }
}

TEST_F(RouterOverloadTest, ReadsThatWaitForAFailoverDelayNoOtherConnection) {
  services_.fill({.mean_time = 0us});
  start_clients(256);
  for (size_t index = 0; index < clients_.size(); index += 3) clients_[index].needs_proofs = true;
  run_reads(20'000, 1s);
  kill_node(nodes_[0]);
  proof_time_ = executor_.get_time() + 2500ms;
  for (int second = 0; second < 5; ++second) {
    if (second == 1) services_[1].delay = 500ms;  // Hedges are still possible.
    const Outcome outcome = run_reads(20'000, 1s);
    EXPECT_GT(outcome.answer_times.size(), 12'000);
    EXPECT_LT(get_percentile(outcome.answer_times, 99), 5ms);
    EXPECT_THAT(outcome.refusal_times, testing::IsEmpty());
  }
}

}  // namespace
}  // namespace fstore::router
