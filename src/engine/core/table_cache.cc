#include "engine/core/table_cache.h"

#include <algorithm>
#include <memory>
#include <utility>

namespace fstore {
namespace {

// The cache doubles whenever it fills, from 16 KiB to 4 MiB. At that size it is cleared instead, and frequently
// read tables are inserted again first.
constexpr size_t kMinLineCount = 256;
constexpr size_t kMaxLineCount = size_t{UINT16_MAX} + 1;
// Emptying the cache is faster than removing more names than this.
constexpr size_t kMaxRemovedNameCount = 256;

uint8_t get_tag(uint64_t hash) { return static_cast<uint8_t>(hash >> 56); }

}  // namespace

// Followed in memory by the name, padded to 8 bytes, and the trees.
struct TableCache::Entry {
  TableId table;  // kNoTable once the name has changed.
  uint32_t name_length;
  uint16_t run_count;
  bool has_base;

  static size_t get_trees_offset(size_t name_bytes) {
    return sizeof(Entry) + (name_bytes + alignof(Tree) - 1) / alignof(Tree) * alignof(Tree);
  }
  char* get_name_bytes() { return reinterpret_cast<char*>(this + 1); }
  Tree* get_trees() { return reinterpret_cast<Tree*>(reinterpret_cast<char*>(this) + get_trees_offset(name_length)); }
  bool has_name(std::string_view name) {
    return table != kNoTable && std::string_view(get_name_bytes(), name_length) == name;
  }
  ResolvedTable get_table() {
    return {table, {{get_trees(), run_count}, has_base ? get_trees() + run_count : nullptr}};
  }
};

void TableCache::find_tables(const Snapshot& snapshot, std::span<const std::string_view> names, ResolvedTable* tables) {
  if (!advance_to_snapshot(snapshot)) return resolve_tables(snapshot, names, tables);
  // NOLINTBEGIN(cppcoreguidelines-pro-type-member-init): only the first elements are used.
  std::array<uint64_t, kMaxBatchSize> hashes;
  std::array<size_t, kMaxBatchSize> slot_indexes;
  // NOLINTEND(cppcoreguidelines-pro-type-member-init)
  for (size_t index = 0; index < names.size(); ++index) {
    hashes[index] = compute_hash(names[index]);
    __builtin_prefetch(&slots_[hashes[index] & (slots_.size() - 1)]);
  }
  for (size_t index = 0; index < names.size(); ++index) {
    slot_indexes[index] = find_candidate_slot(hashes[index], hashes[index]);
    const Slot slot = slots_[slot_indexes[index]];
    for (size_t line = 0; line < slot.line_count; ++line) __builtin_prefetch(&lines_[slot.line_index + line]);
  }
  boost::container::static_vector<std::string_view, kMaxBatchSize> missed_names;
  boost::container::static_vector<size_t, kMaxBatchSize> missed_indexes;
  for (size_t index = 0; index < names.size(); ++index) {
    if (Entry* entry = get_entry(find_slot(slot_indexes[index], hashes[index], names[index]))) {
      tables[index] = entry->get_table();
    } else {
      missed_names.push_back(names[index]);
      missed_indexes.push_back(index);
    }
  }
  if (missed_names.empty()) return;

  std::array<ResolvedTable, kMaxBatchSize> resolved;
  resolve_tables(snapshot, {missed_names.data(), missed_names.size()}, resolved.data());
  for (size_t miss = 0; miss < missed_names.size(); ++miss) {
    tables[missed_indexes[miss]] = resolved[miss];
    if (resolved[miss].id != kNoTable) add_entry(hashes[missed_indexes[miss]], missed_names[miss], resolved[miss]);
  }
}

bool TableCache::advance_to_snapshot(const Snapshot& snapshot) {
  if (snapshot.checkpoint.id < checkpoint_id_ || snapshot.point.schema_epoch < schema_epoch_) return false;
  // With the same checkpoint, the snapshot's memtables hold every change after schema_epoch_.
  size_t change_count = 0;
  const auto remove_name = [&](const Memtable::SchemaChange& change) {
    const uint64_t hash = compute_hash(change.operation.key);
    if (Entry* entry = get_entry(find_slot(hash, hash, change.operation.key))) entry->table = kNoTable;
    return ++change_count < kMaxRemovedNameCount;
  };
  if (is_full_ || slots_.empty()) {
    clear_entries(std::clamp(2 * slots_.size(), kMinLineCount, kMaxLineCount));
  } else if (snapshot.checkpoint.id != checkpoint_id_ || (snapshot.point.schema_epoch != schema_epoch_ &&
                                                          !snapshot.visit_schema_changes(schema_epoch_, remove_name))) {
    clear_entries(slots_.size());
  }
  checkpoint_id_ = snapshot.checkpoint.id;
  schema_epoch_ = snapshot.point.schema_epoch;
  return true;
}

void TableCache::clear_entries(size_t line_count) {
  // NOLINTNEXTLINE(*-avoid-c-arrays)
  if (line_count != slots_.size()) lines_ = std::make_unique_for_overwrite<Line[]>(line_count);
  slots_.assign(line_count, {});
  used_line_count_ = 0;
  entry_count_ = 0;
  is_full_ = false;
}

size_t TableCache::find_candidate_slot(size_t index, uint64_t hash) const {
  for (;; ++index) {
    index &= slots_.size() - 1;
    if (slots_[index].tag == get_tag(hash) || slots_[index].line_count == 0) return index;
  }
}

size_t TableCache::find_slot(size_t index, uint64_t hash, std::string_view name) const {
  for (;; ++index) {
    index = find_candidate_slot(index, hash);
    if (Entry* entry = get_entry(index); entry == nullptr || entry->has_name(name)) return index;
  }
}

TableCache::Entry* TableCache::get_entry(size_t slot_index) const {
  const Slot slot = slots_[slot_index];
  return slot.line_count != 0 ? reinterpret_cast<Entry*>(&lines_[slot.line_index]) : nullptr;
}

void TableCache::add_entry(uint64_t hash, std::string_view name, const ResolvedTable& table) {
  const auto [runs, base] = table.trees;
  const size_t byte_count =
      Entry::get_trees_offset(name.size()) + (runs.size() + (base != nullptr ? 1 : 0)) * sizeof(Tree);
  const size_t line_count = (byte_count + sizeof(Line) - 1) / sizeof(Line);
  Slot& slot = slots_[find_slot(hash, hash, name)];
  if (slot.line_count != 0 || line_count > UINT8_MAX) return;
  is_full_ = is_full_ || used_line_count_ + line_count > slots_.size() || entry_count_ >= slots_.size() / 2;
  if (is_full_) return;

  slot = {static_cast<uint16_t>(used_line_count_), static_cast<uint8_t>(line_count), get_tag(hash)};
  auto* entry = new (&lines_[used_line_count_])
      Entry{table.id, static_cast<uint32_t>(name.size()), static_cast<uint16_t>(runs.size()), base != nullptr};
  name.copy(entry->get_name_bytes(), name.size());
  std::uninitialized_copy_n(runs.data(), runs.size(), entry->get_trees());  // NOLINT(modernize-use-ranges)
  if (base != nullptr) std::construct_at(entry->get_trees() + runs.size(), *base);
  used_line_count_ += line_count;
  ++entry_count_;
}

}  // namespace fstore
