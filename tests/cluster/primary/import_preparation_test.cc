#include "cluster/primary/import_preparation.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "support/page_environment.h"

namespace fstore {
namespace {

using Type = Mutation::Type;
using Tables = std::map<std::string, TableId>;

Tables list_tables(const TableNames& names) {
  Tables tables;
  names.visit_names({}, SIZE_MAX, [&](std::string_view name) { tables.emplace(name, names.find_table(name).value()); });
  return tables;
}

// Fails the test unless each drop names an existing table, and each attachment a free name.
Tables replay_record(Tables tables, const LogRecord& record) {
  for (const Operation& operation : record) {
    const std::string name(operation.key);
    if (operation.type == OperationType::kAttachTable) EXPECT_TRUE(tables.emplace(name, operation.table).second);
    if (operation.type != OperationType::kDropTable) continue;
    EXPECT_EQ(tables[name], operation.table);
    tables.erase(name);
  }
  return tables;
}

TEST(ImportPreparationTest, MatchesValidationInOneStepWhateverIsSequencedMeanwhile) {
  PageEnvironment pages;
  const MemoryAccount memory(kGiB);
  RowVersions versions;
  ConditionReader conditions(pages.fetcher, memory.get_condition_pool(), versions);
  const Snapshot snapshot;
  size_t commit_count = 0;
  for (uint32_t seed = 0; seed < 5000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const auto draw_name = [&] { return std::to_string(random() % 12); };
    Schema schema{.next_table_id = 1, .leases = std::make_shared<Leases>()};
    const auto change_schema = [&](ImportPreparation* import) {
      const Transaction change{{static_cast<Type>(random() % 4), draw_name(), "", draw_name()}};
      Validation validation = validate_transaction(change, schema, {}, snapshot, conditions);
      if (auto* resolved = std::get_if<ResolvedTransaction>(&validation)) {
        schema = resolved->schema;
        if (import != nullptr) import->note_record(resolved->record);
      }
    };
    for (size_t count = random() % 40; count > 0; --count) change_schema(nullptr);

    Transaction transaction;
    for (TableId table = 1000, end = table + 1 + random() % 6; table < end; ++table) {
      if (random() % 3 == 0) transaction.push_back({.type = Type::kAttachPacks});
      transaction.push_back(
          {random() % 4 == 0 ? Type::kAttachTable : Type::kReplaceTable, draw_name(), encode_value(table)});
    }
    ImportPreparation import(transaction, schema.names);
    for (bool is_prepared = false; !is_prepared;) {
      is_prepared = import.prepare_slice(1);
      for (size_t count = random() % 8; count > 0; --count) change_schema(&import);
    }

    const Validation expected = validate_transaction(transaction, schema, {}, snapshot, conditions);
    const Validation actual = import.finish_validation(schema, snapshot, conditions);
    ASSERT_EQ(actual.index(), expected.index());
    const auto* resolved = std::get_if<ResolvedTransaction>(&actual);
    if (resolved == nullptr) {
      EXPECT_EQ(std::get<WriteResult>(actual).outcome, WriteResult::Outcome::kTableExists);
      continue;
    }
    ++commit_count;
    const auto& expected_transaction = std::get<ResolvedTransaction>(expected);
    EXPECT_EQ(resolved->record.size(), expected_transaction.record.size());
    EXPECT_EQ(list_tables(resolved->schema.names), list_tables(expected_transaction.schema.names));
    EXPECT_EQ(replay_record(list_tables(schema.names), resolved->record), list_tables(resolved->schema.names));
  }
  EXPECT_GT(commit_count, 2000);
}

}  // namespace
}  // namespace fstore
