#pragma once

#include <atomic>
#include <span>
#include <vector>

#include "tools/history/event.h"
#include "tools/history/value_stamp.h"
#include "tools/load_generator/options.h"
#include "tools/load_generator/random.h"

namespace fstore::bench {

using history::KeyNumber;
using history::TableNumber;

inline constexpr uint32_t kTablesPerMerchant = 8;

// The merchants, the sizes of their tables and the popularity of their rows. Thread-safe.
//
// Merchant m owns tables 8m to 8m + 7, whose keys count up from 0. The data belongs to permanent merchants, in
// proportion to 1 / sqrt(popularity rank). Schema changes drop and create churning merchants, which start with a few
// rows and are spread evenly over the ranks, so churn changes neither the data size nor the table count.
class Dataset {
 public:
  explicit Dataset(const Options& options);

  // Includes the churning merchants that are absent.
  [[nodiscard]] uint32_t get_merchant_count() const { return static_cast<uint32_t>(merchants_by_rank_.size()); }
  [[nodiscard]] uint32_t get_table_count() const { return get_merchant_count() * kTablesPerMerchant; }
  [[nodiscard]] const std::vector<uint32_t>& get_churning_merchants() const { return churning_merchants_; }
  // How many churning merchants are absent at a time.
  [[nodiscard]] uint32_t get_absent_merchant_count() const { return absent_merchant_count_; }
  [[nodiscard]] std::span<const uint32_t> get_merchants_by_rank() const { return merchants_by_rank_; }
  [[nodiscard]] uint32_t get_burst_merchant() const { return merchants_by_rank_.front(); }

  // Which merchants exist after loading.
  [[nodiscard]] std::vector<bool> get_initial_merchants() const;
  // A hash of the options that decide the tables' sizes.
  [[nodiscard]] uint64_t get_dataset_id() const;
  // The stamp on this run's values, if the data set is imported.
  [[nodiscard]] std::optional<history::ValueStamp> get_value_stamp() const;
  // Scans of the whole data set start at this key. Of an imported table's permanent rows, they read only the last.
  [[nodiscard]] KeyNumber get_first_scanned_key(TableNumber table) const;

  [[nodiscard]] uint32_t get_initial_row_count(TableNumber table) const { return tables_[table].initial_row_count; }
  // Whether `row` is part of the initial data and no schema change affects it.
  [[nodiscard]] bool is_permanent_row(const history::Row& row) const {
    return !tables_[row.table].is_churning && row.key < get_initial_row_count(row.table);
  }
  // One more than the highest acknowledged key.
  [[nodiscard]] uint32_t get_row_count(TableNumber table) const {
    return tables_[table].row_count.load(std::memory_order_relaxed);
  }
  void set_row_count(TableNumber table, uint32_t row_count) {
    tables_[table].row_count.store(row_count, std::memory_order_relaxed);
  }

  // `elapsed` is the time since the start of the run, which moves the hot set. In a run with a burst, only burst
  // traffic uses the burst merchant.
  uint32_t draw_merchant(Random& random, Duration elapsed, history::Traffic traffic) const;
  static TableNumber draw_table(Random& random, uint32_t merchant);
  // Zipf over the initial rows, with the popular ones spread over the table.
  KeyNumber draw_popular_key(Random& random, TableNumber table, Duration elapsed) const;
  // Zipf over the age of the rows.
  KeyNumber draw_recent_key(Random& random, TableNumber table) const;
  history::Row draw_read_row(Random& random, history::TableNumber table, Duration elapsed) const;
  // `next_keys` has the next key to append for each table, and an append advances it. A scattered write updates any
  // row.
  history::Operation draw_row_write(Random& random, uint32_t merchant, std::span<uint32_t> next_keys,
                                    bool is_scattered = false) const;

 private:
  struct Table {
    uint32_t initial_row_count = 0;
    std::atomic<uint32_t> row_count = 0;
    bool is_churning = false;
  };

  [[nodiscard]] uint64_t get_hot_set_generation(Duration elapsed) const;

  const Options& options_;
  uint32_t absent_merchant_count_ = 0;
  std::vector<uint32_t> merchants_by_rank_;
  std::vector<uint32_t> churning_merchants_;
  std::vector<Table> tables_;
};

}  // namespace fstore::bench
