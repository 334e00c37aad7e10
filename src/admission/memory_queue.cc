#include "admission/memory_queue.h"

#include <utility>

namespace fstore {
namespace {

constexpr size_t kMaxTenantBytesPerFreeByte = 3;
constexpr size_t kMaxMediumTenantBytesPerFreeByte = 7;
// For the other clients of the tenant whose client exceeds the limit, and may be stalled. With the whole share, their
// incomplete requests would keep it full, and then only the client that exceeds it would proceed.
constexpr size_t kMaxExceedingTenantBytesPerFreeByte = 1;

}  // namespace

// Lives in the frame of acquire_bytes(), whose cancellation returns a grant that was not taken.
class MemoryQueue::Waiter {
 public:
  Waiter(MemoryQueue& queue, size_t byte_count, MemoryOwner owner, Rank rank)
      : queue_(queue), byte_count_(byte_count), owner_(owner) {
    const MutexLock lock(queue_.mutex_);
    if (queue_.try_grant_bytes(byte_count, owner)) {
      granted_.notify_all();
    } else {
      WaitingTenant& tenant = queue_.find_or_create_tenant(owner.tenant);
      entry_ = tenant.waiters.emplace(rank, this);
      tenant.min_byte_count = std::min(tenant.min_byte_count, byte_count);
      tenant.may_have_medium_waiter |= queue_.is_medium(owner.client, byte_count);
      ++queue_.waiter_count_;
    }
  }
  ~Waiter() {
    if (!has_left_ && leave_queue()) queue_.release_bytes(byte_count_, owner_.client);
  }
  Waiter(const Waiter&) = delete;
  Waiter& operator=(const Waiter&) = delete;

  Signal::Awaiter wait_for_grant(TimePoint deadline) { return granted_.wait_for_change(0, deadline); }

  // Returns whether the bytes were granted.
  bool leave_queue() {
    has_left_ = true;
    const MutexLock lock(queue_.mutex_);
    if (granted_.get_generation() != 0) return true;
    queue_.find_or_create_tenant(owner_.tenant).waiters.erase(entry_);
    --queue_.waiter_count_;
    return false;
  }

 private:
  friend class MemoryQueue;

  MemoryQueue& queue_;
  const size_t byte_count_;
  const MemoryOwner owner_;
  Waiters::iterator entry_;
  bool has_left_ = false;
  Signal granted_;  // Notified under the queue's mutex.
};

bool MemoryQueue::try_acquire_bytes(size_t byte_count, std::optional<MemoryOwner> owner) {
  const MutexLock lock(mutex_);
  return try_grant_bytes(byte_count, owner);
}

Task<bool> MemoryQueue::acquire_bytes(size_t byte_count, MemoryOwner owner, Rank rank, TimePoint deadline) {
  Waiter waiter(*this, byte_count, owner, rank);
  co_await waiter.wait_for_grant(deadline);
  co_return waiter.leave_queue();
}

Task<bool> MemoryQueue::wait_until_excess_ends(MemoryOwner owner, TimePoint deadline) {
  while (true) {
    const uint64_t generation = excess_ended_.get_generation();
    if (!is_exceeded_by(owner)) co_return true;
    if (get_current_time() >= deadline) co_return false;
    co_await excess_ended_.wait_for_change(generation, deadline);
  }
}

void MemoryQueue::release_bytes(size_t byte_count, uint64_t client) {
  const MutexLock lock(mutex_);
  const Holding holding = get_holding(client);
  set_holding(client, {holding.tenant, holding.byte_count - byte_count});
  grant_to_waiters();
}

void MemoryQueue::reassign_bytes(size_t byte_count, uint64_t old_client, uint64_t new_client) {
  const MutexLock lock(mutex_);
  const Holding old_holding = get_holding(old_client);
  set_holding(old_client, {old_holding.tenant, old_holding.byte_count - byte_count});
  const Holding new_holding = get_holding(new_client);
  set_holding(new_client, {new_holding.tenant, new_holding.byte_count + byte_count});
  grant_to_waiters();
}

bool MemoryQueue::has_waiters_of_several_tenants() {
  const MutexLock lock(mutex_);
  const auto has_waiter = [](const WaitingTenant& tenant) { return !tenant.waiters.empty(); };
  const auto first = std::ranges::find_if(waiting_tenants_, has_waiter);
  return first != waiting_tenants_.end() && std::any_of(std::next(first), waiting_tenants_.end(), has_waiter);
}

bool MemoryQueue::try_grant_bytes(size_t byte_count, std::optional<MemoryOwner> owner) {
  if (!owner && used_bytes_ + byte_count > limit_bytes_) return false;
  const auto [client, tenant] = owner.value_or(MemoryOwner());
  const Holding holding = get_holding(client);
  if (owner && client != exceeding_client_ &&
      !fits_in_share(tenant, byte_count, holding.tenant != tenant ? holding.byte_count : 0,
                     is_medium(client, byte_count))) {
    if (is_exceeded()) return false;
    exceeding_client_ = client;
  }
  set_holding(client, {tenant, holding.byte_count + byte_count});
  return true;
}

void MemoryQueue::grant_to_waiters() {
  if (!is_exceeded()) return;
  const Holding holding = get_holding(exceeding_client_);
  const bool has_excess_ended =
      holding.byte_count == 0 || is_within_share(get_tenant_bytes(holding.tenant), used_bytes_);
  if (has_excess_ended) {
    exceeding_client_ = kNoClient;
    excess_ended_.notify_all();
  }
  auto served_tenant = waiting_tenants_.end();
  for (auto tenant = waiting_tenants_.begin(); tenant != waiting_tenants_.end(); ++tenant) {
    if (!is_exceeded()) served_tenant = tenant;
    // A client that begins to exceed its share may be waiting for a second reservation.
    grant_to_tenant(*tenant, /*visits_all_waiters=*/has_excess_ended);
  }
  if (has_excess_ended && is_exceeded())
    waiting_tenants_.splice(waiting_tenants_.end(), waiting_tenants_, served_tenant);
  waiting_tenants_.remove_if([](const WaitingTenant& tenant) { return tenant.waiters.empty(); });
}

void MemoryQueue::grant_to_tenant(WaitingTenant& tenant, bool visits_all_waiters) {
  size_t min_byte_count = SIZE_MAX;
  bool has_medium_waiter = false;
  for (auto entry = tenant.waiters.begin(); entry != tenant.waiters.end();) {
    if (!visits_all_waiters && !fits_in_share(tenant.id, tenant.min_byte_count, 0, tenant.may_have_medium_waiter))
      return;
    Waiter& waiter = *entry->second;
    if (!try_grant_bytes(waiter.byte_count_, waiter.owner_)) {
      min_byte_count = std::min(min_byte_count, waiter.byte_count_);
      has_medium_waiter = has_medium_waiter || is_medium(waiter.owner_.client, waiter.byte_count_);
      ++entry;
      continue;
    }
    entry = tenant.waiters.erase(entry);
    --waiter_count_;
    waiter.granted_.notify_all();
  }
  tenant.min_byte_count = min_byte_count;
  tenant.may_have_medium_waiter = has_medium_waiter;
}

MemoryQueue::WaitingTenant& MemoryQueue::find_or_create_tenant(TenantId tenant) {
  const auto entry = std::ranges::find(waiting_tenants_, tenant, &WaitingTenant::id);
  return entry != waiting_tenants_.end() ? *entry : waiting_tenants_.emplace_back(tenant);
}

bool MemoryQueue::fits_in_share(TenantId tenant, size_t byte_count, size_t reassigned_bytes, bool is_medium) const {
  const Holding excess = get_holding(exceeding_client_);
  const bool has_own_excess = is_exceeded() && excess.tenant == tenant;
  const size_t tenant_bytes =
      get_tenant_bytes(tenant) - (has_own_excess ? excess.byte_count : 0) + reassigned_bytes + byte_count;
  const size_t bytes_per_free_byte = is_medium        ? kMaxMediumTenantBytesPerFreeByte
                                     : has_own_excess ? kMaxExceedingTenantBytesPerFreeByte
                                                      : kMaxTenantBytesPerFreeByte;
  return used_bytes_ - excess.byte_count + byte_count + tenant_bytes / bytes_per_free_byte <= limit_bytes_;
}

bool MemoryQueue::is_within_share(size_t tenant_bytes, size_t total_bytes) const {
  return total_bytes + tenant_bytes / kMaxTenantBytesPerFreeByte <= limit_bytes_;
}

bool MemoryQueue::is_medium(uint64_t client, size_t added_bytes) const {
  return get_holding(client).byte_count + added_bytes <= get_max_medium_bytes();
}

MemoryQueue::Holding MemoryQueue::get_holding(uint64_t client) const {
  const auto entry = holdings_.find(client);
  return entry != holdings_.end() ? entry->second : Holding();
}

void MemoryQueue::set_holding(uint64_t client, Holding holding) {
  const Holding previous = std::exchange(holdings_[client], holding);
  used_bytes_ += holding.byte_count - previous.byte_count;  // May wrap around.
  if (holding.byte_count > 0) {
    tenant_bytes_[holding.tenant] += holding.byte_count;
  } else {
    holdings_.erase(client);
  }
  tenant_bytes_[previous.tenant] -= previous.byte_count;
  if (get_tenant_bytes(previous.tenant) == 0) tenant_bytes_.erase(previous.tenant);
}

size_t MemoryQueue::get_tenant_bytes(TenantId tenant) const {
  const auto entry = tenant_bytes_.find(tenant);
  return entry != tenant_bytes_.end() ? entry->second : 0;
}

}  // namespace fstore
