#include "admin/copy/import_shipper.h"

#include <spdlog/spdlog.h>

#include "admin/transfer/staged_import.h"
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
  std::vector<PackUsage> missing_packs;
  for (const PackUsage& usage : packs) {
    const auto copied = import.total_bytes.find(usage.pack);
    if (copied == import.total_bytes.end() || copied->second != usage.total_bytes) missing_packs.push_back(usage);
  }
  imports_.erase(id);
  FSTORE_CO_RETURN_IF_ERROR(co_await standby_.copy_packs(std::move(missing_packs)));
  for (const PackUsage& usage : packs) provided_packs_.insert(usage.pack);
  co_return Status();
}

// It ignores errors, since provide_packs() copies what is missing.
Task<> ImportShipper::follow_import(LeaseId id, Import& import) {
  const std::string prefix = get_import_prefix(id);
  std::ignore = co_await standby_.list_packs(prefix);
  while (!import.is_committing) {
    const Status status = co_await copy_uploaded_packs(prefix, import);
    if (!status) spdlog::debug("copying the packs of import {}: {}", id, status.error().message);
  }
}

Task<Status> ImportShipper::copy_uploaded_packs(std::string prefix, Import& import) {
  const TimePoint start_time = get_current_time();
  std::vector<PackId> packs;
  const auto add_pack = [&](const ObjectSummary& object) {
    const std::optional<PackId> pack = parse_pack_key(object.key);
    const bool is_pack = pack && *pack != transfer::get_contents_pack(get_pack_import(*pack));
    if (is_pack && !import.total_bytes.contains(*pack)) packs.push_back(*pack);
    return !import.is_committing;
  };
  Status status = co_await visit_objects(standby_.get_source(), {prefix}, add_pack);
  import.uploaded_count = std::max(import.uploaded_count, import.total_bytes.size() + packs.size());
  report_progress();
  const TimePoint end_time = start_time + kMinListingInterval + kListingPauseFactor * (get_current_time() - start_time);
  const auto copy_item = [&](size_t index) { return copy_uploaded_pack(packs[index], import); };
  if (status) status = co_await inspect::run_concurrently(packs.size(), standby_.get_concurrency(), copy_item);
  while (!import.is_committing && get_current_time() < end_time) co_await sleep_for(kMinListingInterval / 4);
  co_return status;
}

Task<Status> ImportShipper::copy_uploaded_pack(PackId pack, Import& import) {
  if (import.is_committing) co_return Status();
  const Result<uint32_t> total_bytes = co_await standby_.copy_pack(pack, std::nullopt);
  co_return total_bytes.map([&](uint32_t byte_count) {
    import.total_bytes[pack] = byte_count;
    report_progress();
  });
}

void ImportShipper::report_progress() const {
  uint64_t pack_count = 0;
  for (const auto& [id, import] : imports_) pack_count += import.uploaded_count - import.total_bytes.size();
  progress_.pending_import_pack_count = pack_count;
}

}  // namespace fstore::copy
