#include "admin/copy/import_shipper.h"

#include <spdlog/spdlog.h>

#include "storage/format/contents_pack.h"
#include "storage/format/import.h"
#include "storage/format/object_keys.h"
#include "storage/metadata/import_markers.h"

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
  FSTORE_CO_RETURN_IF_ERROR(co_await copy_missing_packs(packs, import));
  imports_.erase(id);
  for (const PackUsage& usage : packs) provided_packs_.insert(usage.pack);
  co_return Status();
}

// The import has finished uploading `packs`, which are not empty.
Task<Status> ImportShipper::copy_missing_packs(std::vector<PackUsage> packs, const Import& import) {
  const LeaseId id = get_pack_import(packs.front().pack);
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
  co_return co_await standby_.copy_packs(std::move(missing_packs));
}

// The contents are last, so `fstore import --commit` on the standby finds either all of the import or no staged one.
Task<Status> ImportShipper::copy_staged_contents(LeaseId id, std::string etag, Import& import) {
  const std::string key = get_pack_key(get_contents_pack(id));
  const Result<StoredObject> object = co_await standby_.get_source().get_object({key});
  FSTORE_CO_RETURN_IF_ERROR(object);
  Result<ImportContents> contents = decode_object<ImportContents>(*object->body);
  FSTORE_CO_RETURN_IF_ERROR(contents);
  std::erase_if(contents->packs, [](const PackUsage& usage) { return usage.live_bytes == 0; });
  if (!contents->packs.empty())
    FSTORE_CO_RETURN_IF_ERROR(co_await copy_missing_packs(std::move(contents->packs), import));
  FSTORE_CO_RETURN_IF_ERROR(co_await write_open_marker(standby_.get_store(), id));
  FSTORE_CO_RETURN_IF_ERROR(co_await standby_.write_object(key, object->body));
  note_copied_pack(get_contents_pack(id), {0, std::move(etag)}, import);
  co_return Status();
}

Task<Result<ImportShipper::PackEtags>> ImportShipper::list_uploaded_packs(LeaseId id) {
  PackEtags etags;
  const auto add_pack = [&](ObjectSummary object) {
    const std::optional<PackId> pack = parse_pack_key(object.key);
    // With the token, a resumed importer would rely on packs that the standby may lack.
    if (pack && *pack != get_token_pack(id)) etags.emplace(*pack, std::move(object.etag));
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
      const auto copied = import.copied_packs.find(pack);
      if (copied == import.copied_packs.end() || copied->second.etag != etag) packs.emplace_back(pack, std::move(etag));
    }
    import.pending_count = packs.size();
  });
  report_progress();
  const bool has_new_contents = !packs.empty() && is_contents_pack(packs.back().first);
  const size_t pack_count = packs.size() - (has_new_contents ? 1 : 0);
  const TimePoint end_time = start_time + kMinListingInterval + kListingPauseFactor * (get_current_time() - start_time);
  const auto copy_item = [&](size_t index) {
    return copy_uploaded_pack(packs[index].first, packs[index].second, import);
  };
  if (status) status = co_await inspect::run_concurrently(pack_count, standby_.get_concurrency(), copy_item);
  if (status && has_new_contents && !import.is_committing)
    status = co_await copy_staged_contents(id, packs.back().second, import);
  while (!import.is_committing && get_current_time() < end_time) co_await sleep_for(kMinListingInterval / 4);
  co_return status;
}

Task<Status> ImportShipper::copy_uploaded_pack(PackId pack, std::string etag, Import& import) {
  if (import.is_committing) co_return Status();
  const Result<uint32_t> total_bytes = co_await standby_.copy_pack(pack, std::nullopt);
  co_return total_bytes.map(
      [&](uint32_t byte_count) { note_copied_pack(pack, {byte_count, std::move(etag)}, import); });
}

void ImportShipper::note_copied_pack(PackId pack, CopiedPack copied, Import& import) const {
  import.copied_packs[pack] = std::move(copied);
  --import.pending_count;
  report_progress();
}

void ImportShipper::report_progress() const {
  uint64_t pack_count = 0;
  for (const auto& [id, import] : imports_) pack_count += import.pending_count;
  progress_.pending_import_pack_count = pack_count;
}

}  // namespace fstore::copy
