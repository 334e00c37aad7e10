#include "cluster/store_log/tail_watcher.h"

#include "cluster/store_log/tail_recovery.h"
#include "runtime/base/coverage.h"
#include "storage/format/object_keys.h"

namespace fstore {
namespace {

constexpr Duration kMaxAddressAge = 2s;
// Below kTailTransferTimeout, after which the other node closes an idle connection.
constexpr Duration kIdleTimeout = 2s;
// After a node has rejected the credentials or the request, as one of version 0.4.0 does.
constexpr Duration kRejectionDelay = 1s;

}  // namespace

void TailWatcher::query_nodes(const std::string& own_address) {
  own_address_ = own_address;
  ++query_count_;
  if (address_update_.is_ready() && get_current_time() > address_read_time_ + kMaxAddressAge) {
    address_read_time_ = get_current_time();
    address_update_ = tasks_.spawn(update_addresses());
  }
  add_node(replica_.roots.get_newest_root()->primary_address);
  for (const std::string& address : addresses_) add_node(address);
}

Task<bool> TailWatcher::update_addresses() {
  if (std::vector<std::string> addresses = co_await read_node_addresses(replica_.store); !addresses.empty()) {
    addresses_ = std::move(addresses);
  }
  for (const std::string& address : addresses_) add_node(address);
  co_return true;
}

void TailWatcher::add_node(const std::string& address) {
  if (address.empty() || address == own_address_) return;
  const auto [entry, is_new] = nodes_.try_emplace(address);
  const bool is_primary = address == replica_.roots.get_newest_root()->primary_address;
  if (!entry->second.reply_deadline && entry->second.answered_query_count < query_count_) {
    entry->second.reply_deadline = get_current_time() + (is_primary ? kPrimaryQueryTimeout : kTailQueryTimeout);
  }
  if (is_new) tasks_.spawn(watch_node(address));
  queried_.notify_all();
}

Task<> TailWatcher::watch_node(std::string address) {
  WatchedNode& node = nodes_.at(address);
  do {
    const uint64_t query_count = query_count_;
    Result<std::unique_ptr<Channel>> channel =
        co_await transport_.connect(address, get_current_time() + kTailTransferTimeout);
    if (channel) {
      co_await serve_queries(**channel, node);
      channel->reset();
    }
    node.next_slot = {};
    node.is_foreign = false;
    // A connection that has answered may have ended with a restart, so the query is repeated on a new one.
    if (node.answered_query_count >= query_count) continue;
    node.answered_query_count = query_count_;
    if (channel || channel.error().code == ErrorCode::kPermissionDenied) {
      node.reply_deadline = kDistantPast;
      answered_.notify_all();
      co_await sleep_for(kRejectionDelay);
    } else if (node.reply_deadline > get_current_time()) {
      node.reply_deadline.reset();
      answered_.notify_all();
    }
  } while (co_await wait_for_query(node));
  nodes_.erase(address);
}

Task<> TailWatcher::serve_queries(Channel& channel, WatchedNode& node) {
  do {
    const uint64_t query_count = query_count_;
    const Result<TailResponse> response = co_await request_tail(channel, {get_database_id()}, kTailTransferTimeout);
    if (!response) co_return;
    node.next_slot = response->reply.next_slot;
    node.answered_query_count = query_count;
    node.reply_deadline.reset();
    if (query_count < query_count_) node.reply_deadline = get_current_time() + kTailQueryTimeout;
    answered_.notify_all();
  } while (co_await wait_for_query(node));
}

Task<bool> TailWatcher::wait_for_query(const WatchedNode& node) {
  const TimePoint deadline = get_current_time() + kIdleTimeout;
  const auto is_queried = [&] { return node.reply_deadline && node.answered_query_count < query_count_; };
  while (!is_queried() && get_current_time() < deadline) co_await queried_.wait(deadline);
  co_return is_queried();
}

Task<> TailWatcher::wait_for_replies(Duration extra_timeout) {
  co_await address_update_.wait_until_ready(address_read_time_ + kNodeAddressTimeout);
  while (true) {
    TimePoint deadline = kDistantPast;
    for (const auto& [address, node] : nodes_) {
      const bool is_primary = address == replica_.roots.get_newest_root()->primary_address;
      if (node.reply_deadline)
        deadline = std::max(deadline, *node.reply_deadline + (is_primary ? Duration() : extra_timeout));
    }
    if (deadline <= get_current_time()) co_return;
    co_await answered_.wait(deadline);
  }
}

std::vector<std::string> TailWatcher::list_nodes_ahead_of(LogSlot free_slot) const {
  std::vector<std::string> addresses;
  for (const auto& [address, node] : nodes_) {
    if (!node.is_foreign && is_ahead_of(node.next_slot, free_slot)) addresses.push_back(address);
  }
  return addresses;
}

Task<Status> TailWatcher::check_slot_is_stored(std::string address, LogSlot slot) {
  const Result<std::unique_ptr<Channel>> channel =
      co_await transport_.connect(address, get_current_time() + kTailQueryTimeout);
  if (!channel) co_return Status();
  const Result<TailResponse> response =
      co_await request_tail(**channel, {.database_id = get_database_id(), .checked_slot = slot}, kTailTransferTimeout);
  if (response && (response->reply.is_slot_stored || !is_ahead_of(response->reply.next_slot, slot))) co_return Status();
  record_rare_branch("proof refused because the store has lost a segment");
  co_return make_error(ErrorCode::kCorrupt,
                       "object '{}' is missing, although the node at {} has applied it; start a primary, which stores "
                       "it again",
                       get_log_key(slot), address);
}

void TailWatcher::ignore_node(const std::string& address) {
  if (const auto found = nodes_.find(address); found != nodes_.end()) found->second.is_foreign = true;
}

}  // namespace fstore
