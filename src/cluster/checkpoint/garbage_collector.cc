#include "cluster/checkpoint/garbage_collector.h"

#include <algorithm>

#include "runtime/base/coverage.h"

namespace fstore {
namespace {

constexpr int kSweepsPerRetention = 4;
// Packs are released by the checkpoints. Listing them, which is long for a large database, finds only orphans.
// The first listing of a term, which finds those of its predecessors, is done at once. Later ones are spread over the
// sweeps, so that the requests per sweep do not grow with the database.
constexpr int kSweepsPerPackListing = 40;
constexpr size_t kMaxPackPagesPerSweep = 4;
constexpr size_t kMaxConcurrentDeletionCount = 32;
// A trial of the store check is inconclusive if its object is collected, and takes seconds on some stores.
constexpr Duration kMinStoreCheckRetention = 30s;

}  // namespace

GarbageCollector::GarbageCollector(const CheckpointContext& context, Duration retention, const Root& root,
                                   const Catalog& catalog)
    : context_(context),
      retention_(retention),
      root_(root),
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
  // A listing would find these segments up to a sweep later. The range has no seal: that is above a term's segments.
  const LogSlot end_slot = root.checkpoint.point.next_slot;
  for (LogSlot slot = root_.checkpoint.point.next_slot; slot.term == end_slot.term && slot < end_slot; ++slot.sequence)
    schedule_deletion(get_log_key(slot));
  root_ = root;
  next_pack_ = next_pack;
  note_changed_leases(manifest.leases);
  for (const PackUsage& usage : manifest.packs) {
    if (usage.live_bytes > 0) {
      live_packs_.insert(usage.pack);
    } else {
      live_packs_.erase(usage.pack);
      release_pack(usage.pack);
    }
  }
}

void GarbageCollector::note_abandoned_packs(PackId first_pack, PackId next_pack) {
  next_pack_ = next_pack;
  for (PackId pack = first_pack; pack < next_pack; ++pack) schedule_deletion(get_pack_key(pack));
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

bool GarbageCollector::is_garbage(const ObjectSummary& object) const {
  if (const std::optional<LogSlot> slot = parse_log_key(object.key)) {
    const bool is_seal = object.size == kEnvelopeBytes;  // It must stop a deposed primary however late that resumes.
    return !is_seal && *slot < root_.checkpoint.point.next_slot;
  }
  if (const std::optional<PackId> pack = parse_pack_key(object.key)) {
    if (live_packs_.contains(*pack)) return false;
    if (!is_import_pack(*pack)) return *pack < next_pack_;
    const LeaseId import = get_pack_import(*pack);
    const bool has_begun = get_first_import_table(import) < root_.checkpoint.point.next_table_id;
    return has_begun && !holds_.is_import_open(import);
  }
  if (const std::optional<CheckpointName> name = parse_checkpoint_key(object.key)) {
    if (name->term == 0 && keeps_store_check_objects_) return false;
    if (name->term > root_.term || (name->term == root_.term && name->id > root_.checkpoint.id)) return false;
    return !root_.retains_checkpoint(name->id) || root_.get_checkpoint_name(name->id).term != name->term;
  }
  return object.key.starts_with(kChallengeKeyPrefix);
}

void GarbageCollector::schedule_deletion(std::string key) {
  if (!scheduled_keys_.insert(key).second) return;
  const std::optional<CheckpointName> name = parse_checkpoint_key(key);
  const TimePoint due_time =
      get_current_time() + (name && name->term == 0 ? std::max(retention_, kMinStoreCheckRetention) : retention_);
  const auto get_due_time = [](const auto& deletion) { return deletion.due_time; };
  deletions_.insert(std::ranges::upper_bound(deletions_, due_time, {}, get_due_time), {std::move(key), due_time});
}

Task<> GarbageCollector::find_garbage() {
  std::optional<std::string> pack_token;
  size_t max_pack_page_count = SIZE_MAX;
  for (int sweeps_until_pack_listing = 0;; --sweeps_until_pack_listing) {
    Status status = co_await sweep_prefix("log/");
    if (status) status = co_await sweep_prefix("checkpoints/");
    if (status) status = co_await sweep_prefix(std::string(kChallengeKeyPrefix));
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
        max_pack_page_count = kMaxPackPagesPerSweep;
      }
      // The store may have rejected the token.
      if (!status && status.error().code != ErrorCode::kUnavailable) pack_token.reset();
    }
    if (!status) context_.errors.report_error("listing garbage", status.error());
    co_await sleep_for(retention_ / kSweepsPerRetention);
  }
}

Task<Status> GarbageCollector::sweep_prefix(std::string prefix) {
  std::optional<std::string> continuation_token;
  co_return co_await sweep_pages(std::move(prefix), continuation_token, SIZE_MAX);
}

Task<Status> GarbageCollector::sweep_pages(std::string prefix, std::optional<std::string>& continuation_token,
                                           size_t max_page_count) {
  do {
    Result<ObjectListing> listing = co_await context_.store.list_objects(prefix, continuation_token);
    FSTORE_CO_RETURN_IF_ERROR(listing);
    for (ObjectSummary& object : listing->objects) {
      if (!is_garbage(object)) continue;
      const std::optional<PackId> pack = parse_pack_key(object.key);
      pack ? release_pack(*pack) : schedule_deletion(std::move(object.key));
    }
    continuation_token = std::move(listing->continuation_token);
  } while (continuation_token && --max_page_count > 0);
  co_return Status();
}

Task<> GarbageCollector::run_deletions() {
  while (true) {
    co_await requests_.wait_for_task_count(kMaxConcurrentDeletionCount - 1);
    const TimePoint now = get_current_time();
    if (deletions_.empty() || deletions_.front().due_time > now) {
      co_await sleep_until(deletions_.empty() ? now + retention_
                                              : std::min(now + retention_, deletions_.front().due_time));
      continue;
    }
    std::string key = std::move(deletions_.front().key);
    deletions_.pop_front();
    requests_.spawn(delete_object(std::move(key)));
  }
}

Task<> GarbageCollector::delete_object(std::string key) {
  const Status status = co_await context_.store.delete_object(key);
  scheduled_keys_.erase(key);
  if (status) co_return record_rare_branch("object collected");
  context_.errors.report_error("deleting garbage", status.error());
  schedule_deletion(std::move(key));
}

}  // namespace fstore
