#include "storage/metadata/interrupted_repair.h"

#include "storage/log/log_objects.h"
#include "storage/object_store/listing.h"

namespace fstore {

Task<Result<bool>> is_backup_of_interrupted_repair(ObjectStore& store, const Root& backup, const Root* stored_root) {
  // The origin of a copy or a duplicate is another database, and a primary has a later term than the repair.
  if (backup.origins.empty()) co_return false;
  const CopyOrigin& origin = backup.origins.back();
  if (origin.first_term != backup.term || origin.database_id != backup.get_public_id(backup.location)) co_return false;
  if (stored_root != nullptr &&
      std::ranges::count(stored_root->origins, origin.first_position, &CopyOrigin::first_position) > 0) {
    co_return false;
  }
  // The first primary after the repair has sealed its term, and no seal is collected.
  bool has_seal = false;
  FSTORE_CO_RETURN_IF_ERROR(
      co_await visit_objects(store, {get_log_key_prefix(backup.term)}, [&](const ObjectSummary& object) {
        has_seal = is_seal_size(object.size);
        return !has_seal;
      }));
  if (has_seal) co_return false;
  // A repair uses neither adjacent term. A primary that has reached its term in another way has sealed the one before.
  for (const Term term : {backup.term - 1, backup.term + 1}) {
    const Result<std::optional<std::string>> key = co_await find_first_key(store, {get_log_key_prefix(term)});
    FSTORE_CO_RETURN_IF_ERROR(key);
    if (*key) co_return false;
  }
  co_return true;
}

}  // namespace fstore
