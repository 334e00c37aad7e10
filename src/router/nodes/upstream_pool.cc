#include "router/nodes/upstream_pool.h"

namespace fstore::router {
namespace {

// A thread opens a further link, to another reader of the node, while each of its links has more than this load.
constexpr size_t kMaxLinkLoad = 20;
constexpr size_t kMaxLinkCount = 16;
constexpr Duration kPeriod = 100ms;
constexpr Duration kAccountCheckInterval = 1s;
constexpr Duration kAccountTimeout = 60s;
// A node that has rejected a login gets no reads of that account for this long, if there is another.
constexpr Duration kLoginRetryInterval = 5s;

// A callback can close any of `links`.
std::vector<Link*> list_links(const std::vector<std::unique_ptr<Link>>& links) {
  std::vector<Link*> pointers(links.size());
  std::ranges::transform(links, pointers.begin(), &std::unique_ptr<Link>::get);
  return pointers;
}

}  // namespace

UpstreamPool::UpstreamPool(const RoutingOptions& options, StreamTransport& transport, NodeDirectory& directory,
                           Balancer& balancer, RouterCounters& counters, KillHandler kill_client)
    : options_(options),
      transport_(transport),
      directory_(directory),
      balancer_(balancer),
      counters_(counters),
      kill_client_(std::move(kill_client)) {
  tasks_.spawn(run_periodic_work());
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

Upstream& UpstreamPool::acquire_upstream(const StreamClient& client, Backend& node, Upstream::Owner& owner) {
  Link* link = find_link(node);
  // Such a link stays open for the replies that may still arrive, but a new one is more likely to work.
  if (link != nullptr && link->has_timed_out() && get_links(node).size() < kMaxLinkCount) link = nullptr;
  return (link != nullptr ? *link : add_link(node)).acquire_upstream(client, owner);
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
  if (!cleanup_timer_.is_pending()) cleanup_timer_.start(kDistantPast, [this] { closed_objects_.clear(); });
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

Task<> UpstreamPool::run_periodic_work() {
  for (int64_t period_count = 0;; ++period_count) {
    co_await sleep_for(kPeriod);
    update_time();
    for (const auto& node : directory_.get_backends()) check_links(*node);
    if (period_count % (kAccountCheckInterval / kPeriod) != 0) continue;
    expire_accounts();
    // The router's user may have got the right meanwhile.
    for (const auto& node : directory_.get_backends()) {
      if (!node->link_refusal.empty() && node->is_connected && node->is_verified()) add_link(*node);
    }
  }
}

}  // namespace fstore::router
