#include "admin/purge/pack_finder.h"

#include <spdlog/spdlog.h>

#include "admin/inspect/catalog_walker.h"
#include "storage/format/pack.h"

namespace fstore::purge {
namespace {

constexpr size_t kConcurrency = 96;
constexpr size_t kDirectoriesPerProgressLine = 20'000;

using PackBytes = absl::btree_map<PackId, uint32_t>;

struct WalkResult {
  PackBytes pack_bytes;
  bool is_complete = true;  // Otherwise pages were collected during the walk, and the counts are lower bounds.
};

Task<Result<WalkResult>> count_referenced_bytes(ObjectStore& store, const Catalog& catalog) {
  WalkResult result;
  inspect::Findings findings;
  std::optional<inspect::CatalogWalker> walker;
  const auto visit = [&](TableId /*table*/, const Subtree& subtree) {
    if (walker && walker->is_on_first_catalog()) result.pack_bytes[subtree.page.pack] += subtree.page.length;
  };
  inspect::CatalogWalker& started = walker.emplace(store, catalog, findings, visit);
  FSTORE_CO_RETURN_IF_ERROR(co_await started.walk_trees());
  if (!findings.damaged_objects.empty()) {
    co_return make_error(ErrorCode::kCorrupt, "object '{}' is damaged; see fstore inspect --verify",
                         findings.damaged_objects.begin()->first);
  }
  result.is_complete = started.is_on_first_catalog();
  co_return result;
}

// Adds `usage` to `output` if the pack's pages of dropped tables and of `tables` have over `referenced_bytes`.
Task<Status> check_directory(ObjectStore& store, const Catalog& catalog, const absl::btree_set<TableId>& tables,
                             PackUsage usage, uint64_t object_bytes, uint32_t referenced_bytes,
                             std::vector<PackUsage>& output) {
  if (object_bytes <= usage.total_bytes) {
    output.push_back(usage);  // As for damage below.
    co_return Status();
  }
  const std::string key = get_pack_key(usage.pack);
  const auto check = [&](const SharedBytes& bytes) {
    return decode_object<PackDirectory>(*bytes).map([&](const PackDirectory& directory) {
      uint64_t stored_bytes = 0;
      for (const PackEntry& entry : directory.entries) {
        if (tables.contains(entry.table) || !catalog.tables.contains(entry.table)) stored_bytes += entry.length;
      }
      if (stored_bytes > referenced_bytes) output.push_back(usage);
    });
  };
  GetRequest request{key, ByteRange{usage.total_bytes, object_bytes - usage.total_bytes}};
  const Status status = co_await inspect::check_object(store, std::move(request), check);
  if (status) co_return status;
  // The pack may hold anything. The primary needs no directory, and has nothing to rewrite if the pack was collected.
  if (inspect::is_damage(status.error())) {
    output.push_back(usage);
    co_return Status();
  }
  co_return make_error(status.error().code, "the directory of '{}': {}", key, status.error().message);
}

}  // namespace

Task<Result<std::vector<PackUsage>>> find_packs_to_rewrite(ObjectStore& store, const Catalog& catalog,
                                                           const absl::btree_set<TableId>& tables) {
  const Catalog dropped{.unreleased_subtrees = catalog.unreleased_subtrees};
  Result<WalkResult> unreleased = co_await count_referenced_bytes(store, dropped);
  FSTORE_CO_RETURN_IF_ERROR(unreleased);
  if (!unreleased->is_complete) {
    co_return make_error(ErrorCode::kUnavailable, "checkpoint {} was collected while it was read",
                         catalog.checkpoint.id);
  }
  std::vector<PackUsage> candidates;
  for (auto [pack, usage] : catalog.packs) {
    if (const auto entry = unreleased->pack_bytes.find(pack); entry != unreleased->pack_bytes.end()) {
      usage.live_bytes -= std::min(usage.live_bytes, entry->second);
    }
    if (usage.live_bytes < usage.total_bytes) candidates.push_back(usage);
  }
  if (tables.size() == catalog.tables.size()) co_return candidates;

  Catalog selected;
  for (const TableId table : tables) selected.tables.emplace(table, catalog.tables.at(table));
  Result<WalkResult> referenced = co_await count_referenced_bytes(store, selected);
  FSTORE_CO_RETURN_IF_ERROR(referenced);
  Result<inspect::ObjectSizes> sizes = co_await inspect::list_all_objects(store, "packs/");
  FSTORE_CO_RETURN_IF_ERROR(sizes);
  std::vector<PackUsage> packs;
  FSTORE_CO_RETURN_IF_ERROR(co_await inspect::run_concurrently(candidates.size(), kConcurrency, [&](size_t index) {
    if ((index + 1) % kDirectoriesPerProgressLine == 0) {
      spdlog::info("reading pack directories: {} of {}", index + 1, candidates.size());
    }
    const PackUsage& usage = candidates[index];
    return check_directory(store, catalog, tables, usage, (*sizes)[get_pack_key(usage.pack)],
                           referenced->pack_bytes[usage.pack], packs);
  }));
  std::ranges::sort(packs, {}, &PackUsage::pack);
  co_return packs;
}

}  // namespace fstore::purge
