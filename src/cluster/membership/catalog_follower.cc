#include "cluster/membership/catalog_follower.h"

#include <algorithm>

#include "engine/adoption/import_stager.h"
#include "runtime/base/backoff.h"
#include "storage/metadata/stored_objects.h"

namespace fstore {
namespace {

// The disk goes on with a checkpoint's packs after this time, but no longer before the next one's.
constexpr Duration kFillTimeout = 2s;

Task<Status> advance_catalog(ObjectStore& store, CacheTiers& tiers, Leases& leases,
                             std::optional<uint64_t> checkpoint_id, const Root& root) {
  // After a rollback of the root, `checkpoint_id` may denote another checkpoint. Only a root that retains it tells.
  if (checkpoint_id && root.retains_checkpoint(std::max<uint64_t>(*checkpoint_id, 1))) {
    const Result<std::vector<Manifest>> manifests = co_await read_manifests(store, root, *checkpoint_id);
    FSTORE_CO_RETURN_IF_ERROR(manifests);
    for (const Manifest& manifest : *manifests) {
      for (const Lease& lease : manifest.leases) apply_lease(lease, leases);
    }
    Future<Status> filled = tiers.add_checkpoints(*checkpoint_id, collect_pack_changes(*manifests), kDistantPast);
    co_await filled.wait_until_ready(get_current_time() + kFillTimeout);
    // Otherwise the peers cannot adopt either, and still read the released packs. A later checkpoint makes them expire.
    if (filled.is_ready() && filled.take_value()) tiers.finish_adoption();
    co_return Status();
  }
  tiers.get_disk()->start(root.database_id);
  const Result<Catalog> catalog = co_await read_catalog(store, root);
  FSTORE_CO_RETURN_IF_ERROR(catalog);
  leases = catalog->leases;
  tiers.replace_catalog(list_packs(*catalog));
  tiers.finish_adoption();
  tiers.set_attached_packs({});
  co_return Status();
}

}  // namespace

Task<> follow_catalog(ObjectStore& store, RootTracker& roots, ErrorReporter& errors, CacheTiers& tiers,
                      std::optional<uint64_t>& checkpoint_id) {
  Leases leases;
  TaskGroup stager;
  stager.spawn(stage_imported_packs([&leases] { return std::make_shared<const Leases>(leases); }, store, errors,
                                    *tiers.get_disk()));
  Backoff backoff;
  while (true) {
    const uint64_t generation = roots.get_change_signal().get_generation();
    const std::shared_ptr<const Root> root = roots.get_newest_root();
    if (!root || (checkpoint_id && *checkpoint_id >= root->checkpoint.id)) {
      co_await roots.get_change_signal().wait_for_change(generation);
    } else if (const Status status = co_await advance_catalog(store, tiers, leases, checkpoint_id, *root); status) {
      checkpoint_id = root->checkpoint.id;
      errors.mark_started();
      backoff.reset();
    } else {
      errors.report_error(fmt::format("reading checkpoint {}", root->checkpoint.id), status.error());
      co_await backoff.sleep();
    }
  }
}

}  // namespace fstore
