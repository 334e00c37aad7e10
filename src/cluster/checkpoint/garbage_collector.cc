#include "cluster/checkpoint/garbage_collector.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "runtime/base/coverage.h"
#include "storage/log/log_objects.h"
#include "storage/metadata/import_markers.h"
#include "storage/object_store/listing.h"

namespace fstore {
namespace {

constexpr int kSweepsPerRetention = 4;
// Packs are released by the checkpoints. Listing them, which is long for a large database, finds only orphans.
// The first listing of a term, which finds those of its predecessors, is done at once. Later ones are spread over the
// sweeps, so that the requests per sweep do not grow with the database.
constexpr int kSweepsPerPackListing = 40;
constexpr size_t kMaxPagesPerSweep = 4;
constexpr Duration kDeletionPollInterval = 100ms;
constexpr Duration kRootBackupRetryInterval = 1s;
// A read of the root permits deletions for this long, plus the store's latency.
constexpr Duration kConfirmationPeriod = 500ms;
constexpr size_t kMaxConcurrentDeletionCount = 32;
// Listing the log pauses while this many deletions are queued.
constexpr size_t kMaxQueuedDeletionCount = 65536;
// A trial of the store check is inconclusive if its object is collected, and takes seconds on some stores.
constexpr Duration kMinStoreCheckRetention = 30s;

}  // namespace

GarbageCollector::GarbageCollector(ObjectStore& store, RootTracker& roots, ErrorReporter& errors, Duration retention,
                                   const Root& root, const Catalog& catalog, HeldPacks held_packs)
    : store_(store),
      roots_(roots),
      errors_(errors),
      retention_(retention),
      root_(root),
      held_packs_(std::move(held_packs)),
      log_due_times_{{root.get_oldest_log_slot(), get_current_time() + retention}},
      next_pack_(make_pack_id(root.term, 0)),
      holds_(catalog.leases) {
  for (const auto& [pack, usage] : catalog.packs) live_packs_.insert(live_packs_.end(), pack);
  // Later packs of the term may belong to a checkpoint that its primary is about to publish.
  for (const PackId pack : live_packs_) {
    if (get_pack_term(pack) == root.term) next_pack_ = pack;
  }
  tasks_.spawn(find_garbage());
  tasks_.spawn(run_deletions());
}

void GarbageCollector::note_published_checkpoint(const Root& root, const Manifest& manifest, PackId next_pack) {
  note_stored_root(root);
  next_pack_ = next_pack;
  note_changed_leases(manifest.leases);
  for (const PackUsage& usage : manifest.packs) {
    if (usage.live_bytes > 0) {
      live_packs_.insert(usage.pack);
    } else {
      live_packs_.erase(usage.pack);
      if (const ReleasedPack released{usage.pack, usage.total_bytes, root.checkpoint.id};
          root.history.holds_pack(released)) {
        record_rare_branch("pack held for the history");
        held_packs_.emplace(usage.pack, released);
      } else {
        release_pack(usage.pack);
      }
    }
  }
}

void GarbageCollector::note_stored_root(const Root& root) {
  const Root previous = std::exchange(root_, root);
  if (previous.get_log_floor() < root.get_log_floor()) previous_log_floor_ = previous.get_log_floor();
  // The range has no seal: that is above a term's segments. A listing finds the segments of earlier terms.
  const LogSlot end_slot = root.get_oldest_log_slot();
  if (const uint64_t sequence = previous.get_oldest_log_slot().sequence; sequence < end_slot.sequence) {
    log_ranges_.push_back({{end_slot.term, sequence}, end_slot.sequence, get_current_time() + retention_});
    deletion_scheduled_.notify_all();
  }
  const TimePoint now = get_current_time();
  if (end_slot > log_due_times_.back().first) log_due_times_.emplace_back(end_slot, now + retention_);
  while (log_due_times_.size() > 1 && log_due_times_[1].second <= now) log_due_times_.pop_front();
  if (previous.history == root.history) return;
  if (previous.history.checkpoints.empty()) deletion_scheduled_.notify_all();
  absl::erase_if(held_packs_, [&](const auto& entry) {
    if (root.history.holds_pack(entry.second)) return false;
    release_pack(entry.first);
    return true;
  });
}

void GarbageCollector::note_abandoned_packs(PackId first_pack, PackId next_pack) {
  next_pack_ = next_pack;
  for (PackId pack = first_pack; pack < next_pack; ++pack) schedule_deletion(get_pack_key(pack));
}

void GarbageCollector::note_discarded_import(LeaseId import) {
  discarded_imports_.insert(import);
  closed_import_prefixes_.push_back(get_pack_key_prefix(get_first_import_pack(import)));
}

void GarbageCollector::note_ended_export(LeaseId lease) { note_changed_leases(std::array{Lease{.id = lease}}); }

void GarbageCollector::inherit_schedule(DeletionSchedule schedule) {
  inherited_due_times_ = std::move(schedule.due_times);
  for (const auto& entry : std::views::reverse(schedule.log_due_times)) {
    if (entry.first == log_due_times_.front().first) log_due_times_.pop_front();
    if (log_due_times_.empty() || entry.first < log_due_times_.front().first) log_due_times_.push_front(entry);
  }
}

DeletionSchedule GarbageCollector::get_schedule() const {
  DeletionSchedule schedule{inherited_due_times_, log_due_times_};
  for (const Deletion& deletion : deletions_) schedule.due_times[deletion.key] = deletion.due_time;
  return schedule;
}

void GarbageCollector::release_unused_packs(std::span<const PackId> packs) {
  for (const PackId pack : packs) {
    if (!live_packs_.contains(pack) && !held_packs_.contains(pack)) release_pack(pack);
  }
}

void GarbageCollector::note_changed_leases(std::span<const Lease> leases) {
  for (const Lease& lease : leases) {
    if (holds_.is_import_open(lease.id) && lease.state != Lease::State::kImporting) {
      closed_import_prefixes_.push_back(get_pack_key_prefix(get_first_import_pack(lease.id)));
    }
    for (const PackId pack : holds_.update_lease(lease)) schedule_deletion(get_pack_key(pack));
  }
}

void GarbageCollector::release_pack(PackId pack) {
  if (!holds_.try_hold_pack(pack)) schedule_deletion(get_pack_key(pack));
}

TimePoint GarbageCollector::get_next_due_time() const {
  return std::min(deletions_.empty() ? kNoDeadline : deletions_.front().due_time,
                  log_ranges_.empty() ? kNoDeadline : log_ranges_.front().due_time);
}

LogSlot GarbageCollector::get_listed_log_end() const {
  return log_ranges_.empty() ? root_.get_oldest_log_slot() : log_ranges_.front().next_slot;
}

bool GarbageCollector::is_import_closed(LeaseId import) const {
  const bool has_begun = get_first_import_table(import) < root_.checkpoint.point.next_table_id;
  return has_begun && !holds_.is_import_open(import);
}

bool GarbageCollector::is_garbage(const ObjectSummary& object) const {
  if (const std::optional<LogSlot> slot = parse_log_object_key(object.key)) {
    const bool is_seal = is_seal_size(object.size);  // It must stop a deposed primary however late that resumes.
    return !is_seal && *slot < get_listed_log_end();
  }
  if (const std::optional<PackId> pack = parse_pack_key(object.key)) {
    if (live_packs_.contains(*pack) || held_packs_.contains(*pack)) return false;
    return is_import_pack(*pack) ? is_import_closed(get_pack_import(*pack)) : *pack < next_pack_;
  }
  if (const std::optional<LeaseId> import = parse_import_marker_key(object.key)) return is_import_closed(*import);
  if (const std::optional<CheckpointName> name = parse_checkpoint_key(object.key)) {
    if (name->term == 0 && keeps_store_check_objects_) return false;
    if (name->term > root_.term || (name->term == root_.term && name->id > root_.checkpoint.id)) return false;
    if (root_.history.holds_checkpoint_object(object.key)) return false;
    return !root_.retains_checkpoint(name->id) || root_.get_checkpoint_name(name->id).term != name->term;
  }
  if (object.key == kRootBackupMarkerKey) return false;
  if (const std::optional<RootBackupName> name = parse_root_backup_key(object.key)) return *name < newest_backup_name_;
  if (const auto name = parse_held_pack_list_key(object.key)) {
    // Only the primary knows that it is not about to name an earlier list of its term.
    const std::pair end(root_.term, keeps_store_check_objects_ ? 0 : root_.version);
    return *name < end && object.key != root_.history.held_pack_list_key;
  }
  return !keeps_store_check_objects_ && is_challenge_key(object.key);
}

void GarbageCollector::schedule_deletion(std::string key) {
  const std::optional<CheckpointName> name = parse_checkpoint_key(key);
  const Duration delay = name && name->term == 0 ? std::max(retention_, kMinStoreCheckRetention) : retention_;
  schedule_deletion(std::move(key), get_current_time() + delay);
}

void GarbageCollector::schedule_deletion(std::string key, TimePoint due_time) {
  if (!scheduled_keys_.insert(key).second) return;
  if (const auto inherited = inherited_due_times_.extract(key)) due_time = std::min(due_time, inherited.mapped());
  if (due_time < get_next_due_time()) deletion_scheduled_.notify_all();
  deletions_.insert(std::ranges::upper_bound(deletions_, due_time, {}, &Deletion::due_time),
                    {std::move(key), due_time});
}

void GarbageCollector::collect_listed_object(ObjectSummary object) {
  const std::optional<PackId> pack = parse_pack_key(object.key);
  // No export can need these.
  if (pack && is_import_pack(*pack) && discarded_imports_.contains(get_pack_import(*pack))) {
    return schedule_deletion(std::move(object.key));
  }
  if (const auto name = parse_root_backup_key(object.key); name && name->first <= root_.term) {
    newest_backup_name_ = std::max(newest_backup_name_, *name);
  }
  if (!is_garbage(object)) {
    if (keeps_store_check_objects_ && pack && get_pack_term(*pack) == root_.term && !live_packs_.contains(*pack))
      undecided_packs_.push_back(*pack);
    return;
  }
  if (pack) {
    release_pack(*pack);
  } else if (const std::optional<LogSlot> slot = parse_log_object_key(object.key); slot && slot->term > 0) {
    // The queue is bounded, so a retention period for each listed segment would limit the rate of deletions.
    const auto entry = std::ranges::upper_bound(log_due_times_, *slot, {}, &std::pair<LogSlot, TimePoint>::first);
    schedule_deletion(std::move(object.key),
                      entry != log_due_times_.end() ? entry->second : get_current_time() + retention_);
  } else {
    schedule_deletion(std::move(object.key));
  }
}

Task<> GarbageCollector::find_garbage() {
  std::optional<std::string> pack_token;
  size_t max_pack_page_count = SIZE_MAX;
  for (int sweeps_until_pack_listing = 0;; --sweeps_until_pack_listing) {
    // A log that is too long to be listed must not stop the collection of the other directories.
    if (const Status status = co_await sweep_log(); !status) errors_.report_error("listing garbage", status.error());
    Status status = co_await sweep_prefix("checkpoints/");
    if (status) status = co_await sweep_prefix(std::string(kChallengeKeyPrefix));
    if (status) status = co_await sweep_prefix(std::string(kHistoryKeyPrefix));
    for (const std::string& prefix : std::exchange(closed_import_prefixes_, {})) {
      if (status) status = co_await sweep_prefix(prefix);
      if (!status) closed_import_prefixes_.push_back(prefix);
    }
    if (std::exchange(is_pack_listing_requested_, false)) {
      pack_token.reset();
      sweeps_until_pack_listing = 0;
      max_pack_page_count = SIZE_MAX;
    }
    if (status && sweeps_until_pack_listing <= 0) {
      status = co_await sweep_pages("packs/", pack_token, max_pack_page_count);
      if (status && !pack_token) {
        sweeps_until_pack_listing = kSweepsPerPackListing;
        max_pack_page_count = kMaxPagesPerSweep;
      }
      // The store may have rejected the token.
      if (!status && status.error().code != ErrorCode::kUnavailable) pack_token.reset();
    }
    if (!status) errors_.report_error("listing garbage", status.error());
    co_await sleep_for(retention_ / kSweepsPerRetention);
  }
}

// With a history, the log has millions of objects. Most stores list in key order, which puts the garbage first. For the
// others, each sweep also takes a few pages of the rest.
Task<Status> GarbageCollector::sweep_log() {
  std::optional<std::string> continuation_token;
  const auto is_queue_full = [this] { return deletions_.size() >= kMaxQueuedDeletionCount; };
  const auto collect_page = [&](ObjectListing page) {
    const bool has_old_slot = std::ranges::any_of(
        page.objects, [&](const ObjectSummary& object) { return parse_log_key(object.key) < get_listed_log_end(); });
    for (ObjectSummary& object : page.objects) collect_listed_object(std::move(object));
    continuation_token = std::move(page.continuation_token);
    return (has_old_slot || page.objects.empty()) && !is_queue_full();
  };
  if (!is_queue_full()) FSTORE_CO_RETURN_IF_ERROR(co_await visit_pages(store_, {kLogKeyPrefix}, collect_page));
  if (!continuation_token || is_queue_full()) co_return Status();
  if (!log_token_) log_token_ = std::move(continuation_token);
  Status status = co_await sweep_pages(kLogKeyPrefix, log_token_, kMaxPagesPerSweep);
  if (!status && status.error().code != ErrorCode::kUnavailable) log_token_.reset();
  co_return status;
}

Task<Status> GarbageCollector::sweep_prefix(std::string prefix) {
  std::optional<std::string> continuation_token;
  co_return co_await sweep_pages(std::move(prefix), continuation_token, SIZE_MAX);
}

Task<Status> GarbageCollector::sweep_pages(std::string prefix, std::optional<std::string>& continuation_token,
                                           size_t max_page_count) {
  const auto collect_page = [&](ObjectListing page) {
    for (ObjectSummary& object : page.objects) collect_listed_object(std::move(object));
    continuation_token = std::move(page.continuation_token);
    return --max_page_count > 0;
  };
  co_return co_await visit_pages(store_, {std::move(prefix), continuation_token}, collect_page);
}

Task<Status> GarbageCollector::confirm_root() {
  while (get_current_time() >= confirmation_expiry_time_) {
    // One pause during two concurrent reads would count as the store's latency.
    if (std::exchange(is_reading_root_, true)) {
      co_await sleep_for(kDeletionPollInterval);
      continue;
    }
    const TimePoint start_time = get_current_time();
    // It fails for a root that is older than one that this process has seen.
    const Result<StoredRoot> stored = co_await roots_.read_root();
    is_reading_root_ = false;
    FSTORE_CO_RETURN_IF_ERROR(stored);
    // A later term may descend from an older root.
    if (stored->root.term != root_.term) {
      co_return make_error(ErrorCode::kPreconditionFailed, "the root has term {}, not {}", stored->root.term,
                           root_.term);
    }
    // The successor may need the packs that a checkpoint after the seal has released.
    if (roots_.is_term_sealed(root_.term)) {
      co_return make_error(ErrorCode::kPreconditionFailed, "another node has sealed term {}", root_.term);
    }
    // The process may have been paused during a single slow read.
    const Duration duration = get_current_time() - start_time;
    const Duration latency = std::min(duration, std::exchange(root_read_duration_, duration));
    confirmation_expiry_time_ = start_time + kConfirmationPeriod + 2 * latency;
  }
  co_return Status();
}

bool GarbageCollector::is_root_backup_due() const {
  if (!backed_up_root_) return true;
  // What later checkpoints release stays for the retention time. What the history releases does not.
  return backed_up_root_->history != root_.history ||
         (backed_up_root_->checkpoint != root_.checkpoint && get_current_time() - backup_time_ >= retention_);
}

// A refused PUT must not stop the deletions: only they can free a full store.
Task<> GarbageCollector::write_root_backup() {
  backed_up_root_ = root_;
  backup_time_ = get_current_time();
  if (!keeps_store_check_objects_ && !errors_.is_store_full()) {
    Status status = co_await store_root_backup(store_, root_);
    if (status) status = co_await store_root_backup_marker(store_);
    if (status) co_return;
    if (status.error().code != ErrorCode::kStoreFull)
      errors_.report_error("writing a backup of the root", status.error());
    if (!std::exchange(is_retrying_root_backup_, true)) tasks_.spawn(retry_root_backup());
  }
  Status status = co_await confirm_root();
  if (status) status = co_await store_.delete_object(std::string(kRootBackupMarkerKey));
  if (status) co_return;
  errors_.report_error("deleting the marker of the root's backups", status.error());
  backed_up_root_.reset();
  co_await sleep_for(kRootBackupRetryInterval);
}

Task<> GarbageCollector::retry_root_backup() {
  while (is_retrying_root_backup_) {
    co_await sleep_for(kRootBackupRetryInterval);
    Status status = co_await confirm_root();
    if (has_error_code(status, ErrorCode::kPreconditionFailed)) co_return;
    const uint64_t version = root_.version;
    if (status) status = co_await store_root_backup(store_, root_);
    // The backup of a later version may have failed meanwhile.
    is_retrying_root_backup_ = !status || (backed_up_root_ && version < backed_up_root_->version);
  }
}

Task<> GarbageCollector::run_deletions() {
  while (true) {
    co_await requests_.wait_for_task_count(kMaxConcurrentDeletionCount - 1);
    if (errors_.get_fatal_error().is_ready()) co_return;
    const TimePoint now = get_current_time();
    // A repair learns from a backup when the history began.
    const bool is_first_backup_due =
        !keeps_store_check_objects_ &&
        (!backed_up_root_ || (backed_up_root_->history.checkpoints.empty() && !root_.history.checkpoints.empty()));
    if (get_next_due_time() > now && !is_first_backup_due) {
      co_await deletion_scheduled_.wait(get_next_due_time());
    } else if (is_paused_ && is_paused_()) {
      co_await sleep_for(kDeletionPollInterval);
    } else if (now >= confirmation_expiry_time_) {
      const Status status = co_await confirm_root();
      if (status) continue;
      if (status.error().code == ErrorCode::kPreconditionFailed) co_return;
      errors_.report_error("confirming the root before deleting garbage", status.error());
      co_await sleep_for(kDeletionPollInterval);
    } else if (is_root_backup_due()) {
      co_await write_root_backup();
    } else if (!deletions_.empty() && deletions_.front().due_time <= now) {
      std::string key = std::move(deletions_.front().key);
      deletions_.pop_front();
      requests_.spawn(delete_object(std::move(key)));
    } else {
      LogRange& range = log_ranges_.front();
      std::string key = get_log_key(range.next_slot);
      if (++range.next_slot.sequence == range.end_sequence) log_ranges_.pop_front();
      if (scheduled_keys_.insert(key).second) requests_.spawn(delete_object(std::move(key)));
    }
  }
}

// Without a backup, only the log shows that it has continued after an outdated root. Either all segments of the newest
// checkpoint stay, or enough that the last one proves the others. A full store needs their space.
bool GarbageCollector::is_evidence_of_root(const std::string& key) const {
  const std::optional<LogSlot> slot = parse_log_key(key);
  return is_retrying_root_backup_ && !errors_.is_store_full() && slot && slot->sequence >= previous_log_floor_ &&
         slot->sequence + kMaxSegmentsInFlight + 1 >= root_.get_log_floor();
}

Task<> GarbageCollector::delete_object(std::string key) {
  if (is_evidence_of_root(key)) {
    scheduled_keys_.erase(key);
    co_return schedule_deletion(std::move(key));
  }
  DeleteRequest request{key, get_deletion_expiry_time()};
  const Status status = co_await store_.submit_deletion(std::move(request));
  scheduled_keys_.erase(key);
  if (status) co_return record_rare_branch("object collected");
  errors_.report_error("deleting garbage", status.error());
  schedule_deletion(std::move(key));
}

}  // namespace fstore
