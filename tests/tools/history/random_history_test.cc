// Histories of a correct database with lagging followers, delayed replies and indeterminate writes.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <random>

#include "tools/history/checker.h"
#include "tools/history/history_file.h"
#include "tools/history/reference_database.h"

namespace fstore::history {
namespace {

using testing::HasSubstr;

class HistoryGenerator {
 public:
  HistoryGenerator(uint64_t seed, uint32_t indeterminate_percent)
      : random_(seed), indeterminate_percent_(indeterminate_percent) {}

  std::vector<Event> generate_history(int step_count) {
    for (int step = 0; step < step_count; ++step) {
      now_ += 10ms;
      const uint32_t action = draw_below(10);
      if (action < 1) {
        send_write();
      } else if (action < 3 && !sent_writes_.empty()) {
        execute_write(take_random_element(sent_writes_));
      } else if (action < 5 && !results_.empty()) {
        deliver_result(take_random_element(results_));
      } else {
        execute_read();
      }
    }
    return std::move(events_);
  }

 private:
  uint32_t draw_below(size_t limit) { return static_cast<uint32_t>(random_() % limit); }
  Row draw_row() { return {draw_below(3), draw_below(5)}; }

  template <typename T>
  T take_random_element(std::vector<T>& elements) {
    std::swap(elements[draw_below(elements.size())], elements.back());
    T element = std::move(elements.back());
    elements.pop_back();
    return element;
  }

  void send_write() {
    WriteRequest request{next_id_, next_id_};
    ++next_id_;
    request.operations.resize(1 + draw_below(3));
    for (Operation& operation : request.operations) {
      operation = {draw_below(2) == 0 ? OperationKind::kPut : static_cast<OperationKind>(draw_below(5)), draw_row()};
      operation.row.value = next_id_++;
      if (!states_.back().second.has_table(operation.row.table) && draw_below(4) > 0) {
        operation.kind = OperationKind::kCreate;
      }
    }
    events_.emplace_back(request);
    // An indeterminate write may execute after its result, or never.
    const bool is_indeterminate = draw_below(100) < indeterminate_percent_;
    if (is_indeterminate) results_.push_back({request.write_id, Outcome::kTimeout});
    if (!is_indeterminate || draw_below(2) == 0) sent_writes_.emplace_back(std::move(request), is_indeterminate);
  }

  void execute_write(const std::pair<WriteRequest, bool>& write) {
    const auto& [request, is_indeterminate] = write;
    auto [position, database] = states_.back();
    const Outcome outcome = database.apply_write(request.operations);
    if (outcome == Outcome::kOk) states_.emplace_back(position += 1 + draw_below(2), std::move(database));
    if (!is_indeterminate) results_.push_back({request.write_id, outcome, position});
  }

  void deliver_result(WriteResult result) {
    result.receive_time = now_;
    events_.emplace_back(result);
  }

  void execute_read() {
    const auto& [position, database] = states_[states_.size() - 1 - draw_below(std::min<size_t>(states_.size(), 4))];
    Read read{.kind = static_cast<ReadKind>(draw_below(5)), .session = next_id_++, .position = position};
    read.send_time = read.receive_time = now_;
    if (read.kind <= ReadKind::kMultiGet) {
      std::generate_n(std::back_inserter(read.rows), read.kind == ReadKind::kGet ? 1 : 3, [&] { return draw_row(); });
    } else {
      read.table = draw_below(3);
      read.from_key = draw_below(3);
      read.limit = 1 + draw_below(4);
    }
    read.outcome = database.answer_read(read);
    events_.emplace_back(std::move(read));
  }

  std::mt19937_64 random_;
  uint32_t indeterminate_percent_;
  TimePoint now_;
  uint32_t next_id_ = 1;
  std::vector<std::pair<Position, ReferenceDatabase>> states_{1};
  std::vector<std::pair<WriteRequest, bool>> sent_writes_;
  std::vector<WriteResult> results_;
  std::vector<Event> events_;
};

Verdict check_history(std::vector<Event> events, uint32_t thread_count) {
  Checker checker({.retention = 5s, .thread_count = thread_count});
  for (Event& event : events) checker.add_event(std::move(event));
  checker.finish_history();
  return checker.get_verdict();
}

TEST(RandomHistoryTest, AcceptsEveryCorrectHistory) {
  for (uint32_t seed = 0; seed < 300; ++seed) {
    const Verdict verdict = check_history(HistoryGenerator(seed, seed % 4 * 20).generate_history(2000), 1 + (seed % 3));
    ASSERT_EQ(verdict.count_violations(), 0) << "seed " << seed << "\n" << format_verdict(verdict);
    ASSERT_GT(verdict.get_result(Check::kSnapshotConsistency).checked_count, verdict.unchecked_read_count)
        << "seed " << seed;
  }
}

TEST(RandomHistoryTest, RejectsAnyAnswerWithARowRemoved) {
  const std::vector<Event> history = HistoryGenerator(1, 0).generate_history(600);
  int mutation_count = 0;
  for (size_t index = 0; index < history.size() / 2; ++index) {
    std::vector<Event> events = history;
    auto* read = std::get_if<Read>(&events[index]);
    if (read == nullptr || read->kind <= ReadKind::kMultiGet || read->rows.empty()) continue;
    read->rows.erase(read->rows.begin());
    ++mutation_count;
    EXPECT_EQ(check_history(std::move(events), 1 + (index % 2)).count_violations(), 1) << "event " << index;
  }
  EXPECT_GT(mutation_count, 10);
}

struct HistoryFileTest : testing::Test {
  void SetUp() override {
    events.emplace_back(InitialState{5, {{OperationKind::kPut, {1, uint64_t{1} << 63, 3}}}});
    events.emplace_back(NodeReport{2, NodeState::kServing, 7, TimePoint(1h), TimePoint(2h)});
    events.emplace_back(Read{.max_staleness_ms = 0, .after = 9, .connect_time = TimePoint(1s), .rows = {Row{}}});
    Result<HistoryWriter> writer = HistoryWriter::create_file(path);
    ASSERT_TRUE(writer);
    for (Event& event : events) writer->append_event(event);
    ASSERT_TRUE(writer->finish_file());
  }
  void TearDown() override { std::filesystem::remove(path); }

  std::string read_error_message() {
    const Status status = read_history_file(path, [&](Event&& event) { decoded_events.push_back(std::move(event)); });
    return status ? "" : status.error().message;
  }

  std::string path = testing::TempDir() + "fstore_history_" + std::to_string(getpid());
  std::vector<Event> events = HistoryGenerator(7, 10).generate_history(60'000);
  std::vector<Event> decoded_events;
};

TEST_F(HistoryFileTest, ReturnsTheEventsThatWereWritten) {
  EXPECT_EQ(read_error_message(), "");
  EXPECT_TRUE(decoded_events == events);
}

TEST_F(HistoryFileTest, ReportsTruncationAfterTheCompleteBlocks) {
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 100);
  EXPECT_THAT(read_error_message(), HasSubstr("is truncated"));
  EXPECT_FALSE(decoded_events.empty());
}

TEST_F(HistoryFileTest, ReportsCorruptionAndForeignFiles) {
  std::fstream(path).seekp(1000) << "corrupt";
  EXPECT_THAT(read_error_message(), HasSubstr("wrong checksum"));
  std::ofstream(path) << "some other kind of file";
  EXPECT_THAT(read_error_message(), HasSubstr("not a history file"));
}

}  // namespace
}  // namespace fstore::history
