#include "admin/purge/foreign_imports.h"

#include "admin/inspect/stored_database.h"
#include "storage/format/object_keys.h"

namespace fstore::purge {
namespace {

constexpr Duration kLeaseDuration = 10s;
// Keeps one misnamed object from exhausting the lease ids.
constexpr uint64_t kMaxSkippedIdCount = 16384;

Result<LeaseId> skip_lease_id(DatabaseClient& database) {
  const Result<LeaseGrant> grant = begin_lease(database, LeaseKind::kExport, kLeaseDuration);
  FSTORE_RETURN_IF_ERROR(grant);
  FSTORE_RETURN_IF_ERROR(end_lease(database, LeaseKind::kExport, grant->id));
  return grant->id;
}

bool has_issued_lease(const Root& root, LeaseId id) {
  return get_first_import_table(id) < root.checkpoint.point.next_table_id;
}

}  // namespace

Result<std::optional<LeaseId>> find_last_stored_import(DatabaseClient& database) {
  std::optional<LeaseId> last_id;
  const auto visit_pack = [&](const ObjectSummary& object) {
    const std::optional<PackId> pack = parse_pack_key(object.key);
    if (pack && is_import_pack(*pack)) last_id = std::max(last_id.value_or(0), get_pack_import(*pack));
    return true;
  };
  FSTORE_RETURN_IF_ERROR(database.retry_request(
      [&] { return database.run_task(visit_objects(database.get_store(), {"packs/"}, visit_pack)); }));
  return last_id;
}

Status skip_lease_ids(DatabaseClient& database, LeaseId last_id) {
  const Result<Root> root = database.read_root();
  FSTORE_RETURN_IF_ERROR(root);
  if (has_issued_lease(*root, last_id)) return {};
  for (Result<LeaseId> id = 0; *id < last_id;) {
    id = skip_lease_id(database);
    if (!id) {
      return make_error(id.error().code, "releasing the packs of import {}, which this database has not begun: {}",
                        last_id, id.error().message);
    }
    if (last_id > *id + kMaxSkippedIdCount) {
      return make_error(ErrorCode::kPreconditionFailed,
                        "the store has packs of import {}, which this database has not begun; delete them", last_id);
    }
  }
  return database.retry_request([&] {
    return database.read_root().and_then([&](const Root& current) -> Status {
      if (has_issued_lease(current, last_id)) return {};
      return make_error(ErrorCode::kUnavailable, "no checkpoint includes lease {} yet", last_id);
    });
  });
}

}  // namespace fstore::purge
