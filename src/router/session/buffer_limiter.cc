#include "router/session/buffer_limiter.h"

#include <algorithm>

namespace fstore::router {
namespace {

constexpr Duration kStallTimeout = 5s;
// A smaller transfer does not end a stall, or a client could keep its bytes for ever by sending single ones.
constexpr size_t kMinProgressBytes = kMiB;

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
  if (moves && !waits_for_turn) {
    client.limiter_hook.unlink();
    if (byte_count > 0) (is_large ? large_clients_ : small_clients_).push_back(client);
  }
  if (!was_exceeded || (is_exceeded() && !(had_turn && moves))) return;
  for (Client& other : large_clients_) {
    if (!can_grow(other)) break;
    other.progress_time_ = now;
    other.schedule_advance();
  }
}

void BufferLimiter::reclaim_memory(TimePoint now) {
  for (auto entry = large_clients_.begin(); entry != large_clients_.end() && is_exceeded();) {
    Client& client = *entry++;
    if (client.transferred_bytes_ >= kMinProgressBytes) {
      client.transferred_bytes_ = 0;
      client.progress_time_ = now;
    }
    if (now - client.progress_time_ < kStallTimeout) continue;
    if (client.is_waiting_for_client()) {
      client.evict_client();
    } else if (can_grow(client)) {
      set_byte_count(client, client.byte_count_, true, now);  // A long WAIT must not keep the turn.
    }
  }
  while (Client* client = find_excess_client(now)) client->evict_client();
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
