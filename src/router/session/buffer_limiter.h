#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "router/nodes/containers.h"
#include "runtime/base/bytes.h"
#include "runtime/base/executor.h"

namespace fstore::router {

// Bounds the bytes that the clients of one thread have in the router.
//
// Above the limit, the clients with large buffers stop growing, except the one that has waited longest. So any request
// within the protocol's limits finishes, and small requests do not wait for large ones. That client may receive slowly,
// so the tenants that hold little, and clients with medium buffers, also grow into a *reserve* above the limit.
class BufferLimiter {
 public:
  class Client {
   public:
    virtual ~Client() = default;
    // can_grow() may have become true.
    virtual void schedule_advance() = 0;
    // True if its bytes are released only once the peer sends or receives more.
    [[nodiscard]] virtual bool is_waiting_for_client() const = 0;
    // True if it would keep many bytes after passing on its turn, although it works them off without a long wait.
    [[nodiscard]] virtual bool has_write_backlog() const = 0;
    // Called periodically above the limit. If the peer may be blocked in sending because can_grow() is false, it
    // receives nothing either, which is no stall. The client then tells that to the nodes, and returns true.
    virtual bool report_blocked_sender() = 0;
    // True if a write's values are on their way to the peer. Unlike those of a read, it may never get them again.
    [[nodiscard]] virtual bool has_written_values() const = 0;
    // Closes the connection, which sets its bytes to 0.
    virtual void evict_client() = 0;

    ListHook limiter_hook;
    uint64_t tenant_hash = 0;    // Of its latest request. That tenant is charged for all its bytes.
    size_t start_bytes = 0;      // What its next request adds at once, if that waits for can_grow().
    size_t announced_bytes = 0;  // What it is known to need for the rest of a reply.

   private:
    friend class BufferLimiter;
    size_t byte_count_ = 0;
    size_t transferred_bytes_ = 0;  // Since progress_time_.
    TimePoint progress_time_;
    // These are set only while it is large:
    bool has_share_ = false;  // It had a share of the reserve when it was last charged.
    size_t charged_bytes_ = 0;
    uint64_t charged_tenant_ = 0;
  };

  explicit BufferLimiter(size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  [[nodiscard]] size_t get_byte_count() const { return byte_count_; }
  [[nodiscard]] bool is_exceeded() const { return byte_count_ > limit_bytes_; }
  [[nodiscard]] static bool is_small(const Client& client) { return client.byte_count_ <= kMaxSmallBytes; }
  [[nodiscard]] bool can_grow(const Client& client) const {
    return !is_exceeded() || is_small(client) || has_turn(client) || (client.has_share_ && fits_in_share(client));
  }

  // With `has_finished_request`, the client passes on its turn.
  void set_byte_count(Client& client, size_t byte_count, bool has_finished_request, TimePoint now);
  static void record_transfer(Client& client, size_t byte_count) { client.transferred_bytes_ += byte_count; }
  // Called periodically. Above the limit, it evicts the clients that keep their bytes without making progress.
  void reclaim_memory(TimePoint now);

 private:
  using ClientList = IntrusiveList<Client, &Client::limiter_hook>;
  static constexpr size_t kMaxSmallBytes = 64 * kKiB;

  [[nodiscard]] bool has_turn(const Client& client) const { return &client == &large_clients_.front(); }
  [[nodiscard]] bool fits_in_share(const Client& client) const;
  [[nodiscard]] bool has_waiters_of_several_tenants() const;
  // Charges the tenant of `client`, and grants or revokes its share.
  void update_share(Client& client);
  void set_charge(Client& client, size_t byte_count, bool has_share);
  // Tenants take turns.
  void move_tenant_to_back(uint64_t tenant_hash);
  // Grants shares to the clients that wait for one, and schedules those.
  void grant_shares(TimePoint now);
  // Returns null unless the clients that can be evicted hold over twice the limit.
  [[nodiscard]] Client* find_excess_client(TimePoint now);

  size_t limit_bytes_;
  size_t byte_count_ = 0;
  size_t window_bytes_ = 0;                                   // Charged, but not received yet.
  boost::unordered_flat_map<uint64_t, size_t> tenant_bytes_;  // The charges, without entries of 0.
  ClientList small_clients_;                                  // Without those that have no bytes.
  ClientList large_clients_;                                  // The first one has the turn.
};

}  // namespace fstore::router
