#include "engine/reads/read_session.h"

#include <absl/cleanup/cleanup.h>

#include "engine/reads/read_sampling.h"
#include "runtime/base/coverage.h"

namespace fstore {
namespace {

using Progress = ReadExecution::Progress;

// More than the position, the checkpoint id and the two array headers take.
constexpr size_t kReplyHeaderBytes = 64;
// A read that has waited longer than the default notices shorten_wait() within this time.
constexpr Duration kWaitCheckInterval = 250ms;
// A read with an overdue row asks the primary this often to advance the log time.
constexpr Duration kExpiryRequestInterval = 20ms;

// Adds its own lifetime to a duration.
class WaitTimer {
 public:
  WaitTimer(const Executor& clock, Duration& total) : clock_(clock), total_(total) {}
  ~WaitTimer() { total_ += clock_.get_time() - start_time_; }
  WaitTimer(const WaitTimer&) = delete;
  WaitTimer& operator=(const WaitTimer&) = delete;

 private:
  const Executor& clock_;
  Duration& total_;
  const TimePoint start_time_ = clock_.get_time();
};

// Until the result is destroyed.
auto set_flag(bool& flag) {
  flag = true;
  return absl::Cleanup([&flag] { flag = false; });
}

ReadOutcome make_refusal(Refusal refusal, std::string reason, std::string store_error = {}) {
  return {.kind = ReadOutcome::Kind::kRefused,
          .refusal = refusal,
          .detail = std::move(reason),
          .store_error = std::move(store_error)};
}

// The result must have no row that a write at the returned time would see as expired. The later that is, the rarer a
// key expires between a client's read and its next write. But a scan takes long, and SNAPSHOT.BEGIN waits for a commit,
// so their time must not move on.
std::optional<TimePoint> get_expiry_check_time(const ReadRequest& request, TimePoint now) {
  const ReadOptions& options = request.options;
  const bool is_long = request.type == ReadRequest::Type::kScan || request.type == ReadRequest::Type::kBeginSnapshot;
  const TimePoint time = is_long ? request.arrival_time : now;
  if (options.is_latest) return time;
  return options.max_staleness ? std::optional(time - *options.max_staleness) : std::nullopt;
}

// The reads after SNAPSHOT.BEGIN may find any row.
uint64_t get_min_deadline_ms(const ReadRequest& request, const Snapshot& snapshot, uint64_t result_deadline_ms) {
  return request.type == ReadRequest::Type::kBeginSnapshot ? snapshot.get_min_deadline_ms() : result_deadline_ms;
}

ReadOutcome make_overdue_refusal(const ReadRequest& request) {
  if (request.type == ReadRequest::Type::kBeginSnapshot)
    return make_refusal(Refusal::kStale, "rows may be past their deadlines, but the log has not recorded the time");
  return make_refusal(Refusal::kStale, "a row is past its deadline, but the log has not recorded its expiry");
}

bool is_result_too_large(const PendingRead& read) {
  return kReplyHeaderBytes + read.get_result_bytes() > kMaxReplyBytes;
}

}  // namespace

const Snapshot* ReadSession::find_snapshot(const ReadRequest& request, TimePoint now) const {
  const Snapshot* snapshot = select_snapshot();
  return check_snapshot(request, snapshot, now) ? nullptr : snapshot;
}

TimePoint ReadSession::get_proof_time() const {
  const Snapshot* snapshot = select_snapshot();
  return snapshot != nullptr ? get_freshness(*snapshot).acknowledged.time : kDistantPast;
}

bool ReadSession::try_serve_result(const ReadRequest& request, const Snapshot& snapshot, uint64_t min_deadline_ms,
                                   const AbsentRows& absent_rows, TimePoint now) {
  // The thread may have been paused since the first check, and only MAXSTALE can stop holding.
  if (request.options.max_staleness) {
    now = service_.pauses.read_time(now);
    if (check_snapshot(request, &snapshot, now)) return false;
  }
  min_deadline_ms = get_min_deadline_ms(request, snapshot, min_deadline_ms);
  if (min_deadline_ms != kNoDeadlineMs) {
    const std::optional<TimePoint> check_time = get_expiry_check_time(request, now);
    if (check_time && is_overdue(min_deadline_ms, *check_time)) return false;
  }
  record_served_read(request, snapshot, absent_rows);
  return true;
}

std::optional<ReadOutcome> ReadSession::try_complete_read(PendingRead& read, MemoryOwner owner, TimePoint now) {
  if (read.is_shed()) return ReadOutcome{.kind = ReadOutcome::Kind::kShed};
  if (read.is_prefetching() || !try_start_execution(read, now)) return std::nullopt;
  const Progress progress = read.advance(owner);
  if ((progress != Progress::kFinished && progress != Progress::kNoTable) || is_result_too_large(read) ||
      !try_serve_result(read.get_request(), *read.get_snapshot(), read.get_outcome().min_deadline_ms,
                        read.get_outcome().absent_rows, now)) {
    return std::nullopt;
  }
  return read.get_outcome();
}

// A prefetch is continued only on the current snapshot, so it does not affect what the read returns.
bool ReadSession::try_start_execution(PendingRead& read, TimePoint now) {
  const ReadSection section(service_.reader);
  const Snapshot* snapshot = find_snapshot(read.get_request(), now);
  if (snapshot != nullptr) read.continue_execution(*snapshot);
  return snapshot != nullptr;
}

Task<ReadOutcome> ReadSession::complete_read(PendingRead& read, MemoryOwner owner) {
  const ReadRequest& request = read.get_request();
  is_wait_shortened_ = are_all_waits_shortened_;
  std::optional<TimePoint> wait_start_time;
  if (read.is_prefetching() && needs_proof(request)) {
    if (std::optional<ReadOutcome> failure = co_await wait_for_snapshot(read, wait_start_time))
      co_return std::move(*failure);
  }
  TimePoint fetch_start_time = get_fetch_start_time(read);
  if (read.is_prefetching()) {
    const WaitTimer timer(service_.executor, read.get_waits().pages);
    const auto flag_reset = set_flag(is_waiting_for_pages_);
    co_await read.finish_prefetch();
  }
  if (read.is_shed()) co_return ReadOutcome{.kind = ReadOutcome::Kind::kShed};
  std::optional<OverdueResult> overdue;
  for (bool is_repeated = false;; is_repeated = true) {
    std::optional<ReadOutcome> failure;
    if (overdue || !try_start_execution(read, service_.executor.get_time())) {
      failure = co_await wait_for_snapshot(read, wait_start_time, overdue);
      fetch_start_time = get_fetch_start_time(read);
    }
    if (!failure) failure = co_await finish_execution(read, owner, fetch_start_time);
    if (failure) co_return std::move(*failure);
    if (read.get_snapshot() == nullptr) continue;

    const ReadSection section(service_.reader);
    const Snapshot& snapshot = *read.get_snapshot();
    TimePoint now = service_.executor.get_time();
    if (request.options.max_staleness) now = service_.pauses.read_time(now);
    if (const std::optional<Refusal> refusal = check_snapshot(request, &snapshot, now)) {
      record_rare_branch("read failed its final check");
      wait_start_time = wait_start_time.value_or(now);
      fetch_start_time = now;
      // The first execution has pinned the pages, so one repetition is worthwhile even with WAIT 0.
      if (!is_repeated || now < *wait_start_time + get_wait_timeout(request)) continue;
      co_return make_refusal(*refusal, describe_refusal(*refusal, request, &snapshot));
    }
    const uint64_t min_deadline_ms = get_min_deadline_ms(request, snapshot, read.get_outcome().min_deadline_ms);
    const std::optional<TimePoint> check_time = overdue ? overdue->check_time : get_expiry_check_time(request, now);
    if (check_time && is_overdue(min_deadline_ms, *check_time)) {
      record_rare_branch("read found an overdue row");
      if (overdue && wait_start_time && now >= *wait_start_time + get_wait_timeout(request))
        co_return make_overdue_refusal(request);
      if (overdue && !wait_start_time) wait_start_time = now;
      overdue = {snapshot.point.position, min_deadline_ms, *check_time};
      continue;
    }
    if (!wait_start_time)
      service_.counters.deferred_read_durations.record_duration(now - get_latency_start_time(request));
    record_served_read(request, snapshot, read.get_outcome().absent_rows);
    co_return read.get_outcome();
  }
}

bool ReadSession::needs_proof(const ReadRequest& request) const {
  const ReadSection section(service_.reader);
  return check_snapshot(request, select_snapshot(), request.arrival_time) == Refusal::kStale;
}

// Starts the execution on a snapshot that satisfies the read, unless a prefetch is still running. WAIT counts from
// `start_time`, which the first wait sets. The snapshot of an `overdue` result does not satisfy the read.
Task<std::optional<ReadOutcome>> ReadSession::wait_for_snapshot(PendingRead& read, std::optional<TimePoint>& start_time,
                                                                std::optional<OverdueResult> overdue) {
  const ReadRequest& request = read.get_request();
  Signal& publication = service_.engine.get_publication_signal();
  Signal& freshness = service_.engine.get_freshness_signal();
  const WaitTimer timer(service_.executor, read.get_waits().freshness);
  const absl::Cleanup end_long_wait = [this] { is_wait_long_ = false; };
  if (!read.is_prefetching()) read.release_snapshot();
  for (TimePoint expiry_request_time = kDistantPast;;) {
    const uint64_t publication_generation = publication.get_generation();
    const uint64_t freshness_generation = freshness.get_generation();
    bool is_stale = false;
    TimePoint wakeup_time;
    {
      const ReadSection section(service_.reader);
      const Snapshot* snapshot = select_snapshot();
      const TimePoint now = service_.executor.get_time();
      std::optional<Refusal> refusal = check_snapshot(request, snapshot, now);
      const bool needs_expiry = !refusal && overdue && snapshot->point.position == overdue->position &&
                                is_overdue(overdue->min_deadline_ms, overdue->check_time);
      if (needs_expiry) refusal = Refusal::kStale;
      if (!refusal) {
        if (!read.is_prefetching()) read.continue_execution(*snapshot);
        co_return std::nullopt;
      }
      is_stale = *refusal == Refusal::kStale && !needs_expiry;
      if (is_stale) service_.request_freshness(request.options.max_staleness ? now : request.arrival_time);
      if (needs_expiry && now >= expiry_request_time + kExpiryRequestInterval) {
        expiry_request_time = now;
        service_.engine.get_expiry_clock().request_expiry(overdue->min_deadline_ms);
        service_.request_freshness(now);
      }
      TimePoint deadline = now;
      if (is_refusal_transient(*refusal)) {
        FailedWait& failed_wait = failed_waits_[static_cast<size_t>(*refusal)];
        if (!start_time) start_time = failed_wait.get_start_time(request.arrival_time, now);
        deadline = std::min(*start_time + get_wait_timeout(request), snapshot_deadline_);
        if (now >= deadline) failed_wait = {*start_time, now};
      }
      if (now >= deadline && needs_expiry) co_return make_overdue_refusal(request);
      if (now >= deadline) co_return make_refusal(*refusal, describe_refusal(*refusal, request, snapshot));
      wakeup_time = std::min(deadline, std::max(*start_time + kDefaultWaitTimeout, now + kWaitCheckInterval));
      if (needs_expiry) wakeup_time = std::min(deadline, expiry_request_time + kExpiryRequestInterval);
      is_wait_long_ = now >= *start_time + kDefaultWaitTimeout;
    }
    if (is_wait_long_) on_long_wait_();
    // With log nodes, most publications only apply a batch.
    co_await (is_stale ? freshness : publication)
        .wait_for_change(is_stale ? freshness_generation : publication_generation, wakeup_time);
    wait_end_time_ = service_.executor.get_time();
  }
}

Duration ReadSession::get_wait_timeout(const ReadRequest& request) const {
  return limit_wait_timeout(request.options.wait_timeout);
}

bool ReadSession::is_overdue(uint64_t deadline_ms, TimePoint check_time) const {
  return has_expired(deadline_ms, service_.engine.get_expiry_clock().get_time_ms(check_time));
}

// The timeout for pages counts from the read's arrival. It leaves out what the client has asked for: the waits for
// options, and those for its own earlier reads that were served.
TimePoint ReadSession::get_fetch_start_time(const PendingRead& read) const {
  return failed_waits_[static_cast<size_t>(Refusal::kUnavailable)].get_start_time(read.get_request().arrival_time,
                                                                                  service_.executor.get_time());
}

Task<std::optional<ReadOutcome>> ReadSession::finish_execution(PendingRead& read, MemoryOwner owner,
                                                               TimePoint& start_time) {
  const TimePoint arrival_time = read.get_request().arrival_time;
  FailedWait& failed_fetch = failed_waits_[static_cast<size_t>(Refusal::kUnavailable)];
  const CpuFlow flow{get_bulk_flow_id(read.get_context().tenant), read.get_context().weight};
  for (size_t progress_counter = 0; read.get_snapshot() != nullptr;) {
    const Progress progress = read.advance(owner);
    if (progress == Progress::kNoTable) co_return std::nullopt;
    if (is_result_too_large(read)) co_return ReadOutcome{.kind = ReadOutcome::Kind::kTooLarge};
    if (progress == Progress::kFinished) co_return std::nullopt;
    // A long read takes turns, and has a new timeout whenever it has produced rows or passed deleted ones.
    if (progress == Progress::kBudgetExhausted || read.get_uncharged_bytes() >= kTurnBytes) {
      do {
        co_await service_.turns.wait_for_turn(flow);
        service_.turns.record_work(std::max(kTurnBytes, read.take_uncharged_bytes()), flow,
                                   service_.executor.get_time());
      } while (read.copy_overlay_slice(owner));
    }
    if (std::exchange(progress_counter, read.get_progress_counter()) != read.get_progress_counter()) {
      start_time = get_fetch_start_time(read);
    }
    if (progress == Progress::kBudgetExhausted || read.get_snapshot() == nullptr) continue;

    if (!read.try_reserve_memory(owner)) {
      const TimePoint wait_time =
          failed_memory_wait_.get_start_time(arrival_time, service_.executor.get_time()) - read.get_waits().memory;
      const WaitTimer timer(service_.executor, read.get_waits().memory);
      if (!co_await read.wait_for_memory(owner, wait_time + kMemoryTimeout)) {
        failed_memory_wait_ = {wait_time, service_.executor.get_time()};
        co_return make_refusal(Refusal::kUnavailable, kMemoryTimeoutReason);
      }
      start_time = get_fetch_start_time(read);
    }
    if (!read.has_missing_pages()) continue;

    const WaitTimer timer(service_.executor, read.get_waits().pages);
    const auto flag_reset = set_flag(is_waiting_for_pages_);
    const Status status = co_await read.fetch_pages(start_time + service_.timeouts.page_fetch_timeout);
    if (has_error_code(status, ErrorCode::kOverloaded)) co_return ReadOutcome{.kind = ReadOutcome::Kind::kShed};
    failed_fetch = status ? FailedWait() : FailedWait{start_time, service_.executor.get_time()};
    if (!status) co_return make_refusal(Refusal::kUnavailable, "a page could not be read", status.error().message);
  }
  co_return check_lost_snapshot(read);
}

std::optional<ReadOutcome> ReadSession::check_lost_snapshot(PendingRead& read) const {
  record_rare_branch("read lost its snapshot");
  if (read.count_lost_snapshot() == 1 || is_in_snapshot()) return std::nullopt;
  return make_refusal(Refusal::kUnavailable,
                      fmt::format("the read was the oldest when the node's snapshots exceeded their memory budget of "
                                  "{} MiB; read a smaller range",
                                  service_.snapshots.get_limit_bytes() / kMiB));
}

void ReadSession::end_snapshot() {
  expiry_task_.cancel_all();
  pinned_snapshot_.reset();
  snapshot_deadline_ = kNoDeadline;
  is_snapshot_over_budget_ = false;
}

void ReadSession::advance_position(Position position) {
  if (position > last_position_ && !has_lost_position()) last_position_ = position;
}

bool ReadSession::has_lost_position() const {
  const ReadSection section(service_.reader);
  const Snapshot* snapshot = service_.engine.get_readable_snapshot();
  return snapshot != nullptr && find_lost_position({}, *snapshot);
}

std::optional<Position> ReadSession::find_lost_position(const ReadOptions& options, const Snapshot& snapshot) const {
  const PositionGaps& gaps = *snapshot.position_gaps;
  if (gaps.find_gap(options.get_client_token()) != nullptr) return options.get_client_token();
  if (last_position_ != snapshot.point.position && !ignores_lost_position_ && gaps.find_gap(last_position_) != nullptr)
    return last_position_;
  return std::nullopt;
}

// A bound of the newest snapshot also holds for an older one that has reached the bound's position.
Freshness ReadSession::get_freshness(const Snapshot& snapshot) const {
  Freshness freshness = service_.engine.get_readable_snapshot()->freshness;
  if (freshness.acknowledged.position > snapshot.point.position) {
    freshness.acknowledged = snapshot.freshness.acknowledged;
  }
  if (freshness.servable.position > snapshot.point.position) freshness.servable = snapshot.freshness.servable;
  return freshness;
}

std::optional<Refusal> ReadSession::check_snapshot(const ReadRequest& request, const Snapshot* snapshot,
                                                   TimePoint now) const {
  if (snapshot == nullptr) return is_in_snapshot() ? Refusal::kExpired : Refusal::kLoading;
  if (now >= snapshot_deadline_) return Refusal::kExpired;
  const ReadOptions& options = request.options;
  if (snapshot->point.position < std::max(last_position_, options.after.value_or(0))) return Refusal::kBehind;
  if (find_lost_position(options, *snapshot)) return Refusal::kDiverged;
  if (!requires_first_read_barrier(request) && !options.is_latest && !options.max_staleness) return std::nullopt;

  const auto [acknowledged, servable] = get_freshness(*snapshot);
  if ((requires_first_read_barrier(request) && servable.time < request.arrival_time) ||
      (options.is_latest && acknowledged.time < request.arrival_time) ||
      (options.max_staleness &&
       acknowledged.time < std::max(now - *options.max_staleness, service_.pauses.get_pause_end_time()))) {
    return Refusal::kStale;
  }
  return std::nullopt;
}

bool ReadSession::is_refusal_transient(Refusal refusal) const {
  if (refusal == Refusal::kExpired || refusal == Refusal::kDiverged) return false;
  if (!is_in_snapshot()) return true;
  // A pinned position never advances, and no later bound can cover it once a later write is acknowledged.
  return refusal == Refusal::kStale &&
         service_.engine.get_readable_snapshot()->freshness.acknowledged.position <= select_snapshot()->point.position;
}

std::string ReadSession::describe_refusal(Refusal refusal, const ReadRequest& request, const Snapshot* snapshot) const {
  if (refusal == Refusal::kLoading) return "the node is recovering";
  if (refusal == Refusal::kExpired && is_snapshot_over_budget_) {
    return fmt::format(
        "the snapshot was the oldest when the node's snapshots exceeded their memory budget of {} MiB; send "
        "SNAPSHOT.END",
        service_.snapshots.get_limit_bytes() / kMiB);
  }
  if (refusal == Refusal::kExpired) {
    return fmt::format("the snapshot passed its timeout of {} ms; send SNAPSHOT.END",
                       to_milliseconds(service_.timeouts.snapshot_timeout));
  }
  const ReadOptions& options = request.options;
  if (refusal == Refusal::kDiverged) {
    const Position position = *find_lost_position(options, *snapshot);
    return fmt::format(
        "this database lacks the write at position {}: it was copied, rolled back or taken over at position {}; start "
        "a new session",
        position, snapshot->position_gaps->find_gap(position)->start);
  }
  const std::string_view subject = is_in_snapshot() ? "the pinned snapshot" : "the node";
  if (refusal == Refusal::kBehind) {
    return fmt::format("{} is at position {}, and the read requires {}", subject, snapshot->point.position,
                       std::max(last_position_, options.after.value_or(0)));
  }
  const auto [acknowledged, servable] = get_freshness(*snapshot);
  if (requires_first_read_barrier(request) && servable.time < request.arrival_time) {
    return "the node cannot prove that it has every position served before this connection; retry, or pass AFTER";
  }
  if (acknowledged.time == kDistantPast) return "the node follows a standby, and cannot prove LATEST or MAXSTALE";
  if (!options.is_latest && acknowledged.time < service_.pauses.get_pause_end_time())
    return "the wall clock has jumped since the node was last proven current, so it cannot prove MAXSTALE";
  return fmt::format("{} was last proven current {} ms ago, which does not satisfy {}", subject,
                     to_milliseconds(service_.executor.get_time() - acknowledged.time),
                     options.is_latest && acknowledged.time < request.arrival_time ? "LATEST" : "MAXSTALE");
}

void ReadSession::record_served_read(const ReadRequest& request, const Snapshot& snapshot,
                                     const AbsentRows& absent_rows) {
  last_position_ = snapshot.point.position;
  has_served_read_ = true;
  has_new_served_read_ = true;
  service_.counters.reads.increment();
  KeySampler& sampler = service_.engine.get_key_sampler();
  if (sampler.is_sample_due(request.arrival_time)) sample_keys(request, absent_rows, snapshot, sampler);
  if (request.type != ReadRequest::Type::kBeginSnapshot) return;
  pinned_snapshot_.emplace(snapshot, service_.reclaimer);
  snapshot_deadline_ = service_.executor.get_time() + service_.timeouts.snapshot_timeout;
  expiry_task_.spawn(
      release_snapshot_at_expiry(service_.snapshots.add_snapshot(snapshot, SnapshotBudget::Holder::kClient)));
}

Task<> ReadSession::release_snapshot_at_expiry(std::shared_ptr<Signal> expiry) {
  co_await expiry->wait_for_change(0, snapshot_deadline_);
  is_snapshot_over_budget_ = expiry->get_generation() != 0;
  snapshot_deadline_ = std::min(snapshot_deadline_, service_.executor.get_time());
  pinned_snapshot_.reset();
}

}  // namespace fstore
