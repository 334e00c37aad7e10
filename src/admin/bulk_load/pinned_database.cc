#include "admin/bulk_load/pinned_database.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "storage/metadata/stored_objects.h"

namespace fstore {
namespace {

constexpr Duration kRootPollInterval = 20ms;
constexpr Duration kCheckpointNoticeDelay = 5s;

}  // namespace

Status check_target_time(const HistoryTarget& target) {
  if (const uint64_t now_ms = read_system_time_ms(); target.time_ms && *target.time_ms > now_ms) {
    return make_error(ErrorCode::kInvalidArgument, "{} is in the future; the time is {}",
                      format_wall_time(*target.time_ms), format_wall_time(now_ms));
  }
  return {};
}

Result<std::unique_ptr<PinnedDatabase>> PinnedDatabase::open(DatabaseClient& database, const HistoryTarget& target,
                                                             Duration lease_duration,
                                                             const std::function<Status()>& check_primary) {
  FSTORE_RETURN_IF_ERROR(check_target_time(target));
  const Result<LeaseGrant> grant = begin_lease(database, LeaseKind::kExport, lease_duration);
  FSTORE_RETURN_IF_ERROR(grant);
  std::unique_ptr<PinnedDatabase> pinned(new PinnedDatabase(database, *grant, lease_duration));
  if (target.position && *target.position >= grant->position) {
    return make_error(ErrorCode::kInvalidArgument, "position {} is after the end of the log, position {}",
                      *target.position, grant->position - 1);
  }
  if (const Status status = check_primary ? pinned->wait_for_checkpoint(check_primary) : Status(); !status) {
    std::stop_source single_attempt;
    single_attempt.request_stop();
    pinned->release_lease(single_attempt.get_token());
    return tl::unexpected(status.error());
  }
  FSTORE_RETURN_IF_ERROR(database.retry_request([&] { return pinned->load_catalog(target); }));
  return pinned;
}

// The garbage collector knows the lease only from then on.
Status PinnedDatabase::wait_for_checkpoint(const std::function<Status()>& check_primary) {
  const TimePoint start_time = BootClock::now();
  for (TimePoint notice_time = start_time + kCheckpointNoticeDelay;;) {
    FSTORE_RETURN_IF_ERROR(lease_.check_lease());
    Result<Root> root = database_.read_root();
    FSTORE_RETURN_IF_ERROR(root);
    root_ = std::move(*root);
    if (root_.checkpoint.point.position >= grant_.position) return {};
    if (BootClock::now() - start_time >= std::max(database_.get_retry_timeout(), kCheckpointNoticeDelay)) {
      return make_error(ErrorCode::kUnavailable,
                        "the primary at {} wrote no checkpoint at position {} within --retry-timeout",
                        root_.primary_address, grant_.position);
    }
    if (BootClock::now() >= notice_time) {
      if (check_primary) FSTORE_RETURN_IF_ERROR(check_primary());
      spdlog::info("waiting for the primary at {} to write a checkpoint at position {}", root_.primary_address,
                   grant_.position);
      notice_time += kCheckpointNoticeDelay;
    }
    std::this_thread::sleep_for(kRootPollInterval);
  }
}

Status PinnedDatabase::load_catalog(const HistoryTarget& target) {
  FSTORE_RETURN_IF_ERROR(wait_for_checkpoint());
  Root base = root_;
  if (target.is_past()) {
    const Result<KeptCheckpoint> kept = find_kept_checkpoint(root_, target, grant_.id);
    FSTORE_RETURN_IF_ERROR(kept);
    base = root_.rewind_to(*kept);
  }
  Result<Catalog> catalog = database_.run_task(read_catalog(database_.get_store(), base));
  // The lease does not hold the manifests of the newest checkpoint, but a newer one serves as well.
  if (!target.is_past() && has_error_code(catalog, ErrorCode::kNotFound))
    catalog.error().code = ErrorCode::kUnavailable;
  FSTORE_RETURN_IF_ERROR(catalog);
  catalog_ = std::move(*catalog);
  // A kept checkpoint holds its own packs.
  const auto packs_end = target.is_past() ? catalog_.packs.begin() : catalog_.packs.lower_bound(kFirstImportPack);
  lease_.set_max_held_pack(packs_end == catalog_.packs.begin() ? 0 : std::prev(packs_end)->first);
  return {};
}

}  // namespace fstore
