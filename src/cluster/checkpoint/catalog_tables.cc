#include "cluster/checkpoint/catalog_tables.h"

namespace fstore {

std::optional<CatalogEntry> CatalogTables::find_entry(TableId table) const {
  const TableName* name = names_.find(table);
  return name != nullptr ? std::optional(make_entry(*name)) : std::nullopt;
}

std::vector<CatalogEntry> CatalogTables::list_entries(TableId first_table, size_t max_entry_count) const {
  std::vector<CatalogEntry> entries;
  names_.visit_from(first_table, [&](TableId /*table*/, const TableName& name) {
    entries.push_back(make_entry(name));
    return entries.size() < max_entry_count;
  });
  return entries;
}

void CatalogTables::apply_manifest(const Manifest& manifest, const Snapshot& snapshot) {
  UnsharedHandles unshared{manifest.checkpoint.id};
  for (const CatalogEntry& entry : manifest.tables) {
    if (const TableName* name = names_.find(entry.id); name == nullptr || name->get_name() != entry.name) {
      const TableName* shared = snapshot.names.find_name(entry.name);
      const bool is_shareable = shared != nullptr && shared->get_table() == entry.id;
      names_.insert_or_assign(entry.id, is_shareable ? shared : TableName::create(entry.id, entry.name));
    }
    if (entry.descriptor.is_empty()) {
      handles_.erase(entry.id);
    } else if (!try_share_handle(entry.id, entry.descriptor, snapshot)) {
      handles_.insert_or_assign(entry.id, new TableHandle(entry.descriptor));
      unshared.tables.push_back(entry.id);
    }
  }
  for (const TableId table : manifest.dropped_tables) {
    names_.erase(table);
    handles_.erase(table);
  }
  if (!unshared.tables.empty()) unshared_.push_back(std::move(unshared));
}

void CatalogTables::share_handles(const Snapshot& snapshot) {
  for (; !unshared_.empty() && unshared_.front().checkpoint_id <= snapshot.checkpoint.id; unshared_.pop_front()) {
    for (const TableId table : unshared_.front().tables) {
      // If the descriptors differ, a later checkpoint changes or drops the table.
      if (const TableHandle* handle = handles_.find(table)) try_share_handle(table, handle->descriptor, snapshot);
    }
  }
}

CatalogEntry CatalogTables::make_entry(const TableName& name) const {
  const TableHandle* handle = handles_.find(name.get_table());
  return {name.get_table(), std::string(name.get_name()), handle != nullptr ? handle->descriptor : TableDescriptor()};
}

bool CatalogTables::try_share_handle(TableId table, const TableDescriptor& descriptor, const Snapshot& snapshot) {
  const TableHandle* shared = snapshot.handles.find(table);
  if (shared == nullptr || shared->descriptor != descriptor) return false;
  handles_.insert_or_assign(table, shared);
  return true;
}

}  // namespace fstore
