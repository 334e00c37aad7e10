#include "router/session/buffer_limiter.h"

#include <algorithm>

namespace fstore::router {
namespace {

constexpr Duration kStallTimeout = 5s;
// A smaller transfer does not end a stall, or a client could keep its bytes for ever by sending single ones.
constexpr size_t kMinProgressBytes = kMiB;
// About this much still arrives for a client after it has lost its share, so a share is charged that in advance.
constexpr size_t kWindowBytes = 256 * kKiB;
// A client is medium up to this part of the limit. By default that holds the input buffer of a request of 3 MiB.
constexpr size_t kMediumDivisor = 12;
// The reserve is half of the limit. So one tenant alone fills only the limit, and its medium clients half the reserve.
constexpr size_t kTenantBytesPerFreeByte = 2;
constexpr size_t kMediumTenantBytesPerFreeByte = 5;

}  // namespace

void BufferLimiter::set_byte_count(Client& client, size_t byte_count, bool has_finished_request, TimePoint now) {
  const bool was_exceeded = is_exceeded();
  const bool was_large = client.byte_count_ > kMaxSmallBytes;
  const bool had_turn = was_large && &client == &large_clients_.front();
  byte_count_ += byte_count - std::exchange(client.byte_count_, byte_count);
  const bool is_large = byte_count > kMaxSmallBytes;
  const bool moves = !was_large || !is_large || has_finished_request;
  if (moves) {
    client.progress_time_ = now;
    client.transferred_bytes_ = 0;
  }
  // A client that finishes small writes while it waits for the turn keeps its position in the queue.
  const bool waits_for_turn = was_exceeded && was_large && is_large && !had_turn;
  const bool passes_turn = had_turn && moves;
  if (passes_turn && is_exceeded()) move_tenant_to_back(client.charged_tenant_);
  if (moves && !waits_for_turn) {
    client.limiter_hook.unlink();
    if (byte_count > 0) (is_large ? large_clients_ : small_clients_).push_back(client);
  }
  if (was_large || is_large) update_share(client);
  if (!was_exceeded) return;
  if (!is_exceeded() || passes_turn) {
    for (Client& other : large_clients_) {
      if (is_exceeded() && !has_turn(other)) break;
      other.progress_time_ = now;
      other.schedule_advance();
    }
  }
  if (was_large && (passes_turn || !is_large)) grant_shares(now);
}

// The client with the turn is outside the reserve, like the one that exceeds a node's MemoryQueue.
bool BufferLimiter::fits_in_share(const Client& client) const {
  const Client& first = large_clients_.front();
  const size_t added_bytes = client.start_bytes + (client.has_share_ ? 0 : kWindowBytes);
  const size_t total_bytes = byte_count_ + window_bytes_ - first.charged_bytes_ + added_bytes;
  const size_t tenant_bytes = tenant_bytes_.at(client.charged_tenant_) + added_bytes -
                              (first.charged_tenant_ == client.charged_tenant_ ? first.charged_bytes_ : 0);
  const bool is_medium = client.byte_count_ + client.announced_bytes <= limit_bytes_ / kMediumDivisor;
  return total_bytes + tenant_bytes / (is_medium ? kMediumTenantBytesPerFreeByte : kTenantBytesPerFreeByte) <=
         limit_bytes_ + limit_bytes_ / 2;
}

void BufferLimiter::update_share(Client& client) {
  set_charge(client, is_small(client) ? 0 : client.byte_count_, false);
  if (!is_small(client) && !has_turn(client) && fits_in_share(client)) set_charge(client, client.byte_count_, true);
}

void BufferLimiter::set_charge(Client& client, size_t byte_count, bool has_share) {
  if (client.charged_bytes_ > 0) {
    const auto entry = tenant_bytes_.find(client.charged_tenant_);
    entry->second -= client.charged_bytes_;
    if (entry->second == 0) tenant_bytes_.erase(entry);
  }
  if (client.has_share_) window_bytes_ -= kWindowBytes;
  if (has_share) window_bytes_ += kWindowBytes;
  client.has_share_ = has_share;
  client.charged_bytes_ = byte_count + (has_share ? kWindowBytes : 0);
  client.charged_tenant_ = client.tenant_hash;
  if (client.charged_bytes_ > 0) tenant_bytes_[client.charged_tenant_] += client.charged_bytes_;
}

void BufferLimiter::move_tenant_to_back(uint64_t tenant_hash) {
  ClientList moved_clients;
  large_clients_.remove_and_dispose_if([&](const Client& client) { return client.charged_tenant_ == tenant_hash; },
                                       [&](Client* client) { moved_clients.push_back(*client); });
  large_clients_.splice(large_clients_.end(), moved_clients);
}

void BufferLimiter::grant_shares(TimePoint now) {
  if (!is_exceeded()) return;
  for (Client& client : large_clients_) {
    if (client.has_share_ || has_turn(client) || !fits_in_share(client)) continue;
    if (!client.is_waiting_for_client()) client.progress_time_ = now;
    set_charge(client, client.byte_count_, true);
    client.schedule_advance();
  }
}

bool BufferLimiter::has_waiters_of_several_tenants() const {
  const Client* waiter = nullptr;
  for (const Client& client : large_clients_) {
    if (can_grow(client)) continue;
    if (waiter != nullptr && waiter->charged_tenant_ != client.charged_tenant_) return true;
    waiter = &client;
  }
  return false;
}

void BufferLimiter::reclaim_memory(TimePoint now) {
  // Only its turn shows whether a blocked sender is stalled. Other tenants wait for that only to save written values.
  const bool delays_other_tenants = has_waiters_of_several_tenants();
  for (auto entry = large_clients_.begin(); entry != large_clients_.end() && is_exceeded();) {
    Client& client = *entry++;
    if (client.transferred_bytes_ >= kMinProgressBytes ||
        ((!delays_other_tenants || client.has_written_values()) && client.report_blocked_sender())) {
      client.transferred_bytes_ = 0;
      client.progress_time_ = now;
    }
    if (now - client.progress_time_ < kStallTimeout) continue;
    if (client.is_waiting_for_client()) {
      client.evict_client();
    } else if (can_grow(client) && !client.has_write_backlog()) {
      set_byte_count(client, client.byte_count_, true, now);  // A long WAIT must not keep the turn.
    }
  }
  while (Client* client = find_excess_client(now)) client->evict_client();
  grant_shares(now);
}

// Many clients can each be a little above the size at which they stop growing. One request can exceed that bound alone,
// and may have passed on its turn while it waits for a node.
//
// The result is the largest client that does not have the turn, or else the oldest small one.
BufferLimiter::Client* BufferLimiter::find_excess_client(TimePoint now) {
  if (byte_count_ <= 2 * limit_bytes_) return nullptr;
  const auto is_exempt = [&](const Client& client) {
    return client.has_written_values() && now - client.progress_time_ < kStallTimeout;
  };
  Client* excess = nullptr;
  size_t largest_bytes = 0;
  size_t exempt_bytes = 0;
  for (Client& client : large_clients_) {
    if (is_exempt(client)) {
      exempt_bytes += client.byte_count_;
      continue;
    }
    largest_bytes = std::max(largest_bytes, client.byte_count_);
    if (!can_grow(client) && (excess == nullptr || client.byte_count_ > excess->byte_count_)) excess = &client;
  }
  if (byte_count_ - exempt_bytes - largest_bytes <= 2 * limit_bytes_) return nullptr;
  if (excess != nullptr) return excess;
  const auto small = std::ranges::find_if_not(small_clients_, is_exempt);
  return small != small_clients_.end() ? &*small : nullptr;
}

}  // namespace fstore::router
