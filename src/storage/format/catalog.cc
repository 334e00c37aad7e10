#include "storage/format/catalog.h"

#include <utility>

namespace fstore {

void Catalog::apply_manifest(Manifest manifest) {
  checkpoint = manifest.checkpoint;
  log_time_ms = std::max(log_time_ms, manifest.log_time_ms);
  for (CatalogEntry& entry : manifest.tables) {
    const TableId table = entry.id;
    tables.insert_or_assign(tables.end(), table, std::move(entry));
  }
  for (const TableId table : manifest.dropped_tables) tables.erase(table);
  for (const PackUsage& usage : manifest.packs) {
    if (usage.live_bytes == 0) {
      packs.erase(usage.pack);
    } else {
      packs.insert_or_assign(usage.pack, usage);
    }
  }
  unreleased_subtrees = std::move(manifest.unreleased_subtrees);
  for (const Lease& lease : manifest.leases) apply_lease(lease, leases);
  for (const PositionGap& gap : manifest.position_gaps) position_gaps.add_gap(gap);
}

void Catalog::apply_table_change(const Operation& operation) {
  const TableId table = operation.table;
  if (operation.type == OperationType::kCreateTable) {
    tables[table] = {table, std::string(operation.key)};
  } else if (operation.type == OperationType::kAttachTable) {
    tables[table] = {table, std::string(operation.key), {decode_valid_value<Tree>(operation.value)}};
  } else if (operation.type == OperationType::kRenameTable) {
    tables.at(table).name = operation.value;
  } else {
    const TableDescriptor& descriptor = tables.at(table).descriptor;
    if (!descriptor.base.is_empty()) unreleased_subtrees.push_back(descriptor.base.root);
    for (const Tree& run : descriptor.runs) unreleased_subtrees.push_back(run.root);
    tables.erase(table);
  }
}

bool Catalog::is_import_closed(LeaseId import) const {
  const auto lease = leases.find(import);
  return get_first_import_table(import) < checkpoint.point.next_table_id &&
         (lease == leases.end() || lease->second.state != Lease::State::kImporting);
}

std::vector<Manifest> Catalog::split_into_shards(size_t max_entry_count) const {
  std::vector<Manifest> shards{{.checkpoint = checkpoint}};
  const auto get_open_shard = [&]() -> Manifest& {
    if (shards.back().tables.size() + shards.back().packs.size() >= max_entry_count) {
      shards.push_back({.checkpoint = checkpoint});
    }
    return shards.back();
  };
  for (const auto& [id, entry] : tables) get_open_shard().tables.push_back(entry);
  for (const auto& [id, usage] : packs) get_open_shard().packs.push_back(usage);
  shards.back().unreleased_subtrees = unreleased_subtrees;
  for (const auto& [id, lease] : leases) shards.back().leases.push_back(lease);
  shards.back().position_gaps = position_gaps.list_gaps();
  shards.back().log_time_ms = log_time_ms;
  return shards;
}

}  // namespace fstore
