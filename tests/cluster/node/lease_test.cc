// Bulk imports and exports against the log, failover and garbage collection.
#include "cluster/node/cluster_fixture.h"
#include "support/test_import.h"

namespace fstore::simulation {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::IsSupersetOf;
using testing::SizeIs;
using testing::StartsWith;

class LeaseTest : public ClusterFixture {
 protected:
  void SetUp() override { start_cluster(); }

  Response run_on_primary(const CommandLine& command) {
    return get_cluster().run_command(*get_cluster().find_primary()->connect_client(), command);
  }
  std::string begin_lease(const std::string& command, const std::string& lease_ms = "600000") {
    return std::to_string(run_on_primary({command, "LEASE", lease_ms}).value.elements.at(1).integer);
  }
  TestImport begin_import(const std::string& lease_ms = "600000") {
    const auto id = static_cast<LeaseId>(std::stoul(begin_lease("IMPORT.BEGIN", lease_ms)));
    return {get_bucket(), id, get_node(0).get_node().get_page_fetcher(), 4 * kKiB};
  }
  static CommandLine make_commit(TestImport& import) {
    return {"IMPORT.COMMIT", std::to_string(import.get_id()), encode_object(import.get_contents())};
  }
  static RowModel make_rows(size_t row_count) {
    RowModel rows;
    for (size_t index = 0; index < row_count; ++index) rows[make_key(index)] = std::string(200, 'i');
    return rows;
  }
  std::vector<std::string> list_packs(const TestImport& import) {
    return list_keys(get_pack_key_prefix(get_first_import_pack(import.get_id())));
  }
  void promote_node(size_t index) { ASSERT_EQ(run_command(index, {"PROMOTE"}).get_error_code(), ""); }
};

TEST_F(LeaseTest, WritesAreSequencedWhileLargeImportIsPrepared) {
  constexpr size_t kTableCount = 20'000;
  TestImport import = begin_import();
  for (size_t index = 0; index < kTableCount; ++index) import.write_table(make_key(index), {});
  import.write_table("t", make_rows(3));
  CommandLine commit = make_commit(import);
  commit.emplace_back("REPLACE");
  const Future<Response> reply = send_command(0, commit);
  ASSERT_TRUE(run_until([&] { return get_branch_count("transaction validated in slices") > 0; }));
  const Future<Response> rename = send_command(0, {"TABLE.RENAME", "t", "old"});
  EXPECT_LT(wait_for_reply(rename).get_position(), wait_for_reply(reply).get_position());
  for (const size_t index : {0, 2}) {
    EXPECT_THAT(scan_table(index, "t"), SizeIs(2 * 3));
    EXPECT_THAT(scan_table(index, "old"), IsEmpty());
    EXPECT_EQ(get_snapshot(index)->names.get_table_count(), kTableCount + 2);
  }
}

TEST_F(LeaseTest, ImportedTablesAppearAtOnePositionAndSurviveRestarts) {
  TestImport import = begin_import();
  import.write_table("a", make_rows(500));
  import.write_table("empty", {});
  EXPECT_EQ(run_read(2, {"TABLE.LIST"}), R"(["t"])");
  commit_write(make_commit(import));
  EXPECT_EQ(run_read(2, {"TABLE.LIST"}), R"(["a", "empty", "t"])");
  commit_write({"ROW.DEL", "a", make_key(0)});
  commit_write({"TABLE.CREATE", "later"});
  EXPECT_THAT(scan_table(2, "later"), IsEmpty());
  restart_node(2);
  EXPECT_THAT(scan_table(2, "a"), SizeIs(2 * 499));
  wait_for_collection();
  restart_node(2);
  EXPECT_THAT(scan_table(2, "a"), SizeIs(2 * 499));
  EXPECT_THAT(run_on_primary(make_commit(import)).value.text, EndsWith("is committed"));
}

TEST_F(LeaseTest, ConditionSeesRowsOfUncommittedImport) {
  TestImport import = begin_import();
  import.write_table("a", make_rows(500));
  inject_fault(0, StoreOperation::kPut, "log/", StoreFault::kHoldRequest);
  const auto client = get_node(0).connect_client();
  const auto commit = client->send_command(make_commit(import));
  const auto absent = client->send_command({"ROW.CAS", "a", make_key(7), "ABSENT", "PUT", "wrong"});
  const auto equal = client->send_command({"ROW.CAS", "a", make_key(7), "EXPECT", std::string(200, 'i'), "PUT", "new"});
  run_for(500ms);
  remove_faults(0);
  EXPECT_EQ(wait_for_reply(commit).get_error_code(), "");
  EXPECT_EQ(wait_for_reply(absent).get_error_code(), "CONFLICT");
  EXPECT_EQ(wait_for_reply(equal).get_error_code(), "");
  EXPECT_EQ(run_read(2, {"ROW.GET", "a", make_key(7)}), R"("new")");
}

TEST_F(LeaseTest, ExistingNameChangesNothingUnlessReplaced) {
  put_row("old", "1");
  TestImport import = begin_import();
  import.write_table("a", {{"x", "1"}});
  import.write_table("t", {{"new", "2"}});
  CommandLine commit = make_commit(import);
  EXPECT_EQ(run_on_primary(commit).get_error_code(), "EXISTS");
  EXPECT_EQ(run_read(2, {"TABLE.LIST"}), R"(["t"])");
  commit.emplace_back("REPLACE");
  commit_write(commit);
  EXPECT_THAT(scan_table(2, "t"), ElementsAre("new", "2"));
}

TEST_F(LeaseTest, OpenImportSurvivesCollectionAndFailover) {
  TestImport import = begin_import("10000");
  import.write_table("a", make_rows(100));
  for (const size_t successor : {1, 0, 1}) {
    wait_for_collection();
    commit_write({"IMPORT.RENEW", std::to_string(import.get_id())});
    promote_node(successor);
    run_for(100ms);
  }
  commit_write(make_commit(import));
  wait_for_collection();
  EXPECT_THAT(scan_table(2, "a"), SizeIs(200));
}

TEST_F(LeaseTest, NoPackOutlivesItsImport) {
  TestImport aborted = begin_import();
  TestImport expired = begin_import("1000");
  TestImport dropped = begin_import();
  for (TestImport* import : {&aborted, &expired, &dropped}) import->write_table("a", make_rows(100));
  const ImportContents listed = dropped.get_contents();
  dropped.write_table("unlisted", make_rows(1));
  dropped.get_contents() = listed;
  commit_write({"IMPORT.ABORT", std::to_string(aborted.get_id())});
  commit_write(make_commit(dropped));
  run_for(2s);
  wait_for_collection();
  EXPECT_THAT(list_packs(dropped), SizeIs(1));
  commit_write({"TABLE.DROP", "a"});
  wait_for_collection();
  for (const TestImport* import : {&aborted, &expired, &dropped}) EXPECT_THAT(list_packs(*import), IsEmpty());
  for (TestImport* import : {&aborted, &expired}) {
    EXPECT_THAT(run_on_primary(make_commit(*import)).value.text, EndsWith("is not open"));
  }

  aborted.write_table("late", make_rows(1));
  run_for(12 * kRetention);
  EXPECT_THAT(list_packs(aborted), IsEmpty());
}

TEST_F(LeaseTest, SparseImportedPackIsRewritten) {
  TestImport import = begin_import();
  import.write_table("a", make_rows(4000));
  commit_write(make_commit(import));
  fill_table("a", 3000, 'n');
  wait_for_collection();
  wait_for_collection();
  EXPECT_THAT(list_packs(import), IsEmpty());
  restart_node(2);
  EXPECT_THAT(scan_table(2, "a"), SizeIs(8000));
}

TEST_F(LeaseTest, InconsistentContentsAreRefused) {
  TestImport import = begin_import();
  import.write_table("a", make_rows(100));
  import.write_table("b", make_rows(1));
  const ImportContents valid = import.get_contents();
  const std::vector<void (*)(ImportContents&)> defects = {
      [](ImportContents& contents) { contents.tables[0].id = 1; },
      [](ImportContents& contents) { contents.tables[0].id = contents.tables[1].id; },
      [](ImportContents& contents) { contents.tables[0].name = "b"; },
      [](ImportContents& contents) { contents.tables[0].name = ""; },
      [](ImportContents& contents) { contents.tables[0].base.root.page.pack = make_pack_id(1, 0); },
      [](ImportContents& contents) { contents.packs[0].pack = make_pack_id(1, 0); },
      [](ImportContents& contents) { --contents.packs[0].live_bytes; },
      [](ImportContents& contents) { ++contents.saved_bytes; },
      [](ImportContents& contents) { contents.packs.pop_back(); }};
  for (const auto add_defect : defects) {
    import.get_contents() = valid;
    add_defect(import.get_contents());
    EXPECT_EQ(run_on_primary(make_commit(import)).get_error_code(), "ERR");
  }
  EXPECT_THAT(run_on_primary({"IMPORT.COMMIT", "1", "text"}).value.text, StartsWith("ERR invalid contents"));
  EXPECT_THAT(run_on_primary({"IMPORT.BEGIN", "LEASE", "0"}).value.text, HasSubstr("must be from 1"));
  EXPECT_EQ(run_on_primary({"EXPORT.END", std::to_string(import.get_id())}).get_error_code(), "CONFLICT");
  import.get_contents() = valid;
  commit_write(make_commit(import));
}

TEST_F(LeaseTest, ExportHoldsPacksAcrossFailoverUntilItEnds) {
  fill_table("t", 1000, 'a');
  const std::string first = begin_lease("EXPORT.BEGIN");
  wait_for_checkpoint();
  const std::vector<std::string> exported = list_keys("packs/");
  commit_write({"EXPORT.RENEW", first, "MAXPACK", std::to_string(parse_pack_key(exported.back()).value())});
  for (const char fill : {'b', 'c', 'd'}) {
    commit_write({"TABLE.TRUNCATE", "t"});
    fill_table("t", 1000, fill);
    if (fill == 'c') promote_node(1);
    wait_for_collection();
    EXPECT_THAT(list_keys("packs/"), IsSupersetOf(exported));
  }
  EXPECT_THAT(list_keys("packs/"), SizeIs(2 * exported.size()));

  begin_lease("EXPORT.BEGIN");  // It does not need what was released before it.
  commit_write({"EXPORT.END", first});
  wait_for_collection();
  EXPECT_THAT(list_keys("packs/"), SizeIs(exported.size()));
}

TEST_F(LeaseTest, AbandonedLeaseExpiresDespiteFrequentFailovers) {
  begin_lease("EXPORT.BEGIN", "20000");
  for (size_t round = 1; round <= 5; ++round) {
    run_for(6s);
    if (round <= 3) EXPECT_THAT(*get_engine(2).get_leases(), SizeIs(1));
    promote_node(round % 2);
    restart_node(1 - round % 2);
  }
  EXPECT_THAT(*get_engine(2).get_leases(), IsEmpty());
}

TEST_F(LeaseTest, ImportBeginRepliesWithinWriteTimeoutIfMarkerPutStalls) {
  inject_fault(0, StoreOperation::kPut, kHistoryKeyPrefix, StoreFault::kHoldRequest);
  const Future<Response> reply = send_command(0, {"IMPORT.BEGIN"});
  run_for(2 * options_.node.primary.write_timeout);
  remove_faults(0);
  const Response response = wait_for_reply(reply);
  EXPECT_THAT(response.value.text, HasSubstr("its marker could not be stored"));
  EXPECT_LE(response.reply_time - response.arrival_time, options_.node.primary.write_timeout);
}

class FullStoreLeaseTest : public LeaseTest {
 protected:
  static constexpr size_t kRowCount = 5000;

  TestImport upload_import(const std::string& lease_ms = "600000") {
    TestImport import = begin_import(lease_ms);
    import.write_table("a", make_rows(kRowCount));
    wait_for_checkpoint();
    return import;
  }
  // Leaves space for the log, but not for the next checkpoint.
  void fill_store() {
    wait_for_collection();
    get_bucket().set_capacity(get_bucket().get_stored_bytes() + 300 * kKiB);
    fill_table("t", 1000, 'c');
    run_for(kRetention);
    ASSERT_GT(get_branch_count("writes refused because the store is full"), 0);
  }
  void refuse_all_puts() { get_bucket().set_capacity(get_bucket().get_stored_bytes() * 3 / 4); }
  std::string hold_packs_for_export(const std::string& lease_ms) {
    fill_table("t", kRowCount, 'a');
    wait_for_checkpoint();
    std::string id = begin_lease("EXPORT.BEGIN", lease_ms);
    wait_for_checkpoint();
    commit_write({"TABLE.TRUNCATE", "t"});
    wait_for_collection();
    return id;
  }
  void expect_recovery() {
    run_for(15 * kRetention);
    ASSERT_NE(get_cluster().find_primary(), nullptr);
    put_row("k", "1");
    wait_for_checkpoint();
  }
};

TEST_F(FullStoreLeaseTest, AbortedImportFreesSpaceWithoutACheckpoint) {
  const TestImport import = upload_import();
  begin_lease("EXPORT.BEGIN");  // As a restore has.
  fill_store();
  commit_write({"IMPORT.ABORT", std::to_string(import.get_id())});
  expect_recovery();
}

TEST_F(FullStoreLeaseTest, EndedExportFreesSpaceWithoutACheckpoint) {
  const std::string id = hold_packs_for_export("600000");
  fill_store();
  commit_write({"EXPORT.END", id});
  expect_recovery();
}

TEST_F(FullStoreLeaseTest, AbortedImportFreesSpaceWithoutAPut) {
  const TestImport import = upload_import();
  refuse_all_puts();
  send_command(0, {"IMPORT.ABORT", std::to_string(import.get_id())});
  expect_recovery();
}

TEST_F(FullStoreLeaseTest, ImportThatExpiresAfterARefusedCommitFreesSpaceWithoutAPut) {
  TestImport import = upload_import("20000");
  commit_write({"TABLE.CREATE", "a"});
  ASSERT_EQ(run_on_primary(make_commit(import)).get_error_code(), "EXISTS");
  refuse_all_puts();
  expect_recovery();
}

TEST_F(FullStoreLeaseTest, PrimaryKeepsThePacksOfItsRefusedCommitSegment) {
  TestImport import = upload_import("5000");
  inject_fault(0, StoreOperation::kPut, "log/", StoreFault::kHoldRequest);
  send_command(0, make_commit(import));
  run_for(500ms);
  refuse_all_puts();
  remove_faults(0);
  send_command(0, {"IMPORT.ABORT", std::to_string(import.get_id())});
  run_for(15 * kRetention);
  ASSERT_GT(get_branch_count("garbage collected on a full store"), 0);
  get_bucket().set_capacity(SIZE_MAX);
  expect_recovery();
  EXPECT_THAT(scan_table(2, "a"), SizeIs(2 * kRowCount));
}

TEST_F(FullStoreLeaseTest, ExpiredExportFreesSpaceWithoutAPut) {
  hold_packs_for_export("20000");
  refuse_all_puts();
  expect_recovery();
}

TEST_F(FullStoreLeaseTest, ExpiredImportFreesSpaceForATakeover) {
  upload_import("20000");
  refuse_all_puts();
  get_node(0).crash();
  expect_recovery();
}

TEST_F(FullStoreLeaseTest, OpenImportKeepsItsPacks) {
  TestImport import = upload_import();
  refuse_all_puts();
  send_command(0, {"ROW.PUT", "t", "k", "1"});
  run_for(15 * kRetention);
  get_bucket().set_capacity(SIZE_MAX);
  expect_recovery();
  commit_write(make_commit(import));
  EXPECT_THAT(scan_table(2, "a"), SizeIs(2 * kRowCount));
}

TEST_F(FullStoreLeaseTest, SuccessorDoesNotAttachPacksThatAreAboutToBeDeleted) {
  TestImport import = upload_import();
  refuse_all_puts();
  inject_fault(0, StoreOperation::kDelete, "packs/", StoreFault::kHoldRequest);
  send_command(0, {"IMPORT.ABORT", std::to_string(import.get_id())});
  ASSERT_TRUE(run_until([&] { return get_store(0).get_held_request_count() > 0; }));
  get_node(0).crash();
  get_bucket().set_capacity(SIZE_MAX);
  expect_recovery();
  ASSERT_THAT(list_packs(import), SizeIs(1));
  EXPECT_THAT(run_on_primary(make_commit(import)).value.text, HasSubstr("was discarded"));
}

TEST_F(FullStoreLeaseTest, DeposedPrimaryDoesNotRevokeImportThatItsSuccessorRenews) {
  TestImport import = begin_import("5000");
  import.write_table("a", make_rows(100));
  run_for(1500ms);
  // With a write in flight and an unreadable seal, node 0 keeps its sequencer for 3 s after the switchover.
  inject_fault(0, StoreOperation::kPut, "log/", StoreFault::kFailRequest);
  inject_fault(0, StoreOperation::kGet, kFirstTermLog, StoreFault::kFailRequest);
  send_command(0, {"ROW.PUT", "t", "k", "1"});
  run_for(10ms);
  promote_node(1);
  begin_lease("EXPORT.BEGIN");  // Triggers a checkpoint, so the collector does not read the log of term 1.
  wait_for_checkpoint();
  ASSERT_EQ(get_branch_count("lease expired"), 0);
  get_store(0).clear_fault_rules();
  get_store(0).add_fault_rule(
      {StoreOperation::kPut, "log/", StoreFault::kFailRequest, ErrorCode::kStoreFull, SIZE_MAX});
  for (size_t round = 0; round < 10; ++round) {
    commit_write({"IMPORT.RENEW", std::to_string(import.get_id())});
    run_for(500ms);
  }
  ASSERT_GT(get_branch_count("garbage collected on a full store"), 0);
  ASSERT_GT(get_branch_count("lease expired"), 0);
  commit_write(make_commit(import));
  EXPECT_THAT(scan_table(2, "a"), SizeIs(200));
}

TEST_F(FullStoreLeaseTest, CandidateKeepsThePacksOfACommitInFlight) {
  TestImport import = upload_import("5000");
  inject_fault(0, StoreOperation::kPut, "log/", StoreFault::kHoldRequest);
  send_command(0, make_commit(import));
  run_for(500ms);
  refuse_all_puts();
  get_node(0).crash();
  run_for(15 * kRetention);
  ASSERT_GT(get_branch_count("garbage collected on a full store"), 0);
  get_bucket().set_capacity(SIZE_MAX);
  remove_faults(0);
  expect_recovery();
  EXPECT_THAT(scan_table(2, "a"), SizeIs(2 * kRowCount));
}

}  // namespace
}  // namespace fstore::simulation
