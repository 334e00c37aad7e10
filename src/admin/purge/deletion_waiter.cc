#include "admin/purge/deletion_waiter.h"

#include <absl/container/btree_set.h>
#include <spdlog/spdlog.h>

#include "admin/inspect/stored_database.h"
#include "admin/purge/stored_deadlines.h"
#include "storage/log/log_objects.h"
#include "storage/metadata/held_packs.h"
#include "storage/metadata/stored_objects.h"

namespace fstore::purge {
namespace {

constexpr Duration kProgressInterval = 10s;
// A history that was just discarded leaves millions of segments, so a listing stops once it has found this many.
constexpr size_t kMaxKeyCount = 10'000;
// Listing takes at most a fifth of the time.
constexpr int kPauseFactor = 4;

class DeletionWaiter {
 public:
  DeletionWaiter(ObjectStore& store, RewriteSummary summary, RewriteOptions options)
      : store_(store), summary_(std::move(summary)), options_(std::move(options)) {}

  Task<Result<Remainder>> run() {
    std::vector<std::string> previous_keys;
    TimePoint progress_time = get_current_time();
    for (TimePoint log_time = kDistantPast;;) {
      const TimePoint start_time = get_current_time();
      Result<Remainder> remainder = co_await inspect::retry_while_unavailable(
          options_.timeout, [&] { return find_remainder(); }, options_.corruption_timeout);
      if (!remainder || remainder->keys.empty()) co_return remainder;
      const TimePoint now = get_current_time();
      if (std::exchange(previous_keys, remainder->keys) != remainder->keys) progress_time = now;
      if (now - progress_time > options_.timeout) {
        // A later run with --versions-only then waits for the same objects. A full store refuses it.
        if (const Result<Duration> delay = co_await store_deadline(store_, root_, summary_); !delay) {
          spdlog::warn("recording the purge: {}", delay.error().message);
        }
        co_return remainder;
      }
      if (now - log_time >= kProgressInterval) {
        log_time = now;
        spdlog::info("waiting for the deletion of {}{} objects, one --retention after {}",
                     previous_keys.size() >= kMaxKeyCount ? "over " : "", previous_keys.size(),
                     remainder->exports.empty() ? "their release" : "the running exports and copies end");
      }
      co_await sleep_for(kPauseFactor * (options_.poll_interval + (now - start_time)));
    }
  }

 private:
  Task<Result<Remainder>> find_remainder() {
    FSTORE_CO_RETURN_IF_ERROR(co_await update_catalog());
    Remainder remainder;
    if (!undone_purge_count_) {
      const Result<size_t> count = co_await clear_repeated_purges(store_, catalog_, summary_);
      FSTORE_CO_RETURN_IF_ERROR(count);
      undone_purge_count_ = *count;
    }
    remainder.undone_purge_count = *undone_purge_count_;
    for (const auto& [id, lease] : catalog_.leases) {
      if (lease.state == Lease::State::kImporting) remainder.imports.push_back(id);
      if (lease.state == Lease::State::kExporting) remainder.exports.push_back(id);
    }
    const KeptCheckpoint* oldest = root_.history.find_oldest_readable();
    if (root_.history_window_ms > 0 && oldest != nullptr && oldest->checkpoint.id < summary_.clean_checkpoint_id) {
      const Result<Duration> delay = co_await store_deadline(store_, root_, summary_);
      FSTORE_CO_RETURN_IF_ERROR(delay);
      remainder.history = {std::chrono::milliseconds(root_.history_window_ms),
                           get_wall_time_ms() + to_milliseconds(*delay)};
      co_return remainder;
    }
    FSTORE_CO_RETURN_IF_ERROR(co_await list_old_packs(remainder.keys));
    for (const char* prefix : {"checkpoints/", kLogKeyPrefix}) {
      FSTORE_CO_RETURN_IF_ERROR(co_await visit_objects(store_, {prefix}, [&](ObjectSummary object) {
        if (is_old_metadata(object)) remainder.keys.push_back(std::move(object.key));
        return remainder.keys.size() < kMaxKeyCount;
      }));
    }
    co_await delete_orphaned_copies(remainder.keys);
    co_return remainder;
  }

  // A primary of version 0.5.0 collects a segment, but not its copy. The next listing shows whether a deletion failed.
  Task<> delete_orphaned_copies(const std::vector<std::string>& keys) {
    for (const std::string& key : keys) {
      const std::optional<LogSlot> slot = parse_segment_copy_key(key);
      if (!slot || *slot >= root_.get_oldest_log_slot()) continue;
      const std::string segment_key = get_log_key(*slot);
      if (std::ranges::find(keys, segment_key) != keys.end()) continue;
      // `keys` omits seals, and a reader takes a seal with a copy for the segment.
      const Result<StoredObject> segment = co_await store_.get_object({segment_key});
      if (!has_error_code(segment, ErrorCode::kNotFound)) continue;
      if (const Status status = co_await store_.delete_object(key); !status) {
        spdlog::warn("deleting '{}', which a primary of 0.5.0 does not collect: {}", key, status.error().message);
        co_return;
      }
    }
  }

  Task<Status> update_catalog() {
    Result<Root> root = co_await inspect::read_root(store_);
    FSTORE_CO_RETURN_IF_ERROR(root);
    root_ = std::move(*root);
    if (root_.checkpoint.id == catalog_.checkpoint.id) co_return Status();
    Result<Catalog> catalog = allow_retry_if_collected(co_await read_catalog(store_, root_));
    FSTORE_CO_RETURN_IF_ERROR(catalog);
    catalog_ = std::move(*catalog);
    co_return Status();
  }

  // Packs that become garbage after the first call are not awaited.
  Task<Status> list_old_packs(std::vector<std::string>& keys) {
    if (old_packs_ && old_packs_->empty()) co_return Status();
    // The packs of the kept checkpoints from the clean one on have no purged rows, and stay for a whole window.
    Root clean_root = root_;
    std::erase_if(clean_root.history.checkpoints,
                  [&](const KeptCheckpoint& kept) { return kept.checkpoint.id < summary_.clean_checkpoint_id; });
    const Result<HeldPacks> clean_packs =
        allow_retry_if_collected(co_await read_held_packs(store_, clean_root, catalog_));
    FSTORE_CO_RETURN_IF_ERROR(clean_packs);
    absl::btree_set<PackId> packs;
    FSTORE_CO_RETURN_IF_ERROR(co_await visit_objects(store_, {"packs/"}, [&](const ObjectSummary& object) {
      const std::optional<PackId> pack = parse_pack_key(object.key);
      if (pack && !catalog_.packs.contains(*pack) && !clean_packs->contains(*pack) &&
          (!old_packs_ || old_packs_->contains(*pack)) &&
          (!is_import_pack(*pack) || catalog_.is_import_closed(get_pack_import(*pack)))) {
        packs.insert(*pack);
      }
      return true;
    }));
    std::ranges::transform(packs, std::back_inserter(keys), get_pack_key);
    old_packs_ = std::move(packs);
    co_return Status();
  }

  [[nodiscard]] bool is_old_metadata(const ObjectSummary& object) const {
    const Checkpoint& first = summary_.first_checkpoint;
    if (const std::optional<LogSlot> slot = parse_log_object_key(object.key)) {
      return *slot < first.point.next_slot && !is_seal_size(object.size);
    }
    const std::optional<CheckpointName> name = parse_checkpoint_key(object.key);
    if (!name || name->term == 0) return false;
    if (name->id < first.id) return true;
    // The first checkpoint of a copy is named with a term before that of its log.
    return !needs_checkpoint_object(root_, *name, object.key) && name->term < first.point.next_slot.term;
  }

  ObjectStore& store_;
  RewriteSummary summary_;
  RewriteOptions options_;
  Root root_;
  Catalog catalog_;
  std::optional<absl::btree_set<PackId>> old_packs_;
  std::optional<size_t> undone_purge_count_;
};

}  // namespace

bool needs_checkpoint_object(const Root& root, CheckpointName name, const std::string& key) {
  return (root.retains_checkpoint(name.id) && root.get_checkpoint_name(name.id) == name) ||
         root.history.holds_checkpoint_object(key);
}

Task<Result<Remainder>> wait_for_deletions(ObjectStore& store, RewriteSummary summary, RewriteOptions options) {
  DeletionWaiter waiter(store, std::move(summary), std::move(options));
  co_return co_await waiter.run();
}

}  // namespace fstore::purge
