#include "tools/history/reader_history.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>

#include "tools/history/history_file.h"

namespace fstore::history {
namespace {

constexpr Row kRow{1, 1};
constexpr TimePoint kWriterStartTime = TimePoint(1h);

// The writer puts the value N at position N and second N, for N from 1 to 10. The parameter is the reader's clock skew.
class ReaderHistoryTest : public testing::TestWithParam<Duration> {
 protected:
  void SetUp() override {
    for (ValueHash value = 1; value <= 10; ++value) {
      std::vector<Operation> operations{{OperationKind::kPut, {kRow.table, kRow.key, value}}};
      if (value == 1) operations.insert(operations.begin(), {OperationKind::kCreate, {kRow.table}});
      const TimePoint time = kWriterStartTime + value * 1s;
      for (Event event : {Event(WriteRequest{value, 0, operations}),
                          Event(WriteResult{value, Outcome::kOk, value, time, time + 50ms})}) {
        aligner_.add_writer_event(event);
        checker_.add_event(std::move(event));
      }
    }
    checker_.finish_history();
  }

  static Read make_read(uint32_t session, Duration elapsed, Position position, ValueHash value) {
    const TimePoint time = kWriterStartTime + GetParam() + elapsed;
    return {.session = session,
            .max_staleness_ms = 1000,
            .send_time = time,
            .receive_time = time + 1ms,
            .position = position,
            .rows = {Row{kRow.table, kRow.key, value}}};
  }

  Status check_events(std::vector<Event> events) {
    const std::string path = fmt::format("{}reader-{}.history", testing::TempDir(), getpid());
    Result<HistoryWriter> writer = HistoryWriter::create_file(path);
    FSTORE_RETURN_IF_ERROR(writer);
    for (Event& event : events) writer->append_event(event);
    FSTORE_RETURN_IF_ERROR(writer->finish_file());
    Status status = check_reader_history(path, aligner_, checker_);
    std::filesystem::remove(path);
    return status;
  }
  [[nodiscard]] uint64_t count_violations(Check check) const {
    return checker_.get_verdict().get_result(check).violation_count;
  }
  [[nodiscard]] uint64_t count_violations() const { return checker_.get_verdict().count_violations(); }

 private:
  ClockAligner aligner_;
  Checker checker_;
};

TEST_P(ReaderHistoryTest, AcceptsCorrectReadersThatReuseSessionIds) {
  ASSERT_TRUE(check_events({make_read(1, 5060ms, 5, 5), make_read(1, 7040ms, 5, 5)}));
  ASSERT_TRUE(check_events({make_read(1, 2060ms, 2, 2)}));
  EXPECT_EQ(count_violations(), 0);
}

TEST_P(ReaderHistoryTest, DetectsWrongValueRegressionAndStaleness) {
  ASSERT_TRUE(check_events({make_read(1, 5060ms, 5, 4), make_read(1, 5070ms, 4, 4), make_read(2, 7200ms, 5, 5)}));
  EXPECT_EQ(count_violations(Check::kSnapshotConsistency), 1);
  EXPECT_EQ(count_violations(Check::kMonotonicSessions), 1);
  EXPECT_EQ(count_violations(Check::kBoundedStaleness), 1);
}

TEST_P(ReaderHistoryTest, RejectsHistoryWithWritesOrOfAnotherRun) {
  EXPECT_THAT(check_events({WriteRequest{}}).error().message, testing::HasSubstr("has writes"));
  EXPECT_THAT(check_events({make_read(1, 5s, 99, 5)}).error().message, testing::HasSubstr("no answer at the position"));
}

INSTANTIATE_TEST_SUITE_P(ClockSkews, ReaderHistoryTest, testing::Values(-30min, 30min));

}  // namespace
}  // namespace fstore::history
