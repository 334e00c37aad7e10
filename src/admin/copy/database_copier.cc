#include "admin/copy/database_copier.h"

#include <spdlog/spdlog.h>

#include "admin/bulk_load/acknowledged_log.h"
#include "admin/bulk_load/pinned_database.h"
#include "admin/bulk_load/progress_log.h"
#include "admin/copy/dropped_packs.h"
#include "admin/copy/log_merger.h"
#include "storage/format/coding.h"
#include "storage/metadata/root_check.h"
#include "storage/metadata/stored_objects.h"

namespace fstore::copy {
namespace {

// An attempt counts if it starts with no fewer bytes to copy than an earlier one.
constexpr int kMaxStalledAttemptCount = 8;

bool is_unreadable(const Error& error) { return inspect::is_damage(error) || error.code == ErrorCode::kUnavailable; }

// One attempt.
class DatabaseCopier {
 public:
  DatabaseCopier(DatabaseClient& source, DatabaseClient& output, const CopyOptions& options,
                 FinishedPacks& finished_packs)
      : source_(source),
        output_(output),
        options_(options),
        finished_packs_(finished_packs),
        destination_(output.get_store(), source.get_retry_timeout(), draw_seed()) {}

  Result<CopySummary> run(bool takes_lease) {
    Result<Root> root = source_.read_root();
    FSTORE_RETURN_IF_ERROR(root);
    root_ = std::move(*root);
    // Before the claim, so that a user without the right leaves nothing behind.
    if (const Status pinned = takes_lease ? pin_catalog() : Status(); !pinned) {
      // The node may have restarted as a follower, or be unable to store the checkpoint that has the lease.
      const Error& error = pinned.error();
      if (error.code != ErrorCode::kUnavailable && error.code != ErrorCode::kStoreFull) return tl::unexpected(error);
      FSTORE_RETURN_IF_ERROR(source_.check_interrupt());
      spdlog::info("copying without a lease: {}", error.message);
      takes_lease = false;
      is_log_stored_ = !options_.target.position && wait_until_log_is_stored(source_);
    }
    if (!takes_lease) FSTORE_RETURN_IF_ERROR(read_unpinned_catalog());
    FSTORE_RETURN_IF_ERROR(options_.target.is_past() || !takes_lease ? claim_prefix_and_add_log() : claim_prefix());
    Result<PackCopySummary> packs = copy_all_packs();
    if (!packs && is_unreadable(packs.error()) && omit_dropped_tables(packs.error())) packs = copy_all_packs();
    FSTORE_RETURN_IF_ERROR(packs);
    // The root must not wait for a primary, which may have ended.
    const std::jthread lease_release([pinned = std::move(pinned_)] {
      if (pinned) pinned->release_lease();
    });

    const size_t table_count = catalog_.tables.size();
    root = output_.run_task(destination_.publish_catalog(std::move(catalog_)));
    FSTORE_RETURN_IF_ERROR(root);
    const Result<size_t> deleted_count = output_.run_task(destination_.delete_unneeded_objects());
    if (deleted_count) {
      const bool is_versioned = output_.wait_for_future(output_.get_store().is_bucket_versioned()).value_or(false);
      return CopySummary{std::move(*root), table_count, *packs, *deleted_count, is_versioned};
    }
    return make_error(deleted_count.error().code, "the copy is complete, but objects of the previous one remain: {}",
                      deleted_count.error().message);
  }

  // After run(). Returns true if the source has a later checkpoint than the one that this attempt has read.
  bool has_source_advanced() {
    const Result<Root> root = source_.read_root();
    return root && root_.checkpoint.id > 0 && root->checkpoint.id > root_.checkpoint.id;
  }
  // The bytes that run() had to read. It is UINT64_MAX if it failed before the packs.
  [[nodiscard]] uint64_t get_required_bytes() const { return required_bytes_; }

 private:
  static uint64_t draw_seed() {
    std::random_device device;
    return std::uniform_int_distribution<uint64_t>()(device);
  }

  Status pin_catalog() {
    return PinnedDatabase::open(source_, options_.target, options_.lease_duration)
        .map([&](std::unique_ptr<PinnedDatabase> pinned) {
          pinned_ = std::move(pinned);
          root_ = pinned_->get_root();
          catalog_ = std::move(pinned_->get_catalog());
        });
  }

  Status check_source_root() {
    return source_.retry_request([&] {
      return source_.run_task(check_root(source_.get_store(), root_, {.is_reader = true})).map([](uint64_t) {});
    });
  }

  Status read_unpinned_catalog() {
    Root base = root_;
    if (options_.target.is_past()) {
      const Result<KeptCheckpoint> kept = find_kept_checkpoint(root_, options_.target);
      FSTORE_RETURN_IF_ERROR(kept);
      base = root_.rewind_to(*kept);
    } else {
      FSTORE_RETURN_IF_ERROR(check_source_root());
    }
    const Status status = load_catalog(base);
    return !status && can_use_newest_checkpoint(base.checkpoint, status.error()) ? load_catalog(root_) : status;
  }

  Status load_catalog(const Root& base) {
    return source_.retry_request([&] { return source_.run_task(read_catalog(source_.get_store(), base)); })
        .map([&](Catalog catalog) { catalog_ = std::move(catalog); });
  }

  // The kept checkpoint `failed` comes first, since it also recovers a database whose newest checkpoint is damaged.
  [[nodiscard]] bool can_use_newest_checkpoint(const Checkpoint& failed, const Error& error) const {
    if (!is_unreadable(error) || failed.id >= root_.checkpoint.id) return false;
    const HistoryTarget& target = options_.target;
    if (target.position) return target.position >= root_.checkpoint.point.position;
    Root extended = root_;
    extended.history = root_.get_extended_history();
    const Result<KeptCheckpoint> kept = find_kept_checkpoint(extended, target);
    return kept && kept->checkpoint == root_.checkpoint;
  }

  // Returns true if the catalog has lost packs, one of which may have caused `error`.
  bool omit_dropped_tables(const Error& error) {
    if (catalog_.unreleased_subtrees.empty() || !check_progress()) return false;
    const Term own_term = get_pack_term(destination_.get_first_own_pack());
    const Result<std::vector<PackId>> packs = source_.retry_request(
        [&] { return source_.run_task(release_dropped_tables(source_.get_store(), catalog_, own_term)); });
    if (!packs || packs->empty()) return false;
    spdlog::warn("{}; copying again without the {} packs of dropped tables", error.message, packs->size());
    for (const PackId pack : *packs) destination_.keep_pack(pack);
    return true;
  }

  Status claim_prefix() {
    // The catalog has the gap of a repair only from the first checkpoint after a write on.
    PositionGaps gaps = catalog_.position_gaps;
    for (const CopyOrigin& origin : root_.origins) gaps.add_gap(origin.get_gap());
    destination_.set_source_gaps(std::move(gaps));
    Root source = root_;
    source.database_id = root_.get_public_id(source_.get_store().get_location());
    // The backups that 0.3.0 began all have the key namespace 0, and different packs with equal ids.
    if (source.key_namespace.id == 0 && !source.origins.empty()) {
      source.key_namespace = KeyNamespace::from_random_bits(compute_hash(source_.get_store().get_location()));
    }
    FSTORE_RETURN_IF_ERROR(
        output_.run_task(destination_.claim_prefix(std::move(source), catalog_.checkpoint, options_.target.is_past())));
    return output_.run_task(destination_.delete_abandoned_packs(catalog_));
  }

  // Fails if the replay has ended with the store's log, and log nodes may have acknowledged writes after it.
  Status check_log_is_complete() {
    if (is_log_stored_ || !root_.has_open_generation(source_.get_store().get_location())) return {};
    const Position position = catalog_.checkpoint.point.position;
    if (options_.target.time_ms) {
      const Result<Position> end = source_.run_task(replay_log(
          source_.get_store(), root_, root_.checkpoint.point, {}, [](const Segment&) { return Status(); },
          source_.get_retry_limit()));
      FSTORE_RETURN_IF_ERROR(end);
      if (position < *end) return {};
    }
    return make_error(ErrorCode::kPreconditionFailed,
                      "the log nodes may hold acknowledged writes after position {0}, and only a working primary can "
                      "store them; start one, or copy without them with --position {0}",
                      position);
  }

  // The claim needs the position at which the replay ends, and the new packs need the claim.
  Status claim_prefix_and_add_log() {
    Result<transfer::File> file = transfer::File::create_temporary(options_.temporary_directory);
    FSTORE_RETURN_IF_ERROR(file);
    transfer::ChangeSorter sorter(std::move(*file));
    const Status sorted = sort_log(source_, root_, options_.target, catalog_, sorter, [&] { return check_progress(); });
    if (!sorted && can_use_newest_checkpoint(catalog_.checkpoint, sorted.error())) {
      return load_catalog(root_).and_then([&] { return claim_prefix_and_add_log(); });
    }
    FSTORE_RETURN_IF_ERROR(sorted);
    // The collected log of an outdated root seems to end before the target time.
    if (!pinned_ && options_.target.time_ms && catalog_.checkpoint.point.position >= root_.checkpoint.point.position) {
      FSTORE_RETURN_IF_ERROR(check_source_root());
    }
    if (!pinned_ && !options_.target.position) FSTORE_RETURN_IF_ERROR(check_log_is_complete());
    FSTORE_RETURN_IF_ERROR(claim_prefix());
    PackIdRange pack_ids{destination_.get_first_own_pack(), destination_.get_first_own_pack() + UINT32_MAX};
    PackUploader uploader(output_, pack_ids, options_.concurrency * PackUploader::kPackBytes);
    return merge_log(sorter, catalog_, uploader, [&] { return check_progress(); });
  }

  Result<PackCopySummary> copy_all_packs() {
    std::unique_ptr<ProgressLog> progress;
    PackCopyOptions options{options_.concurrency, options_.verified_percent, source_.get_retry_timeout()};
    options.corruption_timeout = source_.get_retry_limit().corruption_timeout;
    options.finished_packs = &finished_packs_;
    options.report_total = [&](uint64_t byte_count) {
      required_bytes_ = byte_count;
      progress = std::make_unique<ProgressLog>("copying", byte_count);
    };
    options.report_pack = [&](uint64_t byte_count) {
      progress->add_bytes(byte_count);
      return check_progress();
    };
    VerifierThreads verifiers;
    options.executors = verifiers.list_executors();
    return output_.run_task(copy_packs(source_.get_store(), catalog_, destination_, options));
  }

  [[nodiscard]] Status check_progress() const { return pinned_ ? pinned_->check_lease() : source_.check_interrupt(); }

  DatabaseClient& source_;
  DatabaseClient& output_;
  const CopyOptions& options_;
  FinishedPacks& finished_packs_;
  uint64_t required_bytes_ = UINT64_MAX;
  Destination destination_;
  std::unique_ptr<PinnedDatabase> pinned_;
  bool is_log_stored_ = false;  // The store has every write that was acknowledged before the run.
  Root root_;
  Catalog catalog_;
};

// The copier of a standby deletes replaced objects, and grants no lease. So an attempt that misses one is followed by
// one at the newest checkpoint, which needs only the packs that are new.
Result<CopySummary> copy_without_lease(DatabaseClient& source, DatabaseClient& output, const CopyOptions& options,
                                       FinishedPacks& finished_packs) {
  uint64_t min_required_bytes = UINT64_MAX;
  for (int stalled_count = 0;;) {
    DatabaseCopier copier(source, output, options, finished_packs);
    Result<CopySummary> summary = copier.run(/*takes_lease=*/false);
    if (!has_error_code(summary, ErrorCode::kNotFound) || options.target.is_past() || !copier.has_source_advanced() ||
        ping_primary(source)) {
      return summary;
    }
    stalled_count = copier.get_required_bytes() < min_required_bytes ? 0 : stalled_count + 1;
    min_required_bytes = std::min(min_required_bytes, copier.get_required_bytes());
    if (stalled_count == kMaxStalledAttemptCount) {
      return make_error(ErrorCode::kNotFound,
                        "{}; either that object is lost, or the source replaces its packs faster than they are copied: "
                        "raise --parallel, or the --retention of its copier",
                        summary.error().message);
    }
    spdlog::info("{}; continuing with the source's newest checkpoint", summary.error().message);
  }
}

}  // namespace

Status ping_primary(DatabaseClient& database) {
  std::string ping;
  client::append_command(ping, {"PING"});
  return database.call_primary_once(ping, 1).map([](const auto& /*replies*/) {});
}

Result<CopySummary> copy_database(DatabaseClient& source, const CopyOptions& options) {
  const Result<std::unique_ptr<DatabaseClient>> output = DatabaseClient::open_prefix(
      {.store = options.destination, .retry_timeout = source.get_retry_timeout()}, source.get_interrupt_flag());
  FSTORE_RETURN_IF_ERROR(output);
  FinishedPacks finished_packs;
  if (const Status reply = ping_primary(source); has_error_code(reply, ErrorCode::kUnavailable)) {
    spdlog::info("copying without a lease: {}", reply.error().message);
    Result<CopySummary> summary = copy_without_lease(source, **output, options, finished_packs);
    if (!has_error_code(summary, ErrorCode::kNotFound) || !ping_primary(source)) return summary;
    spdlog::info("the source has a primary again; continuing with a lease");
  }
  return DatabaseCopier(source, **output, options, finished_packs).run(/*takes_lease=*/true);
}

}  // namespace fstore::copy
