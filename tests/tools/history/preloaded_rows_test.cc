#include <gtest/gtest.h>

#include "tools/history/model.h"
#include "tools/history/value_stamp.h"

namespace fstore::history {
namespace {

constexpr TableNumber kTable = 1;
constexpr KeyNumber kRowCount = 4'000'000'000;

Read make_scan(ReadKind kind, Position position, KeyNumber from_key, std::initializer_list<Row> rows) {
  return {.kind = kind, .table = kTable, .limit = 3, .from_key = from_key, .position = position, .rows = rows};
}

struct PreloadedRowsTest : testing::Test {
  PreloadedRowsTest() {
    model.add_initial_state({{{OperationKind::kCreate, {kTable, kRowCount}}}});
    model.add_committed_write({{{OperationKind::kPut, {kTable, 6, 66}},
                                {OperationKind::kDelete, {kTable, 7}},
                                {OperationKind::kPut, {kTable, kRowCount, 99}}}},
                              10);
  }

  bool allows_get(Position position, KeyNumber key, ValueHash value) {
    return !model.check_read({.position = position, .rows = {Row{kTable, key, value}}});
  }

  Model model;
};

TEST_F(PreloadedRowsTest, HoldUntilTheyAreWritten) {
  EXPECT_TRUE(allows_get(9, 6, kPreloaded));
  EXPECT_FALSE(allows_get(9, 6, 66));
  EXPECT_FALSE(allows_get(10, 6, kPreloaded));
  EXPECT_FALSE(allows_get(10, 5, kNil));
  EXPECT_FALSE(allows_get(9, kRowCount, kPreloaded));
  model.prune_versions(20, 20);
  EXPECT_TRUE(allows_get(20, 7, kNil));
  model.add_committed_write({{{OperationKind::kTruncate, {kTable}}}}, 30);
  EXPECT_FALSE(allows_get(30, 5, kPreloaded));
}

TEST_F(PreloadedRowsTest, AppearInScans) {
  const auto make_row = [](KeyNumber key, ValueHash value = kPreloaded) { return Row{kTable, key, value}; };
  EXPECT_FALSE(model.check_read(make_scan(ReadKind::kScan, 10, 5, {make_row(5), make_row(6, 66), make_row(8)})));
  EXPECT_TRUE(model.check_read(make_scan(ReadKind::kScan, 10, 5, {make_row(5), make_row(6, 66), make_row(9)})));
  EXPECT_FALSE(model.check_read(make_scan(
      ReadKind::kReverseScan, 10, 0, {make_row(kRowCount, 99), make_row(kRowCount - 1), make_row(kRowCount - 2)})));
  EXPECT_TRUE(model.check_read(make_scan(ReadKind::kReverseScan, 10, 0, {make_row(kRowCount, 99)})));
}

TEST(ValueStampTest, AcceptsOnlyAnotherWritersValueOfTheSameRowAndDataSet) {
  std::string value(20, 'v');
  ValueStamp{7, 1}.stamp_value({kTable, 5}, value);
  EXPECT_TRUE((ValueStamp{7, 2}.is_preloaded({kTable, 5}, value)));
  EXPECT_FALSE((ValueStamp{7, 1}.is_preloaded({kTable, 5}, value)));
  EXPECT_FALSE((ValueStamp{8, 2}.is_preloaded({kTable, 5}, value)));
  EXPECT_FALSE((ValueStamp{7, 2}.is_preloaded({kTable, 6}, value)));
  value[0] = 'w';
  EXPECT_FALSE((ValueStamp{7, 2}.is_preloaded({kTable, 5}, value)));
}

}  // namespace
}  // namespace fstore::history
