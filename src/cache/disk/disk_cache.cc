#include "cache/disk/disk_cache.h"

namespace fstore {
namespace {

constexpr size_t kRolesPerSlice = 1024;
constexpr Duration kFillPollInterval = 100ms;
// A shorter failure, such as a stall or the lock of a process that is exiting, only interrupts the fill.
constexpr Duration kMinUnusableTime = 5s;
// A store that delivers no pack must not keep a full disk from counting. Each page is verified when it is read.
constexpr Duration kMaxComparisonDelay = 1s;

}  // namespace

DiskCache::DiskCache(const DiskCacheOptions& options, Executor& executor, DiskDevice& device, ObjectStore& store,
                     ErrorReporter& errors, PackSupplier* supplier)
    : executor_(executor),
      index_([this](PackId pack, bool is_held) { supplier_.observe_holding(pack, is_held); }),
      file_(device, index_, health_, options.capacity_bytes),
      source_(device, index_, health_),
      store_supplier_(store),
      supplier_(supplier != nullptr ? *supplier : store_supplier_),
      filler_(options.fill, supplier_, errors, index_, tracker_, file_, health_),
      scrubber_(index_, source_, health_, store) {}

void DiskCache::start(uint64_t database_id) {
  if (!is_started_.exchange(true)) executor_.post([this, database_id] { tasks_.spawn(run(database_id)); });
}

Task<> DiskCache::run(uint64_t database_id) {
  co_await file_.open_files(database_id, open_attempted_);
  open_time_ = get_current_time();
  scrubber_.record_inherited_packs();
  tasks_.spawn(file_.monitor_files());
  tasks_.spawn(scrubber_.run());
  if (scrubber_.has_inherited_packs()) tasks_.spawn(compare_inherited_packs());
  co_await filler_.run();
}

Task<> DiskCache::compare_inherited_packs() {
  is_comparing_packs_ = true;
  while (!tracker_.has_catalog()) co_await catalog_replaced_.wait();
  Future<Status> comparison = tasks_.spawn(scrubber_.remove_packs_of_other_history(file_));
  co_await comparison.wait_until_ready(get_current_time() + kMaxComparisonDelay);
  is_comparing_packs_ = false;
  if (const Status status = co_await comparison; !status) {
    spdlog::warn("disk cache: comparing its packs with the store: {}", status.error().message);
  }
  filler_.observe_change(/*restarts_fill=*/true);
}

void DiskCache::replace_catalog(std::span<const PackUsage> packs) {
  tracker_.begin_adoption();
  tracker_.replace_catalog(packs);
  catalog_replaced_.notify_all();
  filler_.observe_change(/*restarts_fill=*/true);
}

Task<Status> DiskCache::add_checkpoints(uint64_t base_checkpoint_id, std::vector<PackUsage> changes) {
  if (std::exchange(base_checkpoint_id_, base_checkpoint_id) != base_checkpoint_id) tracker_.finish_new_packs();
  // The checkpoint of an import can arrive before apply_changes() has reported its packs, and does not wait for them.
  const bool has_new_import = std::ranges::any_of(changes, [&](const PackUsage& usage) {
    return is_import_pack(usage.pack) && usage.live_bytes > 0 &&
           index_.find_pack(usage.pack).value_or(PackState()).use != PackState::Use::kLive;
  });
  tracker_.begin_adoption();
  tracker_.apply_changes(changes);
  filler_.observe_change(/*restarts_fill=*/has_new_import);
  co_return co_await filler_.wait_for_new_packs();
}

void DiskCache::apply_changes(std::span<const PackUsage> changes) {
  tracker_.apply_changes(changes);
  filler_.observe_change(/*restarts_fill=*/true);
}

Task<> DiskCache::update_roles(std::vector<PackId> packs) {
  for (size_t count = 0; const PackId pack : packs) {
    tracker_.update_role(pack);
    if (++count % kRolesPerSlice == 0) co_await yield_to_executor();
  }
  filler_.observe_change(/*restarts_fill=*/false);
}

Task<> DiskCache::update_all_roles() {
  std::vector<PackId> packs;
  for (size_t shard_index = 0; shard_index < PackIndex::kShardCount; ++shard_index) {
    index_.visit_shard(shard_index, [&](PackId pack, const PackState& /*state*/) { packs.push_back(pack); });
  }
  co_await update_roles(std::move(packs));
  filler_.observe_change(/*restarts_fill=*/true);
}

DiskState DiskCache::get_state() const {
  if (health_.read_alignment == 0 || health_.is_suspended) return DiskState::kUnreadable;
  return filler_.is_refusing() ? DiskState::kRefusing : DiskState::kAccepting;
}

void DiskCache::stage_packs(std::vector<PackUsage> packs) {
  executor_.post([this, packs = std::move(packs)] {
    tracker_.stage_packs(packs);
    filler_.observe_change(/*restarts_fill=*/false);
  });
}

void DiskCache::release_staged_packs(LeaseId import) {
  executor_.post([this, import] {
    tracker_.release_packs([&](PackId pack, const PackState& state) {
      return state.use == PackState::Use::kStaged && get_pack_import(pack) == import;
    });
  });
}

void DiskCache::release_all_staged_packs() {
  tracker_.release_packs([](PackId, const PackState& state) { return state.use == PackState::Use::kStaged; });
}

Task<Status> DiskCache::erase_released_packs(TimePoint max_release_time) {
  // The packs that an earlier process left are released when the files open.
  if (open_time_ >= max_release_time) {
    co_return make_error(ErrorCode::kUnavailable, "the disk cache was not open: {}", health_.get_last_error());
  }
  FSTORE_CO_RETURN_IF_ERROR(co_await scrubber_.remove_foreign_packs(file_));
  while (tracker_.remove_released_pack(max_release_time)) {
  }
  const auto is_released = [&](PackId pack) {
    return index_.find_pack(pack).value_or(PackState{.use = PackState::Use::kReleased}).use ==
           PackState::Use::kReleased;
  };
  while (std::ranges::any_of(filler_.list_filling_packs(), is_released)) co_await sleep_for(kFillPollInterval);
  co_return co_await file_.erase_removed_packs();
}

void DiskCache::set_member_id(uint64_t id, uint32_t new_disk_nonce) {
  if (!file_.get_disk_nonce()) file_.set_disk_nonce(new_disk_nonce);
  executor_.post([this, id] { file_.set_member_id(id); });
}

bool DiskCache::is_unusable() const {
  return (health_.is_suspended || health_.read_alignment == 0) &&
         executor_.get_time() - kMinUnusableTime >= health_.failure_time.load();
}

DiskCacheStatistics DiskCache::get_statistics() const {
  const PackIndex::Totals& totals = index_.get_totals();
  const bool is_open = health_.read_alignment != 0;
  const uint64_t live_bytes = totals.live_bytes;
  const uint64_t owned_bytes = totals.owned_bytes;
  const bool is_covering = is_open && !health_.is_suspended && !is_comparing_packs_;
  const uint64_t uncovered_bytes = is_covering ? totals.uncovered_owned_bytes.load() : owned_bytes;
  DiskCacheStatistics statistics{
      .capacity_bytes = is_open && tracker_.has_catalog() ? file_.get_usable_bytes() : 0,
      .used_bytes = totals.stored_bytes,
      .live_bytes = live_bytes,
      .covered_bytes = is_covering ? std::min<uint64_t>(totals.covered_bytes, live_bytes) : 0,
      .written_bytes = file_.get_written_bytes(),
      .error_count = health_.get_error_count(),
      .database_bytes = totals.database_bytes,
      .owned_bytes = owned_bytes,
      .covered_owned_bytes = owned_bytes - std::min(owned_bytes, uncovered_bytes),
      .unfilled_bytes = totals.unfilled_bytes,
      .is_file_system_full = file_.is_file_system_full(),
      .is_suspended = health_.is_suspended,
      .last_error = health_.get_last_error()};
  statistics.disk_nonce = file_.get_disk_nonce();
  source_.add_statistics(statistics);
  return statistics;
}

std::vector<PackUsage> list_packs(const Catalog& catalog) {
  std::vector<PackUsage> packs;
  packs.reserve(catalog.packs.size());
  for (const auto& [pack, usage] : catalog.packs) packs.push_back(usage);
  return packs;
}

// The last change of each pack.
std::vector<PackUsage> collect_pack_changes(std::span<const Manifest> manifests) {
  absl::btree_map<PackId, PackUsage> changes;
  for (const Manifest& manifest : manifests) {
    for (const PackUsage& usage : manifest.packs) changes.insert_or_assign(usage.pack, usage);
  }
  std::vector<PackUsage> packs;
  for (const auto& [pack, usage] : changes) packs.push_back(usage);
  return packs;
}

}  // namespace fstore
