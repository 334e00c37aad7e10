// Shares the CPU of one reader thread among tenants. See journal/admission.md.
#pragma once

#include <coroutine>
#include <optional>

#include "admission/fair_queue.h"
#include "runtime/base/bytes.h"

namespace fstore {

// CPU work is estimated in bytes copied, which take about a nanosecond each.
inline constexpr size_t kTurnBytes = 128 * kKiB;
// A receive and a send.
inline constexpr size_t kTurnOverheadBytes = 8 * kKiB;

// Whose CPU time a turn uses: that of a tenant, or of a connection that serves many.
struct CpuFlow {
  TenantId id = kNoTenant;
  float weight = 1;
  bool has_table = true;      // False for commands such as INFO and PING.
  bool is_sheddable = false;  // It then queues even alone, which batches its system calls.
};

// A tenant's long pipelines and long reads are a flow of their own, so that its short reads do not queue behind them.
inline TenantId get_bulk_flow_id(TenantId tenant) { return ~tenant; }

// A round is one iteration of the thread's event loop. In each, a flow may do kTurnBytes of work at once. Its further
// turns wait in a FairQueue, which runs for a bounded time between two polls. So a flow within its share waits for at
// most one round, and a round stays short however many connections a tenant has.
//
// A thread with spare time does none of this: work is attributed to flows only once a round has become long.
class TurnScheduler {
 public:
  class [[nodiscard]] Awaiter : private FairQueue::Entry {
   public:
    Awaiter(TurnScheduler& scheduler, CpuFlow flow) : scheduler_(scheduler), flow_(flow) {}

    static bool await_ready() { return false; }
    void await_suspend(std::coroutine_handle<> coroutine);
    void await_resume() const {}

   private:
    friend class TurnScheduler;

    TurnScheduler& scheduler_;
    CpuFlow flow_;
    std::coroutine_handle<> coroutine_;
  };

  explicit TurnScheduler(Executor& executor) : executor_(executor) {}
  ~TurnScheduler();
  TurnScheduler(const TurnScheduler&) = delete;
  TurnScheduler& operator=(const TurnScheduler&) = delete;

  void start_round();
  [[nodiscard]] uint64_t get_round_index() const { return virtual_time_ / kTurnBytes; }

  // True if record_work() needs a flow.
  [[nodiscard]] bool is_contended() const {
    return round_work_bytes_ - queued_work_bytes_ >= kTurnBytes || is_restricting();
  }
  // True if can_run_now() is false for some flow.
  [[nodiscard]] bool is_restricting() const { return max_tag_ >= virtual_time_ + kTurnBytes || !queue_.is_empty(); }
  [[nodiscard]] bool can_run_now(CpuFlow flow) const;
  [[nodiscard]] bool has_queued_turn(TenantId flow_id) const {
    return queue_.get_queued_cost(Priority::kRead, flow_id) > 0;
  }
  // Always lets the thread poll first.
  Awaiter wait_for_turn(CpuFlow flow) { return {*this, flow}; }
  void record_work(size_t work_bytes) { round_work_bytes_ += work_bytes; }
  void record_work(size_t work_bytes, CpuFlow flow, TimePoint now);

  // Thread-safe. It counts only the turns that were queued.
  [[nodiscard]] QueueStatistics get_statistics() const { return queue_.get_statistics(); }

 private:
  // True if no other flow has used a table lately, so that `flow` has nobody to yield to.
  [[nodiscard]] bool is_sole_flow(CpuFlow flow) const {
    return has_sole_flow_ && flow.id == last_flow_id_ && !flow.is_sheddable;
  }
  void schedule_dispatch();
  void dispatch_turns();

  Executor& executor_;
  size_t round_work_bytes_ = 0;
  uint64_t virtual_time_ = 0;  // Advances by kTurnBytes per round.
  uint64_t max_tag_ = 0;
  FairQueue queue_;
  // When each flow will have earned the work that it has done. Flows that collide are only queued sooner.
  std::array<uint64_t, 512> tags_{};
  TenantId last_flow_id_ = kNoTenant;
  TimePoint flow_change_time_ = kDistantPast;
  size_t queued_work_bytes_ = 0;           // The part of round_work_bytes_ that was done by dispatch_turns().
  size_t previous_inline_work_bytes_ = 0;  // The rest, in the previous round.
  size_t dispatch_debt_bytes_ = 0;         // By how much earlier rounds have exceeded the queue's budget.
  bool has_sole_flow_ = false;
  bool is_dispatching_ = false;
  std::optional<TimerId> timer_;
};

}  // namespace fstore
