#include "cluster/primary/row_expirer.h"

#include "runtime/base/coverage.h"

namespace fstore {
namespace {

// A row vanishes within two intervals and one commit. Without log nodes, each advance of the log costs a PUT.
constexpr Duration kQuorumCheckInterval = 20ms;
constexpr Duration kStoreCheckInterval = 250ms;

constexpr Duration kCalibrationInterval = 50ms;

constexpr size_t kMaxWorkerCount = 4;
// A sweep yields to those of other tables after this many steps, or once it has used this many bytes of pages.
constexpr int kMaxTurnStepCount = 64;
constexpr size_t kMaxTurnBytes = kMiB;
constexpr Duration kStepPause = 1ms;
constexpr Duration kBlockedPause = 10ms;
constexpr Duration kFetchTimeout = 30s;
constexpr Duration kFailedFetchPause = 1s;
constexpr Duration kUnreadablePageRetryDelay = 5s;

// The rate limit of all sweeps together, as the time that their work counts for. The bytes that a step scans are free
// up to a multiple of those that it expires, so that sweeps keep up once a large share of a table has expired.
constexpr Duration kStepCost = 100us;
constexpr Duration kExpiredRowCost = 4us;
constexpr Duration kScannedKiBCost = 125us;
constexpr size_t kFreeScanFactor = 4;
constexpr Duration kMaxBurst = kStoreCheckInterval;
// A purge waits for sweeps, so its rate, if that is higher, applies for this long after each of its requests.
constexpr Duration kPurgeDuration = 5s;
constexpr Duration kPurgeReplyTimeout = 1s;

Task<Status> fetch_page(PageFetcher& fetcher, PageReference page) {
  PageLoader loader(fetcher, PageLoader::Mode::kBackground);
  loader.note_missing_page(page);
  co_return co_await loader.fetch_missing_pages(get_current_time() + kFetchTimeout);
}

}  // namespace

RowExpirer::RowExpirer(const Replica& replica, Sequencer& sequencer, const LogWriter& writer,
                       absl::AnyInvocable<bool()> can_append)
    : replica_(replica),
      sequencer_(sequencer),
      deadlines_(sequencer.get_deadlines()),
      writer_(writer),
      can_append_(std::move(can_append)),
      reader_(replica.reclaimer) {
  tasks_.spawn(calibrate_clock());
  tasks_.spawn(watch_deadlines());
  tasks_.spawn(serve_expiry_requests());
}

RowExpirer::~RowExpirer() {
  ExpiryStatistics& statistics = replica_.engine.get_expiry_statistics();
  statistics.table_count = statistics.sweep_lag_ms = statistics.clock_skew_ms = 0;
}

uint64_t RowExpirer::read_clock_ms() {
  const uint64_t time_ms = sequencer_.update_time();
  const LogClock& clock = sequencer_.get_clock();
  return time_ms + (clock.is_calibrating() ? to_milliseconds(clock.get_uncertainty()) : 0);
}

// Each reply of the store has its `Date`.
Task<> RowExpirer::calibrate_clock() {
  for (sequencer_.update_time(); sequencer_.get_clock().is_calibrating(); sequencer_.update_time()) {
    co_await sleep_for(kCalibrationInterval);
    std::ignore = co_await replica_.roots.read_root();
  }
}

void RowExpirer::request_expiry(uint64_t deadline_ms) {
  if (has_expired(deadline_ms, sequencer_.get_logged_time_ms())) return;
  requested_deadline_ms_ = std::min(requested_deadline_ms_.value_or(kNoDeadlineMs), deadline_ms);
  expiry_requested_.notify_all();
}

// A read repeats a request that has no effect.
Task<> RowExpirer::serve_expiry_requests() {
  while (true) {
    while (!requested_deadline_ms_) co_await expiry_requested_.wait();
    const uint64_t deadline_ms = *std::exchange(requested_deadline_ms_, std::nullopt);
    if (can_append_() && sequencer_.get_logged_time_ms() > 0 && has_expired(deadline_ms, sequencer_.update_time()))
      sequencer_.advance_log_time();
  }
}

void RowExpirer::submit_purge_request(const PurgeRequest& request, Promise<PurgeReply> reply) {
  std::vector<bool> is_finished(request.get_reply_size());
  if (request.checkpoint_id > replica_.roots.get_newest_root()->checkpoint.id) return reply.set_value(is_finished);
  if (request.checkpoint_id > purge_checkpoint_id_) {
    purge_checkpoint_id_ = request.checkpoint_id;
    purge_log_time_ms_ = sequencer_.get_logged_time_ms();
  }
  purge_request_time_ = get_current_time();
  purge_bytes_per_second_ = request.bytes_per_second;
  for (size_t index = 0; index < request.ids.size(); ++index) {
    is_finished[index] =
        !has_expired(deadlines_.find_min_deadline_ms(request.ids[index]).value_or(kNoDeadlineMs), purge_log_time_ms_);
    if (advanced_tables_.erase(request.ids[index]) > 0 && request.reports_progress()) is_finished.back() = true;
  }
  tasks_.spawn(reply_after_commit(std::move(is_finished), std::move(reply)));
}

Task<> RowExpirer::reply_after_commit(std::vector<bool> is_finished, Promise<PurgeReply> reply) {
  const Position position = writer_.get_appended_position();
  const TimePoint deadline = get_current_time() + kPurgeReplyTimeout;
  while (writer_.get_committed_position() < position && get_current_time() < deadline)
    co_await sleep_for(kBlockedPause);
  if (writer_.get_committed_position() < position) is_finished.assign(is_finished.size(), false);
  reply.set_value(std::move(is_finished));
}

Duration RowExpirer::get_check_interval() const {
  // The spacing is 0 while the log switches between the log nodes and the store.
  return writer_.get_appender().get_limits().spacing <= 1ms ? kQuorumCheckInterval : kStoreCheckInterval;
}

Task<> RowExpirer::watch_deadlines() {
  while (true) {
    if (replica_.engine.get_expiry_statistics().table_count == 0) co_await deadlines_.wait_for_deadlines();
    const Duration interval = get_check_interval();
    co_await sleep_for(interval);
    const uint64_t time_ms = sequencer_.update_time();
    ExpiryStatistics& statistics = replica_.engine.get_expiry_statistics();
    statistics.table_count = deadlines_.get_table_count();
    statistics.sweep_lag_ms = time_ms - std::min(time_ms, deadlines_.get_min_deadline_ms());
    statistics.clock_skew_ms =
        statistics.table_count > 0 ? to_milliseconds(sequencer_.get_clock().get_uncertainty()) : 0;
    if (!is_purge_running()) advanced_tables_.clear();
    if (!can_append_()) continue;
    while (const std::optional<TableId> table = deadlines_.begin_sweep(time_ms)) begin_sweep(*table);
    // This also forgets the dropped tables.
    erase_if(unreadable_pages_,
             [now = get_current_time()](const auto& entry) { return entry.second.retry_time <= now; });
    while (!sweeps_.empty() && workers_.get_task_count() < kMaxWorkerCount) workers_.spawn(run_sweeps());
    // A sweep gets one interval to finish. If it finds that the row has been replaced, the log need not advance.
    const uint64_t due_ms = std::max(deadlines_.get_min_deadline_ms(), sequencer_.get_logged_time_ms());
    if (has_expired(due_ms + to_milliseconds(interval), time_ms)) sequencer_.advance_log_time();
  }
}

void RowExpirer::begin_sweep(TableId table) {
  Sweep& sweep = sweeps_.emplace_back(Sweep{{table}});
  auto entry = unreadable_pages_.extract(table);
  if (!entry || entry.mapped().retry_time <= get_current_time()) return;
  sweep.range.unreadable_pages = std::move(entry.mapped().keys);
  sweep.retry_time = entry.mapped().retry_time;
}

void RowExpirer::finish_sweep(Sweep& sweep) {
  SweepRange& range = sweep.range;
  if (sweep.skipped_deadline_ms != kNoDeadlineMs) {
    record_rare_branch("sweep skipped an unreadable page");
    const TimePoint now = get_current_time();
    const TimePoint retry_time = std::max(now, sweep.retry_time.value_or(now + kUnreadablePageRetryDelay));
    unreadable_pages_[range.table] = {std::move(range.unreadable_pages), retry_time};
    sweep.min_deadline_ms = std::min(sweep.min_deadline_ms, range.time_ms + to_milliseconds(retry_time - now));
  }
  deadlines_.finish_sweep(range.table, sweep.min_deadline_ms, sweep.skipped_deadline_ms);
}

Task<> RowExpirer::run_sweeps() {
  while (!sweeps_.empty()) {
    Sweep sweep = std::move(sweeps_.front());
    sweeps_.pop_front();
    if (!co_await run_turn(sweep)) sweeps_.push_back(std::move(sweep));
  }
}

Task<bool> RowExpirer::run_turn(Sweep& sweep) {
  PageLoader loader(replica_.fetcher, PageLoader::Mode::kBackground);
  for (int step_count = 0; step_count < kMaxTurnStepCount;) {
    // At the rate limit, steps run in bursts, so that their records share log segments.
    const Duration delay = next_step_time_ - get_current_time();
    co_await sleep_for(delay > kStepPause ? delay + get_check_interval() : kStepPause);
    const size_t pinned_bytes = loader.get_pinned_bytes();
    const Progress progress = run_step(sweep, loader);
    if (progress == Progress::kFinished) co_return true;
    if (progress == Progress::kBlocked) {
      co_await sleep_for(kBlockedPause);
      break;
    }
    if (progress == Progress::kContinues) ++step_count;
    // Only after progress, so that a step that needs several rounds of fetches keeps its pages.
    const bool needs_other_pages = progress == Progress::kMissingPages || loader.get_pinned_bytes() > pinned_bytes;
    if (step_count > 0 && needs_other_pages && pinned_bytes >= kMaxTurnBytes) break;
    if (progress == Progress::kContinues) continue;
    record_rare_branch("sweep suspended for a page");
    std::vector<PageReference> pages(loader.get_missing_pages().begin(), loader.get_missing_pages().end());
    if (const Status status = co_await loader.fetch_missing_pages(get_current_time() + kFetchTimeout); !status) {
      replica_.errors.report_error("searching for expired rows", status.error());
      co_await sleep_for(kFailedFetchPause);
      co_await find_unreadable_pages(std::move(pages), sweep.range);
      break;
    }
  }
  co_return false;
}

// The error of a fetch does not tell which of its `pages` has caused it.
Task<> RowExpirer::find_unreadable_pages(std::vector<PageReference> pages, SweepRange& range) {
  TaskGroup tasks;
  std::vector<Future<Status>> fetches;
  fetches.reserve(pages.size());
  for (const PageReference& page : pages) fetches.push_back(tasks.spawn(fetch_page(replica_.fetcher, page)));
  for (size_t index = 0; index < pages.size(); ++index) {
    if (!co_await fetches[index]) range.unreadable_pages.insert(pages[index].key);
  }
}

// The search and the append do not suspend, so no record comes between them.
RowExpirer::Progress RowExpirer::run_step(Sweep& sweep, PageLoader& loader) {
  SweepRange& range = sweep.range;
  const std::optional<uint64_t> min_deadline_ms = deadlines_.find_min_deadline_ms(range.table);
  if (!min_deadline_ms) return Progress::kFinished;
  if (!can_append_()) return Progress::kBlocked;
  range.min_deadline_ms = *min_deadline_ms;
  range.time_ms = sequencer_.update_time();
  const std::shared_ptr<const Snapshot> snapshot = replica_.engine.get_snapshot();
  // Only a successor's checkpoint can move the engine past this writer.
  if (snapshot->point.position != writer_.get_committed_position()) return Progress::kBlocked;
  const ReadSection section(reader_);
  std::optional<SweepStep> step = find_expired_rows(*snapshot, range, loader);
  if (!step) return Progress::kMissingPages;
  charge_step(*step);
  if (!sequencer_.try_expire_rows(range.table, std::move(step->expired_keys))) return Progress::kBlocked;
  sweep.min_deadline_ms = std::min(sweep.min_deadline_ms, step->min_deadline_ms);
  sweep.skipped_deadline_ms = std::min(sweep.skipped_deadline_ms, step->skipped_deadline_ms);
  // The retries of a damaged table must not keep a purge waiting.
  if (is_purge_running() && !deadlines_.has_skipped_rows(range.table)) advanced_tables_.insert(range.table);
  if (!step->end_key) {
    finish_sweep(sweep);
    return Progress::kFinished;
  }
  range.first_key = std::move(*step->end_key);
  return Progress::kContinues;
}

bool RowExpirer::is_purge_running() const { return get_current_time() < purge_request_time_ + kPurgeDuration; }

void RowExpirer::charge_step(const SweepStep& step) {
  const size_t charged_bytes = step.scanned_bytes - std::min(step.scanned_bytes, kFreeScanFactor * step.expired_bytes);
  Duration scan_cost = static_cast<int64_t>(charged_bytes / kKiB) * kScannedKiBCost;
  if (is_purge_running()) {
    const uint64_t cost_us = purge_bytes_per_second_ > 0 ? charged_bytes * 1'000'000 / purge_bytes_per_second_ : 0;
    scan_cost = std::min<Duration>(scan_cost, std::chrono::microseconds(cost_us));
  }
  next_step_time_ = std::max(next_step_time_, get_current_time() - kMaxBurst) + kStepCost +
                    std::ssize(step.expired_keys) * kExpiredRowCost + scan_cost;
}

}  // namespace fstore
