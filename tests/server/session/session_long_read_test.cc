// Reads that outlive adoptions, or take many slices for one key.
#include <absl/strings/str_join.h>

#include "server/session/session_fixture.h"

namespace fstore {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr int kRowCount = 10'000;
constexpr const char* kCopyBranch = "scan moved to a copy of its table's overlay";

class SessionLongRead : public SessionTest {
 public:
  SessionLongRead() {
    database.create_table("u");
    create_cold_rows(kRowCount);
    database.pages.store.set_request_hook([this](const StoreRequest& request, RequestBehavior& behavior) {
      if (request.priority == Priority::kRead) behavior.fault = read_fault;
    });
  }

  void adopt_checkpoint() {
    database.write_checkpoint();
    database.catch_up();
    certify_freshness();
    database.pages.scheduler.run_for(50ms);
  }

  // Lets the reads receive the pages of one round.
  void finish_fetches() {
    database.pages.store.release_held_requests();
    database.pages.scheduler.run_for(10ms);
  }

  Replies finish_reads() {
    read_fault = StoreFault::kNone;
    finish_fetches();
    return run_for(2s);
  }

  // Returns the memtable, which exceeds the SnapshotBudget.
  std::weak_ptr<const Memtable> fill_overlay() {
    for (int index = 0; index < 5; ++index) database.write_row("u", "large", std::string(13 * kMiB, 'v'));
    database.write_row("u", "large", std::nullopt);
    database.commit_segment();
    database.apply_log();
    return database.follower.get_snapshot()->memtables.front();
  }

  // Makes the snapshots of earlier checkpoints count.
  void begin_snapshot() {
    snapshot_sessions_.emplace_back(*worker, [] {}).receive_bytes("SNAPSHOT.BEGIN AFTER 0\r\n");
  }

  void collect_garbage() {
    database.pages.scheduler.run_for(50ms);
    for (int round = 0; round < 3; ++round) database.pages.reclaimer.collect();
  }

  StoreFault read_fault = StoreFault::kHoldResponse;
  BranchRecorder branches;

 private:
  std::deque<Session> snapshot_sessions_;
};

TEST_F(SessionLongRead, ReadThatExceedsTheBudgetReleasesItsSnapshotAndStartsAgain) {
  const std::weak_ptr<const Memtable> memtable = fill_overlay();
  EXPECT_THAT(execute_commands({"ROW.GET t k0001"}), IsEmpty());
  put_row("k0001", "new");
  adopt_checkpoint();
  collect_garbage();
  EXPECT_FALSE(memtable.expired());
  begin_snapshot();
  collect_garbage();
  EXPECT_TRUE(memtable.expired());
  EXPECT_THAT(finish_reads(), ElementsAre("[4 2 new]"));
}

TEST_F(SessionLongRead, ReadThatExceedsTheBudgetTwiceIsRefused) {
  fill_overlay();
  EXPECT_THAT(execute_commands({"ROW.COUNT t"}), IsEmpty());
  adopt_checkpoint();
  begin_snapshot();
  collect_garbage();
  fill_overlay();
  finish_fetches();
  adopt_checkpoint();
  begin_snapshot();
  collect_garbage();
  EXPECT_THAT(finish_reads(), ElementsAre(HasSubstr("memory budget of 64 MiB")));
}

TEST_F(SessionLongRead, ReadDoesNotExpireTheOnlySnapshotOfAClient) {
  fill_overlay();
  EXPECT_EQ(execute_command("SNAPSHOT.BEGIN AFTER 0"), "[3 1 OK]");
  adopt_checkpoint();
  Session reader(*worker, [] {});
  reader.receive_bytes("ROW.COUNT t AFTER 0\r\n");
  adopt_checkpoint();
  collect_garbage();
  EXPECT_EQ(execute_command("ROW.GET u large"), "[3 1 nil]");
}

class SessionLongScan : public SessionLongRead, public testing::WithParamInterface<std::string> {};

TEST_P(SessionLongScan, ScanKeepsItsResultWithoutTheLogOfOtherTables) {
  // Two memtables have versions of the same rows, and more rows than one slice copies.
  for (const int step : {5, 7}) {
    for (int index = 0; index < kRowCount; index += step) {
      const std::string key = fmt::format("k{:04}{}", index, index % 4 == 0 ? "x" : "");
      database.write_row("t", key, (index + step) % 3 == 0 ? std::nullopt : std::optional(std::to_string(step)));
    }
    step == 5 ? database.write_checkpoint() : database.commit_segment();
  }
  const std::weak_ptr<const Memtable> memtable = fill_overlay();
  certify_freshness();
  const RowModel rows = database.get_model().at("t").rows;
  const Position position = database.follower.get_snapshot()->point.position;
  EXPECT_THAT(execute_commands({GetParam()}), IsEmpty());
  for (int index = 0; index < kRowCount; index += 11) {
    database.write_row("t", fmt::format("k{:04}", index), std::nullopt);
    database.write_row("t", fmt::format("k{:04}y", index), "later");
  }
  adopt_checkpoint();
  for (int round = 0; round < 100 && !branches.names.contains(kCopyBranch); ++round) finish_fetches();
  ASSERT_TRUE(branches.names.contains(kCopyBranch));
  ASSERT_THAT(take_replies(), IsEmpty());
  collect_garbage();
  EXPECT_TRUE(memtable.expired());

  std::vector<std::string> elements;
  for (auto row = rows.lower_bound("k0100"); row != rows.lower_bound("k9900"); ++row)
    elements.push_back(row->first + " " + row->second);
  if (GetParam().ends_with("REV")) std::ranges::reverse(elements);
  const std::string result =
      GetParam().starts_with("ROW.COUNT") ? std::to_string(elements.size()) : "[" + absl::StrJoin(elements, " ") + "]";
  EXPECT_THAT(finish_reads(), ElementsAre(fmt::format("[{} 1 {}]", position, result)));
}

INSTANTIATE_TEST_SUITE_P(Commands, SessionLongScan,
                         testing::Values("ROW.COUNT t FROM k0100 TO k9900",
                                         "ROW.SCAN t FROM k0100 TO k9900 LIMIT 100000",
                                         "ROW.SCAN t FROM k0100 TO k9900 LIMIT 100000 REV"));

using SessionPattern = SessionTest;

TEST_F(SessionPattern, SlowMatchTakesManyTurns) {
  const std::string stem(4000, 'a');
  const std::string table = "redis:0";
  database.create_table(table);
  for (const char* suffix : {"a", "b", "c"}) database.write_row(table, stem + suffix, "value");
  put_row("d", "4");
  certify_freshness();
  const uint64_t start_count = worker->reads.turns.get_statistics().admitted_count;
  EXPECT_EQ(execute_command("KEYS *" + std::string(250, 'a') + "b"), "[" + stem + "b]");
  // Each key takes about a million steps.
  EXPECT_GT(worker->reads.turns.get_statistics().admitted_count - start_count, 60);
}

}  // namespace
}  // namespace fstore
