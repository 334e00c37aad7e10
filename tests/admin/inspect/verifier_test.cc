// Verification of databases that a simulated cluster wrote, with planted damage.
#include "admin/inspect/verifier.h"

#include "storage/format/pack.h"

#include "admin/inspect/catalog_walker.h"
#include "cluster/node/cluster_fixture.h"
#include "storage/metadata/import_markers.h"
#include "storage/metadata/root_backup.h"
#include "support/test_import.h"

namespace fstore::simulation {
namespace {

using inspect::Verification;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Key;

class VerifierTest : public ClusterFixture {
 protected:
  void SetUp() override {
    CheckpointOptions& checkpoint = options_.node.primary.checkpoint;
    checkpoint.layout = {.page_bytes = 512, .merge_threshold_bytes = 8 * kKiB};
    checkpoint.pack_bytes = 32 * kKiB;
    start_cluster();
    store_.emplace(get_bucket());
  }

  template <typename T>
  T run_task(Task<T> task) {
    TaskGroup tasks;
    Scheduler& scheduler = get_cluster().get_scheduler();
    const Executor::Scope scope(scheduler.create_executor());
    Future<T> result = tasks.spawn(std::move(task));
    FSTORE_CHECK(scheduler.run_until([&] { return result.is_ready(); }, 1h));
    return result.take_value();
  }
  Verification verify(const inspect::VerifyOptions& options = {}) {
    Result<Verification> result = run_task(inspect::verify_database(*store_, options));
    EXPECT_TRUE(result) << result.error().message;
    return result.value_or(Verification());
  }
  // Returns each damaged object's key and problems on one line.
  static std::vector<std::string> list_damage(const Verification& result) {
    std::vector<std::string> lines;
    lines.reserve(result.findings.damaged_objects.size());
    for (const auto& [key, damage] : result.findings.damaged_objects) {
      lines.push_back(fmt::format("{}: {}", key, fmt::join(damage.problems, "; ")));
    }
    return lines;
  }
  // The objects of challenges hold no data.
  std::vector<std::string> list_database_keys() {
    std::vector<std::string> keys = list_keys("");
    // Nothing uses the content of the first two, and damaged lease timers or backups of the root are ignored.
    std::erase_if(keys, [](const std::string& key) {
      return key.starts_with(kChallengeKeyPrefix) || parse_import_marker_key(key) || key == "leases" ||
             parse_root_backup_key(key) || key == kRootBackupMarkerKey;
    });
    return keys;
  }
  Catalog read_stored_catalog() { return run_task(inspect::read_newest_catalog(*store_)).value(); }

  void import_table(const std::string& name) {
    const auto id = static_cast<LeaseId>(run_command(1, {"IMPORT.BEGIN"}).value.elements.at(1).integer);
    TestImport import(get_bucket(), id, get_node(1).get_node().get_page_fetcher(), 512);
    RowModel rows;
    for (size_t index = 0; index < 50; ++index) rows[make_key(index)] = std::string(200, 'i');
    import.write_table(name, rows);
    commit_write({"IMPORT.COMMIT", std::to_string(id), encode_object(import.get_contents())});
  }

  // Leaves stopped nodes and a database with a full catalog, two sealed terms, and a log tail with an import.
  void build_database() {
    commit_write({"TABLE.CREATE", "dropped", "small"});
    fill_table("dropped", 100, 'd');
    fill_table("t", 400, 'a');
    for (size_t round = 0; round < 12; ++round) {
      commit_write({"ROW.PUT", "small", make_key(round), "value"});
      if (round == 5) promote_node(1);
      if (round == 7) commit_write({"TABLE.DROP", "dropped"});
      wait_for_checkpoint();
    }
    fill_table("t", 10, 'b', 37);
    wait_for_collection();
    inject_fault(1, StoreOperation::kPut, "checkpoints/", StoreFault::kFailRequest);
    import_table("imported");
    for (size_t index = 0; index < 40; ++index) put_row("tail", std::to_string(index));
    inject_fault(0, StoreOperation::kPut, "checkpoints/", StoreFault::kFailRequest);
    promote_node(0);
    end_position_ = put_row("tail", "last");
    for (size_t index = 0; index < 3; ++index) get_node(index).crash();
    run_for(1s);
    const Catalog catalog = read_stored_catalog();
    for (const std::string& key : list_keys("packs/")) {
      // The checkpoints that failed left these.
      if (!catalog.packs.contains(*parse_pack_key(key))) get_bucket().delete_object(key);
    }
  }
  void promote_node(size_t index) {
    ASSERT_EQ(run_command(index, {"PROMOTE"}).get_error_code(), "");
    run_for(500ms);
  }

  std::string get_bytes(const std::string& key) { return *get_bucket().get_object({key})->body; }
  void put_bytes(const std::string& key, std::string bytes) {
    FSTORE_CHECK(get_bucket().put_object({key, share_bytes(std::move(bytes))}));
  }
  // Rewrites the newest manifest with a valid checksum.
  void amend_newest_manifest(absl::FunctionRef<void(Manifest&)> amend) {
    const Root root = read_stored_root();
    ASSERT_NE(root.catalog_checkpoint_id, root.checkpoint.id);
    const std::string key = get_manifest_key(root.get_checkpoint_name(root.checkpoint.id));
    Manifest manifest = decode_object<Manifest>(get_bytes(key)).value();
    amend(manifest);
    put_bytes(key, encode_object(manifest));
  }

  std::optional<MemoryObjectStore> store_;
  Position end_position_ = 0;
};

TEST_F(VerifierTest, IntactDatabaseHasNoFindings) {
  build_database();
  const Verification result = verify();
  EXPECT_THAT(list_damage(result), IsEmpty());
  EXPECT_THAT(result.findings.notes, IsEmpty());
  EXPECT_EQ(result.log_end_position, end_position_);
  EXPECT_EQ(result.pass_count, 1);
  EXPECT_EQ(result.findings.object_count, list_database_keys().size());
  EXPECT_EQ(store_->get_request_count(StoreOperation::kPut) + store_->get_request_count(StoreOperation::kDelete), 0);

  const Verification limited = verify({.reference_memory_bytes = 512});
  EXPECT_THAT(list_damage(limited), IsEmpty());
  EXPECT_GT(limited.pass_count, 2);
  EXPECT_EQ(limited.page_count, result.page_count);
}

TEST_F(VerifierTest, DamageToAnyObjectNamesExactlyThatObject) {
  build_database();
  std::mt19937_64 random(1);
  for (const std::string& key : list_database_keys()) {
    const std::string bytes = get_bytes(key);
    std::vector<std::string> variants = {bytes.substr(0, bytes.size() - 1), "", bytes + "x"};
    for (const size_t offset : {size_t{0}, bytes.size() - 1, random() % bytes.size(), random() % bytes.size()}) {
      variants.emplace_back(bytes)[offset] ^= 0x10;
    }
    for (const std::string& variant : variants) {
      put_bytes(key, variant);
      const Verification result = verify();
      // A seal of another size looks like a segment that was in flight.
      const bool is_lost_seal = key.starts_with(kFirstTermLog) && variant.size() != bytes.size();
      ASSERT_THAT(result.findings.damaged_objects, ElementsAre(Key(is_lost_seal ? std::string(kFirstTermLog) : key)))
          << key << testing::PrintToString(list_damage(result));
    }
    put_bytes(key, bytes);
  }
}

TEST_F(VerifierTest, LossOfAnyNeededObjectIsFound) {
  build_database();
  for (const std::string& key : list_database_keys()) {
    // Only a segment or seal after it can reveal the loss of a segment.
    if (key == kHotSetKey || key == kNodesKey || key == kNodesBackupKey || key.starts_with("log/0000000003/")) continue;
    if (key.find(".catalog-") != std::string::npos &&
        parse_checkpoint_key(key)->id != read_stored_root().catalog_checkpoint_id)
      continue;
    const std::string bytes = get_bytes(key);
    get_bucket().delete_object(key);
    const std::string expected_key = key.starts_with(kFirstTermLog) ? std::string(kFirstTermLog) : key;
    ASSERT_THAT(list_damage(verify()),
                ElementsAre(testing::AllOf(HasSubstr(expected_key + ": "), HasSubstr("missing"))));
    put_bytes(key, bytes);
  }
}

TEST_F(VerifierTest, SegmentThatWasNeverStoredIsOnlyANote) {
  inject_fault(0, StoreOperation::kPut, "log/", StoreFault::kHoldRequest, 1);
  for (size_t index = 0; index < 40; ++index, run_for(20ms)) send_command(0, {"ROW.PUT", "t", "key", "value"});
  for (size_t index = 0; index < 3; ++index) get_node(index).crash();
  const Verification result = verify();
  EXPECT_THAT(list_damage(result), IsEmpty());
  EXPECT_THAT(result.findings.notes, ElementsAre(HasSubstr("31 later segments")));
}

// Its segments do not record how many were in flight.
TEST_F(VerifierTest, HoleAmongSegmentsInFlightIsOnlyANoteInFormat3) {
  inject_fault(0, StoreOperation::kPut, "checkpoints/", StoreFault::kFailRequest);
  for (size_t index = 0; index < 40; ++index) put_row("key", "value");
  for (size_t index = 0; index < 3; ++index) get_node(index).crash();
  const std::vector<std::string> keys = list_keys("log/");
  Root root = read_stored_root();
  root.stored_format = StoredFormat::k3;
  put_bytes(std::string(kRootKey), encode_object(root));
  for (const std::string& key : keys) {
    Result<Segment> segment = decode_segment(share_bytes(get_bytes(key)));
    if (!segment) continue;  // A seal.
    segment->header.in_flight_count = kUnknownInFlightCount;
    put_bytes(key, encode_object(*segment));
  }
  get_bucket().delete_object(keys[keys.size() - kMaxSegmentsInFlight]);
  const Verification result = verify();
  EXPECT_THAT(list_damage(result), IsEmpty());
  EXPECT_THAT(result.findings.notes, ElementsAre(HasSubstr("31 later segments")));

  const std::string& committed_key = keys[keys.size() - kMaxSegmentsInFlight - 1];
  get_bucket().delete_object(committed_key);
  EXPECT_THAT(verify().findings.damaged_objects, ElementsAre(Key(committed_key)));
}

TEST_F(VerifierTest, ValidObjectUnderAnotherNameIsFound) {
  build_database();
  for (const char* prefix : {"packs/0000000001/", "log/0000000002/", "checkpoints/0000000002/"}) {
    std::vector<std::string> keys = list_keys(prefix);
    std::erase_if(keys, [](const std::string& key) { return key.starts_with('c') && !key.ends_with("manifest"); });
    const std::string bytes = get_bytes(keys[1]);
    put_bytes(keys[1], get_bytes(keys[2]));
    EXPECT_THAT(verify().findings.damaged_objects, ElementsAre(Key(keys[1])));
    put_bytes(keys[1], bytes);
  }
}

TEST_F(VerifierTest, WrongLiveBytesAreFound) {
  build_database();
  const PackUsage usage = read_stored_catalog().packs.begin()->second;
  for (const uint32_t live_bytes : {usage.live_bytes - 1, usage.live_bytes + 1, 0U}) {
    amend_newest_manifest(
        [&](Manifest& manifest) { manifest.packs.push_back({usage.pack, usage.total_bytes, live_bytes}); });
    EXPECT_THAT(list_damage(verify()), ElementsAre(HasSubstr(get_pack_key(usage.pack) + ": ")));
  }
}

TEST_F(VerifierTest, WrongReferenceToALeafNamesItsTable) {
  build_database();
  const Catalog catalog = read_stored_catalog();
  CatalogEntry table =
      std::ranges::find(catalog.tables, "small", [](const auto& entry) { return entry.second.name; })->second;
  Subtree& root = table.descriptor.base.root;
  ASSERT_EQ(root.level, 0);
  ++root.page.key.checksum;
  amend_newest_manifest([&](Manifest& manifest) { manifest.tables.push_back(table); });
  const Verification result = verify();
  ASSERT_THAT(list_damage(result), ElementsAre(get_pack_key(root.page.pack) + ": 1 referenced pages are not in it"));
  EXPECT_THAT(result.findings.damaged_objects.begin()->second.tables, ElementsAre("small"));
}

TEST_F(VerifierTest, LostPackOfAnImportNamesItsTable) {
  build_database();
  const std::string key = list_keys("packs/").back();
  get_bucket().delete_object(key);
  EXPECT_THAT(verify().findings.damaged_objects[key].tables, ElementsAre("imported"));
}

TEST_F(VerifierTest, DamageInTransitIsNotDamage) {
  build_database();
  std::set<std::pair<std::string, uint64_t>> requests;
  store_->set_request_hook([&](const StoreRequest& request, RequestBehavior& behavior) {
    const bool is_first = requests.emplace(request.key, request.range ? request.range->offset : UINT64_MAX).second;
    if (is_first && request.operation == StoreOperation::kGet) behavior.fault = StoreFault::kCorruptResponse;
  });
  EXPECT_THAT(list_damage(verify()), IsEmpty());

  store_->add_fault_rule({StoreOperation::kGet, "packs/"});
  EXPECT_TRUE(has_error_code(run_task(inspect::verify_database(*store_, {})), ErrorCode::kUnavailable));
}

// The parameter is the index of the request for a pack during which the database replaces and collects many pages.
class LiveVerifierTest : public VerifierTest, public testing::WithParamInterface<size_t> {};

TEST_P(LiveVerifierTest, CollectionHidesNoDamageAndCausesNone) {
  fill_table("t", 1500, 'a');
  wait_for_collection();
  const std::string stable_key = list_keys("packs/").at(8);
  std::string bytes = get_bytes(stable_key);

  TaskGroup tasks;
  Executor& executor = get_cluster().get_scheduler().create_executor();
  const auto verify_during_writes = [&](char fill) {
    size_t request_count = 0;
    store_->set_request_hook([&](const StoreRequest& request, RequestBehavior& behavior) {
      if (request.key.starts_with("packs/") && request_count++ == GetParam()) behavior.fault = StoreFault::kHoldRequest;
    });
    std::optional<Future<Result<Verification>>> result;
    executor.post([&] { result = tasks.spawn(inspect::verify_database(*store_, {.pack_concurrency = 1})); });
    EXPECT_TRUE(run_until([&] { return store_->get_held_request_count() == 1; }));
    for (int round = 0; round < 3; ++round) {
      fill_table("t", 150, fill);
      fill_table("t", 50, fill, 29);
      wait_for_collection();
    }
    store_->release_held_requests();
    EXPECT_TRUE(run_until([&] { return result->is_ready(); }));
    store_->set_request_hook({});
    return result->take_value().value();
  };
  const Verification intact = verify_during_writes('b');
  EXPECT_THAT(list_damage(intact), IsEmpty());
  EXPECT_GT(intact.collected_pack_count, 0);

  ASSERT_TRUE(get_bucket().get_object({stable_key}));
  bytes[0] ^= 1;
  put_bytes(stable_key, bytes);
  EXPECT_THAT(verify_during_writes('c').findings.damaged_objects, ElementsAre(Key(stable_key)));
}

INSTANTIATE_TEST_SUITE_P(Requests, LiveVerifierTest, testing::Range<size_t>(0, 5));

}  // namespace
}  // namespace fstore::simulation
