#include "engine/core/table_names.h"

#include <algorithm>

namespace fstore {

TableName::Pointer TableName::create(TableId table, std::string_view name) {
  auto* entry = ::new (::operator new(sizeof(TableName) + name.size())) TableName(table, name.size());
  name.copy(reinterpret_cast<char*>(entry + 1), name.size());
  return entry;
}

TableNames::TableNames(std::vector<TableName::Pointer> names) {
  std::vector<std::pair<uint64_t, const TableName*>> hashes;
  hashes.reserve(names.size());
  for (const TableName::Pointer& name : names) hashes.emplace_back(compute_hash(name->get_name()), name.get());
  std::ranges::sort(hashes, {}, [](const auto& entry) { return entry.first; });
  for (const auto& [hash, name] : hashes) by_hash_.insert_or_assign(hash, name);

  std::ranges::sort(names, {}, &TableName::get_name);
  for (const TableName::Pointer& name : names) by_name_.insert_or_assign(name->get_name(), name);
}

const TableName* TableNames::find_name(std::string_view name) const {
  return resolve_name(name, by_hash_.find(compute_hash(name)));
}

const TableName* TableNames::resolve_name(std::string_view name, const TableName* candidate) const {
  if (candidate != nullptr && candidate->get_name() == name) return candidate;
  const bool has_all_hashes = by_hash_.size() == by_name_.size();
  return has_all_hashes ? nullptr : by_name_.find(name);
}

std::optional<TableId> TableNames::find_table(std::string_view name) const {
  std::optional<TableId> table;
  find_tables({&name, 1}, &table);
  return table;
}

void TableNames::find_tables(std::span<const std::string_view> names, std::optional<TableId>* tables) const {
  boost::container::static_vector<uint64_t, kMaxBatchSize> hashes;
  for (const std::string_view name : names) hashes.push_back(compute_hash(name));
  std::array<const TableName*, kMaxBatchSize> entries;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  by_hash_.find_all({hashes.data(), hashes.size()}, entries.data());
  for (size_t index = 0; index < names.size(); ++index) {
    const TableName* entry = resolve_name(names[index], entries[index]);
    tables[index] = entry != nullptr ? std::optional(entry->get_table()) : std::nullopt;
  }
}

void TableNames::visit_names(const KeyRange& range, size_t limit,
                             absl::FunctionRef<void(std::string_view)> visit) const {
  by_name_.visit_from(range.lower, [&](std::string_view name, const TableName& /*entry*/) {
    if (limit == 0 || (range.upper && name >= *range.upper)) return false;
    visit(name);
    --limit;
    return true;
  });
}

void TableNames::add_table(std::string_view name, TableId id) {
  const TableName::Pointer entry = TableName::create(id, name);
  by_name_.insert_or_assign(entry->get_name(), entry);
  by_hash_.insert_or_assign(compute_hash(name), entry);
}

void TableNames::remove_table(std::string_view name) {
  by_name_.erase(name);
  by_hash_.erase(compute_hash(name));
}

void TableNames::apply_schema_change(const Operation& operation) {
  using enum OperationType;
  if (operation.type == kCreateTable || operation.type == kAttachTable) add_table(operation.key, operation.table);
  if (operation.type == kDropTable || operation.type == kRenameTable) remove_table(operation.key);
  if (operation.type == kRenameTable) add_table(operation.value, operation.table);
}

}  // namespace fstore
