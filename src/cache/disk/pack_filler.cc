#include "cache/disk/pack_filler.h"

#include <algorithm>

#include "cache/disk/pack_trailer.h"
#include "runtime/base/coverage.h"

namespace fstore {
namespace {

using Use = PackState::Use;

constexpr Duration kPollInterval = 250ms;
// A new pack is late after this time. An adoption also stops waiting for a disk that has written nothing for so long.
constexpr Duration kNewPackTimeout = 1s;
// A disk that was late or full keeps its DiskState for this long.
constexpr Duration kStateHoldTime = 5s;
// Backfills yield for this long after a read has missed the disk.
constexpr Duration kMissHoldTime = 500ms;
// The first applies after a change.
constexpr Duration kMinRankingInterval = 50ms;
constexpr Duration kMaxRankingInterval = 1s;
// Read counts halve at this interval.
constexpr Duration kDecayInterval = 20s;
constexpr size_t kMaxFillCount = 64;
constexpr size_t kMaxBackfillCount = 16;
constexpr Duration kMinRetryDelay = 500ms;
constexpr Duration kMinBackfillPause = 10ms;
constexpr Duration kMaxRetryDelay = 30s;
// If the store withholds more than one pack and than this fraction of the disk's packs, that is an outage.
constexpr uint64_t kOutageDivisor = 8;
// After a short restart a disk lacks less than this fraction: the last checkpoints, which nearly every read needs.
constexpr uint64_t kCatchUpDivisor = 64;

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
  const PackIndex::Totals& totals = index_.get_totals();
  is_catching_up_ =
      totals.unfilled_bytes <= std::min<uint64_t>(options_.buffer_bytes, totals.stored_bytes / kCatchUpDivisor);
  while (true) {
    const uint64_t generation = changed_.get_generation();
    tracker_.remove_expired_packs(options_.release_delay);
    if (index_.take_miss_flag()) miss_time_ = get_current_time();
    if (file_.is_file_system_full()) co_await file_.retry_growth();
    if (get_current_time() >= next_ranking_time_) rank_packs();
    co_await start_fills();
    is_catching_up_ = is_catching_up_ && has_candidates();
    const bool is_blocked = backfill_retry_.delay >= kMinRetryDelay;
    const bool has_work = (has_candidates() && !is_blocked) || backfill_count_ > 0;
    const bool is_ranking_current = next_ranking_time_ == ranking_time_ + kMaxRankingInterval;
    if (!is_idle_ && !has_work && is_ranking_current) is_idle_ = !awaits_store();
    const Duration delay = backfill_retry_.delay > 0s ? std::min(backfill_retry_.delay, kPollInterval) : kPollInterval;
    co_await changed_.wait_for_change(generation, std::min(next_ranking_time_, get_current_time() + delay));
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

Task<Status> PackFiller::wait_for_new_packs() {
  new_pack_error_.reset();
  const TimePoint start_time = checkpoint_time_ = get_current_time();
  TimePoint progress_time = start_time;
  co_await yield_to_executor();  // The fills that can start do so.
  for (uint64_t written_bytes = file_.get_written_bytes();;
       co_await changed_.wait(get_current_time() + kPollInterval)) {
    const TimePoint now = get_current_time();
    const bool are_all_fetching = fetch_count_ > 0 && fetch_count_ == filling_packs_.size();
    if (std::exchange(written_bytes, file_.get_written_bytes()) != file_.get_written_bytes() || are_all_fetching) {
      progress_time = now;
    }
    const bool is_stalled =
        health_.read_alignment == 0 || health_.is_suspended || now - progress_time >= kNewPackTimeout;
    const bool is_late = now - start_time >= kNewPackTimeout;
    bool is_waiting = false;
    for (const PackId pack : tracker_.list_new_packs()) {
      const PackState state = index_.find_pack(pack).value_or(PackState());
      if (state.is_held()) continue;
      const bool awaits_disk = !filling_packs_.contains(pack) && is_due(pack) && !are_all_fetching;
      if (awaits_disk && is_late) refusal_time_ = now;
      const bool has_peer_copy = state.role != PackRole::kFirstCopy;
      if (awaits_disk && (is_stalled || (has_peer_copy && is_refusing()))) {
        record_rare_branch("adoption does not wait for the disk");
        refusal_time_ = now;
        overdue_packs_.insert(pack);
        tracker_.finish_new_pack(pack);
      } else {
        is_waiting = true;
      }
    }
    if (!is_waiting) co_return Status();
    if (new_pack_error_) co_return tl::unexpected(*new_pack_error_);
  }
}

bool PackFiller::is_refusing() const { return get_current_time() - refusal_time_ < kStateHoldTime; }

bool PackFiller::is_due(PackId pack) const {
  const auto retry = retries_.find(pack);
  return retry == retries_.end() || retry->second.time <= get_current_time();
}

void PackFiller::rank_packs() {
  ranking_time_ = get_current_time();
  next_ranking_time_ = ranking_time_ + kMaxRankingInterval;
  if (ranking_time_ >= next_decay_time_) {
    next_decay_time_ = ranking_time_ + kDecayInterval;
    index_.halve_read_counts();
    std::erase_if(retries_, [&](const auto& entry) { return !index_.find_pack(entry.first); });
    std::erase_if(overdue_packs_,
                  [&](PackId pack) { return !index_.find_pack(pack).value_or(PackState()).needs_fill(); });
  }
  for (Backfills& backfills : backfills_) {
    backfills.candidates = ranking_.rank_missing_packs(backfills.group);
    std::erase_if(backfills.candidates, [&](const RankedPack& candidate) {
      return filling_packs_.contains(candidate.pack) || !is_due(candidate.pack);
    });
  }
}

bool PackFiller::has_candidates() const {
  return std::ranges::any_of(backfills_, [](const Backfills& backfills) { return !backfills.candidates.empty(); });
}

// The end of an outage is worth waiting for. A few packs that have failed three times, while others arrived, are not.
bool PackFiller::awaits_store() const {
  const PackIndex::Totals& totals = index_.get_totals();
  return std::ranges::any_of(retries_, [&](const auto& entry) {
    const auto& [pack, retry] = entry;
    const PackState state = index_.find_pack(pack).value_or(PackState());
    const bool is_outage =
        totals.unfilled_bytes > std::max<uint64_t>(state.total_bytes, totals.stored_bytes / kOutageDivisor);
    return retry.awaits_store && state.needs_fill() &&
           (is_outage || totals.stored_bytes == 0 || retry.delay < 4 * kMinRetryDelay);
  });
}

Task<> PackFiller::start_fills() {
  std::vector<PackId> new_packs = tracker_.list_new_packs();
  std::ranges::sort(new_packs, std::greater(), [&](PackId pack) { return supplier_.get_fill_order(pack); });
  for (const PackId pack : new_packs) {
    const std::optional<PackState> state = index_.find_pack(pack);
    if (!state || state->use != Use::kNew || filling_packs_.contains(pack) || !is_due(pack)) continue;
    if (!can_start_fill(state->total_bytes, nullptr)) co_return;
    if (co_await start_fill({pack, *state}, nullptr)) continue;
    tracker_.finish_new_pack(pack);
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
}

// Returns null if no backfill can start.
PackFiller::Backfills* PackFiller::select_backfills() {
  Backfills& next = *std::ranges::min_element(backfills_, {}, [](const Backfills& backfills) {
    return std::pair(backfills.candidates.empty(), backfills.running_count);
  });
  return !next.candidates.empty() && can_start_fill(next.candidates.back().state.total_bytes, &next) ? &next : nullptr;
}

// `backfills` is null for a new pack.
bool PackFiller::can_start_fill(uint32_t byte_count, const Backfills* backfills) {
  const TimePoint now = get_current_time();
  const std::chrono::duration<double> elapsed = now - std::exchange(write_budget_time_, now).value_or(now);
  write_budget_bytes_ =
      std::min(write_budget_bytes_ + elapsed.count() * static_cast<double>(options_.write_bytes_per_second),
               static_cast<double>(file_.get_data_capacity_bytes()));
  if (health_.is_suspended || write_budget_bytes_ <= 0 || filling_packs_.size() >= kMaxFillCount) return false;
  const size_t buffer_bytes = std::max(options_.buffer_bytes, kMaxPackBytes);
  const bool has_new_fills = filling_packs_.size() > backfill_count_;
  if (backfills == nullptr) {
    return filling_bytes_ + byte_count <= std::max(buffer_bytes, backfill_bytes_ + buffer_bytes / 2) || !has_new_fills;
  }
  if (backfill_retry_.delay > 0s) return now >= backfill_retry_.time && backfill_count_ == 0;
  return (backfills->running_count == 0 && !has_new_fills) ||
         (filling_bytes_ + byte_count <= buffer_bytes && backfill_count_ < kMaxBackfillCount);
}

// Returns false if there is no space for the pack.
Task<bool> PackFiller::start_fill(RankedPack candidate, Backfills* backfills) {
  PackFetch fetch{candidate.pack, candidate.state.total_bytes, backfills == nullptr || is_catching_up_};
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
  fetch.yields_to_reads = !fetch.is_urgent && get_current_time() - miss_time_ < kMissHoldTime;
  fetch.checkpoint_time = checkpoint_time_;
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
  filling_packs_.insert(fetch.pack);
  filling_bytes_ += fetch.byte_count;
  if (backfills != nullptr) {
    ++backfills->running_count;
    ++backfill_count_;
    backfill_bytes_ += fetch.byte_count;
  }
  const Status status = co_await copy_pack(fetch, allocation);
  if (status) {
    backfill_retry_ = {};
    install_pack(fetch, allocation);
    tracker_.finish_new_pack(fetch.pack);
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
  filling_bytes_ -= fetch.byte_count;
  if (backfills != nullptr) {
    --backfills->running_count;
    --backfill_count_;
    backfill_bytes_ -= fetch.byte_count;
  }
  changed_.notify_all();
}

Task<Status> PackFiller::copy_pack(PackFetch fetch, PackFile::Allocation allocation) {
  ++fetch_count_;
  Result<SharedBytes> bytes = co_await supplier_.fetch_pack(fetch);
  --fetch_count_;
  if (!bytes) {
    handle_fetch_error(fetch.pack, bytes.error());
    co_return tl::unexpected(bytes.error());
  }
  if (const auto entry = retries_.find(fetch.pack); entry != retries_.end()) entry->second.awaits_store = false;
  index_.set_buffer(fetch.pack, *bytes);
  changed_.notify_all();
  // Reads of a pack that no disk has go to the store, which is slower than a busy device. Overdue packs can arrive
  // faster than the pacer's lowest rate, and the disk would then never catch up.
  const bool is_paced = !fetch.is_urgent && !overdue_packs_.contains(fetch.pack) &&
                        index_.find_pack(fetch.pack).value_or(PackState()).role == PackRole::kOwner;
  const Status status = co_await file_.write_pack(fetch.pack, allocation, std::move(*bytes), is_paced);
  if (!status) {
    health_.report_error(status.error());
    refusal_time_ = get_current_time();
    tracker_.finish_new_pack(fetch.pack);
  }
  co_return status;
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
  if (error.code != ErrorCode::kUnavailable) {
    tracker_.finish_new_pack(pack);
  } else if (use == Use::kNew) {
    new_pack_error_ = error;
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
