#include "router/nodes/upstream_pool.h"

namespace fstore::router {
namespace {

// A thread opens a further link, to another reader of the node, while each of its links has more than this load.
constexpr size_t kMaxLinkLoad = 20;
constexpr size_t kMaxLinkCount = 16;
constexpr Duration kMinCheckInterval = 200us;
constexpr Duration kPeriod = 100ms;
constexpr Duration kMinStallDuration = 250ms;
constexpr Duration kAccountCheckInterval = 1s;
constexpr Duration kAccountTimeout = 60s;
// A node that has rejected a login gets no reads of that account for this long, if there is another.
constexpr Duration kLoginRetryInterval = 5s;

// A callback can move or close any element of `elements`.
template <typename Range>
auto list_pointers(Range& elements) {
  std::vector<decltype(&*elements.begin())> pointers;
  for (auto& element : elements) pointers.push_back(&element);
  return pointers;
}

std::vector<Link*> list_links(const std::vector<std::unique_ptr<Link>>& links) {
  std::vector<Link*> pointers(links.size());
  std::ranges::transform(links, pointers.begin(), &std::unique_ptr<Link>::get);
  return pointers;
}

}  // namespace

UpstreamPool::UpstreamPool(const RoutingOptions& options, StreamTransport& transport, NodeDirectory& directory,
                           Balancer& balancer, RouterCounters& counters)
    : options_(options), transport_(transport), directory_(directory), balancer_(balancer), counters_(counters) {
  tasks_.spawn(run_periodic_work());
}

UpstreamPool::~UpstreamPool() {
  executor_.cancel_timer(check_timer_);
  if (cleanup_timer_) executor_.cancel_timer(*cleanup_timer_);
}

std::shared_ptr<Account> UpstreamPool::get_account(const std::string& user, const std::string& password) {
  const auto [entry, is_new] = account_ids_.try_emplace({user, password}, next_account_id_);
  std::shared_ptr<Account>& account = accounts_[entry->second];
  if (is_new) account = std::make_shared<Account>(user, password, next_account_id_++);
  account->use_time = now_;
  account->was_revoked = false;
  if (std::exchange(account->is_rejected, false)) account->refusing_nodes = 0;
  return account;
}

void UpstreamPool::record_rejection(Account& account, const Backend& node) {
  account.refusing_nodes |= node.get_mask();
  account.refusal_time = now_;
  if (account.was_revoked && account.handle_count == 0) has_rejection_ = account.is_rejected = true;
}

void UpstreamPool::expire_accounts() {
  std::erase_if(accounts_, [this](const auto& entry) {
    Account& account = *entry.second;
    if (now_ - account.refusal_time > kLoginRetryInterval) account.refusing_nodes = 0;
    if (entry.second.use_count() > 1) account.use_time = now_;
    if (now_ - account.use_time < kAccountTimeout) return false;
    for (const Links& links : links_) {
      for (const auto& link : links) link->remove_account(account);
    }
    account_ids_.erase({account.user, account.password});
    return true;
  });
}

Upstream& UpstreamPool::acquire_upstream(Account* account, Protocol protocol, Backend& node, Upstream::Owner& owner) {
  Link* link = find_link(node);
  Upstream& upstream = (link != nullptr ? *link : add_link(node)).acquire_upstream(account, protocol);
  upstream.owner_ = &owner;
  return upstream;
}

void UpstreamPool::fail_upstreams(const Backend& node, Failure failure) {
  update_time();
  for (Link* link : list_links(get_links(node))) link->fail(failure);
}

void UpstreamPool::send_report(std::string_view report) {
  for (const Links& links : links_) {
    if (!links.empty() && links.front()->is_connected()) links.front()->send_frame({FrameType::kReport, 0, 0, report});
  }
}

UpstreamPool::Links& UpstreamPool::get_links(const Backend& node) {
  if (node.index >= links_.size()) links_.resize(node.index + 1);
  return links_[node.index];
}

Link* UpstreamPool::find_link(const Backend& node) {
  Link* best = nullptr;
  for (const auto& link : get_links(node)) {
    if (!link->is_draining() && (best == nullptr || link->get_load() < best->get_load())) best = link.get();
  }
  return best;
}

Link& UpstreamPool::add_link(Backend& node) {
  Links& links = get_links(node);
  size_t index = 0;
  while (std::ranges::count(links, index, &Link::get_index) != 0) ++index;
  return *links.emplace_back(std::make_unique<Link>(*this, node, index));
}

void UpstreamPool::remove_link(Link& link) {
  Links& links = get_links(link.get_node());
  const auto entry = std::ranges::find(links, &link, &std::unique_ptr<Link>::get);
  destroy_later(std::move(*entry));
  links.erase(entry);
}

void UpstreamPool::destroy_later(std::shared_ptr<void> object) {
  closed_objects_.push_back(std::move(object));
  if (cleanup_timer_) return;
  cleanup_timer_ = executor_.start_timer(kDistantPast, [this] {
    cleanup_timer_.reset();
    closed_objects_.clear();
  });
}

void UpstreamPool::check_links(Backend& node) {
  for (Link* link : list_links(get_links(node))) link->check_health();
  if (node.rank >= Rank::kEjected || node.report.is_draining) return;
  const Links& links = get_links(node);
  while (links.size() < kMinLinkCount) add_link(node);
  const auto is_busy = [](const auto& link) { return link->is_connected() && link->get_load() > kMaxLinkLoad; };
  if (links.size() < std::min(node.report.reader_count, kMaxLinkCount) && std::ranges::all_of(links, is_busy)) {
    add_link(node);
  }
}

void UpstreamPool::start_waiting(Upstream& upstream) {
  upstream.start_time_ = now_;
  upstream.is_late_ = false;
  upstream.state_hook.unlink();
  if (upstream.attempts_.empty() || !upstream.is_receiving_) return;
  const LatencyClass latency_class = upstream.attempts_.front().latency_class;
  if (latency_class == LatencyClass::kUnbounded) return unwatched_.push_back(upstream);
  watched_.push_back(upstream);
  schedule_check(now_ + balancer_.get_hedge_delay(latency_class));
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
    if (upstream.link_.get_steady_time() < upstream.start_time_) upstream.link_.record_late_reply();
    upstream.owner_->handle_late_reply(upstream);
  }
}

Task<> UpstreamPool::run_periodic_work() {
  for (int64_t period_count = 0;; ++period_count) {
    const TimePoint due_time = executor_.get_time() + kPeriod;
    co_await sleep_until(due_time);
    // The time for which this thread was paused is no stall: replies may be waiting in its sockets.
    const Duration delay = update_time() - due_time;
    for (Upstream* upstream : list_pointers(unwatched_)) {
      if (delay > kPeriod) upstream->start_time_ = std::min(upstream->start_time_ + delay, now_);
      const Duration idle_time = now_ - upstream->start_time_ - upstream->node_.round_trip_time;
      if (upstream->owner_ != nullptr && upstream->was_connected() && idle_time >= kMinStallDuration) {
        upstream->owner_->handle_stall(*upstream, idle_time);
      }
      // The budget may have had no token when the reply became late.
      if (upstream->is_late_ && upstream->owner_ != nullptr) upstream->owner_->handle_late_reply(*upstream);
    }
    for (const auto& node : directory_.get_backends()) check_links(*node);
    if (period_count % (kAccountCheckInterval / kPeriod) == 0) expire_accounts();
  }
}

}  // namespace fstore::router
