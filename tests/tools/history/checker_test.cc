// Each test starts from a valid history and injects one server bug.
#include "tools/history/checker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace fstore::history {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr TableNumber kTable = 1;

Operation make_put(KeyNumber key, ValueHash value) { return {OperationKind::kPut, {kTable, key, value}}; }
Operation make_schema_change(OperationKind kind, TableNumber table = kTable) { return {kind, {table}}; }

Read make_get(Position position, KeyNumber key, ValueHash value) {
  return {.position = position, .rows = {Row{kTable, key, value}}};
}

Read make_scan(Position position, uint32_t limit, std::initializer_list<std::pair<KeyNumber, ValueHash>> rows) {
  Read read{.kind = ReadKind::kScan, .table = kTable, .limit = limit, .position = position};
  for (const auto& [key, value] : rows) read.rows.push_back({kTable, key, value});
  return read;
}

struct CheckerTest : testing::Test {
  // Position 10 has rows 1 and 2, and position 20 changes both.
  CheckerTest() {
    commit_write(10, {make_schema_change(OperationKind::kCreate), make_put(1, 11), make_put(2, 12)});
    commit_write(20, {make_put(1, 21), make_put(2, 22)});
  }

  TimePoint advance_time(Duration duration = 1ms) { return now += duration; }

  uint64_t send_write(std::vector<Operation> operations) {
    const uint64_t write_id = next_id++;
    checker.add_event(WriteRequest{write_id, write_id, std::move(operations)});
    return write_id;
  }

  void finish_write(uint64_t write_id, Outcome outcome, Position position = 0) {
    checker.add_event(WriteResult{write_id, outcome, position, now, advance_time()});
  }

  void commit_write(Position position, std::vector<Operation> operations) {
    finish_write(send_write(std::move(operations)), Outcome::kOk, position);
  }

  // Uses a new session unless `read` names one.
  void add_read(Read read) {
    if (read.session == 0) read.session = next_id++;
    read.send_time = advance_time();
    read.receive_time = advance_time();
    checker.add_event(std::move(read));
  }

  void add_report(NodeState state, std::optional<Position> position) {
    const TimePoint send_time = advance_time();
    checker.add_event(NodeReport{0, state, position, send_time, advance_time()});
  }

  // Returns the check of each violation since the last call.
  std::vector<Check> take_violations() {
    std::vector<Check> checks;
    for (size_t index = 0; index < kCheckCount; ++index) {
      const uint64_t count = checker.get_verdict().results.at(index).violation_count;
      checks.insert(checks.end(), count - std::exchange(seen_counts.at(index), count), static_cast<Check>(index));
    }
    return checks;
  }

  void expect_valid(Read read) {
    add_read(std::move(read));
    EXPECT_THAT(take_violations(), IsEmpty()) << format_verdict(checker.get_verdict());
  }

  void expect_violation(Check check, Read read) {
    add_read(std::move(read));
    EXPECT_THAT(take_violations(), ElementsAre(check));
  }

  Checker checker;
  TimePoint now{1h};
  uint32_t next_id = 100;
  std::array<uint64_t, kCheckCount> seen_counts{};
};

TEST_F(CheckerTest, DetectsAValueFromAnotherPosition) {
  expect_valid(make_get(19, 1, 11));
  expect_valid(make_get(20, 1, 21));
  expect_valid(make_get(20, 3, kNil));
  expect_violation(Check::kSnapshotConsistency, make_get(20, 1, 11));
  expect_violation(Check::kSnapshotConsistency, make_get(19, 1, 21));
  expect_violation(Check::kSnapshotConsistency, make_get(20, 1, kNil));
  expect_violation(Check::kSnapshotConsistency, make_get(20, 3, 21));
}

TEST_F(CheckerTest, ChecksTheOutcomeOfEachCompareAndSet) {
  const auto check_outcome = [&](KeyNumber key, ValueHash expected, Outcome outcome, Position position) {
    finish_write(send_write({{OperationKind::kExpect, {kTable, key, expected}}, make_put(key, 99)}), outcome, position);
    return take_violations();
  };
  EXPECT_THAT(check_outcome(1, 11, Outcome::kConflict, 20), IsEmpty());
  EXPECT_THAT(check_outcome(1, kNil, Outcome::kConflict, 20), IsEmpty());
  EXPECT_THAT(check_outcome(1, 21, Outcome::kConflict, 20), ElementsAre(Check::kLogOrder));
  // The row had another value at position 19, but position 20 was acknowledged before the request.
  EXPECT_THAT(check_outcome(1, 21, Outcome::kConflict, 19), ElementsAre(Check::kLogOrder));
  expect_valid(make_get(20, 1, 21));

  EXPECT_THAT(check_outcome(1, 21, Outcome::kOk, 21), IsEmpty());
  EXPECT_THAT(check_outcome(3, kNil, Outcome::kOk, 22), IsEmpty());
  expect_valid(make_get(22, 1, 99));
  EXPECT_THAT(check_outcome(1, 21, Outcome::kOk, 23), ElementsAre(Check::kLogOrder));
  EXPECT_THAT(check_outcome(2, kNil, Outcome::kOk, 24), ElementsAre(Check::kLogOrder));

  finish_write(send_write({make_put(2, 42)}), Outcome::kTimeout);
  EXPECT_THAT(check_outcome(2, 99, Outcome::kConflict, 25), IsEmpty());
  finish_write(send_write({make_put(1, 41)}), Outcome::kConflict, 25);
  EXPECT_THAT(take_violations(), ElementsAre(Check::kLogOrder));
}

TEST_F(CheckerTest, DetectsAMultiGetThatMixesTwoStates) {
  expect_violation(Check::kSnapshotConsistency,
                   {.kind = ReadKind::kMultiGet, .position = 20, .rows = {{kTable, 1, 21}, {kTable, 2, 12}}});
}

TEST_F(CheckerTest, DetectsWrongScans) {
  expect_valid(make_scan(20, 5, {{1, 21}, {2, 22}}));
  expect_valid(make_scan(20, 1, {{1, 21}}));
  for (const Read& scan :
       {make_scan(20, 5, {{1, 21}}), make_scan(20, 1, {{2, 22}}), make_scan(20, 1, {{1, 21}, {2, 22}}),
        make_scan(20, 5, {{2, 22}, {1, 21}}), make_scan(20, 5, {{1, 21}, {2, 22}, {3, 23}}),
        make_scan(20, 5, {{1, 21}, {2, 22}, {2, 22}})}) {
    expect_violation(Check::kSnapshotConsistency, scan);
  }
}

TEST_F(CheckerTest, DetectsRowsAndTablesThatOutliveADrop) {
  commit_write(30, {make_schema_change(OperationKind::kDrop)});
  commit_write(40, {make_schema_change(OperationKind::kCreate)});
  Read missing_table = make_get(30, 1, kNil);
  expect_violation(Check::kSnapshotConsistency, missing_table);
  missing_table.outcome = Outcome::kNoTable;
  expect_valid(missing_table);
  missing_table.position = 40;
  expect_violation(Check::kSnapshotConsistency, missing_table);
  expect_violation(Check::kSnapshotConsistency, make_get(40, 1, 21));
}

TEST_F(CheckerTest, DetectsWrongTableLists) {
  commit_write(30, {make_schema_change(OperationKind::kCreate, 2)});
  const auto make_list = [](Position position, decltype(Read::rows) tables) {
    return Read{.kind = ReadKind::kListTables, .limit = 10, .position = position, .rows = std::move(tables)};
  };
  expect_valid(make_list(30, {{1}, {2}}));
  expect_violation(Check::kSnapshotConsistency, make_list(29, {{1}, {2}}));
  expect_violation(Check::kSnapshotConsistency, make_list(30, {Row{1}}));
}

TEST_F(CheckerTest, DefersAnswersUntilEarlierWritesHaveResults) {
  const uint64_t write_id = send_write({make_put(1, 31)});
  add_read(make_get(30, 1, 31));
  add_read(make_get(30, 1, 21));
  EXPECT_THAT(take_violations(), IsEmpty());
  finish_write(write_id, Outcome::kOk, 30);
  EXPECT_THAT(take_violations(), ElementsAre(Check::kSnapshotConsistency));
}

TEST_F(CheckerTest, DetectsARefusedWriteThatTookEffect) {
  finish_write(send_write({make_put(1, 31)}), Outcome::kUnavailable);
  expect_violation(Check::kSnapshotConsistency, make_get(30, 1, 31));
}

TEST_F(CheckerTest, RequiresAnIndeterminateWriteToCommitAtomicallyAndOnce) {
  finish_write(send_write({make_put(1, 31), make_put(2, 32)}), Outcome::kIndeterminate);
  expect_violation(Check::kSnapshotConsistency, make_get(20, 1, 31));
  expect_valid(make_get(25, 1, 21));
  expect_violation(Check::kSnapshotConsistency, make_get(25, 2, 32));
  expect_valid(make_get(30, 1, 31));
  expect_violation(Check::kSnapshotConsistency, make_get(30, 2, 22));
  expect_violation(Check::kSnapshotConsistency, make_get(40, 1, 21));
}

TEST_F(CheckerTest, RequiresOneOrderOfIndeterminateWrites) {
  finish_write(send_write({make_put(1, 31)}), Outcome::kDisconnected);
  finish_write(send_write({make_put(1, 41)}), Outcome::kDisconnected);
  expect_valid(make_get(30, 1, 41));
  expect_valid(make_get(40, 1, 31));
  expect_violation(Check::kSnapshotConsistency, make_get(50, 1, 41));
}

TEST_F(CheckerTest, DetectsASessionThatGoesBackward) {
  Read read = make_get(20, 3, kNil);
  read.session = 1;
  expect_valid(read);
  read.position = 19;
  read.node = 1;
  expect_violation(Check::kMonotonicSessions, read);
}

TEST_F(CheckerTest, DetectsAnIgnoredAfterOption) {
  Read read = make_get(10, 1, 11);
  read.after = 11;
  expect_violation(Check::kMonotonicSessions, read);
}

TEST_F(CheckerTest, DetectsANewConnectionBelowAPositionServedElsewhere) {
  expect_valid(make_get(20, 1, 21));
  Read read = make_get(10, 1, 11);
  read.node = 1;
  read.connect_time = advance_time();
  expect_violation(Check::kMonotonicSessions, read);
  read.after = 0;
  expect_valid(read);
}

TEST_F(CheckerTest, DetectsANodeThatLosesAReportedPosition) {
  add_report(NodeState::kServing, 20);
  add_report(NodeState::kUnreachable, std::nullopt);
  add_report(NodeState::kServing, 10);
  EXPECT_THAT(take_violations(), ElementsAre(Check::kLogOrder));
  Read read = make_get(10, 1, 11);
  read.after = 0;
  read.connect_time = advance_time();
  expect_violation(Check::kLogOrder, read);
}

TEST_F(CheckerTest, AttributesNoRoutedReadToANode) {
  checker = Checker({.are_reads_routed = true});
  commit_write(10, {make_schema_change(OperationKind::kCreate), make_put(1, 11)});
  expect_valid(make_get(20, 1, 11));
  Read read = make_get(10, 1, 11);
  read.traffic = Traffic::kRoaming;
  read.after = 0;
  read.connect_time = advance_time();
  expect_valid(read);
  add_report(NodeState::kServing, 20);
  read.connect_time = advance_time();
  expect_violation(Check::kLogOrder, read);
  read.traffic = Traffic::kShop;
  expect_valid(read);
}

TEST_F(CheckerTest, DetectsReusedAndReorderedWritePositions) {
  commit_write(15, {make_put(5, 1)});
  EXPECT_THAT(take_violations(), ElementsAre(Check::kLogOrder));
  const uint64_t concurrent_write_id = send_write({make_put(6, 1)});
  commit_write(30, {make_put(7, 1)});
  finish_write(concurrent_write_id, Outcome::kOk, 30);
  EXPECT_THAT(take_violations(), ElementsAre(Check::kLogOrder));
}

TEST_F(CheckerTest, DetectsWriteResultsThatContradictTheSchema) {
  finish_write(send_write({make_schema_change(OperationKind::kCreate)}), Outcome::kExists, 20);
  EXPECT_THAT(take_violations(), IsEmpty());
  finish_write(send_write({make_put(1, 1)}), Outcome::kNoTable, 20);
  EXPECT_THAT(take_violations(), ElementsAre(Check::kLogOrder));
  commit_write(30, {make_schema_change(OperationKind::kDrop)});
  commit_write(40, {make_put(1, 1)});
  EXPECT_THAT(take_violations(), ElementsAre(Check::kLogOrder));
}

TEST_F(CheckerTest, DetectsStaleAnswers) {
  Read read = make_get(10, 1, 11);
  read.max_staleness_ms = 1000;
  expect_valid(read);
  advance_time(1s);
  expect_violation(Check::kBoundedStaleness, read);
  read.max_staleness_ms.reset();
  read.is_latest = true;
  expect_violation(Check::kBoundedStaleness, read);
}

TEST_F(CheckerTest, DetectsASlowRecoveryOnlyWithAHealthyPrimary) {
  add_report(NodeState::kRecovering, std::nullopt);
  advance_time(20s);
  finish_write(send_write({make_put(1, 1)}), Outcome::kReadOnly);
  advance_time(20s);
  add_report(NodeState::kServing, 10);
  EXPECT_THAT(take_violations(), IsEmpty());
  advance_time(11s);
  add_report(NodeState::kServing, 10);
  EXPECT_THAT(take_violations(), ElementsAre(Check::kRecoveryTime));
}

TEST_F(CheckerTest, DetectsALostWriteInTheFinalVerification) {
  for (Read scan : {make_scan(20, 5, {{1, 21}, {2, 12}}), make_scan(10, 5, {{1, 11}, {2, 12}})}) {
    scan.traffic = Traffic::kVerification;
    scan.is_latest = true;
    expect_violation(Check::kDurability, scan);
  }
}

struct ExpiringRowTest : CheckerTest {
  ExpiringRowTest() { commit_write(30, make_expiring_put(31)); }

  static std::vector<Operation> make_expiring_put(ValueHash value) {
    return {{OperationKind::kTimeToLive, {kTable, 1000}}, make_put(1, value)};
  }
};

TEST_F(ExpiringRowTest, DetectsARowThatExpiresEarlyOrWithoutAPosition) {
  expect_violation(Check::kSnapshotConsistency, make_get(31, 1, kNil));
  advance_time(1s);
  expect_violation(Check::kSnapshotConsistency, make_get(30, 1, kNil));
  expect_valid(make_scan(31, 5, {{2, 22}}));
}

TEST_F(ExpiringRowTest, DetectsNodesThatDisagreeOnThePositionOfTheExpiry) {
  advance_time(1s);
  expect_valid(make_get(33, 1, 31));
  expect_violation(Check::kSnapshotConsistency, make_get(33, 1, kNil));
  expect_valid(make_get(35, 1, kNil));
  expect_violation(Check::kSnapshotConsistency, make_get(35, 1, 31));
  expect_violation(Check::kSnapshotConsistency, make_get(36, 1, 21));
}

TEST_F(ExpiringRowTest, DetectsARowThatOutlivesItsDeadlineOrTakesItsSuccessorWithIt) {
  advance_time(10s);
  commit_write(40, {make_put(2, 42)});
  expect_violation(Check::kSnapshotConsistency, make_get(40, 1, 31));
  commit_write(50, {make_put(1, 51)});
  expect_violation(Check::kSnapshotConsistency, make_get(60, 1, kNil));
}

TEST_F(ExpiringRowTest, AcceptsConditionsAndIndeterminateWritesThatSeeTheExpiry) {
  advance_time(1s);
  finish_write(send_write({{OperationKind::kExpect, {kTable, 1, 31}}, make_put(1, 41)}), Outcome::kConflict, 31);
  commit_write(32, {{OperationKind::kExpect, {kTable, 1, kNil}}, make_put(1, 42)});
  finish_write(send_write(make_expiring_put(43)), Outcome::kTimeout);
  expect_valid(make_get(33, 1, 43));
  expect_valid(make_get(34, 1, kNil));
}

TEST_F(ExpiringRowTest, ForgetsExpiredRows) {
  for (Position position = 40; position < 2000; ++position) {
    advance_time(10s);
    commit_write(position, {{OperationKind::kTimeToLive, {kTable, 1000}}, make_put(position, 7)});
  }
  EXPECT_LT(checker.count_model_versions(), 200);
  expect_valid(make_get(1999, 50, kNil));
}

TEST_F(CheckerTest, DetectsAMalformedReply) { expect_violation(Check::kProtocol, {.outcome = Outcome::kMalformed}); }

TEST_F(CheckerTest, PrunesOldVersionsAndCountsAnswersThatNeedThem) {
  for (Position position = 30; position < 10'000; ++position) {
    advance_time(10s);
    finish_write(send_write({make_put(1, 7)}), position % 10 == 0 ? Outcome::kTimeout : Outcome::kOk, position);
  }
  EXPECT_LT(checker.count_model_versions(), 200);
  expect_valid(make_get(9999, 2, 22));
  expect_valid(make_get(10, 1, 11));
  EXPECT_EQ(checker.get_verdict().unchecked_read_count, 1);
}

}  // namespace
}  // namespace fstore::history
