#include "admin/copy/dropped_packs.h"

#include "admin/inspect/catalog_walker.h"

namespace fstore::copy {

Task<Result<std::vector<PackId>>> release_dropped_tables(ObjectStore& source, Catalog& catalog, Term own_term) {
  const auto is_own_tree = [&](const Tree& tree) { return get_pack_term(tree.root.page.pack) == own_term; };
  Catalog remaining{.checkpoint = catalog.checkpoint, .tables = catalog.tables};
  for (auto& [id, table] : remaining.tables) {
    if (is_own_tree(table.descriptor.base)) table.descriptor.base = {};
    std::erase_if(table.descriptor.runs, is_own_tree);
  }
  absl::btree_map<PackId, uint64_t> live_bytes;
  const auto count_page = [&](TableId /*table*/, const Subtree& subtree) {
    live_bytes[subtree.page.pack] += subtree.page.length;
  };
  inspect::Findings findings;
  inspect::CatalogWalker walker(source, remaining, findings, count_page);
  FSTORE_CO_RETURN_IF_ERROR(co_await walker.walk_trees());
  if (!walker.is_on_first_catalog() || !findings.damaged_objects.empty()) {
    co_return make_error(ErrorCode::kCorrupt, "an interior page of a remaining table is unreadable");
  }

  catalog.unreleased_subtrees.clear();
  std::vector<PackId> released_packs;
  for (auto& [pack, usage] : catalog.packs) {
    if (get_pack_term(pack) == own_term) continue;
    // An importer's count may be too low.
    usage.live_bytes = static_cast<uint32_t>(std::min<uint64_t>(usage.live_bytes, live_bytes[pack]));
    if (usage.live_bytes == 0) released_packs.push_back(pack);
  }
  for (const PackId pack : released_packs) catalog.packs.erase(pack);
  co_return released_packs;
}

}  // namespace fstore::copy
