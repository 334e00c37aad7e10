#include "cluster/checkpoint/full_store_collector.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/checkpoint/garbage_collector.h"
#include "runtime/base/coverage.h"
#include "storage/format/standby.h"
#include "storage/metadata/checkpoint_ages.h"
#include "storage/metadata/first_segment.h"
#include "storage/metadata/history_policy.h"
#include "storage/metadata/history_reader.h"
#include "storage/metadata/import_markers.h"
#include "storage/metadata/purge_deadline_tracker.h"
#include "storage/metadata/root_backup.h"
#include "storage/metadata/root_check.h"
#include "storage/metadata/stored_objects.h"

namespace fstore {
namespace {

constexpr Duration kPollInterval = ErrorReporter::kFullStoreRetryPeriod;
// A new collector restarts the retention, so one is replaced only after this many retention periods.
constexpr int kMinRetentionCount = 2;

// The collection from one stored root.
class FullStoreCollector {
 public:
  FullStoreCollector(ObjectStore& store, RootTracker& roots, ErrorReporter& errors,
                     const FullStoreCollectorOptions& options, const Root& root, const Catalog& catalog,
                     PackId next_pack, HeldPacks held_packs)
      : store_(store),
        roots_(roots),
        errors_(errors),
        options_(options),
        root_(root),
        log_end_(root.checkpoint.point),
        ages_(root.ages, roots.get_observation_time(root.ages)),
        purge_deadlines_(store, root, PurgeDeadlineTracker::TimeSource::kDateHeader),
        collector_(store, roots, errors, options.retention, root, catalog, std::move(held_packs)) {
    collector_.keep_store_check_objects();
    collector_.note_published_packs(next_pack);
    for (const auto& [id, lease] : catalog.leases) record_lease(lease, 0);
  }

  // Resumes when a collector of a newer root should take over, or the store has space.
  Task<> run() {
    const TimePoint retention_end_time = get_current_time() + options_.retention;
    const TimePoint min_end_time = get_current_time() + kMinRetentionCount * (options_.retention + kPollInterval);
    for (;; co_await sleep_for(kPollInterval)) {
      const Result<StoredRoot> stored = co_await roots_.read_root();
      Status status = stored.map([](const StoredRoot&) {});
      if (stored) {
        const Root& root = stored->root;
        // The claim of the next term turns the unpublished packs of this one into garbage.
        if (root.term != root_.term || root.history_window_ms != root_.history_window_ms) co_return;
        const bool is_full = errors_.is_store_full();
        if (get_current_time() > min_end_time && (root.version != root_.version || !is_full)) co_return;
        if (is_full) status = co_await release_leases();
        if (is_full && root.version == root_.version && get_current_time() >= retention_end_time) {
          if (const Status released = co_await release_history(); !released) status = released;
        }
      }
      if (!status) errors_.report_error("freeing space", status.error());
    }
  }

 private:
  struct OpenLease {
    Lease lease;
    uint64_t change_time_ms = 0;          // 0 if no segment has it.
    std::optional<LogSlot> undated_slot;  // Of that segment, until `change_time_ms` includes the store's time of it.
  };

  void record_lease(const Lease& lease, uint64_t time_ms, std::optional<LogSlot> slot = {}) {
    if (lease.state == Lease::State::kImporting || lease.state == Lease::State::kExporting) {
      leases_[lease.id] = {lease, time_ms, slot};
    } else if (lease.state == Lease::State::kImported) {
      leases_.erase(lease.id);
    } else if (leases_.contains(lease.id)) {
      record_rare_branch("lease released before its checkpoint");
      release_lease(lease.id);
    }
  }

  void release_lease(LeaseId id) {
    const bool is_import = leases_.extract(id).mapped().lease.state == Lease::State::kImporting;
    is_import ? collector_.note_discarded_import(id) : collector_.note_ended_export(id);
  }

  Status record_segment(const Segment& segment) {
    const SegmentHeader& header = segment.header;
    for (const LogRecord& record : segment.records) {
      for (const Operation& operation : record) {
        if (operation.type != OperationType::kSetLease) continue;
        record_lease(decode_valid_value<Lease>(operation.value),
                     header.time_ms != 0 ? header.time_ms : get_wall_time_ms(), header.slot);
      }
    }
    log_end_.next_slot = {header.slot.term, header.slot.sequence + 1};
    log_end_.position = header.previous_position + segment.records.size();
    return {};
  }

  // A lease counts from the later of the writer's and the store's times, up to the earlier of this node's and the
  // store's. So one wrong clock ends none early.
  Task<Status> release_leases() {
    const Result<StoredObject> root = co_await store_.get_object({std::string(kRootKey)});
    FSTORE_CO_RETURN_IF_ERROR(root);
    const uint64_t now_ms = std::min(get_wall_time_ms(), root->response_time_ms.value_or(UINT64_MAX));
    FSTORE_CO_RETURN_IF_ERROR(
        co_await replay_log(store_, root_, log_end_, {}, std::bind_front(&FullStoreCollector::record_segment, this)));
    std::vector<Lease> ended_leases;
    for (auto& [id, open] : leases_) {
      if (open.change_time_ms == 0)
        open.change_time_ms = root->modification_time_ms.value_or(now_ms) + kStoreTimeResolutionMs;
      if (const std::optional<LogSlot> slot = std::exchange(open.undated_slot, std::nullopt)) {
        const Result<StoredObject> segment = co_await store_.get_object({get_log_key(*slot), ByteRange{0, 1}});
        const uint64_t stored_time_ms = segment ? segment->modification_time_ms.value_or(now_ms) : now_ms;
        open.change_time_ms = std::max(open.change_time_ms, stored_time_ms + kStoreTimeResolutionMs);
      }
      if (now_ms > open.change_time_ms + open.lease.duration_ms || is_lease_ending(id)) {
        ended_leases.push_back(open.lease);
      }
    }
    for (const Lease& lease : ended_leases) FSTORE_CO_RETURN_IF_ERROR(co_await revoke_lease(lease));
    co_return Status();
  }

  [[nodiscard]] bool is_lease_ending(LeaseId id) const {
    return options_.is_lease_ending && options_.is_lease_ending(id);
  }

  Task<Status> revoke_lease(Lease lease) {
    if (lease.state == Lease::State::kImporting && !is_revocable_import(lease)) co_return Status();
    record_rare_branch("lease released without a log record");
    if (lease.state == Lease::State::kImporting) {
      const Term last_ignored_term = is_lease_ending(lease.id) ? roots_.get_own_first_slot().term : 0;
      const Result<bool> is_revoked = co_await try_revoke_import(store_, lease.id, last_ignored_term);
      FSTORE_CO_RETURN_IF_ERROR(is_revoked);
      if (!*is_revoked) co_return Status();
      const Result<StoredRoot> stored = co_await roots_.read_root();
      FSTORE_CO_RETURN_IF_ERROR(stored);
      if (stored->root.checkpoint.point != root_.checkpoint.point) co_return Status();
      record_rare_branch("import revoked without a log record");
    }
    spdlog::warn("the store is full: deleting the packs of lease {}, which was ended or not renewed", lease.id);
    release_lease(lease.id);
    co_return Status();
  }

  Task<Status> delete_first_segment(LogSlot slot) {
    const Result<std::string> key = co_await find_first_segment(store_, slot);
    if (has_error_code(key, ErrorCode::kNotFound)) co_return Status();
    FSTORE_CO_RETURN_IF_ERROR(key);
    // No checksum covers the type that was read, and a seal must never be deleted. Only a segment has this byte.
    FSTORE_CO_RETURN_IF_ERROR(co_await store_.get_object({*key, ByteRange{kEnvelopeBytes, 1}}));
    FSTORE_CO_RETURN_IF_ERROR(co_await collector_.confirm_root());
    DeleteRequest request{*key, collector_.get_deletion_expiry_time()};
    co_return co_await store_.submit_deletion(std::move(request));
  }

  // A refused update may skip the root's checkpoint for the next, which then starts the readable history. Returns true
  // if that one has no manifest, or has had it for `window`.
  Task<bool> is_next_checkpoint_outside_window(Duration window) {
    const Result<StoredObject> manifest = co_await get_object_or_confirm_absence(
        store_, {get_manifest_key({root_.term, root_.checkpoint.id + 1}), ByteRange{0, 1}});
    if (!manifest) co_return has_error_code(manifest, ErrorCode::kNotFound);
    if (std::exchange(next_manifest_etag_, manifest->etag) != manifest->etag)
      next_manifest_time_ = co_await bound_write_time(*manifest);
    co_return get_current_time() - next_manifest_time_ >= window;
  }

  // Returns the latest time at which `next_manifest` can have been written. The store's clock measures that both back
  // from now, and forward from the manifest of the root's checkpoint, whose age the root has. A step of that clock
  // makes only one of the two too early.
  Task<TimePoint> bound_write_time(const StoredObject& next_manifest) {
    const TimePoint now = get_current_time();
    const uint64_t id = root_.checkpoint.id;
    if (id == 0 || !next_manifest.modification_time_ms || !next_manifest.response_time_ms) co_return now;
    const Result<StoredObject> manifest =
        co_await store_.get_object({get_manifest_key(root_.get_checkpoint_name(id)), ByteRange{0, 1}});
    const uint64_t write_time_ms = *next_manifest.modification_time_ms + kStoreTimeResolutionMs;
    const uint64_t previous_time_ms = manifest ? manifest->modification_time_ms.value_or(UINT64_MAX) : UINT64_MAX;
    if (write_time_ms <= previous_time_ms || write_time_ms > *next_manifest.response_time_ms) co_return now;
    const std::chrono::milliseconds age(*next_manifest.response_time_ms - write_time_ms);
    const std::chrono::milliseconds delay(write_time_ms - previous_time_ms);
    co_return std::min(now, std::max(now - age, ages_.record_publication(id, now) + delay));
  }

  // Returns the history, with the root's checkpoint if the window may start there. HistoryKeeper keeps that before it
  // publishes the next: because it is due by the stored window, or else because a first segment is missing.
  Task<DatabaseHistory> list_start_candidates(Duration window) {
    DatabaseHistory extended = root_.get_extended_history();
    if (extended == root_.history) co_return extended;
    const bool has_segment =
        root_.history.checkpoints.back().checkpoint.point.next_slot.sequence < root_.get_log_floor();
    if (options_.history_window && !has_segment) co_return root_.history;
    if (co_await is_next_checkpoint_outside_window(window)) co_return extended;
    co_return root_.history;
  }

  Task<Status> release_history() {
    absl::btree_set<LeaseId> exports;
    for (const auto& [id, open] : leases_) {
      if (open.lease.state == Lease::State::kExporting) exports.insert(id);
    }
    const Duration window = options_.history_window.value_or(std::chrono::milliseconds(root_.history_window_ms));
    const HistoryPolicy policy(to_milliseconds(window), get_wall_time_ms());
    Root root = root_;
    DatabaseHistory& history = root.history;
    const DatabaseHistory candidates = co_await list_start_candidates(window);
    const uint64_t expired_id = std::max(ages_.find_newest_checkpoint(candidates, window),
                                         purge_deadlines_.find_newest_checkpoint(candidates, window));
    const uint64_t start_id = policy.find_window_start(candidates, expired_id);
    const Checkpoint oldest = root_.get_oldest_checkpoint();
    remove_checkpoints_before(policy.find_start_after_thinning(history, start_id, root_.history_window_ms), history,
                              exports);
    for (const KeptCheckpoint& kept : root_.history.checkpoints) {
      if (kept.checkpoint.point.next_slot.sequence >= root.get_oldest_log_slot().sequence) break;
      const Status status = co_await delete_first_segment(kept.checkpoint.point.next_slot);
      if (!status && status.error().code != ErrorCode::kCorrupt) co_return status;
    }
    root_ = std::move(root);
    collector_.note_stored_root(root_);
    if (root_.get_oldest_checkpoint() == oldest) co_return Status();
    record_rare_branch("expired history released without a root");
    spdlog::warn("the store is full: deleting the history before position {}, which is outside the window",
                 root_.get_oldest_checkpoint().point.position);
    co_return Status();
  }

  ObjectStore& store_;
  RootTracker& roots_;
  ErrorReporter& errors_;
  const FullStoreCollectorOptions& options_;
  Root root_;  // Without the released history.
  LogPoint log_end_;
  std::map<LeaseId, OpenLease> leases_;  // At `log_end_`, without the released ones.
  std::optional<std::string> next_manifest_etag_;
  TimePoint next_manifest_time_;  // At or after the write of `next_manifest_etag_`.
  CheckpointAges ages_;
  PurgeDeadlineTracker purge_deadlines_;
  GarbageCollector collector_;
};

}  // namespace

Task<> collect_garbage_when_store_is_full(ObjectStore& store, RootTracker& roots, ErrorReporter& errors,
                                          FullStoreCollectorOptions options) {
  for (;; co_await sleep_for(kPollInterval)) {
    if (!errors.is_store_full()) continue;
    const Result<StoredRoot> stored = co_await roots.read_root();
    // Until a backup has a primary, `fstore copy` may be adding objects that its next root will name.
    if (stored && !stored->root.origins.empty() && stored->root.primary_address.empty()) continue;
    if (stored && is_unclaimed_standby(stored->root)) continue;
    Catalog catalog;
    PackId next_pack = 0;
    Status status = stored.map([](const StoredRoot&) {});
    // The term may be that of an unverified claim, for which the packs of later checkpoints look like orphans.
    if (status && stored->root.term != get_checkpoint_term(stored->root) &&
        stored->root.term != roots.get_own_first_slot().term) {
      status = (co_await check_root(store, stored->root)).map([](uint64_t) {});
    }
    const auto apply_manifest = [&](Manifest manifest) {
      for (const PackUsage& usage : manifest.packs) {
        if (!is_import_pack(usage.pack)) next_pack = std::max(next_pack, usage.pack + 1);
      }
      manifest.tables.clear();
      catalog.apply_manifest(std::move(manifest));
    };
    if (status) status = co_await visit_catalog_manifests(store, stored->root, apply_manifest);
    if (!status) {
      errors.report_error("reading the catalog", status.error());
      continue;
    }
    record_rare_branch("garbage collected on a full store");
    FullStoreCollector collector(store, roots, errors, options, stored->root, catalog, next_pack,
                                 co_await recover_held_packs(store, stored->root, catalog, errors));
    co_await collector.run();
  }
}

}  // namespace fstore
