#include "engine/adoption/import_stager.h"

#include <map>

#include "storage/format/object_keys.h"

namespace fstore {
namespace {

constexpr Duration kPollInterval = 250ms;
// The listing of a large import takes many requests, so it gets only a share of the time.
constexpr int kPauseFactor = 4;

Task<Status> stage_import(LeaseId import, ObjectStore& store, DiskCache& disk) {
  const std::string prefix = get_pack_key_prefix(get_first_import_pack(import));
  std::optional<std::string> continuation_token;
  do {
    Result<ObjectListing> listing = co_await store.list_objects(prefix, continuation_token);
    FSTORE_CO_RETURN_IF_ERROR(listing);
    std::vector<PackUsage> packs;
    for (const ObjectSummary& object : listing->objects) {
      const std::optional<PackId> pack = parse_pack_key(object.key);
      if (pack && object.size <= UINT32_MAX) packs.push_back({*pack, static_cast<uint32_t>(object.size)});
    }
    disk.stage_packs(std::move(packs));
    continuation_token = std::move(listing->continuation_token);
  } while (continuation_token);
  co_return Status();
}

}  // namespace

Task<> stage_imported_packs(Engine& engine, ObjectStore& store, ErrorReporter& errors, DiskCache& disk) {
  std::map<LeaseId, Lease::State> listed_states;
  for (TimePoint start_time = get_current_time();;) {
    co_await sleep_for(kPollInterval + kPauseFactor * (get_current_time() - start_time));
    start_time = get_current_time();
    if (engine.get_readable_snapshot() == nullptr || disk.get_statistics().capacity_bytes == 0) continue;
    const std::shared_ptr<const Leases> leases = engine.get_leases();
    std::erase_if(listed_states, [&](const auto& entry) {
      if (leases->contains(entry.first)) return false;
      disk.release_staged_packs(entry.first);
      return true;
    });
    for (const auto& [import, lease] : *leases) {
      // A committed import is listed once more, for its last packs.
      if (lease.state == Lease::State::kExporting || listed_states[import] == Lease::State::kImported) continue;
      const Status status = co_await stage_import(import, store, disk);
      status ? void(listed_states[import] = lease.state) : errors.report_error("listing an import", status.error());
    }
  }
}

}  // namespace fstore
