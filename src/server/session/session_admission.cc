#include "server/session/session_admission.h"

#include "server/session/read_limits.h"

namespace fstore {
namespace {

// About a dozen gets.
constexpr size_t kMinBulkInputBytes = 768;
constexpr uint32_t kMixedTurnCount = 16;
constexpr CpuFlow kMixedOverloadFlow{
    .id = kNoTenant, .weight = 100, .is_sheddable = true};  // It stands for many connections.

// A wrong mark must end, because a closed-loop client answers each refusal with a new request. A second one lasts
// longer.
constexpr Duration kFirstMarkDuration = 1s;
constexpr Duration kRenewedMarkDuration = 60s;

// The CPU is congested if a sheddable read has waited this long for its turn. That counts only while such turns average
// this much useful work, or system calls would displace it.
constexpr Duration kTargetTurnDelay = FairQueue::Options().target_delay;
constexpr int64_t kMinServedBytesPerTurn = 8 * kTurnOverheadBytes;
// On a connection of many tenants, those within their shares wait too, so latency matters more.
constexpr int64_t kMinServedBytesPerMixedTurn = 3 * kTurnOverheadBytes;
constexpr int64_t kMaxSurplusBytes = 32 * kMinServedBytesPerTurn;
// A read that has not started after this time is refused.
constexpr Duration kMaxStartDelay = 40ms;

}  // namespace

SessionAdmission::SessionAdmission(SessionWorker& worker, ClientId client, const SessionAdmission* previous)
    : worker_(worker), client_(client) {
  if (previous == nullptr) return;
  mark_end_time_ = previous->mark_end_time_;
  wait_end_time_ = previous->wait_end_time_;
  last_tenant_ = previous->last_tenant_;
  mixed_turn_count_ = previous->mixed_turn_count_;
  detector_ = previous->detector_;
}

void SessionAdmission::forget_client() {
  mark_end_time_ = kDistantPast;
  last_tenant_ = kNoTenant;
  mixed_turn_count_ = 0;
  detector_ = {};
}

CpuFlow SessionAdmission::select_flow(const Request* request, const Permissions& permissions, size_t input_bytes,
                                      const Turn& turn) {
  note_tenant(request, permissions);
  const TenantId tenant = last_tenant_;
  if (tenant == kNoTenant) return {.id = client_, .has_table = false};
  // In one queue, overloading connections collect several requests for each system call, and keep the rounds short.
  if (mixed_turn_count_ > 0) return turn.is_sheddable ? kMixedOverloadFlow : CpuFlow{client_};
  const bool is_bulk = input_bytes >= kMinBulkInputBytes && !turn.is_sheddable;
  return {.id = is_bulk ? get_bulk_flow_id(tenant) : tenant,
          .weight = worker_.tenants.get_settings(tenant).weight,
          .is_sheddable = turn.is_sheddable};
}

void SessionAdmission::note_tenant(const Request* request, const Permissions& permissions) {
  needs_tenant_ = request == nullptr || request->get_table().empty() || !permissions.can_read(request->get_table());
  if (needs_tenant_) return;
  const TenantId tenant = get_tenant(*request);
  if (const TenantId previous = std::exchange(last_tenant_, tenant); previous != tenant && previous != kNoTenant) {
    mixed_turn_count_ = kMixedTurnCount;
  } else if (mixed_turn_count_ > 0 && has_new_first_request_) {
    --mixed_turn_count_;
  }
  has_new_first_request_ = false;
}

bool SessionAdmission::check_tenant_bytes(Request& request, TimePoint now) {
  if (request.verdict == Verdict::kUnchecked || request.is_refused() || !request.read.reads_rows()) return true;
  return check_read_bytes(worker_.tenants, request, now);
}

void SessionAdmission::check_tenant(Request& request, const Permissions& permissions, Turn& turn) {
  if (request.verdict != Verdict::kUnchecked || !request.is_valid_read() ||
      request.read.type == ReadRequest::Type::kBeginSnapshot ||
      (request.read.reads_rows() && !permissions.can_read(request.get_table()))) {
    return;
  }
  request.verdict = Verdict::kAdmitted;
  const TimePoint now = turn.start_time;
  const TenantId tenant = get_tenant(request);
  if (turn.is_sheddable) {
    const bool is_late = (!turn.was_queued || turn.get_served_bytes() >= kTurnOverheadBytes) &&
                         get_delay(request.read.arrival_time, now) > kMaxStartDelay;
    if (is_late) {
      request.verdict = Verdict::kShed;
    } else if (worker_.reads.shedder.try_admit_read(tenant, is_congested(request, tenant, turn))) {
      request.verdict = Verdict::kSheddable;
    } else {
      request.verdict = request.is_valid_get() ? Verdict::kShedUnlessCached : Verdict::kShed;
    }
    if (request.verdict == Verdict::kShed) return;
  }
  if (request.read.reads_rows()) check_read_limits(worker_.tenants, request, permissions, now);
}

RequestContext SessionAdmission::make_context(const Request& request) {
  const TenantId tenant = get_tenant(request);
  return {.priority = Priority::kRead,
          .tenant = tenant,
          .weight = worker_.tenants.get_settings(tenant).weight,
          .is_sheddable = request.verdict == Verdict::kSheddable};
}

void SessionAdmission::charge_tenant(const Request& request, size_t work_bytes, size_t reply_bytes, const Turn& turn) {
  if (request.verdict != Verdict::kAdmitted && request.verdict != Verdict::kSheddable) return;
  charge_read_bytes(worker_.tenants, request, reply_bytes, turn.start_time);
  if (request.verdict != Verdict::kSheddable) return;
  const TenantId tenant = get_tenant(request);
  worker_.reads.shedder.record_work(tenant, worker_.tenants.get_settings(tenant).weight, work_bytes);
}

bool SessionAdmission::is_congested(const Request& request, TenantId tenant, const Turn& turn) const {
  // The cost of a long read shows only in its later turns.
  if (!request.is_valid_get() && worker_.reads.turns.has_queued_turn(get_bulk_flow_id(tenant))) return true;
  return turn.was_queued && get_delay(turn.oldest_arrival_time, turn.start_time) > kTargetTurnDelay &&
         get_surplus_bytes(turn) > 0;
}

int64_t SessionAdmission::get_surplus_bytes(const Turn& turn) const {
  const int64_t min_bytes = mixed_turn_count_ > 0 ? kMinServedBytesPerMixedTurn : kMinServedBytesPerTurn;
  const int64_t turn_bytes = static_cast<int64_t>(turn.get_served_bytes()) - (turn.was_queued ? min_bytes : 0);
  return std::clamp(worker_.served_surplus_bytes + turn_bytes, -kMaxSurplusBytes, kMaxSurplusBytes);
}

void SessionAdmission::update_backlog(size_t backlog_bytes) {
  // Capped below what a turn takes from a full buffer, so that a backlog that extends into the socket is constant.
  const size_t byte_count = std::min(backlog_bytes, kMaxBacklogBytes / 4 * 3);
  worker_.reads.shedder.replace_backlog_bytes(std::exchange(reported_backlog_bytes_, byte_count), byte_count);
}

void SessionAdmission::report_backlog(TimePoint oldest_arrival_time, size_t backlog_bytes, TimePoint now) {
  if (is_marked(now)) {
    // A backlog near the limit could not grow again.
    if (backlog_bytes < kMaxBacklogBytes / 2) detector_.forget_history(backlog_bytes);
  } else if (detector_.is_open_loop() && now - wait_end_time_ >= kMaxStartDelay) {
    worker_.reads.shedder.record_backlog(get_delay(oldest_arrival_time, now), backlog_bytes >= kMaxBacklogBytes, now);
  }
}

bool SessionAdmission::try_mark_session(TimePoint now) {
  if (!worker_.reads.shedder.is_overloaded(now) || now < mark_end_time_ || !detector_.is_open_loop()) return false;
  mark_end_time_ = now + (now - mark_end_time_ < kRenewedMarkDuration ? kRenewedMarkDuration : kFirstMarkDuration);
  return true;
}

}  // namespace fstore
