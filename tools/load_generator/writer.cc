#include "tools/load_generator/writer.h"

#include <algorithm>

namespace fstore::bench {
namespace {

using history::Operation;
using history::OperationKind;
using history::Outcome;
using history::Traffic;

constexpr uint64_t kWriterRandomStream = 2;
constexpr size_t kTransactionRowCount = 4;
// A writer that has fallen behind sends several writes per system call, but must still receive.
constexpr size_t kMaxWritesPerPoll = 1024;

class Writer {
 public:
  Writer(Context& context, WriteClient& client, std::vector<bool> is_present)
      : context_(context),
        options_(context.options),
        dataset_(context.dataset),
        client_(client),
        random_(options_.seed, kWriterRandomStream),
        is_present_(std::move(is_present)) {
    for (TableNumber table = 0; table < dataset_.get_table_count(); ++table) {
      next_keys_.push_back(dataset_.get_row_count(table));
    }
    for (const uint32_t merchant : dataset_.get_churning_merchants()) {
      (is_present_[merchant] ? droppable_merchants_ : creatable_merchants_).push_back(merchant);
    }
  }

  void run_schedule() {
    const Schedule& schedule = context_.schedule;
    ArrivalProcess shop_writes(options_.write_rate, schedule.start_time, random_);
    ArrivalProcess schema_changes(options_.schema_change_rate, schedule.start_time, random_);
    ArrivalProcess burst_writes(options_.write_rate * options_.burst_write_factor,
                                schedule.measurement_start_time + options_.burst_delay, random_);
    for (uint32_t index = 0; index < options_.cas_client_count; ++index) update_contended_row();
    const auto get_next_process = [&]() -> ArrivalProcess& {
      return *std::ranges::min({&shop_writes, &schema_changes, &burst_writes}, {}, &ArrivalProcess::get_next_time);
    };
    while (true) {
      const TimePoint end_time = schedule.end_time.load();
      const TimePoint due_time = std::min(BootClock::now(), end_time);
      for (size_t count = 0; count < kMaxWritesPerPoll && get_next_process().get_next_time() < due_time; ++count) {
        ArrivalProcess& next = get_next_process();
        const TimePoint intended_time = next.get_next_time();
        next.take_arrival(random_);
        if (&next == &schema_changes) {
          send_schema_change(intended_time);
        } else {
          send_row_write(&next == &burst_writes ? Traffic::kBurst : Traffic::kShop, intended_time);
        }
      }
      TimePoint deadline = get_next_process().get_next_time();
      if (deadline >= end_time) {
        if (client_.get_pending_count() == 0) return;
        deadline = kNoDeadline;
      }
      for (const CompletedWrite& write : client_.poll_writes(deadline)) handle_result(write);
    }
  }

 private:
  // Each client of --cas-clients repeats this as soon as its previous ROW.CAS has a result.
  void update_contended_row() {
    const TimePoint now = BootClock::now();
    if (now >= context_.schedule.end_time.load()) return;
    client_.send_compare_and_set({dataset_.get_merchants_by_rank().front() * kTablesPerMerchant, 0}, now);
  }

  uint32_t draw_present_merchant(Traffic traffic, TimePoint time, bool is_scattered) {
    while (true) {
      const uint32_t merchant = is_scattered
                                    ? static_cast<uint32_t>(random_.draw_below(dataset_.get_merchant_count()))
                                    : dataset_.draw_merchant(random_, time - context_.schedule.start_time, traffic);
      if (is_present_[merchant]) return merchant;
    }
  }

  Operation draw_update_of_next_table() {
    do {
      last_table_ = (last_table_ + 1) % dataset_.get_table_count();
    } while (!is_present_[last_table_ / kTablesPerMerchant]);
    return {OperationKind::kPut, {last_table_, random_.draw_below(std::max(next_keys_[last_table_], 1U))}};
  }

  void send_row_write(Traffic traffic, TimePoint intended_time) {
    if (options_.writes_tables_in_turn && traffic == Traffic::kShop) {
      return client_.send_write({draw_update_of_next_table()}, traffic, intended_time);
    }
    const bool is_scattered = traffic == Traffic::kShop && random_.draw_with_percent(options_.scattered_write_percent);
    const uint32_t merchant = draw_present_merchant(traffic, intended_time, is_scattered);
    const auto draw_operation = [&] { return dataset_.draw_row_write(random_, merchant, next_keys_, is_scattered); };
    if (is_scattered && random_.draw_with_percent(options_.cas_percent)) {
      return client_.send_compare_and_set(draw_operation().row, intended_time);
    }
    if (options_.expiring_percent > 0 && random_.draw_with_percent(options_.expiring_percent)) {
      const history::Row row = draw_operation().row;
      const auto duration_ms = static_cast<KeyNumber>(to_milliseconds(options_.time_to_live));
      return client_.send_write({{OperationKind::kTimeToLive, {row.table, duration_ms}}, {OperationKind::kPut, row}},
                                traffic, intended_time);
    }
    std::vector<Operation> operations(random_.draw_with_percent(options_.transaction_percent) ? kTransactionRowCount
                                                                                              : 1);
    std::ranges::generate(operations, draw_operation);
    client_.send_write(std::move(operations), traffic, intended_time);
  }

  void send_schema_change(TimePoint intended_time) {
    const size_t absent_count = creatable_merchants_.size() + pending_drop_count_;
    const bool is_create = !creatable_merchants_.empty() &&
                           (absent_count > dataset_.get_absent_merchant_count() || droppable_merchants_.empty());
    std::vector<uint32_t>& merchants = is_create ? creatable_merchants_ : droppable_merchants_;
    if (merchants.empty()) {
      context_.events.push_event(history::WriteResult{.outcome = Outcome::kNotSent,
                                                      .intended_time = intended_time,
                                                      .receive_time = BootClock::now(),
                                                      .is_schema_change = true});
      return;
    }
    std::swap(merchants[random_.draw_below(merchants.size())], merchants.back());
    const uint32_t merchant = merchants.back();
    merchants.pop_back();

    std::vector<Operation> operations(kTablesPerMerchant, {is_create ? OperationKind::kCreate : OperationKind::kDrop});
    for (uint32_t index = 0; index < kTablesPerMerchant; ++index) {
      operations[index].row.table = (merchant * kTablesPerMerchant) + index;
    }
    for (uint32_t index = 0; is_create && index < kTablesPerMerchant; ++index) {
      const TableNumber table = operations[index].row.table;
      next_keys_[table] = dataset_.get_initial_row_count(table);
      dataset_.set_row_count(table, next_keys_[table]);
      for (KeyNumber key = 0; key < next_keys_[table]; ++key) operations.push_back({OperationKind::kPut, {table, key}});
    }
    pending_drop_count_ += is_create ? 0 : 1;
    client_.send_write(std::move(operations), Traffic::kShop, intended_time);
  }

  void handle_result(const CompletedWrite& write) {
    const Outcome outcome = write.result.outcome;
    if (write.result.is_schema_change) {
      // A wrongly assumed outcome of an indeterminate change is corrected by the EXISTS or NOTABLE of the next one.
      const bool is_applied = history::has_position(outcome) || history::is_indeterminate(outcome);
      const bool is_create = write.operations.front().kind == OperationKind::kCreate;
      const uint32_t merchant = write.operations.front().row.table / kTablesPerMerchant;
      pending_drop_count_ -= is_create ? 0 : 1;
      is_present_[merchant] = is_create == is_applied;
      (is_present_[merchant] ? droppable_merchants_ : creatable_merchants_).push_back(merchant);
    } else if (write.result.traffic == Traffic::kCompareAndSet) {
      if (options_.cas_client_count > 0) update_contended_row();
    } else if (outcome == Outcome::kOk) {
      for (const auto& [kind, row] : write.operations) {
        if (kind != OperationKind::kTimeToLive && row.key >= dataset_.get_row_count(row.table)) {
          dataset_.set_row_count(row.table, static_cast<uint32_t>(row.key + 1));
        }
      }
    }
  }

  Context& context_;
  const Options& options_;
  Dataset& dataset_;
  WriteClient& client_;
  Random random_;
  std::vector<uint32_t> next_keys_;  // Indexed by table.
  // Changes only with the result of a schema change, so some row writes race with a drop.
  std::vector<bool> is_present_;
  // A churning merchant is in neither list while its schema change is in flight.
  std::vector<uint32_t> droppable_merchants_;
  std::vector<uint32_t> creatable_merchants_;
  size_t pending_drop_count_ = 0;
  TableNumber last_table_ = 0;
};

}  // namespace

void run_writer(Context& context, WriteClient& client, std::vector<bool> is_present) {
  Writer(context, client, std::move(is_present)).run_schedule();
}

}  // namespace fstore::bench
