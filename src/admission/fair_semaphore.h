#pragma once

#include <coroutine>
#include <optional>
#include <string_view>
#include <utility>

#include "admission/fair_queue.h"

namespace fstore {

// A FairQueue for coroutines, in front of a resource that bounds the total cost in progress. A request starts while
// that total is below the capacity, so it may cost more than the capacity.
//
// Used on one executor, except for get_statistics(). It outlives its permits, and no coroutine that it resumes destroys
// it. Destroying a waiting coroutine cancels its request.
class FairSemaphore {
 public:
  // Holds a part of the capacity until its destruction.
  class Permit {
   public:
    Permit() = default;
    Permit(Permit&& other) noexcept : semaphore_(std::exchange(other.semaphore_, nullptr)), cost_(other.cost_) {}
    Permit& operator=(Permit other) noexcept {
      std::swap(semaphore_, other.semaphore_);
      std::swap(cost_, other.cost_);
      return *this;
    }
    ~Permit() {
      if (semaphore_ != nullptr) semaphore_->release_cost(cost_);
    }

   private:
    friend class FairSemaphore;
    Permit(FairSemaphore& semaphore, uint64_t cost) : semaphore_(&semaphore), cost_(cost) {
      semaphore.used_cost_ += cost;
    }

    FairSemaphore* semaphore_ = nullptr;
    uint64_t cost_ = 0;
  };

  class [[nodiscard]] Awaiter : private FairQueue::Entry {
   public:
    Awaiter(FairSemaphore& semaphore, const RequestContext& request, uint64_t cost)
        : semaphore_(semaphore), request_(request), cost_(cost) {}

    [[nodiscard]] bool await_ready() const { return semaphore_.is_available(); }
    void await_suspend(std::coroutine_handle<> coroutine);
    Result<Permit> await_resume();

   private:
    friend class FairSemaphore;

    FairSemaphore& semaphore_;
    const RequestContext& request_;
    uint64_t cost_;
    std::coroutine_handle<> coroutine_;
    bool is_refused_ = false;
  };

  // `resource` is a literal for error messages, such as "the disk cache".
  FairSemaphore(std::string_view resource, uint64_t capacity, const FairQueue::Options& options = {})
      : resource_(resource), capacity_(capacity), queue_(options) {}
  ~FairSemaphore();
  FairSemaphore(const FairSemaphore&) = delete;
  FairSemaphore& operator=(const FairSemaphore&) = delete;

  // Yields a permit, kOverloaded if the request was shed, or kUnavailable if its deadline passed while it waited. If
  // is_available(), it neither suspends, allocates nor reads the clock.
  Awaiter acquire_permit(const RequestContext& request, uint64_t cost = 1) { return {*this, request, cost}; }
  void set_capacity(uint64_t capacity);

  [[nodiscard]] bool is_available() const { return used_cost_ < capacity_ && queue_.is_empty(); }
  [[nodiscard]] uint64_t get_used_cost() const { return used_cost_; }
  [[nodiscard]] QueueStatistics get_statistics() const { return queue_.get_statistics(); }

 private:
  void release_cost(uint64_t cost) {
    used_cost_ -= cost;
    if (!queue_.is_empty()) schedule_dispatch();
  }
  void schedule_dispatch();
  void dispatch_waiters();

  const std::string_view resource_;
  uint64_t capacity_;
  uint64_t used_cost_ = 0;
  FairQueue queue_;
  Executor* executor_ = nullptr;  // Set by the first wait.
  std::optional<TimerId> timer_;
  TimePoint dispatch_time_ = kNoDeadline;  // That `timer_` was requested for.
};

}  // namespace fstore
