#include "admin/bulk_load/import_commit.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "admin/bulk_load/lease_keeper.h"
#include "runtime/client/resp.h"
#include "storage/metadata/stored_objects.h"

namespace fstore {
namespace {

constexpr size_t kMaxTransactionBytes = 64 * kMiB - kKiB;

std::string encode_transaction(std::span<const FinishedImport> imports, ExistingTables existing_tables,
                               std::optional<ReplacedPrefix> prefix) {
  std::string commands;
  client::append_command(commands, {"MULTI"});
  for (const FinishedImport& import : imports) {
    const std::string id = std::to_string(import.id);
    const std::string contents = encode_object(import.contents);
    std::vector<std::string_view> arguments = {"IMPORT.COMMIT", id, contents};
    if (existing_tables == ExistingTables::kReplace) arguments.emplace_back("REPLACE");
    if (existing_tables == ExistingTables::kReplace && prefix) {
      arguments.insert(arguments.end(), {"PREFIX", prefix->text});
      if (prefix->allows_multiple_tenants) arguments.emplace_back("MULTITENANT");
    }
    client::append_command(commands, arguments);
  }
  client::append_command(commands, {"EXEC"});
  return commands;
}

tl::unexpected<Error> make_unknown_outcome_error(const Error& cause) {
  return make_error(ErrorCode::kUnavailable, "either all tables were imported or none: {}", cause.message);
}

// After a commit found some import no longer open. The primary forgets a commit after one lease duration, so "not open"
// does not rule out that an earlier attempt committed.
Result<ImportCommit> find_earlier_commit(DatabaseClient& database, std::span<const FinishedImport> imports,
                                         const LeaseStatus& refused, const std::string& refusal) {
  if (imports.size() == 1 && refused.state == LeaseState::kCommitted) return ImportCommit{refused.position, true};
  const auto error = make_error(
      ErrorCode::kPreconditionFailed,
      "the primary replied {}; an import ends when it is committed or aborted, or its --lease passes", refusal);
  bool are_all_committed = true;
  Position position = 0;
  for (const FinishedImport& import : imports) {
    const Result<LeaseStatus> status = renew_import(database, import.id);
    if (!status) return make_unknown_outcome_error(status.error());
    if (status->state == LeaseState::kOpen) return error;
    are_all_committed = are_all_committed && status->state == LeaseState::kCommitted;
    position = status->position;
  }
  if (!are_all_committed) return make_unknown_outcome_error(error.value());
  return ImportCommit{position, true};
}

// Returns the newest readable checkpoint of `root` that precedes the end of `import`.
Result<LogPoint> find_checkpoint_before_commit(DatabaseClient& database, const Root& root, LeaseId import) {
  std::vector<KeptCheckpoint> checkpoints = root.history.checkpoints;
  std::erase_if(checkpoints, [](const KeptCheckpoint& kept) { return kept.is_retired(); });
  checkpoints.push_back(root.make_kept_checkpoint(0, 0));
  const auto first_closed = std::ranges::partition_point(checkpoints, [&](const KeptCheckpoint& kept) {
    if (kept.precedes_lease(import)) return true;
    // An unreadable catalog only makes the search start earlier.
    const Result<Catalog> catalog = database.run_task(read_catalog(database.get_store(), root.rewind_to(kept)));
    return catalog && !catalog->is_import_closed(import);
  });
  if (first_closed == checkpoints.begin()) return make_error(ErrorCode::kNotFound, "it is before the history");
  return std::prev(first_closed)->checkpoint.point;
}

// Returns the position of the record that committed all `imports`, which is at most `end_position`.
Result<Position> find_commit_position(DatabaseClient& database, const Root& root,
                                      std::span<const FinishedImport> imports, Position end_position) {
  const Result<LogPoint> start = find_checkpoint_before_commit(database, root, imports.front().id);
  FSTORE_RETURN_IF_ERROR(start);
  const auto is_commit = [&](const Operation& operation) {
    if (operation.type != OperationType::kSetLease) return false;
    const auto lease = decode_valid_value<Lease>(operation.value);
    return lease.state == Lease::State::kImported && std::ranges::count(imports, lease.id, &FinishedImport::id) > 0;
  };
  Result<Position> commit_position = make_error(ErrorCode::kNotFound, "no single record commits all of the imports");
  const auto search_segment = [&](const Segment& segment) -> Status {
    for (size_t index = 0; index < segment.records.size(); ++index) {
      if (std::ranges::count_if(segment.records[index], is_commit) != std::ssize(imports)) continue;
      commit_position = segment.header.previous_position + index + 1;
      return make_error(ErrorCode::kPreconditionFailed, "the commit is found");  // Ends the replay.
    }
    return database.check_interrupt();
  };
  const Result<Position> result = database.run_task(
      replay_log(database.get_store(), root, *start, {end_position}, search_segment, database.get_retry_limit()));
  return commit_position || result ? commit_position : result;
}

}  // namespace

Result<ImportCommit> commit_imports(DatabaseClient& database, std::span<const FinishedImport> imports,
                                    ExistingTables existing_tables, std::optional<ReplacedPrefix> prefix) {
  const std::string commands = encode_transaction(imports, existing_tables, prefix);
  if (commands.size() > kMaxTransactionBytes) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the list of tables and packs has {} MiB, and one commit takes 64 MiB; import fewer tables at once",
        commands.size() / kMiB);
  }
  const Result<Root> root = database.read_root();
  FSTORE_RETURN_IF_ERROR(root);
  const Result<std::vector<PrimaryReply>> replies =
      database.retry_request([&] { return database.call_primary_once(commands, imports.size() + 2); });
  if (!replies) return make_unknown_outcome_error(replies.error());
  const auto refusal = std::ranges::find_if(*replies, [](const PrimaryReply& reply) { return !reply.error.empty(); });
  const PrimaryReply& reply = refusal != replies->end() ? *refusal : replies->back();
  const Result<LeaseStatus> status = decode_lease_reply(reply);
  FSTORE_RETURN_IF_ERROR(status);
  if (status->state == LeaseState::kOpen) return ImportCommit{status->position};
  Result<ImportCommit> commit = find_earlier_commit(database, imports, *status, reply.error);
  FSTORE_RETURN_IF_ERROR(commit);
  // The refusal has the end of the log, but undoing the commit takes its own position.
  const Result<Position> position = find_commit_position(database, *root, imports, commit->position);
  if (position) return ImportCommit{*position};
  spdlog::warn("cannot find the position of the commit of import {}: {}", imports.front().id, position.error().message);
  return commit;
}

Result<std::optional<bool>> was_import_committed(DatabaseClient& database, LeaseId import, Position end_position) {
  const Result<Root> root = database.read_root();
  FSTORE_RETURN_IF_ERROR(root);
  const Result<LogPoint> start = find_checkpoint_before_commit(database, *root, import);
  if (!start) return std::nullopt;
  std::optional<bool> is_committed;
  const auto search_segment = [&](const Segment& segment) -> Status {
    for (const LogRecord& record : segment.records) {
      for (const Operation& operation : record) {
        if (operation.type != OperationType::kSetLease) continue;
        const auto lease = decode_valid_value<Lease>(operation.value);
        if (lease.id != import || lease.state == Lease::State::kImporting) continue;
        is_committed = lease.state == Lease::State::kImported;
        return make_error(ErrorCode::kPreconditionFailed, "the end of the import is found");  // Ends the replay.
      }
    }
    return database.check_interrupt();
  };
  const Result<Position> position = database.run_task(
      replay_log(database.get_store(), *root, *start, {}, search_segment, database.get_retry_limit()));
  if (is_committed) return is_committed;
  if (position && *position >= end_position) return false;
  // Log nodes may have the end of the log, and a later root has a checkpoint after a collected segment.
  const bool is_transient = position || position.error().code == ErrorCode::kNotFound;
  return make_error(is_transient ? ErrorCode::kUnavailable : position.error().code,
                    "cannot tell whether import {} was committed: {}", import,
                    position ? "the store lacks the end of the log" : position.error().message);
}

}  // namespace fstore
