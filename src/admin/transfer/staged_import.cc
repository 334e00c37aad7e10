#include "admin/transfer/staged_import.h"

#include <fmt/format.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "admin/bulk_load/lease_keeper.h"
#include "admin/transfer/text.h"
#include "storage/metadata/stored_objects.h"

namespace fstore::transfer {
namespace {

std::string get_contents_key(LeaseId import) { return get_pack_key(get_first_import_pack(import) + UINT32_MAX); }

Result<FinishedImport> read_staged_import(DatabaseClient& database, LeaseId id) {
  Result<ImportContents> contents = database.retry_request(
      [&] { return database.run_task(read_object<ImportContents>(database.get_store(), {get_contents_key(id)})); });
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
  for (const LeaseId id : ids) {
    const Result<LeaseStatus> status = end_lease(database, LeaseKind::kImport, id);
    FSTORE_RETURN_IF_ERROR(status);
    if (status->state == LeaseState::kCommitted) committed_ids.push_back(id);
  }
  if (committed_ids.empty()) return {};
  return make_error(ErrorCode::kPreconditionFailed, "import {} {} already committed{}",
                    fmt::join(committed_ids, " and import "), committed_ids.size() == 1 ? "is" : "are",
                    committed_ids.size() < ids.size() ? "; the others are aborted" : "");
}

}  // namespace fstore::transfer
