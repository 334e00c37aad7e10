// Reads that continue after a fetch, or keep a prefetched result, instead of executing again.
#include "server/session/session_fixture.h"

namespace fstore {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;

constexpr const char* kKeptBranch = "prefetched result kept at a later position";

class SessionResumption : public SessionTest {
 public:
  // Prefetches `command` behind a read that waits for the record that `write` adds, and returns its reply.
  std::string read_across_write(const std::string& command, absl::FunctionRef<void()> write) {
    const Position position = database.follower.get_snapshot()->point.position;
    EXPECT_THAT(execute_commands({fmt::format("TABLE.LIST AFTER {}", position + 1), command}), IsEmpty());
    EXPECT_THAT(run_for(500ms), IsEmpty());
    branches.names.clear();
    write();
    database.commit_segment();
    database.apply_log();
    return run_for(400ms).at(1);
  }
  std::string read_across_put(const std::string& command, const std::string& key,
                              const std::optional<std::string>& value) {
    return read_across_write(command, [&] { database.write_row("t", key, value); });
  }
  [[nodiscard]] bool was_result_kept() const { return branches.names.contains(kKeptBranch); }

  BranchRecorder branches;
};

TEST_F(SessionResumption, PrefetchedRowsAreKeptUnlessTheyWereWritten) {
  EXPECT_EQ(read_across_put("ROW.GET t a", "b", "4"), "[2 0 1]");
  EXPECT_TRUE(was_result_kept());
  EXPECT_EQ(read_across_put("ROW.MGET 3 t a t x t b", "c", "5"), "[3 0 [1 nil 4]]");
  EXPECT_TRUE(was_result_kept());
  EXPECT_EQ(read_across_put("ROW.MGET 3 t a t x t b", "x", ""), "[4 0 [1  4]]");
  EXPECT_EQ(read_across_put("ROW.MGET 3 t a t x t b", "x", std::nullopt), "[5 0 [1 nil 4]]");
  EXPECT_EQ(read_across_put("ROW.MGET 3 t a t x t b", "b", "6"), "[6 0 [1 nil 6]]");
}

TEST_F(SessionResumption, PrefetchedScanIsKeptUnlessItsRangeWasWritten) {
  EXPECT_EQ(read_across_put("ROW.SCAN t FROM b", "a", "4"), "[2 0 [b 2 c 3]]");
  EXPECT_TRUE(was_result_kept());
  EXPECT_EQ(read_across_put("ROW.SCAN t TO c REV", "c", "5"), "[3 0 [b 2 a 4]]");
  EXPECT_TRUE(was_result_kept());
  EXPECT_EQ(read_across_put("ROW.SCAN t FROM b", "d", "6"), "[4 0 [b 2 c 5 d 6]]");
  EXPECT_EQ(read_across_put("ROW.SCAN t FROM b", "c", std::nullopt), "[5 0 [b 2 d 6]]");
  EXPECT_EQ(read_across_put("ROW.SCAN t TO c REV", "aa", "7"), "[6 0 [b 2 aa 7 a 4]]");
}

TEST_F(SessionResumption, PrefetchedResultIsKeptUnlessItsTableHasASchemaChange) {
  EXPECT_EQ(read_across_write("ROW.GET t a", [&] { database.create_table("u"); }), "[2 0 1]");
  EXPECT_TRUE(was_result_kept());
  EXPECT_THAT(read_across_write("ROW.GET t a", [&] { database.rename_table("t", "v"); }),
              StartsWith("-NOTABLE position=3"));
  EXPECT_EQ(read_across_write("ROW.GET t a", [&] { database.rename_table("v", "t"); }), "[4 0 1]");
  EXPECT_EQ(read_across_write("ROW.MGET 2 u a t a", [&] { database.truncate_table("t"); }), "[5 0 [nil nil]]");
  EXPECT_THAT(read_across_write("ROW.SCAN t", [&] { database.drop_table("t"); }), StartsWith("-NOTABLE position=6"));
}

TEST_F(SessionResumption, PrefetchedResultIsNotKeptIfACheckpointCoversALaterRecord) {
  const auto adopt_checkpoint = [&] {
    database.write_checkpoint();
    database.catch_up();
  };
  const auto adopt_and_write = [&] {
    adopt_checkpoint();
    database.write_row("t", "b", "4");
  };
  EXPECT_EQ(read_across_write("ROW.GET t a", adopt_and_write), "[2 1 1]");
  EXPECT_TRUE(was_result_kept());
  const auto write_and_adopt = [&] {
    database.write_row("t", "a", "5");
    adopt_checkpoint();
  };
  EXPECT_EQ(read_across_write("ROW.GET t a", write_and_adopt), "[3 2 5]");
}

TEST_F(SessionResumption, MultiGetCombinesItsFirstLookupWithFetchedRows) {
  create_cold_rows(5000);
  put_row("k4000", "new");
  execute_commands({"ROW.GET t k0001"});
  run_for(1s);
  // Cached, cold, in the overlay, cached and absent, cold and absent, cached, and cold in a leaf that is requested
  // twice.
  Replies replies = execute_commands({"ROW.MGET 7 t k0002 t k2000 t k4000 t k0002x t k3000x t k0003 t k2001"});
  if (replies.empty()) replies = run_for(1s);
  EXPECT_THAT(replies, ElementsAre("[3 1 [v2 v2000 new nil nil v3 v2001]]"));
}

}  // namespace
}  // namespace fstore
