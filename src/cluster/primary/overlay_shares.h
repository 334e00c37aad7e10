#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <utility>

#include "cluster/primary/write.h"
#include "runtime/base/request_context.h"

namespace fstore {

// Divides the memory of the overlay among tenants, and each tenant's part among its clients.
//
// Only checkpoints free this memory, so a fair order of waiting would still delay everyone by a checkpoint. Instead, a
// mean of what a client and its tenant hold stays within a multiple of the free bytes. One client alone gets three
// quarters of the limit, and however many send bursts, space remains for one that holds little.
// See journal/write-isolation.md.
class OverlayShares {
 public:
  struct Owner {
    TenantId tenant = kNoTenant;
    ClientId client = 0;
  };

  // Holds bytes until its destruction, which precedes that of the OverlayShares.
  class Reservation {
   public:
    Reservation(Reservation&& other) noexcept
        : shares_(std::exchange(other.shares_, nullptr)),
          owner_(other.owner_),
          charged_bytes_(other.charged_bytes_),
          excess_bytes_(other.excess_bytes_) {}
    Reservation& operator=(Reservation&&) = delete;
    ~Reservation();

   private:
    friend class OverlayShares;
    Reservation(OverlayShares& shares, Owner owner, int64_t charged_bytes, int64_t excess_bytes);

    OverlayShares* shares_;
    Owner owner_;
    int64_t charged_bytes_;
    int64_t excess_bytes_;
  };

  explicit OverlayShares(size_t limit_bytes) : limit_bytes_(static_cast<int64_t>(limit_bytes)) {}

  [[nodiscard]] size_t get_limit_bytes() const { return static_cast<size_t>(limit_bytes_); }
  // It may be below the reserved bytes.
  void set_limit_bytes(size_t limit_bytes) { limit_bytes_ = static_cast<int64_t>(limit_bytes); }

  // A write may exceed its owner's share, or the limit itself, if much of the share is unused and the overlay is within
  // the limit. The excess does not count against small writes, so the overlay stays below twice the limit plus one
  // write.
  std::optional<Reservation> try_reserve(Owner owner, size_t byte_count);
  // For the overlay that a new primary finds.
  Reservation reserve_unowned(size_t byte_count) { return {*this, {}, static_cast<int64_t>(byte_count), 0}; }

 private:
  void add_bytes(Owner owner, int64_t charged_bytes, int64_t excess_bytes);

  int64_t limit_bytes_;
  int64_t charged_bytes_ = 0;
  int64_t excess_bytes_ = 0;
  boost::unordered_flat_map<TenantId, int64_t> tenant_bytes_;
  boost::unordered_flat_map<std::pair<TenantId, ClientId>, int64_t> client_bytes_;
};

}  // namespace fstore
