#include "engine/table_names.h"

namespace fstore {

std::optional<TableId> TableNames::find_table(std::string_view name) const {
  std::optional<TableId> table;
  find_tables({&name, 1}, &table);
  return table;
}

void TableNames::find_tables(std::span<const std::string_view> names, std::optional<TableId>* tables) const {
  boost::container::static_vector<uint64_t, kMaxBatchSize> hashes;
  for (const std::string_view name : names) hashes.push_back(compute_hash(name));
  std::array<const Entry*, kMaxBatchSize> entries;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  by_hash_.find_all({hashes.data(), hashes.size()}, entries.data());
  for (size_t index = 0; index < names.size(); ++index) {
    const Entry* entry = entries[index];
    if (entry == nullptr || entry->get_name() != names[index]) entry = by_name_.find(names[index]);
    tables[index] = entry != nullptr ? std::optional(entry->id) : std::nullopt;
  }
}

void TableNames::visit_names(const KeyRange& range, size_t limit,
                             absl::FunctionRef<void(std::string_view)> visit) const {
  by_name_.visit_from(range.lower, [&](std::string_view name, const Entry& /*entry*/) {
    if (limit == 0 || (range.upper && name >= *range.upper)) return false;
    visit(name);
    --limit;
    return true;
  });
}

void TableNames::add_table(std::string_view name, TableId id) {
  const boost::intrusive_ptr<const Entry> entry(new Entry(id, name));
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
