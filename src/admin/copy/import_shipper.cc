#include "admin/copy/import_shipper.h"

#include <spdlog/spdlog.h>

#include "storage/format/contents_pack.h"
#include "storage/format/object_keys.h"

namespace fstore::copy {
namespace {

constexpr Duration kMinListingInterval = 200ms;
// Listing takes at most a fifth of the time.
constexpr int kListingPauseFactor = 4;

std::string get_import_prefix(LeaseId import) { return get_pack_key_prefix(get_first_import_pack(import)); }

}  // namespace

void ImportShipper::apply_lease(const Lease& lease) {
  if (lease.state != Lease::State::kImporting) {
    imports_.erase(lease.id);
    report_progress();
  } else if (const auto [entry, is_new] = imports_.try_emplace(lease.id); is_new) {
    entry->second.task.spawn(follow_import(lease.id, entry->second));
  }
}

Task<Status> ImportShipper::provide_packs(std::vector<PackUsage> packs) {
  const LeaseId id = get_pack_import(packs.front().pack);
  Import& import = imports_[id];
  import.is_committing = true;
  co_await import.task.join();
  // The importer replaces the packs that another history has left under its names.
  Result<PackEtags> etags = PackEtags();
  if (!import.copied_packs.empty()) etags = co_await standby_.retry_request([&] { return list_uploaded_packs(id); });
  FSTORE_CO_RETURN_IF_ERROR(etags);
  std::vector<PackUsage> missing_packs;
  for (const PackUsage& usage : packs) {
    const auto copied = import.copied_packs.find(usage.pack);
    if (copied == import.copied_packs.end() || copied->second.total_bytes != usage.total_bytes ||
        copied->second.etag.empty() || copied->second.etag != (*etags)[usage.pack]) {
      missing_packs.push_back(usage);
    }
  }
  imports_.erase(id);
  FSTORE_CO_RETURN_IF_ERROR(co_await standby_.copy_packs(std::move(missing_packs)));
  for (const PackUsage& usage : packs) provided_packs_.insert(usage.pack);
  co_return Status();
}

Task<Result<ImportShipper::PackEtags>> ImportShipper::list_uploaded_packs(LeaseId id) {
  PackEtags etags;
  const auto add_pack = [&](ObjectSummary object) {
    const std::optional<PackId> pack = parse_pack_key(object.key);
    if (pack && *pack != get_contents_pack(id)) etags.emplace(*pack, std::move(object.etag));
    return true;
  };
  FSTORE_CO_RETURN_IF_ERROR(co_await visit_objects(standby_.get_source(), {get_import_prefix(id)}, add_pack));
  co_return etags;
}

// It ignores errors, since provide_packs() copies what is missing.
Task<> ImportShipper::follow_import(LeaseId id, Import& import) {
  std::ignore = co_await standby_.list_packs(get_import_prefix(id));
  while (!import.is_committing) {
    const Status status = co_await copy_uploaded_packs(id, import);
    if (!status) spdlog::debug("copying the packs of import {}: {}", id, status.error().message);
  }
}

Task<Status> ImportShipper::copy_uploaded_packs(LeaseId id, Import& import) {
  const TimePoint start_time = get_current_time();
  Result<PackEtags> etags = co_await list_uploaded_packs(id);
  std::vector<std::pair<PackId, std::string>> packs;
  Status status = etags.map([&](PackEtags& listed) {
    for (auto& [pack, etag] : listed) {
      if (!import.copied_packs.contains(pack)) packs.emplace_back(pack, std::move(etag));
    }
  });
  import.uploaded_count = std::max(import.uploaded_count, import.copied_packs.size() + packs.size());
  report_progress();
  const TimePoint end_time = start_time + kMinListingInterval + kListingPauseFactor * (get_current_time() - start_time);
  const auto copy_item = [&](size_t index) {
    return copy_uploaded_pack(packs[index].first, packs[index].second, import);
  };
  if (status) status = co_await inspect::run_concurrently(packs.size(), standby_.get_concurrency(), copy_item);
  while (!import.is_committing && get_current_time() < end_time) co_await sleep_for(kMinListingInterval / 4);
  co_return status;
}

Task<Status> ImportShipper::copy_uploaded_pack(PackId pack, std::string etag, Import& import) {
  if (import.is_committing) co_return Status();
  const Result<uint32_t> total_bytes = co_await standby_.copy_pack(pack, std::nullopt);
  co_return total_bytes.map([&](uint32_t byte_count) {
    import.copied_packs[pack] = {byte_count, std::move(etag)};
    report_progress();
  });
}

void ImportShipper::report_progress() const {
  uint64_t pack_count = 0;
  for (const auto& [id, import] : imports_) pack_count += import.uploaded_count - import.copied_packs.size();
  progress_.pending_import_pack_count = pack_count;
}

}  // namespace fstore::copy
