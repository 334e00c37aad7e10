#pragma once

#include <array>
#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory_resource>
#include <optional>
#include <random>
#include <vector>

#include "engine/table/row_cursor.h"
#include "storage/format/log_segment.h"
#include "storage/format/page.h"

namespace fstore {

// The operations logged between two checkpoint cuts: a skip list of row versions per table, and the schema changes.
//
// One thread adds while any number read without locks. Nothing is removed or overwritten, a node is complete before a
// release store links it, and readers ignore versions above their snapshot's position.
class Memtable {
  struct Node;

 public:
  struct SchemaChange {
    Operation operation;
    uint64_t schema_epoch;  // After the change.
    const SchemaChange* previous;
  };

  // It stops at newer rows too, so that a scan passes only those in its way, and within its budget.
  class Cursor final : public RowCursor {
   public:
    Cursor(const Memtable& memtable, TableId table, Position position, const KeyRange& range, Direction direction);
    void advance() override;
    bool load_older_version() override;

   private:
    void move_to_node(const Node* node);

    const Node* head_;
    const Node* node_ = nullptr;
    Position position_;
    Direction direction_;
  };

  // Visits the newest version of each row of a frozen memtable. It reads memory sequentially, unlike Cursor.
  class UnorderedCursor {
   public:
    explicit UnorderedCursor(const Memtable& memtable) : node_(memtable.last_created_node_) {}
    [[nodiscard]] bool is_at_row() const { return node_ != nullptr; }
    [[nodiscard]] TableId get_table() const;
    [[nodiscard]] Row get_row() const;
    void advance();

   private:
    const Node* node_;
  };

  // For the adding thread. Operations point into `segment_bytes`, which the memtable keeps alive.
  void retain_segment(SharedBytes segment_bytes);
  void add_row(const Operation& operation, Position position);
  void add_schema_change(const Operation& operation, uint64_t schema_epoch);
  // Loads what add_row() reads for the first operation of each record into the CPU cache. The searches run in lockstep,
  // so that their cache misses overlap.
  void prefetch_insertions(std::span<const LogRecord> records) const;
  void freeze(const LogPoint& end) { end_ = end; }
  void set_log_time(uint64_t log_time_ms) { log_time_ms_ = log_time_ms; }
  // The earliest deadline among all versions of a table's rows, for the tables that have one.
  [[nodiscard]] const boost::unordered_flat_map<TableId, uint64_t>& get_min_deadlines() const { return min_deadlines_; }

  // Starts loading the part of the filter that find_row() reads.
  void prefetch_filter(TableId table, const HashedKey& key) const;
  // Returns the newest version at or below `position`, which may be a deletion.
  [[nodiscard]] std::optional<Row> find_row(TableId table, const HashedKey& key, Position position) const;
  // May be newer than the caller's snapshot.
  [[nodiscard]] const SchemaChange* get_newest_schema_change() const { return newest_schema_change_; }
  // The earliest deadline among all versions of rows, and the imported tables. It may be from after that snapshot.
  [[nodiscard]] uint64_t get_min_deadline_ms() const { return min_deadline_ms_.load(std::memory_order_relaxed); }
  [[nodiscard]] size_t get_byte_count() const { return byte_count_.load(std::memory_order_relaxed); }

  // For frozen memtables.
  [[nodiscard]] const LogPoint& get_end() const { return end_; }
  // 0 unless one of its records has set the log time.
  [[nodiscard]] uint64_t get_log_time_ms() const { return log_time_ms_; }
  [[nodiscard]] const std::vector<TableId>& get_written_tables() const { return written_tables_; }
  [[nodiscard]] size_t get_row_count() const { return row_count_; }
  // The newest version of each of the table's rows, sorted by key.
  [[nodiscard]] std::vector<Row> collect_rows(TableId table) const;

 private:
  static constexpr size_t kMaxHeight = 10;
  static constexpr size_t kBucketCount = 8192;
  static constexpr size_t kFilterWordCount = 8192;
  static constexpr size_t kShortcutCount = 8192;
  struct TableEntry;
  // A hash table of the tables' heads. Its size is a power of two.
  using Buckets = std::span<std::atomic<const TableEntry*>>;

  void* allocate_bytes(size_t byte_count);
  Node* create_node(TableId table, std::string_view key, size_t height);
  Node* find_or_create_node(TableId table, std::string_view key);
  [[nodiscard]] Node* find_shortcut(uint64_t hash, TableId table, std::string_view key) const;
  [[nodiscard]] Node* find_head(TableId table) const;
  Node* find_or_create_head(TableId table);
  void insert_head(Buckets buckets, Node* head);
  void grow_buckets();
  void add_deadline(uint64_t deadline_ms);

  std::array<std::atomic<const TableEntry*>, kBucketCount> initial_bucket_array_{};
  const Buckets initial_buckets_{initial_bucket_array_};
  // Growing replaces it with a copy. A reader of an earlier one misses only tables that are newer than its snapshot.
  std::atomic<const Buckets*> buckets_ = &initial_buckets_;
  std::array<std::atomic<uint64_t>, kFilterWordCount> filter_{};  // Over (table, key).
  // The node written last among those with equal hashes of (table, key). It avoids most searches of a skip list.
  std::array<std::atomic<Node*>, kShortcutCount> shortcuts_{};
  std::atomic<const SchemaChange*> newest_schema_change_ = nullptr;
  std::atomic<size_t> byte_count_ = sizeof(Memtable);
  // On each level, the last node up to the one inserted last. Rows that arrive in order need no search.
  std::array<const Node*, kMaxHeight> insertion_path_{};
  const Node* last_created_node_ = nullptr;
  size_t row_count_ = 0;
  std::pmr::monotonic_buffer_resource arena_;
  std::minstd_rand height_random_{1};  // NOLINT(cert-msc51-cpp): heights need no unpredictability.
  std::vector<SharedBytes> segments_;
  std::vector<TableId> written_tables_;
  boost::unordered_flat_map<TableId, uint64_t> min_deadlines_;
  std::atomic<uint64_t> min_deadline_ms_ = kNoDeadlineMs;
  LogPoint end_;
  uint64_t log_time_ms_ = 0;
};

}  // namespace fstore
