#include "engine/feed/change_window.h"

#include <algorithm>
#include <ranges>

namespace fstore {
namespace {

std::optional<uint32_t> find_prefix(const std::vector<std::string>& prefixes, std::string_view table) {
  const auto successor = std::ranges::upper_bound(prefixes, table, std::less<>());
  if (successor == prefixes.begin() || !table.starts_with(*std::prev(successor))) return std::nullopt;
  return static_cast<uint32_t>(successor - prefixes.begin() - 1);
}

std::optional<SelectedChange> select_change(const Change& change, const std::vector<std::string>& prefixes) {
  const std::optional<uint32_t> prefix_index = find_prefix(prefixes, change.table->get_name());
  if (change.kind == ChangeKind::kRename) {
    const std::optional<uint32_t> new_prefix_index = find_prefix(prefixes, change.value);
    if (prefix_index && !new_prefix_index) return SelectedChange{&change, ChangeKind::kDrop, *prefix_index};
    if (!prefix_index && new_prefix_index) return SelectedChange{&change, ChangeKind::kImport, *new_prefix_index};
  }
  if (!prefix_index) return std::nullopt;
  return SelectedChange{&change, change.kind, *prefix_index};
}

}  // namespace

TableNamesById index_names_by_id(const TableNames& names) {
  std::vector<const TableName*> entries;
  entries.reserve(names.get_table_count());
  names.visit_names({}, SIZE_MAX, [&](std::string_view name) { entries.push_back(names.find_name(name)); });
  std::ranges::sort(entries, {}, &TableName::get_table);
  TableNamesById names_by_id;
  for (const TableName* entry : entries) names_by_id.insert_or_assign(entry->get_table(), entry);
  return names_by_id;
}

bool ChangeWindow::has_bytes_after(Position position, size_t byte_count) const {
  size_t total_bytes = 0;
  for (const auto& chunk : std::views::reverse(chunks_)) {
    if (chunk->end_position <= position) break;
    total_bytes += chunk->get_memory_bytes();
    if (total_bytes >= byte_count) return true;
  }
  return false;
}

const ChangeChunk* ChangeWindow::append_segment(const Segment& segment) {
  const Position end_position = get_end_position();
  if (segment.get_end_position() <= end_position) return nullptr;
  auto chunk = std::make_shared<ChangeChunk>();
  chunk->bytes = segment.bytes;
  chunk->end_position = segment.get_end_position();
  chunk->creation_time = get_current_time();
  size_t operation_count = 0;
  for (const LogRecord& record : segment.records) operation_count += record.size();
  chunk->changes.reserve(operation_count);
  Position position = segment.header.previous_position;
  for (const LogRecord& record : segment.records) {
    if (++position <= end_position) continue;
    for (const Operation& operation : record) {
      if (std::optional<Change> change = apply_operation(operation, position)) {
        chunk->changes.push_back(std::move(*change));
      }
    }
  }
  memory_bytes_ += chunk->get_memory_bytes();
  return chunks_.emplace_back(std::move(chunk)).get();
}

void ChangeWindow::skip_segment(const Segment& segment) {
  remove_all_chunks();
  for (const LogRecord& record : segment.records) {
    for (const Operation& operation : record) {
      if (operation.changes_schema()) apply_operation(operation, 0);
    }
  }
  start_position_ = segment.get_end_position();
}

std::optional<Change> ChangeWindow::apply_operation(const Operation& operation, Position position) {
  using enum OperationType;
  if (operation.type == kCreateTable || operation.type == kAttachTable) {
    names_.insert_or_assign(operation.table, TableName::create(operation.table, operation.key));
  }
  Change change{position, names_.find(operation.table)};
  // A large record has its schema changes first, so it can have rows of a table that it has dropped.
  if (!change.table) return std::nullopt;
  switch (operation.type) {
    case kPutRow:
      change.key = operation.key;
      change.value = operation.value;
      if (operation.deadline_ms != kNoDeadlineMs) change.deadline_ms = operation.deadline_ms;
      return change;
    case kDeleteRow:
    case kExpireRow:
      change.kind = operation.type == kDeleteRow ? ChangeKind::kDelete : ChangeKind::kExpire;
      change.key = operation.key;
      return change;
    case kCreateTable:
    case kAttachTable:
      change.kind = operation.type == kCreateTable ? ChangeKind::kCreate : ChangeKind::kImport;
      return change;
    case kDropTable:
      change.kind = ChangeKind::kDrop;
      names_.erase(operation.table);
      return change;
    case kRenameTable:
      change.kind = ChangeKind::kRename;
      change.value = operation.value;
      names_.insert_or_assign(operation.table, TableName::create(operation.table, operation.value));
      return change;
    default:
      return std::nullopt;
  }
}

void ChangeWindow::remove_all_chunks() {
  while (!chunks_.empty()) remove_oldest_chunk();
}

void ChangeWindow::limit_memory(size_t max_bytes) {
  while (chunks_.size() > 1 && memory_bytes_ > max_bytes) remove_oldest_chunk();
}

void ChangeWindow::remove_old_chunks(Position position, TimePoint time) {
  while (!chunks_.empty() && start_position_ < position && chunks_.front()->creation_time < time) remove_oldest_chunk();
}

void ChangeWindow::remove_oldest_chunk() {
  start_position_ = chunks_.front()->end_position;
  memory_bytes_ -= chunks_.front()->get_memory_bytes();
  chunks_.pop_front();
}

void ChangeWindow::select_changes(const FeedRequest& request, Position max_position, FeedBatch& batch) const {
  const Position cursor = batch.next_cursor;
  FSTORE_CHECK(cursor >= start_position_);
  const auto ends_before_cursor = [&](const auto& chunk) { return chunk->end_position <= cursor; };
  for (const auto& chunk :
       std::ranges::subrange(std::ranges::partition_point(chunks_, ends_before_cursor), chunks_.end())) {
    for (auto change = std::ranges::upper_bound(chunk->changes, cursor, {}, &Change::position);
         change != chunk->changes.end() && change->position <= max_position; ++change) {
      const std::optional<SelectedChange> selected = select_change(*change, request.prefixes);
      if (!selected) continue;
      if (batch.changes.empty() || batch.changes.back().source->position != change->position) {
        if (batch.record_count == request.max_record_count || batch.max_encoded_bytes >= kMaxBatchBytes) {
          batch.next_cursor = batch.changes.back().source->position;
          return;
        }
        ++batch.record_count;
      }
      if (batch.chunks.empty() || batch.chunks.back() != chunk) batch.chunks.push_back(chunk);
      batch.changes.push_back(*selected);
      batch.max_encoded_bytes += selected->get_max_encoded_bytes();
    }
  }
  batch.next_cursor = std::max(cursor, std::min(max_position, get_end_position()));
}

}  // namespace fstore
