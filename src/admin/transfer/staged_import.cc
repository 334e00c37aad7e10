#include "admin/transfer/staged_import.h"

#include <deque>

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "admin/bulk_load/lease_keeper.h"
#include "admin/transfer/text.h"
#include "storage/metadata/history_reader.h"
#include "storage/metadata/import_markers.h"
#include "storage/metadata/stored_objects.h"
#include "storage/object_store/listing.h"

namespace fstore::transfer {
namespace {

// At most the connections that the client has for deletions, since a DELETE expires in the queue.
constexpr size_t kMaxConcurrentDeletionCount = 64;

std::string get_contents_key(LeaseId import) { return get_pack_key(get_contents_pack(import)); }

Result<FinishedImport> read_staged_import(DatabaseClient& database, LeaseId id) {
  Result<ImportContents> contents = database.retry_request([&] {
    return database.run_task(
        read_object_or_confirm_absence<ImportContents>(database.get_store(), {get_contents_key(id)}));
  });
  if (!has_error_code(contents, ErrorCode::kNotFound)) {
    return contents.map([&](ImportContents& value) { return FinishedImport{id, std::move(value)}; });
  }
  const Result<LeaseStatus> status = renew_import(database, id);
  FSTORE_RETURN_IF_ERROR(status);
  if (status->state == LeaseState::kCommitted) return FinishedImport{id};
  return make_error(ErrorCode::kNotFound, "import {} {}", id,
                    status->state == LeaseState::kOpen
                        ? "has not finished with --stage"
                        : "is unknown, or was aborted, or its --lease has passed, before or after a commit");
}

Status check_disjoint_tables(std::span<const FinishedImport> imports) {
  boost::unordered_flat_map<std::string_view, LeaseId> owners;
  for (const auto& [id, contents] : imports) {
    for (const ImportedTable& table : contents.tables) {
      if (const auto [owner, is_new] = owners.emplace(table.name, id); !is_new) {
        return make_error(ErrorCode::kInvalidArgument,
                          "imports {} and {} both have the table {}; give all rows of a table to one importer",
                          owner->second, id, quote_for_message(table.name));
      }
    }
  }
  return {};
}

// Aborts an import without any PUT, which a full store refuses for the log and for the primary's challenge. The lease
// stays until it expires. Returns false, and deletes no pack, if a commit is possible or has happened.
Task<Result<bool>> discard_import(ObjectStore& store, LeaseId id) {
  // The revocation would fail, but only after it has made every later commit fail too.
  const Result<bool> was_commit_attempted = co_await has_commit_marker(store, id);
  FSTORE_CO_RETURN_IF_ERROR(was_commit_attempted);
  if (*was_commit_attempted) co_return false;
  Result<bool> is_revoked = co_await is_import_revoked(store, id, 0);
  if (is_revoked == false) is_revoked = co_await try_revoke_import(store, id, 0);
  if (is_revoked != true) co_return is_revoked;
  // An import also lacks its markers in an older stored format, and after a commit.
  const Result<Root> root = co_await read_object_or_confirm_absence<Root>(store, {std::string(kRootKey)});
  FSTORE_CO_RETURN_IF_ERROR(root);
  Result<Catalog> catalog = co_await read_catalog(store, *root);
  FSTORE_CO_RETURN_IF_ERROR(catalog);
  const auto apply_leases = [&](const Segment& segment) {
    for (const LogRecord& record : segment.records) {
      for (const Operation& operation : record) {
        if (operation.type == OperationType::kSetLease)
          apply_lease(decode_valid_value<Lease>(operation.value), catalog->leases);
      }
    }
    return Status();
  };
  FSTORE_CO_RETURN_IF_ERROR(co_await replay_log(store, *root, root->checkpoint.point, {}, apply_leases));
  if (!catalog->leases.contains(id) || !is_revocable_import(catalog->leases.at(id))) co_return false;
  const auto objects = co_await list_objects(store, {get_pack_key_prefix(get_first_import_pack(id))});
  FSTORE_CO_RETURN_IF_ERROR(objects);
  std::deque<Future<Status>> deletions;
  for (const ObjectSummary& object : *objects) {
    if (parse_pack_key(object.key)) deletions.push_back(store.delete_object(object.key));
    if (deletions.size() < kMaxConcurrentDeletionCount) continue;
    FSTORE_CO_RETURN_IF_ERROR(co_await deletions.front());
    deletions.pop_front();
  }
  for (Future<Status>& deletion : deletions) FSTORE_CO_RETURN_IF_ERROR(co_await deletion);
  co_return true;
}

// The primary forgets a commit after one lease duration, but the tables keep the ids that the import gave them.
Task<Result<bool>> has_imported_tables(ObjectStore& store, LeaseId id) {
  const Result<Root> root = co_await read_object_or_confirm_absence<Root>(store, {std::string(kRootKey)});
  FSTORE_CO_RETURN_IF_ERROR(root);
  const Result<Catalog> catalog = co_await read_catalog(store, *root);
  FSTORE_CO_RETURN_IF_ERROR(catalog);
  const auto table = catalog->tables.lower_bound(get_first_import_table(id));
  co_return table != catalog->tables.end() && table->first < get_first_import_table(id) + kImportTableCount;
}

}  // namespace

Status stage_import(DatabaseClient& database, const FinishedImport& import) {
  FSTORE_RETURN_IF_ERROR(
      database.create_object(get_contents_key(import.id), share_bytes(encode_object(import.contents))));
  // The caller then has the whole lease to commit.
  const Result<LeaseStatus> status = renew_import(database, import.id);
  FSTORE_RETURN_IF_ERROR(status);
  if (status->state != LeaseState::kClosed) return {};
  return make_error(ErrorCode::kPreconditionFailed, "import {} was aborted, or its --lease has passed", import.id);
}

Result<ImportSummary> commit_staged_imports(DatabaseClient& database, std::span<const LeaseId> ids,
                                            ExistingTables existing_tables) {
  std::vector<FinishedImport> imports;
  ImportSummary summary;
  for (const LeaseId id : std::set(ids.begin(), ids.end())) {
    Result<FinishedImport> import = read_staged_import(database, id);
    FSTORE_RETURN_IF_ERROR(import);
    if (import->contents.tables.empty()) summary.has_counts = false;
    summary.add_contents(imports.emplace_back(std::move(*import)).contents);
  }
  FSTORE_RETURN_IF_ERROR(check_disjoint_tables(imports));
  return commit_imports(database, imports, existing_tables).map([&](const ImportCommit& commit) {
    summary.commit = commit;
    return summary;
  });
}

Status abort_imports(DatabaseClient& database, std::span<const LeaseId> ids) {
  std::vector<LeaseId> committed_ids;
  std::vector<std::pair<LeaseId, Position>> closed_imports;
  for (const LeaseId id : ids) {
    const Result<LeaseStatus> status = end_lease(database, LeaseKind::kImport, id);
    if (has_error_code(status, ErrorCode::kStoreFull) || has_error_code(status, ErrorCode::kUnavailable)) {
      const Result<bool> is_discarded =
          database.retry_request([&] { return database.run_task(discard_import(database.get_store(), id)); });
      if (is_discarded == true) continue;
      if (!is_discarded) spdlog::warn("discarding import {} without the primary: {}", id, is_discarded.error().message);
    }
    FSTORE_RETURN_IF_ERROR(status);
    if (status->state == LeaseState::kCommitted) committed_ids.push_back(id);
    if (status->state == LeaseState::kClosed) closed_imports.emplace_back(id, status->position);
  }
  bool has_unknown_id = false;
  std::vector<LeaseId> undecided_ids;
  for (const auto& [id, position] : closed_imports) {
    const Result<std::optional<bool>> is_committed =
        database.retry_request([&] { return was_import_committed(database, id, position); });
    FSTORE_RETURN_IF_ERROR(is_committed);
    if (*is_committed == true) {
      committed_ids.push_back(id);
      continue;
    }
    // Also true for an id that no import had, if TABLE.CREATE has used its table ids.
    const Result<bool> has_tables =
        database.retry_request([&] { return database.run_task(has_imported_tables(database.get_store(), id)); });
    FSTORE_RETURN_IF_ERROR(has_tables);
    if (*has_tables) committed_ids.push_back(id);
    if (!*has_tables && !is_committed->has_value()) undecided_ids.push_back(id);
    has_unknown_id |= *has_tables;
  }
  const std::string undecided_text = fmt::format(
      "import {} ended before the history, so it was either aborted, or committed and all its tables were dropped",
      fmt::join(undecided_ids, " and import "));
  const char* suffix = committed_ids.size() + undecided_ids.size() < ids.size() ? "; the others are aborted" : "";
  if (committed_ids.empty()) {
    if (undecided_ids.empty()) return {};
    return make_error(ErrorCode::kPreconditionFailed, "{}{}", undecided_text, suffix);
  }
  return make_error(ErrorCode::kPreconditionFailed, "import {} {} already committed{}{}{}",
                    fmt::join(committed_ids, " and import "), committed_ids.size() == 1 ? "is" : "are",
                    has_unknown_id ? " or unknown" : "", undecided_ids.empty() ? "" : "; " + undecided_text, suffix);
}

}  // namespace fstore::transfer
