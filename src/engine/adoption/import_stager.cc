#include "engine/adoption/import_stager.h"

#include <set>

#include "storage/format/object_keys.h"
#include "storage/object_store/listing.h"

namespace fstore {
namespace {

constexpr Duration kPollInterval = 250ms;
// The listing of a large import takes many requests, so it gets only a share of the time.
constexpr int kPauseFactor = 4;

// The store may still have the packs of a committed import after a purge has erased them from the disk, so only a
// listing of an open import counts. The last packs become known with the commit.
Task<Status> stage_import(LeaseId import, LeaseGetter& get_leases, ObjectStore& store, DiskCache& disk) {
  const std::string prefix = get_pack_key_prefix(get_first_import_pack(import));
  const auto stage_page = [&](const ObjectListing& page) {
    const std::shared_ptr<const Leases> leases = get_leases();
    if (!leases->contains(import) || leases->at(import).state != Lease::State::kImporting) return false;
    std::vector<PackUsage> packs;
    for (const ObjectSummary& object : page.objects) {
      const std::optional<PackId> pack = parse_pack_key(object.key);
      if (pack && object.size <= UINT32_MAX) packs.push_back({*pack, static_cast<uint32_t>(object.size)});
    }
    disk.stage_packs(std::move(packs));
    return true;
  };
  co_return co_await visit_pages(store, {prefix}, stage_page);
}

// Newest first.
std::vector<const Memtable::SchemaChange*> list_attachments(const Snapshot& snapshot) {
  std::vector<const Memtable::SchemaChange*> attachments;
  snapshot.visit_schema_changes(0, [&](const Memtable::SchemaChange& change) {
    if (change.operation.type == OperationType::kAttachPacks) attachments.push_back(&change);
    return true;
  });
  return attachments;
}

// `reported_epochs` identify the attachments that `tiers` knows.
void report_attached_packs(const Snapshot& snapshot, std::optional<std::vector<uint64_t>>& reported_epochs,
                           CacheTiers& tiers) {
  const std::vector<const Memtable::SchemaChange*> attachments = list_attachments(snapshot);
  std::vector<uint64_t> epochs;
  std::ranges::transform(attachments, std::back_inserter(epochs), &Memtable::SchemaChange::schema_epoch);
  if (std::exchange(reported_epochs, epochs) == epochs) return;
  std::vector<PackUsage> packs;
  for (const Memtable::SchemaChange* attachment : attachments) {
    std::ranges::copy(decode_valid_value<std::vector<PackUsage>>(attachment->operation.value),
                      std::back_inserter(packs));
  }
  tiers.set_attached_packs(std::move(packs));
}

}  // namespace

Task<> stage_imported_packs(LeaseGetter get_leases, ObjectStore& store, ErrorReporter& errors, DiskCache& disk) {
  std::set<LeaseId> listed_imports;
  for (TimePoint start_time = get_current_time();;) {
    co_await sleep_for(kPollInterval + kPauseFactor * (get_current_time() - start_time));
    start_time = get_current_time();
    if (disk.get_statistics().capacity_bytes == 0) continue;
    const std::shared_ptr<const Leases> leases = get_leases();
    std::erase_if(listed_imports, [&](LeaseId import) {
      if (leases->contains(import)) return false;
      disk.release_staged_packs(import);
      return true;
    });
    for (const auto& [import, lease] : *leases) {
      if (lease.state != Lease::State::kImporting) continue;
      listed_imports.insert(import);
      const Status status = co_await stage_import(import, get_leases, store, disk);
      if (!status) errors.report_error("listing an import", status.error());
    }
  }
}

Task<> follow_imports(Engine& engine, ObjectStore& store, ErrorReporter& errors, CacheTiers& tiers) {
  for (Signal& published = engine.get_publication_signal();;) {
    const uint64_t generation = published.get_generation();
    if (engine.get_readable_snapshot() != nullptr) break;
    co_await published.wait_for_change(generation);
  }
  TaskGroup stager;
  if (DiskCache* disk = tiers.get_disk()) {
    stager.spawn(stage_imported_packs([&engine] { return engine.get_leases(); }, store, errors, *disk));
  }
  for (std::optional<std::vector<uint64_t>> reported_epochs;; co_await sleep_for(kPollInterval)) {
    report_attached_packs(*engine.get_snapshot(), reported_epochs, tiers);
  }
}

}  // namespace fstore
