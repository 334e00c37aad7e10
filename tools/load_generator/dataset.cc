#include "tools/load_generator/dataset.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <numeric>

namespace fstore::bench {
namespace {

constexpr uint32_t kChurningRowCount = 4;
constexpr uint32_t kRecentRowCount = 100;
constexpr std::array<double, kTablesPerMerchant> kTableShares = {0.30, 0.20, 0.15, 0.10, 0.10, 0.05, 0.05, 0.05};
// A prime above any row or merchant count, so that multiplication by it permutes the residues.
constexpr uint64_t kPermutationPrime = 4'294'967'311;

// One merchant in 20, or enough for half a second of schema changes to be in flight.
uint32_t count_churning_merchants(const Options& options) {
  const auto count = std::max(options.merchant_count / 20, static_cast<uint32_t>(options.schema_change_rate / 2));
  return std::min(count, options.merchant_count / 2);
}

}  // namespace

Dataset::Dataset(const Options& options) : options_(options) {
  const uint64_t churning_count = count_churning_merchants(options);
  absent_merchant_count_ = static_cast<uint32_t>((churning_count + 9) / 10);
  const uint32_t merchant_count = options.merchant_count + absent_merchant_count_;
  tables_ = std::vector<Table>(size_t{merchant_count} * kTablesPerMerchant);

  std::vector<double> weights(merchant_count);
  for (uint64_t rank = 0; rank < merchant_count; ++rank) {
    const auto merchant = static_cast<uint32_t>(rank * kPermutationPrime % merchant_count);
    merchants_by_rank_.push_back(merchant);
    if ((rank + 1) * churning_count / merchant_count > rank * churning_count / merchant_count) {
      churning_merchants_.push_back(merchant);
    } else {
      weights[merchant] = 1 / std::sqrt(static_cast<double>(rank + 1));
    }
  }
  const double mean_value_size = static_cast<double>(options.min_value_size + options.max_value_size) / 2;
  const double rows_per_weight =
      static_cast<double>(options.data_size) / mean_value_size / std::reduce(weights.begin(), weights.end());
  for (TableNumber table = 0; table < tables_.size(); ++table) {
    const double weight = weights[table / kTablesPerMerchant] * kTableShares.at(table % kTablesPerMerchant);
    const auto row_count = weight > 0 ? static_cast<uint32_t>(std::ceil(weight * rows_per_weight)) : kChurningRowCount;
    tables_[table].initial_row_count = row_count;
    tables_[table].is_churning = weight == 0;
    set_row_count(table, row_count);
  }
}

std::vector<bool> Dataset::get_initial_merchants() const {
  std::vector<bool> is_present(get_merchant_count(), true);
  for (const uint32_t merchant : std::span(churning_merchants_).last(absent_merchant_count_)) {
    is_present[merchant] = false;
  }
  return is_present;
}

uint64_t Dataset::get_dataset_id() const {
  const std::array<uint64_t, 4> fields = {options_.merchant_count, churning_merchants_.size(), options_.data_size,
                                          options_.min_value_size + options_.max_value_size};
  return XXH3_64bits(fields.data(), sizeof fields);
}

std::optional<history::ValueStamp> Dataset::get_value_stamp() const {
  if (!options_.has_imported_dataset()) return std::nullopt;
  return history::ValueStamp{get_dataset_id(), options_.writer_id};
}

KeyNumber Dataset::get_first_scanned_key(TableNumber table) const {
  const bool is_skipped = options_.has_imported_dataset() && table < tables_.size() && !tables_[table].is_churning;
  return is_skipped ? get_initial_row_count(table) - 1 : 0;
}

uint64_t Dataset::get_hot_set_generation(Duration elapsed) const {
  const int64_t period_count = options_.hot_set_period > 0s ? elapsed / options_.hot_set_period : 0;
  return static_cast<uint64_t>(period_count) + (options_.is_after_step(elapsed) ? 1 : 0);
}

uint32_t Dataset::draw_merchant(Random& random, Duration elapsed, history::Traffic traffic) const {
  if (traffic == history::Traffic::kBurst) return get_burst_merchant();
  const uint32_t first_rank = options_.burst_read_factor > 0 || options_.burst_write_factor > 0 ? 1 : 0;
  const uint64_t count = get_merchant_count() - first_rank;
  // A step of the golden ratio puts each hot set far from all recent ones.
  const uint64_t offset = get_hot_set_generation(elapsed) * (count * 618 / 1000);
  return merchants_by_rank_[first_rank + ((random.draw_zipf_rank(count, options_.zipf_exponent) + offset) % count)];
}

TableNumber Dataset::draw_table(Random& random, uint32_t merchant) {
  return (merchant * kTablesPerMerchant) + static_cast<uint32_t>(random.draw_below(kTablesPerMerchant));
}

KeyNumber Dataset::draw_popular_key(Random& random, TableNumber table, Duration elapsed) const {
  const uint32_t row_count = get_initial_row_count(table);
  const uint64_t rank = random.draw_zipf_rank(row_count, options_.zipf_exponent);
  const uint64_t offset = Random(table, get_hot_set_generation(elapsed)).draw_below(row_count);
  return ((rank * kPermutationPrime) + offset) % row_count;
}

KeyNumber Dataset::draw_recent_key(Random& random, TableNumber table) const {
  const uint32_t row_count = std::max(get_row_count(table), 1U);
  return row_count - 1 - random.draw_zipf_rank(row_count, options_.zipf_exponent);
}

history::Row Dataset::draw_read_row(Random& random, TableNumber table, Duration elapsed) const {
  const bool is_recent = random.draw_with_percent(options_.recent_read_percent);
  return {table, is_recent ? draw_recent_key(random, table) : draw_popular_key(random, table, elapsed)};
}

history::Operation Dataset::draw_row_write(Random& random, uint32_t merchant, std::span<uint32_t> next_keys,
                                           bool is_scattered) const {
  using history::OperationKind;
  const TableNumber table = draw_table(random, merchant);
  uint32_t& next_key = next_keys[table];
  const double percent = is_scattered ? 100 : random.draw_fraction() * 100;
  if (percent < options_.append_percent || next_key == 0) return {OperationKind::kPut, {table, next_key++}};
  const bool is_recent = percent < options_.append_percent + options_.recent_write_percent;
  const KeyNumber key = next_key - 1 - random.draw_below(is_recent ? std::min(next_key, kRecentRowCount) : next_key);
  // A later run could not distinguish a deleted row of an imported data set from a lost one.
  const bool can_delete = !options_.has_imported_dataset() || !is_permanent_row({table, key});
  const bool is_delete = random.draw_with_percent(options_.delete_percent) && can_delete;
  return {is_delete ? OperationKind::kDelete : OperationKind::kPut, {table, key}};
}

}  // namespace fstore::bench
