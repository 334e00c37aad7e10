#include "admin/copy/standby_copier.h"

#include <spdlog/spdlog.h>

#include <future>

#include "admin/bulk_load/pinned_database.h"
#include "admin/copy/checkpoint_shipper.h"
#include "admin/copy/erasure_shipper.h"
#include "storage/metadata/stored_objects.h"

namespace fstore::copy {
namespace {

constexpr Duration kLeaseReleaseTimeout = 2s;
constexpr Duration kStopPollInterval = 50ms;
constexpr Duration kRestartDelay = 1s;

// One attempt, which starts from what the standby has stored.
class StandbyCopier {
 public:
  StandbyCopier(DatabaseClient& source, DatabaseClient& output, const CopyOptions& options, Duration retention,
                std::vector<Executor*> verifiers, DeletionSchedule& schedule, StandbyProgress& progress)
      : source_(source),
        output_(output),
        options_(options),
        progress_(progress),
        standby_(output.get_store(), source.get_store(), source.get_retry_timeout(), options.concurrency,
                 std::move(verifiers)),
        checkpoints_(standby_, retention, schedule, progress) {}

  Status open() {
    Result<Root> root = source_.read_root();
    if (has_error_code(root, ErrorCode::kPreconditionFailed))
      return standby_.get_lineage().refuse(root.error().message);
    FSTORE_RETURN_IF_ERROR(root);
    FSTORE_RETURN_IF_ERROR(output_.run_task(supervise_task(standby_.open(std::move(*root)), nullptr)));
    is_open_ = true;
    return {};
  }

  // Returns only an error.
  Status run() {
    FSTORE_RETURN_IF_ERROR(output_.run_task(supervise_task(checkpoints_.load_catalog(), nullptr)));
    FSTORE_RETURN_IF_ERROR(output_.run_task(supervise_task(standby_.load_log_end(), nullptr)));
    while (true) {
      if (checkpoints_.has_catalog()) {
        const Status status = output_.run_task(supervise_task(ship_changes(), nullptr));
        if (get_refusal() || !is_object_lost(status)) return status;
        spdlog::info("skipping to the source's checkpoint: {}", status.error().message);
      }
      FSTORE_RETURN_IF_ERROR(resynchronize());
    }
  }

  // The proof that the source or --to is another database, if there is one.
  const std::optional<Error>& get_refusal() { return standby_.get_lineage().get_refusal(); }

 private:
  // Only this step holds a lease, which expires if the copier is killed or paused.
  Status resynchronize() {
    std::unique_ptr<PinnedDatabase> pinned;
    const auto check_primary = [this] { return ping_primary(source_); };
    Status lease_status =
        check_primary()
            .and_then([&] { return PinnedDatabase::open(source_, {}, options_.lease_duration, check_primary); })
            .map([&](std::unique_ptr<PinnedDatabase> database) { pinned = std::move(database); });
    if (!lease_status) {
      const Error& error = lease_status.error();
      if (error.code != ErrorCode::kUnavailable && error.code != ErrorCode::kStoreFull) return lease_status;
      spdlog::info("copying without a lease: {}", error.message);
    }
    if (pinned) pinned->get_catalog() = {};
    ++progress_.resynchronization_count;
    Status status = output_.run_task(supervise_task(ship_checkpoint(pinned.get()), pinned.get()));
    if (pinned) {
      std::packaged_task release([pinned = std::move(pinned)](const std::stop_token& stop_token) mutable {
        std::exchange(pinned, nullptr)->release_lease(stop_token);
      });
      const std::future<void> released = release.get_future();
      lease_release_ = std::jthread(std::move(release));
      // A standby whose log lacks the end of the lease would keep it after a switch.
      released.wait_for(kLeaseReleaseTimeout);
    }
    return status;
  }

  Task<Status> ship_checkpoint(const PinnedDatabase* pinned) {
    FSTORE_CO_RETURN_IF_ERROR(co_await standby_.check_root_backups());
    const Result<Root> newest = co_await standby_.read_source_root();
    FSTORE_CO_RETURN_IF_ERROR(newest);
    const Root root = pinned != nullptr ? pinned->get_root() : *newest;
    const std::optional<Root>& stored = standby_.get_root();
    if (stored && stored->checkpoint == root.checkpoint && checkpoints_.has_catalog()) {
      co_return make_error(ErrorCode::kUnavailable, "the source has no later checkpoint");
    }
    if (!standby_.get_root()) FSTORE_CO_RETURN_IF_ERROR(co_await skip_erasures(standby_, root.checkpoint.id));
    spdlog::info("copying the checkpoint at position {}", root.checkpoint.point.position);
    co_return co_await checkpoints_.ship_checkpoint(root);
  }

  Task<Status> ship_changes() {
    FSTORE_CO_RETURN_IF_ERROR(co_await checkpoints_.check_source());
    ImportShipper imports(standby_, progress_);
    for (const auto& [id, lease] : checkpoints_.get_leases()) imports.apply_lease(lease);
    LogShipper log(standby_, imports, standby_.get_root().value_or(Root()).checkpoint.point, source_.get_retry_limit(),
                   progress_);
    TaskGroup tasks;
    Future<Status> log_status = tasks.spawn(log.run());
    Future<Status> checkpoint_status = tasks.spawn(checkpoints_.run(log, imports));
    tasks.spawn(ship_erasures(standby_));
    while (!log_status.is_ready() && !checkpoint_status.is_ready()) co_await sleep_for(kStopPollInterval);
    co_return log_status.is_ready() ? log_status.take_value() : checkpoint_status.take_value();
  }

  // Cancels `task` after an interrupt, a claim of the standby, or the end of the lease of `pinned`, which may be null.
  Task<Status> supervise_task(Task<Status> task, const PinnedDatabase* pinned) {
    TaskGroup tasks;
    Future<Status> status = tasks.spawn(std::move(task));
    std::optional<Future<Status>> claim;
    if (is_open_) claim = tasks.spawn(standby_.wait_for_claim());
    while (!status.is_ready()) {
      FSTORE_CO_RETURN_IF_ERROR(pinned != nullptr ? pinned->check_lease() : source_.check_interrupt());
      if (claim && claim->is_ready()) {
        FSTORE_CO_RETURN_IF_ERROR(claim->take_value());
        co_return make_error(ErrorCode::kPreconditionFailed, "a primary has claimed --to");
      }
      co_await status.wait_until_ready(get_current_time() + kStopPollInterval);
    }
    co_return status.take_value();
  }

  DatabaseClient& source_;
  DatabaseClient& output_;
  const CopyOptions& options_;
  StandbyProgress& progress_;
  StandbyStore standby_;
  CheckpointShipper checkpoints_;
  bool is_open_ = false;
  std::jthread lease_release_;  // The log must not wait for a primary, which may have ended.
};

}  // namespace

Status follow_database(DatabaseClient& source, const CopyOptions& options, Duration retention,
                       StandbyProgress& progress) {
  const Result<std::unique_ptr<DatabaseClient>> output = DatabaseClient::open_prefix(
      {.store = options.destination, .retry_timeout = source.get_retry_timeout()}, source.get_interrupt_flag());
  FSTORE_RETURN_IF_ERROR(output);
  VerifierThreads verifiers;
  DeletionSchedule schedule;
  for (bool has_opened = false;; std::this_thread::sleep_for(kRestartDelay)) {
    StandbyCopier copier(source, **output, options, retention, verifiers.list_executors(), schedule, progress);
    Status status = copier.open();
    if (status) {
      has_opened = true;
      status = copier.run();
    }
    if (!source.check_interrupt()) return {};
    if (!has_opened) return status;
    const Result<Root> root = (*output)->run_task(read_object<Root>((*output)->get_store(), {std::string(kRootKey)}));
    if (root && !root->primary_address.empty()) {
      spdlog::info("the copying has ended: {} is the primary of --to", root->primary_address);
      return {};
    }
    // Another task may have failed first. A store that does not answer may hide a claim, which explains a differing
    // seal.
    if (copier.get_refusal() && (root || is_object_lost(root))) return tl::unexpected(*copier.get_refusal());
    // Credentials can be renewed, but a first copy must not wait for a right that the user lacks.
    const bool is_refused =
        !root && status.error().code == ErrorCode::kPermissionDenied && progress.current_time.load() == kDistantPast;
    if (status.error().code == ErrorCode::kUnsupported || is_refused) return status;
    spdlog::warn("{}; starting again", status.error().message);
  }
}

}  // namespace fstore::copy
