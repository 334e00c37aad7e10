#include "server/session/session_reader.h"

#include "runtime/base/coverage.h"
#include "server/session/get_batch.h"

namespace fstore {
namespace {

using Progress = ReadExecution::Progress;

constexpr size_t kChunkBytes = 64 * kKiB;
// Smaller replies are served even when the node's buffers are nearly full.
constexpr size_t kLargeReplyBytes = 256 * kKiB;
// More than the position, the checkpoint id and the two array headers take.
constexpr size_t kReplyHeaderBytes = 64;

void write_element(std::optional<std::string_view> element, ReplyWriter writer) {
  element ? writer.write_string(*element) : writer.write_nil();
}

Progress write_slice(ReadExecution& execution, ReplyWriter writer) {
  return execution.run_slice([&](std::optional<std::string_view> element) { write_element(element, writer); });
}

// Everything before the elements of the result, except an array header.
void write_reply_prefix(const ReadRequest& request, const Snapshot& snapshot, ReplyWriter writer) {
  writer.write_array_header(3);
  writer.write_integer(snapshot.point.position);
  writer.write_integer(snapshot.checkpoint.id);
  if (request.command == CommandId::kSnapshotBegin) writer.write_status("OK");
}

void write_missing_table(const ReadExecution& execution, const Snapshot& snapshot, ReplyWriter writer) {
  writer.write_error(format_missing_table_error(snapshot.point.position, execution.get_missing_table()));
}

}  // namespace

// One execution on the slow path. Its result stays out of the session's output until it has passed the final check.
struct SessionReader::Attempt {
  Attempt(const Read& read, const Snapshot& snapshot, SessionWorker& worker)
      : loader(worker.fetcher, read.prefetched_pages),
        execution(read.request, snapshot, worker.tables, loader),
        account(worker.context.budget) {}

  PageLoader loader;
  ReadExecution execution;
  Progress progress = Progress::kBudgetExhausted;
  OutputBuffer elements;
  BufferBudget::Account account;
};

bool SessionReader::try_read(const Read& read, TimePoint now, std::string& output) {
  const Snapshot* snapshot = select_snapshot();
  if (check_snapshot(read, snapshot, now)) return false;

  ReplyWriter writer(output, read.protocol);
  if (read.request.command == CommandId::kRowGet) {
    if (const ValueLookup* row = worker_.get_batch->get_selected_row(read.request.rows, *snapshot)) {
      if (has_become_stale(read, *snapshot)) return false;
      write_reply_prefix(read.request, *snapshot, writer);
      write_element(row->value, writer);
      record_served_read(read, *snapshot);
      return true;
    }
  }
  const size_t reply_offset = output.size();
  write_reply_prefix(read.request, *snapshot, writer);
  const size_t result_offset = output.size();
  PageLoader loader(worker_.fetcher, read.prefetched_pages);
  ReadExecution execution(read.request, *snapshot, worker_.tables, loader);
  const Progress progress = write_slice(execution, writer);
  const bool is_answered =
      (progress == Progress::kFinished || progress == Progress::kNoTable) && !has_become_stale(read, *snapshot);
  if (!is_answered || progress == Progress::kNoTable) output.resize(reply_offset);
  if (!is_answered) return false;

  if (progress == Progress::kNoTable) {
    write_missing_table(execution, *snapshot, writer);
  } else if (read.request.has_array_result()) {
    writer.insert_array_header(result_offset, execution.get_element_count());
  }
  record_served_read(read, *snapshot);
  return true;
}

Task<> SessionReader::complete_read(const Read& read, bool is_miss_counted, OutputBuffer& output) {
  std::optional<TimePoint> wait_start_time;
  for (bool is_repeated = false;; is_repeated = true) {
    std::optional<SnapshotPin> pin;
    if (!co_await wait_for_snapshot(read, wait_start_time, pin, output.get_tail())) co_return;
    const Snapshot& snapshot = **pin;
    Attempt attempt(read, snapshot, worker_);
    if (!co_await run_attempt(read, attempt, is_miss_counted, output.get_tail())) co_return;

    const ReadSection section(worker_.reader);
    const TimePoint now = worker_.executor.get_time();
    if (const std::optional<Refusal> refusal = check_snapshot(read, &snapshot, now)) {
      record_rare_branch("read failed its final check");
      if (!wait_start_time) wait_start_time = now;
      // The first execution has cached the pages, so one repetition is worthwhile even with WAIT 0.
      if (!is_repeated || now < *wait_start_time + read.request.options.wait_timeout) continue;
      co_return write_refusal(*refusal, describe_refusal(*refusal, read, &snapshot), output.get_tail());
    }
    ReplyWriter writer(output.get_tail(), read.protocol);
    if (attempt.progress == Progress::kNoTable) {
      write_missing_table(attempt.execution, snapshot, writer);
    } else {
      write_reply_prefix(read.request, snapshot, writer);
      if (read.request.has_array_result()) writer.write_array_header(attempt.execution.get_element_count());
      output.append_buffer(attempt.elements);
    }
    co_return record_served_read(read, snapshot);
  }
}

// Pins a snapshot that satisfies the read, or appends a refusal and returns false. WAIT counts from `start_time`, which
// the first wait sets.
Task<bool> SessionReader::wait_for_snapshot(const Read& read, std::optional<TimePoint>& start_time,
                                            std::optional<SnapshotPin>& pin, std::string& output) {
  Signal& publication = worker_.engine.get_publication_signal();
  while (true) {
    const uint64_t generation = publication.get_generation();
    TimePoint deadline;
    {
      const ReadSection section(worker_.reader);
      const Snapshot* snapshot = select_snapshot();
      const TimePoint now = worker_.executor.get_time();
      const std::optional<Refusal> refusal = check_snapshot(read, snapshot, now);
      if (!refusal) {
        pin.emplace(*snapshot, worker_.context.node.get_reclaimer());
        co_return true;
      }
      if (*refusal == Refusal::kStale) {
        worker_.context.node.request_freshness(read.request.options.max_staleness ? now : read.arrival_time);
      }
      deadline = now;
      if (can_wait_help(*refusal)) {
        FailedWait& failed_wait = failed_waits_[static_cast<size_t>(*refusal)];
        if (!start_time) start_time = failed_wait.get_start_time(read.arrival_time, now);
        deadline = std::min(*start_time + read.request.options.wait_timeout, snapshot_deadline_);
        if (now >= deadline) failed_wait = {*start_time, now};
      }
      if (now >= deadline) {
        write_refusal(*refusal, describe_refusal(*refusal, read, snapshot), output);
        co_return false;
      }
    }
    ++wait_count_;
    co_await publication.wait_for_change(generation, deadline);
  }
}

// Runs the execution to its end, or appends an error and returns false.
Task<bool> SessionReader::run_attempt(const Read& read, Attempt& attempt, bool& is_miss_counted, std::string& output) {
  FailedWait& failed_fetch = failed_waits_[static_cast<size_t>(Refusal::kUnavailable)];
  while (true) {
    {
      const ReadSection section(worker_.reader);
      attempt.progress = write_slice(attempt.execution, ReplyWriter(attempt.elements.get_tail(), read.protocol));
    }
    if (attempt.progress == Progress::kNoTable) co_return true;
    const size_t reply_bytes = kReplyHeaderBytes + attempt.elements.get_size();
    if (reply_bytes > kMaxReplyBytes) {
      ReplyWriter(output, read.protocol).write_error("ERR reply exceeds the limit of 64 MiB; request fewer rows");
      co_return false;
    }
    if (attempt.progress == Progress::kFinished) co_return true;
    attempt.account.set_byte_count(reply_bytes);
    if (reply_bytes > kLargeReplyBytes && worker_.context.budget.is_under_pressure()) {
      write_refusal(Refusal::kUnavailable, "the node's client buffers are nearly full", output);
      co_return false;
    }
    if (attempt.elements.get_tail().size() >= kChunkBytes) attempt.elements.seal_tail();
    if (attempt.progress == Progress::kBudgetExhausted) {
      co_await yield_to_executor();
      continue;
    }

    if (attempt.loader.needs_store() && !std::exchange(is_miss_counted, true))
      worker_.counters.store_misses.increment();
    const TimePoint start_time = failed_fetch.get_start_time(read.arrival_time, worker_.executor.get_time());
    const Duration timeout = worker_.context.options.page_fetch_timeout;
    ++wait_count_;
    // Shedding a long read that has made progress would waste what it has fetched.
    const TimePoint shedding_time =
        attempt.execution.get_element_count() == 0 ? read.arrival_time + timeout * 2 / 5 : kNoDeadline;
    const Status status = co_await attempt.loader.fetch_missing_pages(start_time + timeout, shedding_time);
    failed_fetch = status ? FailedWait() : FailedWait{start_time, worker_.executor.get_time()};
    if (!status) {
      write_refusal(Refusal::kUnavailable, status.error().message, output);
      co_return false;
    }
  }
}

const Snapshot* SessionReader::select_snapshot() const {
  if (!is_in_snapshot()) return worker_.engine.get_readable_snapshot();
  return pinned_snapshot_ ? &**pinned_snapshot_ : nullptr;
}

void SessionReader::end_snapshot() {
  expiry_task_.cancel_all();
  pinned_snapshot_.reset();
  snapshot_deadline_ = kNoDeadline;
}

// A bound of the newest snapshot also holds for an older one that has reached the bound's position.
Freshness SessionReader::get_freshness(const Snapshot& snapshot) const {
  Freshness freshness = worker_.engine.get_readable_snapshot()->freshness;
  if (freshness.acknowledged.position > snapshot.point.position) {
    freshness.acknowledged = snapshot.freshness.acknowledged;
  }
  if (freshness.servable.position > snapshot.point.position) freshness.servable = snapshot.freshness.servable;
  return freshness;
}

std::optional<Refusal> SessionReader::check_snapshot(const Read& read, const Snapshot* snapshot, TimePoint now) const {
  if (snapshot == nullptr) return is_in_snapshot() ? Refusal::kExpired : Refusal::kLoading;
  if (now >= snapshot_deadline_) return Refusal::kExpired;
  const ReadOptions& options = read.request.options;
  if (snapshot->point.position < std::max(last_position_, options.after.value_or(0))) return Refusal::kBehind;
  if (!is_barrier_owed(read) && !options.is_latest && !options.max_staleness) return std::nullopt;

  const auto [acknowledged, servable] = get_freshness(*snapshot);
  if ((is_barrier_owed(read) && servable.time < read.arrival_time) ||
      (options.is_latest && acknowledged.time < read.arrival_time) ||
      (options.max_staleness && acknowledged.time < now - *options.max_staleness)) {
    return Refusal::kStale;
  }
  return std::nullopt;
}

// The thread may have been paused since the first check, and only MAXSTALE can stop holding.
bool SessionReader::has_become_stale(const Read& read, const Snapshot& snapshot) const {
  return read.request.options.max_staleness && check_snapshot(read, &snapshot, worker_.executor.get_time());
}

bool SessionReader::can_wait_help(Refusal refusal) const {
  if (refusal != Refusal::kBehind && refusal != Refusal::kStale) return false;
  if (!is_in_snapshot()) return true;
  // A pinned position never advances, and no later bound can cover it once a later write is acknowledged.
  return refusal == Refusal::kStale &&
         worker_.engine.get_readable_snapshot()->freshness.acknowledged.position <= select_snapshot()->point.position;
}

std::string SessionReader::describe_refusal(Refusal refusal, const Read& read, const Snapshot* snapshot) const {
  if (refusal == Refusal::kLoading) {
    const std::string error = worker_.context.node.get_status().last_store_error;
    return fmt::format("the node is recovering{}{}", error.empty() ? "" : "; last store error: ", error);
  }
  if (refusal == Refusal::kExpired) {
    return fmt::format("the snapshot passed its timeout of {} ms; send SNAPSHOT.END",
                       to_milliseconds(worker_.context.options.snapshot_timeout));
  }
  const ReadOptions& options = read.request.options;
  const std::string_view subject = is_in_snapshot() ? "the pinned snapshot" : "the node";
  if (refusal == Refusal::kBehind) {
    return fmt::format("{} is at position {}, and the read requires {}", subject, snapshot->point.position,
                       std::max(last_position_, options.after.value_or(0)));
  }
  const auto [acknowledged, servable] = get_freshness(*snapshot);
  if (is_barrier_owed(read) && servable.time < read.arrival_time) {
    return "the node cannot prove that it has every position served before this connection; retry, or pass AFTER";
  }
  return fmt::format("{} was last proven current {} ms ago, which does not satisfy {}", subject,
                     to_milliseconds(worker_.executor.get_time() - acknowledged.time),
                     options.is_latest && acknowledged.time < read.arrival_time ? "LATEST" : "MAXSTALE");
}

void SessionReader::write_refusal(Refusal refusal, std::string_view reason, std::string& output) {
  const auto index = static_cast<size_t>(refusal);
  worker_.counters.refusals[index].increment();
  ReplyWriter(output, Protocol::kResp2).write_error(fmt::format("{} {}", kRefusalCodes[index], reason));
}

void SessionReader::record_served_read(const Read& read, const Snapshot& snapshot) {
  last_position_ = snapshot.point.position;
  has_served_read_ = true;
  worker_.counters.reads.increment();
  if (read.request.command != CommandId::kSnapshotBegin) return;
  pinned_snapshot_.emplace(snapshot, worker_.context.node.get_reclaimer());
  snapshot_deadline_ = worker_.executor.get_time() + worker_.context.options.snapshot_timeout;
  expiry_task_.spawn(release_snapshot_at_deadline());
}

Task<> SessionReader::release_snapshot_at_deadline() {
  co_await sleep_until(snapshot_deadline_);
  pinned_snapshot_.reset();
}

}  // namespace fstore
