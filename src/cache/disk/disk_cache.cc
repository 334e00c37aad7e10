#include "cache/disk/disk_cache.h"

namespace fstore {

DiskCache::DiskCache(const DiskCacheOptions& options, Executor& executor, DiskDevice& device, ObjectStore& store,
                     ErrorReporter& errors, PackSupplier* supplier)
    : executor_(executor),
      file_(device, index_, health_, options.capacity_bytes),
      source_(device, index_, health_),
      store_supplier_(store),
      filler_(options.fill, supplier != nullptr ? *supplier : store_supplier_, errors, index_, file_, health_) {}

void DiskCache::start(uint64_t database_id) {
  if (!is_started_.exchange(true)) executor_.post([this, database_id] { tasks_.spawn(run(database_id)); });
}

Task<> DiskCache::run(uint64_t database_id) {
  co_await file_.open_files(database_id, open_attempted_);
  co_await filler_.run();
}

void DiskCache::replace_catalog(std::vector<PackUsage> packs) {
  executor_.post([this, packs = std::move(packs)] { filler_.replace_catalog(packs); });
}

Future<Status> DiskCache::add_checkpoints(uint64_t base_checkpoint_id, std::vector<PackUsage> changes) {
  const Promise<Status> promise;
  executor_.post([this, base_checkpoint_id, promise, changes = std::move(changes)]() mutable {
    tasks_.spawn(forward_checkpoints(base_checkpoint_id, std::move(changes), promise));
  });
  return promise.get_future();
}

Task<> DiskCache::forward_checkpoints(uint64_t base_checkpoint_id, std::vector<PackUsage> changes,
                                      Promise<Status> promise) {
  promise.set_value(co_await filler_.add_checkpoints(base_checkpoint_id, std::move(changes)));
}

void DiskCache::stage_packs(std::vector<PackUsage> packs) {
  executor_.post([this, packs = std::move(packs)] { filler_.stage_packs(packs); });
}

void DiskCache::release_staged_packs(LeaseId import) {
  executor_.post([this, import] { filler_.release_staged_packs(import); });
}

void DiskCache::set_member_id(uint64_t id) {
  executor_.post([this, id] { file_.set_member_id(id); });
}

bool DiskCache::is_filled() const {
  return filler_.is_idle() || health_.is_suspended ||
         (health_.read_alignment == 0 && open_attempted_.get_generation() > 0);
}

DiskCacheStatistics DiskCache::get_statistics() const {
  const PackIndex::Totals& totals = index_.get_totals();
  const bool is_open = health_.read_alignment != 0;
  const uint64_t live_bytes = totals.live_bytes;
  const uint64_t owned_bytes = totals.owned_bytes;
  const uint64_t uncovered_bytes = is_open && !health_.is_suspended ? totals.uncovered_owned_bytes.load() : owned_bytes;
  DiskCacheStatistics statistics{
      .capacity_bytes = is_open && filler_.has_catalog() ? file_.get_data_capacity_bytes() : 0,
      .used_bytes = totals.stored_bytes,
      .live_bytes = live_bytes,
      .covered_bytes = is_open && !health_.is_suspended ? std::min<uint64_t>(totals.covered_bytes, live_bytes) : 0,
      .written_bytes = file_.get_written_bytes(),
      .error_count = health_.get_error_count(),
      .database_bytes = totals.database_bytes,
      .owned_bytes = owned_bytes,
      .covered_owned_bytes = owned_bytes - std::min(owned_bytes, uncovered_bytes),
      .unfilled_bytes = totals.unfilled_bytes,
      .is_suspended = health_.is_suspended,
      .last_error = health_.get_last_error()};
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
