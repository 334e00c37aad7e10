#include "cluster/primary/transaction_preparation.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>
#include <set>

#include "cluster/primary/lease_request.h"
#include "support/page_environment.h"

namespace fstore {
namespace {

using Type = Mutation::Type;
using Tables = std::map<std::string, TableId>;
using Rows = std::map<std::string, std::string>;

Tables list_tables(const TableNames& names) {
  Tables tables;
  names.visit_names({}, SIZE_MAX, [&](std::string_view name) { tables.emplace(name, names.find_table(name).value()); });
  return tables;
}

struct Model {
  // Fails the test unless each removed name exists, and each new name and id is free.
  void replay_record(const LogRecord& record) {
    using enum OperationType;
    for (const Operation& operation : record) {
      const std::string key(operation.key);
      const OperationType type = operation.type;
      if (type == kPutRow) rows[operation.table][key] = operation.value;
      if (type == kDeleteRow) rows[operation.table].erase(key);
      if (type == kDropTable || type == kRenameTable) {
        EXPECT_EQ(tables[key], operation.table);
        tables.erase(key);
      }
      if (type == kRenameTable) EXPECT_TRUE(tables.emplace(operation.value, operation.table).second);
      if (type != kCreateTable && type != kAttachTable) continue;
      EXPECT_TRUE(tables.emplace(key, operation.table).second);
      EXPECT_TRUE(used_ids.insert(operation.table).second);
    }
  }
  std::map<std::string, Rows> list_rows() {
    std::map<std::string, Rows> named_rows;
    for (const auto& [name, table] : tables) named_rows[name] = rows[table];
    return named_rows;
  }

  Tables tables;
  std::map<TableId, Rows> rows;
  std::set<TableId> used_ids;
};

// A sequencer whose records never commit.
struct RandomLog {
  RandomLog(uint32_t seed, ConditionReader& reader) : random(seed), conditions(reader) {}

  Mutation draw_mutation() {
    constexpr std::array kTypes = {Type::kCreateTable,  Type::kCreateTable,  Type::kDropTable,    Type::kTruncateTable,
                                   Type::kRenameTable,  Type::kRenameTable,  Type::kPutRow,       Type::kPutRow,
                                   Type::kDeleteRow,    Type::kExpectAbsent, Type::kIncrementRow, Type::kIncrementRow,
                                   Type::kIncrementRow, Type::kAttachTable,  Type::kReplaceTable};
    const auto draw_name = [&] { return std::to_string(random() % 6); };
    Mutation mutation{kTypes[random() % kTypes.size()], draw_name(), std::to_string(random() % 2), draw_name()};
    if (mutation.type == Type::kIncrementRow) mutation.value = encode_value(Increment{.delta = 1, .max_value = 6});
    if (mutation.is_attachment())
      mutation = {mutation.type, mutation.table, encode_value(next_import_table++), encode_value(Tree())};
    if (random() % 30 == 0) {
      mutation = {Type::kDropOtherTables, "", draw_name(), encode_value(PrefixDropRequest{1})};
    }
    return mutation;
  }
  Validation validate_at_once(const Transaction& transaction) {
    return validate_transaction(transaction, schema, uncommitted_rows, snapshot, conditions);
  }
  // It is valid now, unless it is empty.
  Transaction draw_large_transaction() {
    Transaction transaction;
    for (size_t count = random() % 12; count > 0; --count) {
      transaction.push_back(draw_mutation());
      if (!std::holds_alternative<ResolvedTransaction>(validate_at_once(transaction))) transaction.pop_back();
    }
    return transaction;
  }
  void append_record(ResolvedTransaction resolved) {
    const LogRecord& record = records.emplace_back(std::move(resolved)).record;
    schema = records.back().schema;
    uncommitted_rows.add_record(record, records.back().is_sorted);
    model.replay_record(record);
  }
  void sequence_small_writes(size_t max_count, TransactionPreparation* preparation) {
    for (size_t count = random() % (max_count + 1); count > 0; --count) {
      const Transaction& transaction = transactions.emplace_back(Transaction{draw_mutation()});
      if (preparation != nullptr && preparation->conflicts_with(transaction)) continue;
      Validation validation = validate_at_once(transaction);
      if (!std::holds_alternative<ResolvedTransaction>(validation)) continue;
      append_record(std::get<ResolvedTransaction>(std::move(validation)));
      if (preparation != nullptr) preparation->note_record(records.back().record);
    }
  }
  // Returns true if the transaction is valid.
  bool sequence_large_write() {
    const Transaction& transaction = transactions.emplace_back(draw_large_transaction());
    TransactionPreparation preparation(transaction, measure_transaction(transaction), 1 + random() % 3, schema,
                                       uncommitted_rows, conditions);
    for (bool is_prepared = false; !is_prepared; sequence_small_writes(2, &preparation)) {
      is_prepared = preparation.prepare_slice(snapshot);
    }
    const Validation expected = validate_at_once(transaction);
    Validation actual = preparation.finish_validation();
    if (const auto* failure = std::get_if<WriteResult>(&expected)) {
      EXPECT_EQ(std::get<WriteResult>(actual).outcome, failure->outcome);
      EXPECT_EQ(std::get<WriteResult>(actual).detail, failure->detail);
      return false;
    }
    Model expected_model = model;
    expected_model.replay_record(std::get<ResolvedTransaction>(expected).record);
    append_record(std::get<ResolvedTransaction>(std::move(actual)));
    EXPECT_EQ(records.back().result.incremented_values,
              std::get<ResolvedTransaction>(expected).result.incremented_values);
    EXPECT_EQ(model.list_rows(), expected_model.list_rows());
    return true;
  }
  void expect_state_matches_model() {
    EXPECT_EQ(list_tables(schema.names), model.tables);
    for (const auto& [name, table] : model.tables) {
      Rows rows;
      for (const char* key : {"0", "1"}) {
        const Operation* operation = uncommitted_rows.find_operation(table, key);
        if (operation != nullptr && operation->type == OperationType::kPutRow) rows[key] = operation->value;
      }
      EXPECT_EQ(rows, model.rows[table]);
    }
  }

  std::mt19937 random;
  ConditionReader& conditions;
  const Snapshot snapshot;
  Schema schema{.next_table_id = 1, .leases = std::make_shared<Leases>()};
  TableId next_import_table = 1000;
  std::deque<Transaction> transactions;
  std::deque<ResolvedTransaction> records;
  RowIndex uncommitted_rows;
  Model model;
};

TEST(TransactionPreparationTest, MatchesValidationInOneStepWhateverIsSequencedMeanwhile) {
  PageEnvironment pages;
  const MemoryAccount memory(kGiB);
  RowVersions versions;
  ConditionReader conditions(pages.fetcher, memory.get_condition_pool(), versions);
  size_t commit_count = 0;
  for (uint32_t seed = 0; seed < 3000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomLog log(seed, conditions);
    for (int round = 0; round < 3; ++round) {
      log.sequence_small_writes(20, nullptr);
      commit_count += log.sequence_large_write() ? 1 : 0;
      log.expect_state_matches_model();
    }
  }
  EXPECT_GT(commit_count, 5000);
  EXPECT_LT(commit_count, 8800);
}

TEST(TransactionPreparationTest, DropsTheOtherTablesOfAPrefixInSlices) {
  PageEnvironment pages;
  const MemoryAccount memory(kGiB);
  RowVersions versions;
  ConditionReader conditions(pages.fetcher, memory.get_condition_pool(), versions);
  RandomLog log(0, conditions);
  constexpr size_t kTableCount = 1000;
  for (TableId table = 1; table <= kTableCount; ++table) log.schema.names.add_table(fmt::format("a:{}", table), table);
  const Transaction restore{{Type::kDropOtherTables, "", "a:", encode_value(PrefixDropRequest{1})}};
  TransactionPreparation preparation(restore, measure_transaction(restore), 10, log.schema, log.uncommitted_rows,
                                     conditions);
  size_t slice_count = 1;
  while (!preparation.prepare_slice(log.snapshot)) ++slice_count;
  EXPECT_GE(slice_count, kTableCount / 10);
  EXPECT_FALSE(preparation.conflicts_with({{Type::kCreateTable, "b:new"}}));
  const auto resolved = std::get<ResolvedTransaction>(preparation.finish_validation());
  EXPECT_EQ(resolved.record.size(), kTableCount);
  EXPECT_EQ(resolved.schema.names.get_table_count(), 0);
}

TEST(TransactionPreparationTest, LogsNoTruncationOfATableThatTheTransactionHasLeftEmpty) {
  PageEnvironment pages;
  const MemoryAccount memory(kGiB);
  RowVersions versions;
  ConditionReader conditions(pages.fetcher, memory.get_condition_pool(), versions);
  RandomLog log(0, conditions);
  Transaction transaction(100, {Type::kTruncateTable, "t"});
  transaction.front().type = Type::kCreateTable;
  transaction[50] = {Type::kPutRow, "t", "key", "value"};
  log.append_record(std::get<ResolvedTransaction>(log.validate_at_once(transaction)));
  EXPECT_EQ(log.records.back().record.size(), 4);
  EXPECT_TRUE(log.model.list_rows().at("t").empty());
}

TEST(TransactionPreparationTest, SeesALeaseThatEndsBeforeItIsLocked) {
  PageEnvironment pages;
  const MemoryAccount memory(kGiB);
  RowVersions versions;
  ConditionReader conditions(pages.fetcher, memory.get_condition_pool(), versions);
  RandomLog log(0, conditions);
  const Lease lease{.id = 1, .state = Lease::State::kImporting};
  log.schema.leases = std::make_shared<Leases>(Leases{{lease.id, lease}});
  const auto make_change = [&](LeaseRequest::Action action) {
    return Transaction{{.type = Type::kChangeLease, .value = encode_value(LeaseRequest{action, lease})}};
  };
  const Transaction commit = make_change(LeaseRequest::Action::kCommit);
  const Transaction abort = make_change(LeaseRequest::Action::kEnd);
  TransactionPreparation preparation(commit, measure_transaction(commit), 1, log.schema, log.uncommitted_rows,
                                     conditions);
  ASSERT_FALSE(preparation.conflicts_with(abort));
  log.append_record(std::get<ResolvedTransaction>(log.validate_at_once(abort)));
  preparation.note_record(log.records.back().record);

  ASSERT_TRUE(preparation.prepare_slice(log.snapshot));
  EXPECT_TRUE(preparation.conflicts_with(abort));
  EXPECT_EQ(std::get<WriteResult>(preparation.finish_validation()).outcome, WriteResult::Outcome::kLeaseConflict);
}

}  // namespace
}  // namespace fstore
