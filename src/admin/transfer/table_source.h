#pragma once

#include "admin/bulk_load/pinned_database.h"
#include "admin/transfer/page_file.h"
#include "storage/metadata/past_tables.h"

namespace fstore::transfer {

struct SourceOptions {
  std::string prefix;  // Of the tables' names.
  HistoryTarget target;
  size_t thread_count = 16;  // They mostly wait for the store.
  std::string temporary_directory = "/tmp";
  Duration lease_duration = 5min;
};

// The tables with a prefix at one position, as trees that stay readable until this object is destroyed.
//
// For a past position, the rows in the log after the kept checkpoint are sorted externally. They become one more run of
// each table, in a temporary file, so memory depends on the length of neither the log nor the tables.
class TableSource {
 public:
  static Result<std::unique_ptr<TableSource>> open(DatabaseClient& database, const SourceOptions& options);

  [[nodiscard]] DatabaseClient& get_database() const { return database_; }
  [[nodiscard]] const PageFile& get_page_file() const { return page_file_; }
  [[nodiscard]] Position get_position() const { return state_.position; }
  [[nodiscard]] uint64_t get_log_time_ms() const { return state_.log_time_ms; }
  // Sorted by name.
  [[nodiscard]] std::span<const CatalogEntry> get_tables() const { return state_.tables; }
  [[nodiscard]] uint64_t count_page_bytes() const;
  [[nodiscard]] Status check_lease() const { return pinned_->check_lease(); }
  // Adds the likely causes to the error about a missing object.
  [[nodiscard]] Status explain_error(Status status) const;

 private:
  TableSource(DatabaseClient& database, SourceOptions options, std::unique_ptr<PinnedDatabase> pinned)
      : database_(database), options_(std::move(options)), pinned_(std::move(pinned)) {}

  void select_checkpoint_tables();
  Status replay_log();

  DatabaseClient& database_;
  SourceOptions options_;
  std::unique_ptr<PinnedDatabase> pinned_;
  PastTables state_;
  PageFile page_file_;
};

}  // namespace fstore::transfer
