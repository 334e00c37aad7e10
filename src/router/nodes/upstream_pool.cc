#include "router/nodes/upstream_pool.h"

#include "runtime/base/coverage.h"

namespace fstore::router {
namespace {

// For one account and node. A burst is served sooner by the connections that return than by hundreds of new ones.
constexpr size_t kMaxConnectingCount = 8;
// After a stall of any thread, the reads of that time each need a connection at once, and opening one takes several
// threads of both machines. So an account has them beforehand, for a stall of this length.
constexpr Duration kReserveDuration = 20ms;
constexpr Duration kMinCheckInterval = 200us;
constexpr Duration kExpiryInterval = 100ms;
constexpr Duration kIdleTimeout = 60s;
constexpr Duration kMinStallDuration = 250ms;
constexpr Duration kMinReportedSilence = 1s;
// In a full pool, a connection is replaced for another account or node whose request has waited this much longer.
constexpr Duration kMaxWaitDifference = 50ms;
// A node that has rejected a login gets no reads of that account for this long, if there is another.
constexpr Duration kLoginRetryInterval = 5s;
constexpr size_t kMaxExpiredCount = 16;  // Per interval, because closing a socket delays reads.

Account::Connections& get_connections(Account& account, const Backend& node) {
  if (node.index >= account.connections.size()) account.connections.resize(node.index + 1);
  std::unique_ptr<Account::Connections>& connections = account.connections[node.index];
  if (!connections) connections = std::make_unique<Account::Connections>();
  return *connections;
}

// A callback can move or close any element of `upstreams`.
template <typename List>
std::vector<Upstream*> list_upstreams(List& upstreams) {
  std::vector<Upstream*> pointers;
  for (Upstream& upstream : upstreams) pointers.push_back(&upstream);
  return pointers;
}

}  // namespace

UpstreamPool::UpstreamPool(const RoutingOptions& options, StreamTransport& transport, NodeDirectory& directory,
                           Balancer& balancer, RouterCounters& counters)
    : options_(options), transport_(transport), directory_(directory), balancer_(balancer), counters_(counters) {
  tasks_.spawn(expire_upstreams());
}

UpstreamPool::~UpstreamPool() {
  executor_.cancel_timer(check_timer_);
  if (cleanup_timer_) executor_.cancel_timer(*cleanup_timer_);
}

std::shared_ptr<Account> UpstreamPool::get_account(const std::string& login_command, Protocol protocol) {
  std::weak_ptr<Account>& entry = accounts_[{login_command, protocol}];
  std::shared_ptr<Account> account = entry.lock();
  if (!account) entry = account = std::make_shared<Account>(login_command, protocol);
  return account;
}

Upstream& UpstreamPool::acquire_upstream(const std::shared_ptr<Account>& account, Backend& node,
                                         Upstream::Owner& owner) {
  Account::Connections& connections = get_connections(*account, node);
  const bool has_idle_connection = !connections.idle.empty();
  Upstream& upstream = has_idle_connection ? connections.idle.back() : create_upstream(account, node);
  upstream.owner_ = &owner;
  upstream.state_hook.unlink();
  unwatched_.push_back(upstream);
  if (has_idle_connection) {
    connections.idle.pop_back();
  } else {
    connections.waiting.push_back(upstream);
    ++connections.waiting_count;
    upstream.start_time_ = now_;
    waiting_.push_back(upstream);
  }
  if (connections.idle.empty()) open_connections(account, node);
  ++account->acquisition_count;
  return upstream;
}

void UpstreamPool::update_reserves(Duration interval, size_t client_count) {
  const std::vector<Backend*>& nodes = balancer_.get_members();
  for (const auto& entry : accounts_) {
    const std::shared_ptr<Account> account = entry.second.lock();
    if (!account) continue;
    if (now_ - account->refusal_time > kLoginRetryInterval) account->refusing_nodes = 0;
    const size_t burst_count = std::exchange(account->acquisition_count, 0) * kReserveDuration / interval;
    account->reserve_count = std::min(burst_count, client_count) / std::max<size_t>(nodes.size(), 1);
    for (Backend* node : nodes) {
      const bool is_usable = node->rank < Rank::kEjected && (account->refusing_nodes & node->get_mask()) == 0;
      if (account->reserve_count > 0 && is_usable) open_connections(account, *node);
    }
  }
}

void UpstreamPool::fail_upstreams(const Backend& node, Failure failure) {
  update_time();
  for (Upstream* upstream : list_upstreams(upstreams_)) {
    if (&upstream->node_ == &node) upstream->fail(failure);
  }
}

void UpstreamPool::close_idle_upstreams(Account& account, TimePoint Upstream::* field, TimePoint time) {
  for (const auto& connections : account.connections) {
    if (!connections) continue;
    for (Upstream* upstream : list_upstreams(connections->idle)) {
      if (upstream->*field < time) upstream->close();
    }
  }
}

void UpstreamPool::start_waiting(Upstream& upstream) {
  upstream.start_time_ = now_;
  upstream.is_late_ = false;
  upstream.state_hook.unlink();
  if (upstream.attempts_.empty() || !upstream.is_receiving_ ||
      upstream.attempts_.front().latency_class == LatencyClass::kUnbounded) {
    return unwatched_.push_back(upstream);
  }
  watched_.push_back(upstream);
  schedule_check(now_ + balancer_.get_hedge_delay(upstream.attempts_.front().latency_class));
}

void UpstreamPool::return_upstream(Upstream& upstream) {
  const Upstream* starved = find_starved_upstream(get_connections(*upstream.account_, upstream.node_));
  if (starved == nullptr) return reuse_upstream(upstream);
  upstream.close();
  open_connections(starved->account_, starved->node_);
}

Upstream* UpstreamPool::find_starved_upstream(const Account::Connections& connections) {
  if (stream_count_ < options_.max_upstream_count) return nullptr;
  const TimePoint start_time = connections.waiting.empty() ? now_ : connections.waiting.front().start_time_;
  for (Upstream& waiter : waiting_) {
    if (waiter.start_time_ + kMaxWaitDifference > start_time) break;
    const Account::Connections& others = get_connections(*waiter.account_, waiter.node_);
    if (others.connecting_count < std::min(others.waiting_count, kMaxConnectingCount)) return &waiter;
  }
  return nullptr;
}

void UpstreamPool::reuse_upstream(Upstream& upstream) {
  Account::Connections& connections = get_connections(*upstream.account_, upstream.node_);
  if (connections.waiting.empty()) {
    upstream.start_time_ = now_;
    upstream.state_hook.unlink();
    idle_.push_back(upstream);
    return connections.idle.push_back(upstream);
  }
  Upstream& successor = connections.waiting.front();
  connections.waiting.pop_front();
  --connections.waiting_count;
  successor.waiting_hook.unlink();
  successor.attach_stream(std::move(upstream.stream_), std::exchange(upstream.login_time_, kNoDeadline));
  upstream.close();
}

void UpstreamPool::remove_upstream(Upstream& upstream) {
  if (upstream.was_connected()) {
    --stream_count_;
    --get_connections(*upstream.account_, upstream.node_).open_count;
    counters_.closed_upstreams.increment();
  } else if (upstream.account_hook.is_linked()) {
    --get_connections(*upstream.account_, upstream.node_).waiting_count;
  }
  upstream.account_hook.unlink();
  upstream.waiting_hook.unlink();
  upstream.state_hook.unlink();
  closed_upstreams_.splice(closed_upstreams_.end(), upstreams_, upstream.entry_);
  if (cleanup_timer_) return;
  cleanup_timer_ = executor_.start_timer(kDistantPast, [this] {
    cleanup_timer_.reset();
    closed_upstreams_.clear();
  });
}

Upstream& UpstreamPool::create_upstream(const std::shared_ptr<Account>& account, Backend& node) {
  Upstream& upstream = upstreams_.emplace_back(*this, account, node);
  upstream.entry_ = std::prev(upstreams_.end());
  return upstream;
}

// One more than are waited for, so that the next request finds an idle one.
void UpstreamPool::open_connections(const std::shared_ptr<Account>& account, Backend& node) {
  Account::Connections& connections = get_connections(*account, node);
  const bool opens_spare = (connections.idle.empty() || connections.open_count < account->reserve_count) &&
                           now_ - connections.failure_time > kExpiryInterval &&
                           stream_count_ < options_.max_upstream_count;
  const size_t target_count = std::min(connections.waiting_count + (opens_spare ? 1 : 0), kMaxConnectingCount);
  while (connections.connecting_count < target_count) {
    if (stream_count_ >= options_.max_upstream_count) {
      if (idle_.empty()) return;
      idle_.front().close();
    }
    ++connections.connecting_count;
    ++stream_count_;
    tasks_.spawn(open_connection(account, node.shared_from_this()));
  }
}

Task<> UpstreamPool::open_connection(std::shared_ptr<Account> account, std::shared_ptr<Backend> node) {
  co_await yield_to_executor();  // The session that needs the connection is still running.
  const TimePoint login_time = executor_.get_time();
  Result<std::unique_ptr<Stream>> stream = co_await connect_and_log_in(*account, *node);
  update_time();
  Account::Connections& connections = get_connections(*account, *node);
  --connections.connecting_count;
  if (stream) {
    counters_.opened_upstreams.increment();
    ++connections.open_count;
    Upstream& upstream = create_upstream(account, *node);
    upstream.attach_stream(std::move(*stream), login_time);
    reuse_upstream(upstream);
    if (connections.open_count < account->reserve_count) open_connections(account, *node);
    co_return;
  }
  --stream_count_;
  connections.failure_time = now_;
  const bool is_refused = stream.error().code == ErrorCode::kPermissionDenied;
  if (is_refused) {
    account->refusing_nodes |= node->get_mask();
    account->refusal_time = now_;
  }
  for (Upstream* upstream : list_upstreams(connections.waiting)) {
    upstream->fail(is_refused ? Failure::kLoginRefused : Failure::kLost);
  }
}

// Fails with kPermissionDenied only if a verified node has rejected a client's credentials.
Task<Result<std::unique_ptr<Stream>>> UpstreamPool::connect_and_log_in(const Account& account, const Backend& node) {
  const TimePoint deadline = executor_.get_time() + kNodeTimeout;
  const auto unavailable = make_error(ErrorCode::kUnavailable, "no connection to a verified node");
  Result<std::unique_ptr<Stream>> stream = co_await transport_.connect(node.address, deadline);
  if (!stream) co_return unavailable;
  Signal changed;
  CommandChannel channel(std::move(*stream), changed);
  Result<std::string> reply;
  if (std::string login = account.login_command.value_or(transport_.get_login_command()); !login.empty()) {
    reply = co_await channel.call_command(std::move(login), deadline);
  }
  if (reply) reply = co_await channel.call_command(kTopologyCommand, deadline);
  if (!reply && (!account.login_command || !node.is_usable())) co_return unavailable;
  const Result<NodeReport> report = reply.and_then(parse_node_report);
  FSTORE_CO_RETURN_IF_ERROR(report);
  if (account.protocol == Protocol::kResp3) {
    FSTORE_CO_RETURN_IF_ERROR(co_await channel.call_command("*2\r\n$5\r\nHELLO\r\n$1\r\n3\r\n", deadline));
  }
  if (report->node_id != node.verified_id) {
    record_rare_branch("router reached another process than it had verified");
    co_return unavailable;
  }
  co_return channel.release_stream();
}

void UpstreamPool::schedule_check(TimePoint time) {
  if (time >= check_timer_.time) return;
  executor_.cancel_timer(check_timer_);
  check_timer_ = executor_.start_timer(time, [this] { find_late_replies(); });
}

void UpstreamPool::find_late_replies() {
  update_time();
  check_timer_ = {kNoDeadline};
  TimePoint next_time = kNoDeadline;
  UpstreamList late_upstreams;
  for (auto entry = watched_.begin(); entry != watched_.end();) {
    Upstream& upstream = *entry++;
    const TimePoint time = upstream.start_time_ + balancer_.get_hedge_delay(upstream.attempts_.front().latency_class);
    if (time > now_) {
      next_time = std::min(next_time, time);
    } else {
      upstream.state_hook.unlink();
      late_upstreams.push_back(upstream);
    }
  }
  schedule_check(std::max(next_time, now_ + kMinCheckInterval));
  while (!late_upstreams.empty()) {
    Upstream& upstream = late_upstreams.front();
    late_upstreams.pop_front();
    unwatched_.push_back(upstream);
    upstream.is_late_ = true;
    if (upstream.was_connected() && upstream.attempts_.front().latency_class <= LatencyClass::kSmall) {
      Balancer::penalize_node(upstream.node_);
    }
    directory_.suspect_silence(upstream.node_, now_);
    if (upstream.owner_ != nullptr) upstream.owner_->handle_late_reply(upstream);
  }
}

Task<> UpstreamPool::expire_upstreams() {
  while (true) {
    const TimePoint due_time = executor_.get_time() + kExpiryInterval;
    co_await sleep_until(due_time);
    // The time for which this thread was paused is no silence: replies may be waiting in its sockets.
    const Duration delay = update_time() - due_time;
    for (Upstream* upstream : list_upstreams(unwatched_)) {
      if (delay > kExpiryInterval) upstream->start_time_ = std::min(upstream->start_time_ + delay, now_);
      check_unwatched_upstream(*upstream);
    }
    for (size_t count = 0; count < kMaxExpiredCount; ++count) {
      if (!idle_.empty() && now_ - idle_.front().start_time_ > kIdleTimeout) expire_idle_upstream(idle_.front());
    }
    std::erase_if(accounts_, [](const auto& entry) { return entry.second.expired(); });
  }
}

void UpstreamPool::expire_idle_upstream(Upstream& upstream) {
  Account& account = *upstream.account_;
  if (get_connections(account, upstream.node_).open_count > account.reserve_count) return upstream.close();
  upstream.start_time_ = now_;
  upstream.state_hook.unlink();
  idle_.push_back(upstream);
}

void UpstreamPool::check_unwatched_upstream(Upstream& upstream) {
  if (upstream.attempts_.empty()) return;
  if (!upstream.was_connected()) open_connections(upstream.account_, upstream.node_);
  const bool is_in_use = upstream.owner_ != nullptr && upstream.was_connected();
  const Duration silence = upstream.is_receiving_ ? now_ - upstream.start_time_ : Duration();
  if (!is_in_use && silence > kNodeTimeout) return upstream.fail(Failure::kLost);
  if (is_in_use && silence >= kMinStallDuration) upstream.owner_->handle_stall(upstream);
  if (is_in_use && silence >= kMinReportedSilence) upstream.owner_->handle_silence(upstream, silence);
  // The budget may have had no token when the reply became late.
  if (upstream.is_late_ && upstream.owner_ != nullptr) upstream.owner_->handle_late_reply(upstream);
}

}  // namespace fstore::router
