#include "engine/reads/table_overlay_copy.h"

namespace fstore {
namespace {

constexpr size_t kRowsPerSlice = 512;
constexpr size_t kRowOverheadBytes = 256;
constexpr size_t kReservationStepBytes = 32 * kKiB;
// A copy keeps its memory for as long as its scan runs, so it takes none once this fraction of the queue is in use.
constexpr size_t kQueueDivisor = 4;

}  // namespace

TableOverlayCopy::Progress TableOverlayCopy::run_slice(const ReadRequest& request, const Snapshot& source,
                                                       MemoryOwner owner) {
  const TableId table = source.names.find_table(request.table).value_or(kNoTable);
  const Position position = source.point.position;
  size_t row_count = 0;
  for (; copied_memtable_count_ < source.memtables.size(); ++copied_memtable_count_, next_key_.clear()) {
    const Memtable& memtable = *source.memtables[source.memtables.size() - 1 - copied_memtable_count_];
    KeyRange range = request.get_key_range();
    range.lower = std::max(range.lower, next_key_);
    for (Memtable::Cursor cursor(memtable, table, position, range, Direction::kForward);
         cursor.get_state() != RowCursor::State::kAtEnd; cursor.advance()) {
      if (range.upper && cursor.get_row().key >= *range.upper) break;
      if (++row_count > kRowsPerSlice) {
        next_key_ = cursor.get_row().key;
        return Progress::kBudgetExhausted;
      }
      if (cursor.get_state() == RowCursor::State::kAtNewerRow && !cursor.load_older_version()) continue;
      Row row = cursor.get_row();
      if (request.scan_result != ReadRequest::ScanResult::kRows) row.value = {};
      if (!try_add_row(table, row, position, owner)) return Progress::kTooLarge;
    }
  }
  return Progress::kFinished;
}

bool TableOverlayCopy::try_add_row(TableId table, Row row, Position position, MemoryOwner owner) {
  const size_t byte_count = (memtable_ ? memtable_->get_byte_count() : sizeof(Memtable)) + kRowOverheadBytes +
                            row.key.size() + row.value.size();
  if (byte_count > memory_.get_byte_count() &&
      (byte_count > kMaxBytes || queue_.get_used_bytes() > queue_.get_limit_bytes() / kQueueDivisor ||
       !memory_.try_grow(byte_count + kReservationStepBytes, owner))) {
    return false;
  }
  if (!memtable_) memtable_ = std::make_shared<Memtable>();
  if (!row.value.empty()) {
    SharedBytes value = std::make_shared<const std::string>(row.value);
    row.value = *value;
    memtable_->retain_segment(std::move(value));
  }
  const OperationType type = row.is_deleted ? OperationType::kDeleteRow : OperationType::kPutRow;
  memtable_->add_row({type, table, row.key, row.value.empty() ? "" : row.value, row.deadline_ms}, position);
  return true;
}

std::shared_ptr<const Snapshot> TableOverlayCopy::take_snapshot(const Snapshot& source) {
  auto snapshot = std::make_shared<Snapshot>(source);
  snapshot->memtables.clear();
  if (memtable_) snapshot->memtables.push_back(std::move(memtable_));
  return snapshot;
}

}  // namespace fstore
