// The two kinds of log object: segments of committed records, and the seal that ends a term.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "storage/format/coding.h"
#include "storage/format/types.h"

namespace fstore {

// Truncation is logged as kDropTable followed by kCreateTable with a new id.
enum class OperationType : uint8_t {
  kPutRow,
  kDeleteRow,
  kCreateTable,
  kDropTable,
  kRenameTable,
  kAttachTable,  // Creates a table from imported pages. `value` is its Tree.
  kAttachPacks,  // `value` lists the PackUsage of the tables that the record attaches.
  kSetLease,     // `value` is the Lease, and `table` the last id that it reserves.
  // From stored format 5 on:
  kExpireRow,   // Deletes a row that has expired, which changes no read.
  kSetLogTime,  // Raises the log time to `deadline_ms`. It is the first operation of its record.
};

// Operations are validated and resolved to table ids by the primary, so applying one cannot fail.
struct Operation {
  OperationType type = OperationType::kPutRow;
  TableId table = 0;
  std::string_view key;                  // The row's key, or the table's (old) name.
  std::string_view value;                // The row's value, the table's new name, or an encoded structure.
  uint64_t deadline_ms = kNoDeadlineMs;  // Of a put.

  // Of the stored type: a deadline follows the value.
  static constexpr uint8_t kDeadlineFlag = 0x40;

  [[nodiscard]] bool changes_schema() const {
    return type >= OperationType::kCreateTable && type <= OperationType::kSetLease;
  }
  [[nodiscard]] bool changes_row() const {
    return type <= OperationType::kDeleteRow || type == OperationType::kExpireRow;
  }
  // Requires changes_row().
  [[nodiscard]] Row get_row() const { return {key, value, type != OperationType::kPutRow, deadline_ms}; }
  template <typename Self>
  static void visit_fields(Self& self, auto& archive) {
    auto stored_type =
        static_cast<uint8_t>(fmt::underlying(self.type) | (self.deadline_ms != kNoDeadlineMs ? kDeadlineFlag : 0));
    archive(stored_type, self.table, self.key, self.value);
    if ((stored_type & kDeadlineFlag) != 0) archive(self.deadline_ms);
    if constexpr (!std::is_const_v<Self>) self.type = static_cast<OperationType>(stored_type & ~kDeadlineFlag);
  }
};

// One write command or transaction. It has one position.
using LogRecord = std::vector<Operation>;

// A segment is written only once the one this many sequences before it is in the store.
inline constexpr size_t kMaxSegmentsInFlight = 32;
inline constexpr uint64_t kUnknownInFlightCount = kMaxSegmentsInFlight - 1;

// The time of a segment's records before `end_index`, from the end of the previous such entry.
struct RecordTime {
  uint64_t end_index = 0;
  uint64_t time_ms = 0;

  static void visit_fields(auto& self, auto& archive) { archive(self.end_index, self.time_ms); }
};

struct SegmentHeader {
  uint64_t database_id = 0;
  LogSlot slot;
  Position previous_position = 0;  // The records have the positions that follow it.
  bool ends_with_cut = false;      // A checkpoint may be taken at the end of this segment.
  uint64_t time_ms = 0;            // The Unix time at which the primary sent it; 0 before stored format 3.
  // When it was sent, the store had all earlier segments but at most this many last ones. Stored from format 4 on.
  uint64_t in_flight_count = kUnknownInFlightCount;
  // From stored format 5 on, the first segment with records of a term follows a gap, which ends at `previous_position`.
  uint64_t gap_length = 0;
  // It is a batch that commits on log nodes, and is stored later, joined with the other batches of its slot. Unless it
  // ends with a cut, more of those may follow.
  bool is_partial = false;
  // The previous slot consists of such batches and has no cut, so a node that has all its records may proceed.
  bool closes_previous = false;
  // A segment that joins batches has `time_ms` of the last one, and these for the records of earlier ones.
  std::vector<RecordTime> earlier_times;

  // The position at which the segment before this one ends.
  [[nodiscard]] Position get_gap_start() const { return previous_position - gap_length; }
  [[nodiscard]] uint64_t get_record_time_ms(size_t record_index) const;
  [[nodiscard]] uint8_t get_version() const {
    if (is_partial || closes_previous || !earlier_times.empty()) return 5;
    if (gap_length > 0) return 4;
    if (in_flight_count != kUnknownInFlightCount) return 3;
    return time_ms > 0 ? 2 : 1;
  }
  static void visit_fields(auto& self, auto& archive) {
    archive(self.database_id, self.slot, self.previous_position, self.ends_with_cut);
    if (archive.get_version() >= 2) archive(self.time_ms);
    if (archive.get_version() >= 3) archive(self.in_flight_count);
    if (archive.get_version() >= 4) archive(self.gap_length);
    if (archive.get_version() >= 5) archive(self.is_partial, self.closes_previous, self.earlier_times);
  }
};

struct Segment {
  static constexpr ObjectType kType = ObjectType::kSegment;
  static constexpr uint8_t kNewestVersion = 5;
  SegmentHeader header;
  std::vector<LogRecord> records;
  SharedBytes bytes;  // The encoded segment, which the operations point into.

  [[nodiscard]] uint8_t get_version() const { return header.get_version(); }
  [[nodiscard]] Position get_end_position() const { return header.previous_position + records.size(); }
  [[nodiscard]] bool is_valid() const;
  static void visit_fields(auto& self, auto& archive) { archive(self.header, self.records); }
};

Result<Segment> decode_segment(SharedBytes bytes);

class SegmentBuilder {
 public:
  // With `log_time_ms`, the record is stored with a first operation that sets the log time.
  void add_record(const LogRecord& record, std::optional<uint64_t> log_time_ms = std::nullopt);
  void add_records(const SegmentBuilder& other) {
    records_ += other.records_;
    record_count_ += other.record_count_;
  }
  [[nodiscard]] size_t get_record_count() const { return record_count_; }
  [[nodiscard]] size_t get_byte_count() const { return records_.size(); }
  // Returns the encoded segment and empties the builder.
  SharedBytes finish_segment(const SegmentHeader& header);

 private:
  std::string records_;
  size_t record_count_ = 0;
};

// Occupies the first free slot of a term, so that the term's primary can commit nothing more. Its payload is empty:
// every seal has the same bytes, and a listing distinguishes it from a segment by its size, kEnvelopeBytes.
struct Seal {
  static constexpr ObjectType kType = ObjectType::kSeal;
  static void visit_fields(auto& /*self*/, auto& /*archive*/) {}
};

}  // namespace fstore
