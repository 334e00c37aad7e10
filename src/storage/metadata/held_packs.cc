#include "storage/metadata/held_packs.h"

#include "runtime/base/backoff.h"
#include "runtime/base/coverage.h"
#include "storage/format/contents_pack.h"
#include "storage/metadata/stored_objects.h"
#include "storage/object_store/listing.h"

namespace fstore {
namespace {

// An object that the store cannot deliver must not stop the checkpoints.
constexpr int kMaxReadAttemptCount = 3;

Task<Result<Catalog>> read_catalog_without_tables(ObjectStore& store, Root root) {
  Catalog catalog;
  FSTORE_CO_RETURN_IF_ERROR(co_await visit_catalog_manifests(store, root, [&](Manifest manifest) {
    manifest.tables.clear();
    catalog.apply_manifest(std::move(manifest));
  }));
  co_return catalog;
}

// Dates each release at the first kept checkpoint that is readable and no longer has the pack. Otherwise purged rows
// would stay for another window.
Task<> find_release_checkpoints(ObjectStore& store, const Root& root, HeldPacks& packs) {
  for (const KeptCheckpoint& kept : root.history.checkpoints) {
    const Result<Catalog> catalog = co_await read_catalog_without_tables(store, root.rewind_to(kept));
    if (!catalog) continue;
    for (auto& [pack, released] : packs) {
      const bool is_older =
          is_import_pack(pack) ? catalog->is_import_closed(get_pack_import(pack)) : pack < kept.next_pack;
      if (is_older && !catalog->packs.contains(pack))
        released.checkpoint_id = std::min(released.checkpoint_id, kept.checkpoint.id);
    }
  }
  absl::erase_if(packs, [&](const auto& entry) { return !root.history.holds_pack(entry.second); });
}

void add_pack_if_held(const ReleasedPack& released, const Root& root, const Catalog& catalog, HeldPacks& packs) {
  if (!is_contents_pack(released.pack) && !catalog.packs.contains(released.pack) && root.history.holds_pack(released))
    packs.emplace(released.pack, released);
}

}  // namespace

Task<Result<HeldPacks>> list_possibly_held_packs(ObjectStore& store, const Root& root, const Catalog& catalog) {
  HeldPacks packs;
  const auto add_object = [&](const ObjectSummary& object) {
    const std::optional<PackId> pack = parse_pack_key(object.key);
    if (pack && (!is_import_pack(*pack) || catalog.is_import_closed(get_pack_import(*pack)))) {
      add_pack_if_held({*pack, static_cast<uint32_t>(object.size), root.checkpoint.id}, root, catalog, packs);
    }
    return true;
  };
  FSTORE_CO_RETURN_IF_ERROR(co_await visit_objects(store, {"packs/"}, add_object));
  co_await find_release_checkpoints(store, root, packs);
  co_return packs;
}

Task<Result<HeldPacks>> read_held_packs(ObjectStore& store, const Root& root, const Catalog& catalog) {
  HeldPacks packs;
  if (root.history.checkpoints.empty()) co_return packs;
  if (!root.history.held_pack_list_key.empty()) {
    const Result<HeldPackList> list =
        co_await read_object_or_confirm_absence<HeldPackList>(store, {root.history.held_pack_list_key});
    FSTORE_CO_RETURN_IF_ERROR(list);
    for (const ReleasedPack& released : list->packs) add_pack_if_held(released, root, catalog, packs);
  }
  // A pack that was released after the list was written is held only if the newest kept checkpoint has it.
  const Result<Catalog> kept =
      co_await read_catalog_without_tables(store, root.rewind_to(root.history.checkpoints.back()));
  FSTORE_CO_RETURN_IF_ERROR(kept);
  for (const auto& [pack, usage] : kept->packs) {
    add_pack_if_held({pack, usage.total_bytes, root.checkpoint.id}, root, catalog, packs);
  }
  co_return packs;
}

Task<HeldPacks> recover_held_packs(ObjectStore& store, const Root& root, const Catalog& catalog,
                                   ErrorReporter& errors) {
  int attempt_count = 0;
  for (Backoff backoff;; co_await backoff.sleep()) {
    Result<HeldPacks> packs = co_await read_held_packs(store, root, catalog);
    if (packs) co_return std::move(*packs);
    errors.report_error("reading the history", packs.error());
    if (has_error_code(packs, ErrorCode::kNotFound) || has_error_code(packs, ErrorCode::kCorrupt) ||
        ++attempt_count >= kMaxReadAttemptCount) {
      record_rare_branch("held packs recovered from a listing");
      packs = co_await list_possibly_held_packs(store, root, catalog);
    }
    if (packs) co_return std::move(*packs);
  }
}

}  // namespace fstore
