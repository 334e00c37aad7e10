#pragma once

#include <map>
#include <set>

#include "runtime/base/signal.h"
#include "runtime/base/task.h"

namespace fstore {

// Limits the bytes that concurrent tasks of one executor fetch and keep pinned. Older tasks are served first, and the
// oldest may exceed the limit, so tasks that hold bytes while they wait for more cannot deadlock.
class FetchBudget {
 public:
  // The bytes of one task.
  class Reservation {
   public:
    explicit Reservation(FetchBudget& budget);
    ~Reservation();
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;

    // Resumes when `byte_count` more bytes are reserved.
    Task<> reserve_bytes(size_t byte_count);
    void release_bytes();

   private:
    friend class FetchBudget;

    FetchBudget& budget_;
    uint64_t serial_;
    size_t reserved_bytes_ = 0;
    size_t requested_bytes_ = 0;
    Signal granted_;
  };

  explicit FetchBudget(size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  [[nodiscard]] size_t get_reserved_bytes() const { return reserved_bytes_; }

 private:
  void grant_requests();

  size_t limit_bytes_;
  size_t reserved_bytes_ = 0;
  uint64_t next_serial_ = 0;
  std::set<uint64_t> live_serials_;
  std::map<uint64_t, Reservation*> waiting_;  // By serial.
};

}  // namespace fstore
