#include "cache/disk/pack_filler.h"

#include <algorithm>
#include <ranges>

#include "cache/disk/pack_trailer.h"
#include "runtime/base/coverage.h"

namespace fstore {
namespace {

using Use = PackState::Use;

constexpr Duration kPollInterval = 250ms;
// An adoption waits this long for the disk to free buffers, which leaves it half of the default checkpoint interval.
constexpr Duration kNewPackTimeout = 500ms;
// The default checkpoint interval. A checkpoint's packs are written within this time.
constexpr Duration kSpreadTime = 1s;
// A disk that was late or full tells its peers so for this long. Its own fills do not depend on that.
constexpr Duration kStateHoldTime = 5s;
// The first applies after a change.
constexpr Duration kMinRankingInterval = 50ms;
constexpr Duration kMaxRankingInterval = 1s;
// Read counts halve at this interval.
constexpr Duration kDecayInterval = 20s;
// With less, the disk idles during each fetch, and the network during each write.
constexpr size_t kMinUrgentBufferBytes = 4 * kMaxPackBytes;
constexpr size_t kMaxFillCount = 64;
constexpr size_t kMaxBackfillCount = 16;
constexpr Duration kMinRetryDelay = 500ms;
constexpr Duration kMinBackfillPause = 10ms;
constexpr Duration kMaxRetryDelay = 30s;
// A disk that lacks at most this fraction of what it stores is nearly complete.
constexpr uint64_t kShortGapDivisor = 8;

}  // namespace

PackFiller::PackFiller(const FillOptions& options, PackSupplier& supplier, ErrorReporter& errors, PackIndex& index,
                       PackTracker& tracker, PackFile& file, DiskHealth& health)
    : options_(options),
      supplier_(supplier),
      errors_(errors),
      index_(index),
      tracker_(tracker),
      file_(file),
      health_(health),
      write_budget_bytes_(static_cast<double>(file.get_data_capacity_bytes())) {}

Task<> PackFiller::run() {
  while (!tracker_.has_catalog()) co_await changed_.wait();
  tracker_.release_packs([](PackId, const PackState& state) { return state.use == Use::kUnknown; });
  while (!supplier_.has_roles()) co_await changed_.wait();
  mark_short_gap_overdue();
  while (true) {
    const uint64_t generation = changed_.get_generation();
    tracker_.remove_expired_packs(options_.release_delay);
    if (file_.is_file_system_full()) co_await file_.retry_growth();
    if (get_current_time() >= next_ranking_time_) rank_packs();
    const bool is_queue_empty = co_await start_fills();
    // Spreading occupies the buffers, and helps only readers.
    const bool spreads_writes = is_queue_empty && health_.has_recent_client_read(get_current_time());
    spreader_.set_deadline(spreads_writes ? checkpoint_time_ + kSpreadTime : kDistantPast);
    const bool is_blocked = backfill_retry_.delay >= kMinRetryDelay;
    const bool has_work =
        (has_candidates() && !is_blocked) || count_running_backfills() > 0 || !tracker_.get_overdue_packs().empty();
    const bool is_ranking_current = next_ranking_time_ == ranking_time_ + kMaxRankingInterval;
    if (!is_idle_ && !has_work && is_ranking_current) is_idle_ = !awaits_store();
    const Duration delay = backfill_retry_.delay > 0s ? std::min(backfill_retry_.delay, kPollInterval) : kPollInterval;
    co_await changed_.wait_for_change(generation, std::min(next_ranking_time_, get_current_time() + delay));
  }
}

// After a restart the disk lacks the last checkpoints, which nearly every read needs.
void PackFiller::mark_short_gap_overdue() {
  const PackIndex::Totals& totals = index_.get_totals();
  if (totals.unfilled_bytes >
      std::min<uint64_t>(PackTracker::kMaxOverdueCount * kMaxPackBytes, totals.stored_bytes / kShortGapDivisor)) {
    return;
  }
  for (const Backfills& backfills : backfills_) {
    for (const PackId pack : index_.list_packs(backfills.group, 0, PackTracker::kMaxOverdueCount)) {
      tracker_.mark_overdue(pack);
    }
  }
}

void PackFiller::observe_change(bool restarts_fill) {
  if (index_.get_totals().unfilled_bytes > 0) {
    if (restarts_fill) is_idle_ = false;
    const bool has_empty_group = std::ranges::any_of(backfills_, [&](const Backfills& backfills) {
      return backfills.candidates.empty() &&
             index_.list_packs(backfills.group, 0, backfills.running_count + 1).size() > backfills.running_count;
    });
    if (restarts_fill || has_empty_group) {
      next_ranking_time_ = std::min(next_ranking_time_, ranking_time_ + kMinRankingInterval);
    }
  }
  changed_.notify_all();
}

// A checkpoint can exceed the buffers, and its packs then arrive only as fast as earlier ones are written. A disk that
// keeps up gets kNewPackTimeout for that, because reads of a pack that no node holds go to the store.
Task<Status> PackFiller::wait_for_new_packs() {
  new_pack_error_.reset();
  checkpoint_time_ = get_current_time();
  co_await yield_to_executor();  // The fills that can start do so.
  Duration disk_time{};          // For which most buffers have waited for the disk.
  while (true) {
    const TimePoint now = get_current_time();
    const bool is_behind = has_overdue_backlog();
    const bool is_disk_bound = 2 * urgent_fetch_bytes_ <= urgent_bytes_;
    const bool is_disk_late = is_disk_bound && (is_behind || disk_time >= kNewPackTimeout);
    const bool prefers_peers = is_behind || now - checkpoint_time_ >= kNewPackTimeout;
    bool is_waiting = false;
    for (const PackId pack : tracker_.list_new_packs()) {
      const PackState state = index_.find_pack(pack).value_or(PackState());
      if (state.is_held()) continue;
      if (is_startable(pack) && (is_disk_late || (prefers_peers && state.role == PackRole::kOwner))) {
        record_rare_branch("adoption does not wait for the disk");
        if (is_disk_bound) refusal_time_ = now;
        tracker_.mark_overdue(pack);
      } else {
        is_waiting = true;
      }
    }
    if (!is_waiting) co_return Status();
    if (new_pack_error_) co_return tl::unexpected(*new_pack_error_);
    co_await changed_.wait(now + (is_disk_bound && !is_disk_late ? kNewPackTimeout - disk_time : kPollInterval));
    if (is_disk_bound) disk_time += get_current_time() - now;
    // An adoption that has timed out leaves this call running.
    disk_time = std::min(disk_time, get_current_time() - checkpoint_time_);
  }
}

bool PackFiller::is_refusing() const { return get_current_time() - refusal_time_ < kStateHoldTime; }

bool PackFiller::is_startable(PackId pack) const {
  const auto retry = retries_.find(pack);
  return !filling_packs_.contains(pack) && (retry == retries_.end() || retry->second.time <= get_current_time());
}

bool PackFiller::has_overdue_backlog() const {
  return std::ranges::any_of(tracker_.get_overdue_packs(), [&](PackId pack) { return is_startable(pack); });
}

void PackFiller::rank_packs() {
  ranking_time_ = get_current_time();
  next_ranking_time_ = ranking_time_ + kMaxRankingInterval;
  if (ranking_time_ >= next_decay_time_) {
    next_decay_time_ = ranking_time_ + kDecayInterval;
    index_.halve_read_counts();
    std::erase_if(retries_, [&](const auto& entry) { return !index_.find_pack(entry.first); });
  }
  for (Backfills& backfills : backfills_) {
    backfills.candidates = ranking_.rank_missing_packs(backfills.group);
    std::erase_if(backfills.candidates, [&](const RankedPack& candidate) { return !is_startable(candidate.pack); });
  }
}

bool PackFiller::has_candidates() const {
  return std::ranges::any_of(backfills_, [](const Backfills& backfills) { return !backfills.candidates.empty(); });
}

size_t PackFiller::count_running_backfills() const { return backfills_[0].running_count + backfills_[1].running_count; }

// The end of an outage is worth waiting for. A few packs that have failed three times, while others arrived, are not.
bool PackFiller::awaits_store() const {
  const PackIndex::Totals& totals = index_.get_totals();
  return std::ranges::any_of(retries_, [&](const auto& entry) {
    const auto& [pack, retry] = entry;
    const PackState state = index_.find_pack(pack).value_or(PackState());
    const bool is_outage =
        totals.unfilled_bytes > std::max<uint64_t>(state.total_bytes, totals.stored_bytes / kShortGapDivisor);
    return retry.awaits_store && state.needs_fill() &&
           (is_outage || totals.stored_bytes == 0 || retry.delay < 4 * kMinRetryDelay);
  });
}

// Old packs are released first, often before their turn.
std::optional<PackId> PackFiller::select_urgent_pack() const {
  std::vector<PackId> new_packs = tracker_.list_new_packs();
  std::erase_if(new_packs, [&](PackId pack) { return !is_startable(pack); });
  if (!new_packs.empty())
    return std::ranges::max(new_packs, {}, [&](PackId pack) { return supplier_.get_fill_order(pack); });
  for (const PackId pack : std::views::reverse(tracker_.get_overdue_packs())) {
    if (is_startable(pack)) return pack;
  }
  return std::nullopt;
}

Task<bool> PackFiller::start_fills() {
  while (const std::optional<PackId> pack = select_urgent_pack()) {
    const PackState state = index_.find_pack(*pack).value_or(PackState());
    if (!can_start_fill(state.total_bytes, nullptr)) co_return false;
    if (state.is_owned() && !state.is_held() && co_await start_fill({*pack, state}, nullptr)) continue;
    tracker_.finish_urgent_pack(*pack);
    changed_.notify_all();
  }
  while (Backfills* backfills = select_backfills()) {
    const RankedPack ranked = backfills->candidates.back();
    backfills->candidates.pop_back();
    const std::optional<PackState> state = index_.find_pack(ranked.pack);
    const bool is_outdated =
        !state || !state->needs_fill() || state->role != ranked.state.role || filling_packs_.contains(ranked.pack);
    const bool has_space = is_outdated || co_await start_fill({ranked.pack, *state}, backfills);
    // There may be more than one sample holds.
    if (has_space && backfills->candidates.empty()) next_ranking_time_ = ranking_time_ + kMinRankingInterval;
  }
  co_return !has_candidates();
}

// Returns null if no backfill can start.
PackFiller::Backfills* PackFiller::select_backfills() {
  Backfills& next = *std::ranges::min_element(backfills_, {}, [](const Backfills& backfills) {
    return std::pair(backfills.candidates.empty(), backfills.running_count);
  });
  return !next.candidates.empty() && can_start_fill(next.candidates.back().state.total_bytes, &next) ? &next : nullptr;
}

bool PackFiller::can_start_fill(uint32_t byte_count, const Backfills* backfills) {
  const TimePoint now = get_current_time();
  const std::chrono::duration<double> elapsed = now - std::exchange(write_budget_time_, now).value_or(now);
  write_budget_bytes_ =
      std::min(write_budget_bytes_ + elapsed.count() * static_cast<double>(options_.write_bytes_per_second),
               static_cast<double>(file_.get_data_capacity_bytes()));
  if (health_.is_suspended || write_budget_bytes_ <= 0 || filling_packs_.size() >= kMaxFillCount) return false;
  const size_t buffer_bytes = std::max(options_.buffer_bytes, kMaxPackBytes);
  const size_t total_bytes = urgent_bytes_ + backfill_bytes_ + byte_count;
  if (backfills == nullptr) {
    return urgent_bytes_ == 0 ||
           total_bytes <= std::max({buffer_bytes, backfill_bytes_ + buffer_bytes / 2, kMinUrgentBufferBytes});
  }
  if (backfill_retry_.delay > 0s) return now >= backfill_retry_.time && count_running_backfills() == 0;
  return (backfills->running_count == 0 && urgent_bytes_ == 0) ||
         (total_bytes <= buffer_bytes && count_running_backfills() < kMaxBackfillCount);
}

// Returns false if there is no space for the pack.
Task<bool> PackFiller::start_fill(RankedPack candidate, Backfills* backfills) {
  PackFetch fetch{candidate.pack, candidate.state.total_bytes, backfills == nullptr};
  if (candidate.state.is_damaged) {
    // The store's copy may be damaged too.
    retries_[fetch.pack].postpone(kMinRetryDelay);
    ++retries_[fetch.pack].damage_count;
    if (!candidate.state.is_owned()) {
      file_.remove_pack(fetch.pack);
      co_return true;
    }
  }
  const std::optional<PackFile::Allocation> allocation = co_await allocate_space(candidate);
  if (!allocation) {
    if (!candidate.is_staged()) refusal_time_ = get_current_time();
    co_return false;
  }
  const auto retry = retries_.find(fetch.pack);
  fetch.needs_store = retry != retries_.end() && retry->second.damage_count > 1;
  if (candidate.state.use == Use::kNew) fetch.checkpoint_time = checkpoint_time_;
  write_budget_bytes_ -= fetch.byte_count;
  fills_.spawn(fill_pack(fetch, *allocation, backfills));
  co_return true;
}

Task<std::optional<PackFile::Allocation>> PackFiller::allocate_space(RankedPack candidate) {
  const uint64_t byte_count = uint64_t{candidate.state.total_bytes} + kPackTrailerBytes;
  if (byte_count > file_.get_data_capacity_bytes()) co_return std::nullopt;
  while (true) {
    if (const std::optional<PackFile::Allocation> allocation = co_await file_.allocate_pack(byte_count))
      co_return allocation;
    if (tracker_.remove_released_pack(kNoDeadline)) continue;
    // If there is space for both, a damaged copy serves its other pages until the new one is stored.
    const std::optional<PackId> victim =
        std::exchange(candidate.state.is_damaged, false) ? candidate.pack : ranking_.select_victim(candidate);
    if (!victim) co_return std::nullopt;
    record_rare_branch("pack displaced from the disk");
    file_.remove_pack(*victim);
  }
}

Task<> PackFiller::fill_pack(PackFetch fetch, PackFile::Allocation allocation, Backfills* backfills) {
  size_t& filling_bytes = fetch.is_urgent ? urgent_bytes_ : backfill_bytes_;
  filling_packs_.insert(fetch.pack);
  filling_bytes += fetch.byte_count;
  if (backfills != nullptr) ++backfills->running_count;
  const Status status = co_await copy_pack(fetch, allocation);
  if (status) {
    backfill_retry_ = {};
    install_pack(fetch, allocation);
    tracker_.finish_urgent_pack(fetch.pack);
  } else {
    file_.release_allocation(allocation);
    retries_[fetch.pack].postpone(kMinRetryDelay);
  }
  index_.set_buffer(fetch.pack, nullptr);
  // While the store or the disk fails every copy, trying each missing pack in turn would only load the store.
  if (has_error_code(status, ErrorCode::kUnavailable) && get_current_time() >= backfill_retry_.time) {
    backfill_retry_.postpone(kMinBackfillPause);
  }
  filling_packs_.erase(fetch.pack);
  filling_bytes -= fetch.byte_count;
  if (backfills != nullptr) --backfills->running_count;
  changed_.notify_all();
}

Task<Status> PackFiller::copy_pack(PackFetch fetch, PackFile::Allocation allocation) {
  if (fetch.is_urgent) {
    urgent_fetch_bytes_ += fetch.byte_count;
    changed_.notify_all();
  }
  Result<SharedBytes> bytes = co_await supplier_.fetch_pack(fetch);
  if (fetch.is_urgent) urgent_fetch_bytes_ -= fetch.byte_count;
  if (!bytes) {
    handle_fetch_error(fetch.pack, bytes.error());
    co_return tl::unexpected(bytes.error());
  }
  if (const auto entry = retries_.find(fetch.pack); entry != retries_.end()) entry->second.awaits_store = false;
  index_.set_buffer(fetch.pack, *bytes);
  changed_.notify_all();
  PackFile::WriteSchedule schedule = schedule_writes(fetch, (*bytes)->size());
  const Status status = co_await file_.write_pack(fetch.pack, allocation, std::move(*bytes), std::move(schedule));
  if (!status) {
    health_.report_error(status.error());
    refusal_time_ = get_current_time();
    tracker_.finish_urgent_pack(fetch.pack);
  }
  co_return status;
}

PackFile::WriteSchedule PackFiller::schedule_writes(const PackFetch& fetch, uint64_t byte_count) {
  if (fetch.is_urgent) {
    return [this, byte_count, period = spreader_.reserve_period(byte_count, urgent_fetch_bytes_)](uint64_t offset) {
      return spreader_.wait_for_due_bytes(period, byte_count, offset);
    };
  }
  // Reads of a pack that no disk has go to the store, which is slower than a busy device.
  const bool yields_to_reads = index_.find_pack(fetch.pack).value_or(PackState()).role == PackRole::kOwner;
  return [this, yields_to_reads](uint64_t /*offset*/) { return get_backfill_write_bytes(yields_to_reads); };
}

// One request at a time, so that urgent packs overtake it.
Task<uint64_t> PackFiller::get_backfill_write_bytes(bool yields_to_reads) {
  co_return yields_to_reads&& health_.has_recent_client_read(get_current_time()) ? kYieldingRequestBytes
                                                                                 : PackFile::kWriteBytes;
}

void PackFiller::handle_fetch_error(PackId pack, const Error& error) {
  const Use use = index_.find_pack(pack).value_or(PackState()).use;
  // No checkpoint would release it: the garbage of a committed import is collected long before its lease ends.
  if (error.code == ErrorCode::kNotFound && use == Use::kStaged) return tracker_.release_pack(pack);
  // A pack that is not found was usually collected, and the next checkpoint releases it.
  if (error.code != ErrorCode::kNotFound || retries_.contains(pack)) {
    errors_.report_error("copying a pack to the disk cache", error);
  }
  retries_[pack].awaits_store = error.code == ErrorCode::kUnavailable;
  if (error.code == ErrorCode::kUnavailable && use == Use::kNew) {
    new_pack_error_ = error;
  } else {
    tracker_.finish_urgent_pack(pack);
  }
}

void PackFiller::install_pack(const PackFetch& fetch, PackFile::Allocation allocation) {
  index_.edit_pack(fetch.pack, [&](PackState& state) {
    if (state.total_bytes == 0 || state.total_bytes > fetch.byte_count || (state.is_stored() && !state.is_damaged))
      return;
    std::swap(state.extents, allocation.extents);
    std::swap(state.record_index, allocation.record_index);
    state.stored_bytes = fetch.byte_count + kPackTrailerBytes;
    state.is_damaged = false;
  });
  // The damaged copy, or the new one if the pack was released meanwhile.
  if (!allocation.extents.is_empty()) file_.release_allocation(allocation);
}

void PackFiller::Retry::postpone(Duration min_delay) {
  if (delay == 0s) backoff = Backoff(min_delay, kMaxRetryDelay);
  delay = backoff.get_mean_delay();
  time = get_current_time() + backoff.take_delay(get_current_time());
}

}  // namespace fstore
