#include "engine/core/segment_application.h"

#include <utility>

#include "runtime/base/coverage.h"

namespace fstore {
namespace {

// The attachment overwrites the name, which takes half as long as removing it first. `operation` is in `record`.
bool is_replaced_by_next(const Operation& operation, const LogRecord& record) {
  if (operation.type != OperationType::kDropTable || &operation == &record.back()) return false;
  const Operation& next = *(&operation + 1);
  return next.type == OperationType::kAttachTable && next.key == operation.key;
}

}  // namespace

SegmentApplication::SegmentApplication(std::shared_ptr<const Segment> segment, const Snapshot& current,
                                       const TableNames* names)
    : segment_(std::move(segment)),
      next_(std::make_shared<Snapshot>(current)),
      updates_names_(names == nullptr),
      first_cursor_{current.point.position - std::min(current.point.position, segment_->header.previous_position)} {
  if (names != nullptr) next_->names = *names;
}

bool SegmentApplication::visit_operations(Cursor& cursor, size_t& remaining_cost, auto visit) {
  for (; cursor.record_index < segment_->records.size(); cursor = {cursor.record_index + 1, 0}) {
    for (const LogRecord& record = segment_->records[cursor.record_index]; cursor.operation_index < record.size();) {
      if (remaining_cost == 0) return false;
      const Operation& operation = record[cursor.operation_index++];
      remaining_cost -= std::min(remaining_cost, operation.changes_schema() ? kSchemaChangeCost : 1);
      visit(operation);
    }
  }
  return true;
}

bool SegmentApplication::apply_slice(const Snapshot& current, Memtable& memtable, size_t max_cost) {
  if (!std::exchange(is_segment_retained_, true)) memtable.retain_segment(segment_->bytes);
  if (next_->checkpoint.id != current.checkpoint.id) {
    record_rare_branch("checkpoint adopted while a segment is applied");
    next_->checkpoint = current.checkpoint;
    next_->handles = current.handles;
    next_->checkpoint_min_deadline_ms = current.checkpoint_min_deadline_ms;
    handle_cursor_ = first_cursor_;
  }
  const bool is_memtable_complete = visit_operations(memtable_cursor_, max_cost, [&](const Operation& operation) {
    if (memtable_cursor_.operation_index == 1 && memtable_cursor_.record_index % kMaxBatchSize == 0) {
      const auto records = std::span(segment_->records).subspan(memtable_cursor_.record_index);
      memtable.prefetch_insertions(records.first(std::min(records.size(), kMaxBatchSize)));
    }
    add_operation(operation, segment_->header.previous_position + memtable_cursor_.record_index + 1, memtable);
  });
  if (!is_memtable_complete || schema_change_position_ == 0) return is_memtable_complete;
  return visit_operations(handle_cursor_, max_cost, [&](const Operation& operation) {
    if (operation.changes_schema()) next_->apply_schema_change(operation);
  });
}

void SegmentApplication::add_operation(const Operation& operation, Position position, Memtable& memtable) {
  if (operation.changes_row()) return memtable.add_row(operation, position);
  if (operation.type == OperationType::kSetLogTime) {
    next_->log_time_ms = operation.deadline_ms;
    return memtable.set_log_time(operation.deadline_ms);
  }
  if (std::exchange(schema_change_position_, position) != position) ++next_->point.schema_epoch;
  memtable.add_schema_change(operation, next_->point.schema_epoch);
  if (updates_names_ && !is_replaced_by_next(operation, segment_->records[memtable_cursor_.record_index])) {
    next_->names.apply_schema_change(operation);
  }
  if (operation.type == OperationType::kSetLease) {
    lease_editor_.apply_change(decode_valid_value<Lease>(operation.value), next_->leases);
  }
}

std::shared_ptr<Snapshot> SegmentApplication::finish_snapshot(const Snapshot& current) {
  next_->memtables = current.memtables;
  next_->freshness = current.freshness;
  if (const PositionGap gap{current.point.position, segment_->header.previous_position}; gap.is_valid()) {
    auto gaps = std::make_shared<PositionGaps>(*current.position_gaps);
    gaps->add_gap(gap);
    next_->position_gaps = std::move(gaps);
  }
  const SegmentHeader& header = segment_->header;
  next_->point.position = segment_->get_end_position();
  next_->point.next_slot = header.slot;
  next_->tip = LogTip::kOpenBatch;
  if (!header.is_partial || header.ends_with_cut) {
    ++next_->point.next_slot.sequence;
    next_->tip = header.is_partial ? LogTip::kClosedBatch : LogTip::kStored;
  }
  if (next_->tip == LogTip::kClosedBatch) next_->batch_cut_sequence = next_->point.next_slot.sequence;
  return std::move(next_);
}

}  // namespace fstore
