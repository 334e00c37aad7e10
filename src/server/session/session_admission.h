#pragma once

#include <optional>

#include "server/auth/permissions.h"
#include "server/session/open_loop_detector.h"
#include "server/session/request.h"
#include "server/session/session_context.h"

namespace fstore {

// One uninterrupted execution of a session's requests.
struct Turn {
  [[nodiscard]] size_t get_served_bytes() const { return work_bytes - overhead_bytes; }

  TimePoint start_time;
  size_t work_bytes = kTurnOverheadBytes;
  size_t max_work_bytes = kTurnBytes;
  size_t overhead_bytes = kTurnOverheadBytes;  // The part of `work_bytes` for system calls and refusals.
  TimePoint oldest_arrival_time = start_time;
  bool was_queued = false;
  bool is_sheddable = false;
  bool checks_tenants = false;  // Whether SessionAdmission::admit_read() can refuse.
  std::optional<CpuFlow> flow;
};

// One session's part in admission: whose CPU time its turns use, and which of its reads start.
class SessionAdmission {
 public:
  // It continues `previous`, unless that is null.
  SessionAdmission(SessionWorker& worker, ClientId client, const SessionAdmission* previous);
  ~SessionAdmission() { update_backlog(0); }
  SessionAdmission(const SessionAdmission&) = delete;
  SessionAdmission& operator=(const SessionAdmission&) = delete;

  Turn start_turn(TimePoint now) {
    const bool is_sheddable = is_marked(now);
    TenantView& tenants = worker_.tenants;
    return {.start_time = now,
            .max_work_bytes = is_sheddable ? 2 * kTurnBytes : kTurnBytes,  // It must reach the reads that it refuses.
            .is_sheddable = is_sheddable,
            .checks_tenants = is_sheddable || tenants.limits_any_tenant(TenantLimit::kReads) ||
                              tenants.limits_any_tenant(TenantLimit::kReadBytes)};
  }
  // For a turn that starts with `request`, which is null if it is incomplete or large, and has `input_bytes` in all.
  // If that has no table, as SNAPSHOT.BEGIN, the turn belongs to the connection's previous tenant.
  CpuFlow select_flow(const Request* request, const Permissions& permissions, size_t input_bytes, const Turn& turn);
  void finish_turn(const Turn& turn) {
    TurnScheduler& turns = worker_.reads.turns;
    turn.flow ? turns.record_work(turn.work_bytes, *turn.flow, turn.start_time) : turns.record_work(turn.work_bytes);
    if (turn.is_sheddable) worker_.served_surplus_bytes = get_surplus_bytes(turn);
  }

  // Called before any work is done for `request`. Sets its verdict, if it is a read that `permissions` allow.
  void admit_read(Request& request, const Permissions& permissions, Turn& turn) {
    if (turn.checks_tenants) [[unlikely]] {
      check_tenant(request, permissions, turn);
    }
  }
  // Called just before an admitted read executes, since the replies before it may have used up the limit on bytes.
  // Returns false after it has refused the read.
  bool check_byte_limit(Request& request, const Turn& turn) {
    return !turn.checks_tenants || check_tenant_bytes(request, turn.start_time);
  }
  // For the page fetches of an admitted read.
  RequestContext make_context(const Request& request);
  // A request has its reply, of `reply_bytes`.
  void record_read(const Request& request, const Permissions& permissions, size_t work_bytes, size_t reply_bytes,
                   const Turn& turn) {
    has_new_first_request_ = true;
    if (needs_tenant_) [[unlikely]] {
      note_tenant(&request, permissions);
    }
    if (turn.checks_tenants) [[unlikely]] {
      charge_tenant(request, work_bytes, reply_bytes, turn);
    }
  }

  // The next requests are from another client, which counts as one of a single tenant until it uses a second.
  void forget_client();

  OpenLoopDetector& get_detector() { return detector_; }
  // After a turn or an arrival that leaves or ends a backlog.
  void update_backlog(size_t backlog_bytes);
  // Before a turn of a session with a backlog.
  void report_backlog(TimePoint oldest_arrival_time, size_t backlog_bytes, TimePoint now);
  // Returns true if the session's reads become sheddable now.
  bool try_mark_session(TimePoint now);
  // The session has waited for a position, for a write or for its client, which is no sign of overload.
  void exclude_wait(TimePoint end_time) { wait_end_time_ = std::max(wait_end_time_, end_time); }

 private:
  [[nodiscard]] bool is_marked(TimePoint now) const {
    return now < mark_end_time_ && worker_.reads.shedder.is_overloaded(now);
  }
  [[nodiscard]] Duration get_delay(TimePoint arrival_time, TimePoint now) const {
    return now - std::max(arrival_time, wait_end_time_);
  }
  [[nodiscard]] TenantId get_tenant(const Request& request) const {
    return get_tenant_id(worker_.tenants.get_tenant_name(request.get_table()));
  }
  // Notes the tenant of `request`, unless it is null or has no table that `permissions` allow.
  void note_tenant(const Request* request, const Permissions& permissions);
  bool check_tenant_bytes(Request& request, TimePoint now);
  void check_tenant(Request& request, const Permissions& permissions, Turn& turn);
  [[nodiscard]] bool is_congested(const Request& request, TenantId tenant, const Turn& turn) const;
  // SessionWorker::served_surplus_bytes, including the work of `turn` so far.
  [[nodiscard]] int64_t get_surplus_bytes(const Turn& turn) const;
  void charge_tenant(const Request& request, size_t work_bytes, size_t reply_bytes, const Turn& turn);

  SessionWorker& worker_;
  const ClientId client_;
  // Until this time the client counts as open-loop without new evidence, which refusals would hide.
  TimePoint mark_end_time_ = kDistantPast;
  TimePoint wait_end_time_ = kDistantPast;
  size_t reported_backlog_bytes_ = 0;  // Its part of the LoadShedder's.
  TenantId last_tenant_ = kNoTenant;
  bool needs_tenant_ = false;          // The last request that note_tenant() has got had none.
  bool has_new_first_request_ = true;  // Since select_flow().
  uint32_t mixed_turn_count_ = 4;      // For how many more turns it counts as a connection of many tenants.
  OpenLoopDetector detector_;
};

}  // namespace fstore
