#include "cache/disk/pack_filler.h"

#include <algorithm>
#include <tuple>

#include "runtime/base/coverage.h"
#include "storage/format/import.h"

namespace fstore {
namespace {

using Use = PackState::Use;

constexpr Duration kPollInterval = 250ms;
// An adoption stops waiting for a disk that has written nothing for this long.
constexpr Duration kWriteStallTime = 1s;
constexpr Duration kRankingInterval = 1s;
constexpr size_t kMaxRankedPackCount = 1024;
// Read counts halve at this interval.
constexpr Duration kDecayInterval = 20s;
// To displace a live pack, another needs this multiple of its reads per byte, even if both counts are off by the
// margin. Without the margin, the noise of uniform reads would displace packs forever.
constexpr double kReadCountMargin = 16;
constexpr double kMinDisplacingRatio = 2;
// Downloads that take longer mean that the store is saturated, and lower the concurrency of backfills.
constexpr ConcurrencyLimit::Options kBackfillLimit{1, 8, 32, 1s};
constexpr size_t kMaxFillCount = 64;
constexpr Duration kMinRetryDelay = 500ms;
constexpr Duration kMinBackfillPause = 10ms;
constexpr Duration kMaxRetryDelay = 30s;

// Keeps the last kMaxRankedPackCount elements in the order of `get_rank`.
void keep_highest(auto& elements, auto get_rank) {
  if (elements.size() <= kMaxRankedPackCount) return;
  std::ranges::nth_element(elements, elements.end() - kMaxRankedPackCount, {}, get_rank);
  elements.erase(elements.begin(), elements.end() - kMaxRankedPackCount);
}

}  // namespace

PackFiller::PackFiller(const FillOptions& options, PackSupplier& supplier, ErrorReporter& errors, PackIndex& index,
                       PackFile& file, DiskHealth& health)
    : options_(options),
      supplier_(supplier),
      errors_(errors),
      index_(index),
      file_(file),
      health_(health),
      backfill_limit_(kBackfillLimit),
      write_budget_bytes_(static_cast<double>(file.get_data_capacity_bytes())) {}

Task<> PackFiller::run() {
  while (!has_catalog_) co_await changed_.wait();
  release_packs([](PackId, const PackState& state) { return state.use == Use::kUnknown; });
  fills_.spawn(follow_roles());
  while (true) {
    const uint64_t generation = changed_.get_generation();
    while (remove_released_pack(get_current_time() - options_.release_delay)) {
    }
    if (!supplier_.has_roles()) {
      co_await changed_.wait_for_change(generation, get_current_time() + kPollInterval);
      continue;
    }
    if (get_current_time() >= next_ranking_time_) rank_packs();
    co_await start_fills();
    const bool is_blocked = backfill_retry_.delay >= kMinRetryDelay;
    const bool has_work = (has_candidates() && !is_blocked) || backfill_count_ > 0;
    if (!is_idle_ && !has_work && get_current_time() < next_ranking_time_) is_idle_ = !awaits_store();
    const Duration delay = backfill_retry_.delay > 0s ? std::min(backfill_retry_.delay, kPollInterval) : kPollInterval;
    co_await changed_.wait_for_change(generation, std::min(next_ranking_time_, get_current_time() + delay));
  }
}

Task<> PackFiller::follow_roles() {
  for (;; co_await supplier_.get_role_signal().wait()) {
    index_.visit_packs([&](PackId pack, PackState& state) { state.role = supplier_.get_role(pack); });
    for (const PackId pack : std::vector(new_packs_.begin(), new_packs_.end())) {
      if (supplier_.get_role(pack) == PackRole::kNone) finish_new_pack(pack);
    }
    if (index_.get_totals().unfilled_bytes > 0) is_idle_ = false;
    next_ranking_time_ = kDistantPast;
    changed_.notify_all();
  }
}

void PackFiller::replace_catalog(std::span<const PackUsage> packs) {
  for (const PackUsage& usage : packs) set_pack_use(usage, Use::kLive);
  if (has_catalog_.exchange(true)) {
    release_packs([&](PackId pack, const PackState& state) {
      return (state.use == Use::kLive || state.use == Use::kNew) &&
             !std::ranges::binary_search(packs, pack, {}, &PackUsage::pack);
    });
  }
  new_packs_.clear();
  is_idle_ = false;
  next_ranking_time_ = kDistantPast;
  changed_.notify_all();
}

Task<Status> PackFiller::add_checkpoints(uint64_t base_checkpoint_id, std::vector<PackUsage> changes) {
  if (std::exchange(base_checkpoint_id_, base_checkpoint_id) != base_checkpoint_id) {
    while (!new_packs_.empty()) finish_new_pack(*new_packs_.begin());
  }
  for (const PackUsage& usage : changes) {
    if (usage.live_bytes == 0) {
      release_pack(usage.pack);
      continue;
    }
    // The tables of an import are visible already, so nothing is gained by waiting for its packs.
    const bool is_owned = supplier_.has_roles() && supplier_.get_role(usage.pack) != PackRole::kNone;
    if (is_owned && !is_import_pack(usage.pack) && !index_.find_pack(usage.pack)) new_packs_.insert(usage.pack);
    set_pack_use(usage, new_packs_.contains(usage.pack) ? Use::kNew : Use::kLive);
  }
  new_pack_error_.reset();
  changed_.notify_all();

  TimePoint progress_time = get_current_time();
  for (uint64_t written_bytes = file_.get_written_bytes(); !new_packs_.empty();) {
    if (new_pack_error_) co_return tl::unexpected(*new_pack_error_);
    // Downloads that are all in flight wait for the store, not for the disk.
    if (std::exchange(written_bytes, file_.get_written_bytes()) != file_.get_written_bytes() ||
        (download_count_ > 0 && download_count_ == filling_packs_.size())) {
      progress_time = get_current_time();
    }
    if (health_.read_alignment == 0 || health_.is_suspended || get_current_time() - progress_time >= kWriteStallTime) {
      record_rare_branch("adoption does not wait for the disk");
      while (!new_packs_.empty()) finish_new_pack(*new_packs_.begin());
      break;
    }
    co_await changed_.wait(get_current_time() + kPollInterval);
  }
  co_return Status();
}

void PackFiller::stage_packs(std::span<const PackUsage> packs) {
  for (const PackUsage& usage : packs) {
    const std::optional<PackState> state = index_.find_pack(usage.pack);
    if (!state || state->use == Use::kUnknown || state->use == Use::kReleased) set_pack_use(usage, Use::kStaged);
  }
  next_ranking_time_ = kDistantPast;
  changed_.notify_all();
}

void PackFiller::release_staged_packs(LeaseId import) {
  release_packs([&](PackId pack, const PackState& state) {
    return state.use == Use::kStaged && get_pack_import(pack) == import;
  });
}

void PackFiller::set_pack_use(const PackUsage& usage, Use use) {
  const PackRole role = supplier_.get_role(usage.pack);
  bool is_too_short = false;
  index_.edit_pack(usage.pack, [&](PackState& state) {
    is_too_short = state.is_stored() && state.total_bytes < usage.total_bytes;
    if (state.use == Use::kReleased) release_times_.erase(usage.pack);
    state.use = use;
    state.role = role;
    state.total_bytes = usage.total_bytes;
    state.live_bytes = usage.live_bytes;
  });
  // A copy of this database has used the same name.
  if (is_too_short) file_.remove_pack(usage.pack);
}

void PackFiller::release_pack(PackId pack) {
  new_packs_.erase(pack);
  retries_.erase(pack);
  index_.edit_pack(pack, [&](PackState& state) {
    if (std::exchange(state.use, Use::kReleased) == Use::kReleased || !state.is_stored()) return;
    release_queue_.emplace_back(pack, release_times_[pack] = get_current_time());
  });
}

void PackFiller::release_packs(absl::FunctionRef<bool(PackId, const PackState&)> predicate) {
  std::vector<PackId> packs;
  index_.visit_packs([&](PackId pack, const PackState& state) {
    if (predicate(pack, state)) packs.push_back(pack);
  });
  std::ranges::sort(packs);
  for (const PackId pack : packs) release_pack(pack);
}

// Removes the pack that was released first, unless that was after `max_release_time`.
bool PackFiller::remove_released_pack(TimePoint max_release_time) {
  while (!release_queue_.empty() && release_queue_.front().second <= max_release_time) {
    const auto [pack, time] = release_queue_.front();
    release_queue_.pop_front();
    const auto entry = release_times_.find(pack);
    if (entry == release_times_.end() || entry->second != time) continue;
    release_times_.erase(entry);
    file_.remove_pack(pack);
    return true;
  }
  return false;
}

// No adoption waits for the pack any longer.
void PackFiller::finish_new_pack(PackId pack) {
  if (new_packs_.erase(pack) == 0) return;
  index_.edit_pack(pack, [](PackState& state) { state.use = Use::kLive; });
  changed_.notify_all();
}

void PackFiller::rank_packs() {
  const TimePoint now = get_current_time();
  next_ranking_time_ = now + kRankingInterval;
  for (Backfills& backfills : backfills_) backfills.candidates.clear();
  // On a full disk, a checkpoint's new packs take the space of packs that are no longer owned.
  const PackIndex::Totals& totals = index_.get_totals();
  if (totals.surplus_bytes == 0) victims_.clear();
  if (totals.unfilled_bytes == 0 && (totals.surplus_bytes == 0 || !victims_.empty())) return;
  victims_.clear();
  const bool halves_counts = now >= next_decay_time_;
  if (halves_counts) next_decay_time_ = now + kDecayInterval;
  // Newer packs hold the tables that are written, and most runs and interior pages.
  const auto get_urgency = [](const Candidate& pack) {
    return std::tuple(pack.is_live(), pack.get_read_density(), !is_import_pack(pack.pack), pack.pack);
  };
  const auto get_coldness = [](const Candidate& pack) {
    return std::tuple(!pack.state.is_owned(), !pack.is_live(), -pack.get_read_density(kReadCountMargin),
                      is_import_pack(pack.pack), ~pack.pack);
  };
  index_.visit_packs([&](PackId pack, PackState& state) {
    std::vector<Candidate>& candidates = get_backfills(state.role).candidates;
    if (state.needs_fill()) {
      const auto retry = retries_.find(pack);
      if (retry == retries_.end() || retry->second.time <= now) candidates.push_back({pack, state});
    } else if (state.is_stored() && (state.use == Use::kLive || state.use == Use::kStaged)) {
      victims_.push_back({pack, state});
    }
    if (halves_counts) state.read_count /= 2;
    if (candidates.size() == 2 * kMaxRankedPackCount) keep_highest(candidates, get_urgency);
    if (victims_.size() == 2 * kMaxRankedPackCount) keep_highest(victims_, get_coldness);
  });
  for (Backfills& backfills : backfills_) {
    keep_highest(backfills.candidates, get_urgency);
    std::ranges::sort(backfills.candidates, {}, get_urgency);
  }
  keep_highest(victims_, get_coldness);
  std::ranges::sort(victims_, {}, get_coldness);
}

Task<> PackFiller::start_fills() {
  for (const PackId pack : std::vector(new_packs_.begin(), new_packs_.end())) {
    const auto retry = retries_.find(pack);
    if (filling_packs_.contains(pack) || (retry != retries_.end() && retry->second.time > get_current_time())) continue;
    if (!can_start_fill(nullptr)) co_return;
    if (const std::optional<PackState> state = index_.find_pack(pack); state && !co_await start_fill({pack, *state})) {
      finish_new_pack(pack);
    }
  }
  while (Backfills* backfills = select_backfills()) {
    std::vector<Candidate>& candidates = backfills->candidates;
    Candidate candidate = candidates.back();
    candidates.pop_back();
    const std::optional<PackState> state = index_.find_pack(candidate.pack);
    if (!state || !state->needs_fill() || filling_packs_.contains(candidate.pack)) continue;
    candidate.state = *state;
    // There may be more than one ranking holds.
    if (co_await start_fill(candidate) && candidates.empty()) next_ranking_time_ = kDistantPast;
  }
}

bool PackFiller::has_candidates() const {
  return std::ranges::any_of(backfills_, [](const Backfills& backfills) { return !backfills.candidates.empty(); });
}

// Returns null if no backfill can start.
PackFiller::Backfills* PackFiller::select_backfills() {
  Backfills& next = *std::ranges::min_element(backfills_, {}, [](const Backfills& backfills) {
    return std::pair(backfills.candidates.empty(), backfills.running_count);
  });
  return !next.candidates.empty() && can_start_fill(&next) ? &next : nullptr;
}

// `backfills` is null for a new pack. Backfills leave half of the buffer to new packs.
bool PackFiller::can_start_fill(const Backfills* backfills) {
  const TimePoint now = get_current_time();
  const std::chrono::duration<double> elapsed = now - std::exchange(write_budget_time_, now).value_or(now);
  write_budget_bytes_ =
      std::min(write_budget_bytes_ + elapsed.count() * static_cast<double>(options_.write_bytes_per_second),
               static_cast<double>(file_.get_data_capacity_bytes()));
  if (health_.is_suspended || write_budget_bytes_ <= 0 || filling_packs_.size() >= kMaxFillCount) return false;
  if (backfills == nullptr) return filling_bytes_ < options_.buffer_bytes || filling_packs_.size() == backfill_count_;
  if (backfill_retry_.delay > 0s) return now >= backfill_retry_.time && backfill_count_ == 0;
  return (backfills->running_count == 0 && filling_packs_.size() == backfill_count_) ||
         (filling_bytes_ < options_.buffer_bytes / 2 && backfill_count_ < backfill_limit_.get_count());
}

// Returns false if there is no space for the pack.
Task<bool> PackFiller::start_fill(Candidate candidate) {
  const uint32_t byte_count = candidate.state.total_bytes;
  if (byte_count > file_.get_data_capacity_bytes()) co_return false;
  if (candidate.state.is_damaged) {
    // The store's copy may be damaged too.
    postpone_pack(candidate.pack);
    retries_[candidate.pack].needs_store = true;
    if (!candidate.state.is_owned()) {
      file_.remove_pack(candidate.pack);
      co_return true;
    }
  }
  std::optional<PackFile::Allocation> allocation;
  while (!(allocation = co_await file_.allocate_pack(byte_count))) {
    if (remove_released_pack(kNoDeadline)) continue;
    // If there is space for both, a damaged copy serves its other pages until the new one is stored.
    if (std::exchange(candidate.state.is_damaged, false)) {
      file_.remove_pack(candidate.pack);
    } else if (!evict_colder_pack(candidate)) {
      co_return false;
    }
  }
  write_budget_bytes_ -= byte_count;
  fills_.spawn(fill_pack(candidate, *allocation));
  co_return true;
}

bool PackFiller::evict_colder_pack(const Candidate& candidate) {
  if (victims_.empty()) return false;
  Candidate victim = victims_.back();
  if (const std::optional<PackState> state = index_.find_pack(victim.pack)) victim.state.use = state->use;
  const bool is_hotter =
      candidate.get_read_density(-kReadCountMargin) > kMinDisplacingRatio * victim.get_read_density(kReadCountMargin);
  const bool is_needed = candidate.state.use == Use::kStaged || (victim.is_live() && !is_hotter);
  if (victim.state.is_owned() && is_needed) return false;
  record_rare_branch("pack displaced from the disk");
  victims_.pop_back();
  release_times_.erase(victim.pack);
  file_.remove_pack(victim.pack);
  return true;
}

Task<> PackFiller::fill_pack(Candidate candidate, PackFile::Allocation allocation) {
  const PackId pack = candidate.pack;
  const uint32_t byte_count = candidate.state.total_bytes;
  const bool is_new = candidate.state.use == Use::kNew;
  size_t& running_count = get_backfills(candidate.state.role).running_count;
  running_count += is_new ? 0 : 1;
  filling_packs_.insert(pack);
  filling_bytes_ += byte_count;
  backfill_count_ += is_new ? 0 : 1;
  const Status status = co_await copy_pack(pack, byte_count, allocation, is_new);
  bool is_kept = false;
  if (status) {
    backfill_retry_ = {};
    PackFile::Allocation damaged_copy;
    index_.edit_pack(pack, [&](PackState& state) {
      is_kept = state.total_bytes != 0 && state.total_bytes <= byte_count && (!state.is_stored() || state.is_damaged);
      if (!is_kept) return;
      damaged_copy = {std::exchange(state.extents, allocation.extents),
                      std::exchange(state.record_index, allocation.record_index)};
      state.stored_bytes = byte_count;
      state.is_damaged = false;
    });
    if (!damaged_copy.extents.is_empty()) file_.release_allocation(damaged_copy);
    finish_new_pack(pack);
  } else if (index_.find_pack(pack)) {
    postpone_pack(pack);
  } else {
    retries_.erase(pack);
  }
  // While the store or the disk fails every copy, trying each missing pack in turn would only load the store.
  if (has_error_code(status, ErrorCode::kUnavailable) && get_current_time() >= backfill_retry_.time) {
    backfill_retry_.postpone(kMinBackfillPause);
  }
  index_.set_buffer(pack, nullptr);
  if (!is_kept) file_.release_allocation(allocation);
  supplier_.finish_fetch(pack, is_kept);
  running_count -= is_new ? 0 : 1;
  filling_packs_.erase(pack);
  filling_bytes_ -= byte_count;
  backfill_count_ -= is_new ? 0 : 1;
  changed_.notify_all();
}

Task<Status> PackFiller::copy_pack(PackId pack, uint32_t byte_count, PackFile::Allocation allocation, bool is_new) {
  const TimePoint start_time = get_current_time();
  const auto retry = retries_.find(pack);
  const PackFetch fetch{pack, byte_count, is_new, retry != retries_.end() && retry->second.needs_store};
  ++download_count_;
  Result<SharedBytes> bytes = co_await supplier_.fetch_pack(fetch);
  --download_count_;
  if (!is_new) backfill_limit_.record_response(get_current_time() - start_time, backfill_count_);
  // No checkpoint would release it: the garbage of a committed import is collected long before its lease ends.
  if (has_error_code(bytes, ErrorCode::kNotFound) && index_.find_pack(pack).value_or(PackState()).use == Use::kStaged) {
    release_pack(pack);
    co_return tl::unexpected(bytes.error());
  }
  if (!bytes) {
    // A pack that is not found was usually collected, and the next checkpoint releases it.
    if (bytes.error().code != ErrorCode::kNotFound || retries_.contains(pack)) {
      errors_.report_error("copying a pack to the disk cache", bytes.error());
    }
    retries_[pack].awaits_store = bytes.error().code == ErrorCode::kUnavailable;
    if (bytes.error().code != ErrorCode::kUnavailable) {
      finish_new_pack(pack);
    } else if (new_packs_.contains(pack)) {
      new_pack_error_ = bytes.error();
    }
    co_return tl::unexpected(bytes.error());
  }
  if (const auto entry = retries_.find(pack); entry != retries_.end()) entry->second.awaits_store = false;
  index_.set_buffer(pack, *bytes);
  const Status status = co_await file_.write_pack(pack, allocation, std::move(*bytes));
  if (!status) {
    health_.report_error(status.error());
    finish_new_pack(pack);
  }
  co_return status;
}

bool PackFiller::awaits_store() const {
  return std::ranges::any_of(retries_, [&](const auto& entry) {
    return entry.second.awaits_store && index_.find_pack(entry.first).value_or(PackState()).needs_fill();
  });
}

void PackFiller::postpone_pack(PackId pack) { retries_[pack].postpone(kMinRetryDelay); }

void PackFiller::Retry::postpone(Duration min_delay) {
  delay = std::clamp(2 * delay, min_delay, kMaxRetryDelay);
  time = get_current_time() + delay;
}

}  // namespace fstore
