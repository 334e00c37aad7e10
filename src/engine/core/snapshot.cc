#include "engine/core/snapshot.h"

#include "engine/table/tree_writer.h"

namespace fstore {

void Snapshot::apply_schema_change(const Operation& operation) {
  point.next_table_id = std::max(point.next_table_id, operation.table + 1);
  if (operation.type == OperationType::kDropTable) handles.erase(operation.table);
  if (operation.type != OperationType::kAttachTable) return;
  if (const auto base = decode_valid_value<Tree>(operation.value); !base.is_empty()) {
    handles.insert_or_assign(operation.table, new TableHandle({base}));
  }
}

size_t Snapshot::get_overlay_bytes() const {
  size_t byte_count = 0;
  for (const auto& memtable : memtables) byte_count += memtable->get_byte_count();
  return byte_count;
}

uint64_t Snapshot::get_min_deadline_ms() const {
  uint64_t deadline_ms = checkpoint_min_deadline_ms;
  for (const auto& memtable : memtables) deadline_ms = std::min(deadline_ms, memtable->get_min_deadline_ms());
  return std::max(deadline_ms, log_time_ms);
}

std::vector<std::shared_ptr<const Memtable>> Snapshot::get_frozen_memtables(uint64_t begin, uint64_t end) const {
  std::vector<std::shared_ptr<const Memtable>> result;
  for (size_t index = memtables.size() - 1; index > 0; --index) {
    const uint64_t sequence = memtables[index]->get_end().next_slot.sequence;
    if (sequence > begin && sequence <= end) result.push_back(memtables[index]);
  }
  return result;
}

std::vector<Row> collect_table_rows(std::span<const std::shared_ptr<const Memtable>> memtables, TableId table) {
  std::vector<Row> rows;
  for (const auto& memtable : memtables) {
    std::vector<Row> newer = memtable->collect_rows(table);
    rows = rows.empty() ? std::move(newer) : merge_rows(newer, rows);
  }
  return rows;
}

}  // namespace fstore
