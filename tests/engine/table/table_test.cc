#include <gtest/gtest.h>

#include <set>

#include "engine/table/merge_step.h"
#include "engine/table/table_relocation.h"
#include "engine/table/table_update.h"
#include "support/row_model.h"

namespace fstore {
namespace {

using Locations = std::map<std::pair<PackId, uint32_t>, PageReference>;

// Stores pages in the bucket, and tracks those that were written and not released.
struct AccountingSink final : RelocationSink {
  explicit AccountingSink(MemoryBucket& target) : bucket(target) {}

  PageReference write_page(std::string_view bytes, PageLifetime /*lifetime*/) override {
    return append_page({next_page_id++, compute_hash(bytes)}, bytes);
  }
  void release_page(const PageReference& reference) override {
    EXPECT_EQ(live_pages.erase({reference.pack, reference.offset}), 1);
  }
  PageReference move_page(const PageReference& reference) override {
    release_page(reference);
    const GetRequest request{get_pack_key(reference.pack), ByteRange{reference.offset, reference.length}};
    return append_page(reference.key, *bucket.get_object(request)->body);
  }
  PageReference append_page(const PageKey& key, std::string_view bytes) {
    const PageReference reference{key, pack, static_cast<uint32_t>(body.size()), static_cast<uint32_t>(bytes.size())};
    body += bytes;
    pack_pages[pack].push_back(reference);
    return live_pages[{pack, reference.offset}] = reference;
  }
  void finish_pack() { EXPECT_TRUE(bucket.put_object({get_pack_key(pack++), share_bytes(std::exchange(body, {}))})); }

  MemoryBucket& bucket;
  PackId pack = 1;
  uint64_t next_page_id = 1;
  std::string body;
  Locations live_pages;
  std::map<PackId, std::vector<PageReference>> pack_pages;
};

using Changes = std::map<std::string, std::optional<std::string>>;

// A table with its own cache and bucket.
struct StoredTable {
  StoredTable(const TableLayout& table_layout, size_t cache_bytes) : layout(table_layout), pages(cache_bytes) {}

  void apply_changes(const Changes& changes) {
    std::vector<Row> rows;
    for (const auto& [key, value] : changes) rows.push_back({key, value ? *value : std::string_view(), !value});
    PageLoader loader(pages.fetcher, PageLoader::Mode::kBackground);
    TableUpdate update(descriptor, rows, layout, loader, scope);
    pages.repeat_with_fetches(loader, [&] { return update.load_inputs(); });
    descriptor = update.write_pages(sink);
    sink.finish_pack();
  }

  // Calls `interleave` between loading and writing the step. Returns the bytes that it fetched.
  size_t apply_merge_step(size_t max_bytes, absl::FunctionRef<void()> interleave = [] {}) {
    PageLoader loader(pages.fetcher, PageLoader::Mode::kBackground);
    MergeStep step(progress, max_bytes, layout.page_bytes, loader);
    size_t fetched_bytes = 0;
    const auto load_inputs = [&] {
      const bool is_complete = step.load_inputs(descriptor);
      fetched_bytes += loader.get_missing_bytes();
      return is_complete;
    };
    pages.repeat_with_fetches(loader, load_inputs);
    interleave();
    pages.repeat_with_fetches(loader, load_inputs);
    step.write_pages(descriptor, sink);
    sink.finish_pack();
    progress = step.get_progress();
    return fetched_bytes;
  }

  // Moves the live pages out of `pack`, and deletes it.
  void evacuate_pack(PackId pack) {
    const std::set<PackId> packs{pack};
    const auto fetched =
        pages.scheduler.wait_for_future(pages.fetcher.fetch_pages(sink.pack_pages[pack], Priority::kBackground));
    PageLoader loader(pages.fetcher, PageLoader::Mode::kBackground);
    TableRelocation relocation(descriptor, packs, fetched.value(), loader);
    pages.repeat_with_fetches(loader, [&] { return relocation.load_inputs(); });
    descriptor = relocation.write_pages(sink);
    sink.finish_pack();
    sink.pack_pages.erase(pack);
    pages.bucket.delete_object(get_pack_key(pack));
  }

  // Reads the subtree from the bucket, and adds its pages to `reachable` and its sizes to `totals`.
  void walk_subtree(const Subtree& subtree, Locations& reachable, Tree& totals) const {
    const PageReference& reference = subtree.page;
    const auto object =
        pages.bucket.get_object({get_pack_key(reference.pack), ByteRange{reference.offset, reference.length}});
    ASSERT_TRUE(object && verify_page(*object->body, reference));
    const PageView page(object->body->data());
    ASSERT_EQ(page.get_level(), subtree.level);
    reachable[{reference.pack, reference.offset}] = reference;
    totals.byte_count += reference.length;
    if (page.is_leaf()) totals.row_count += page.get_entry_count();
    for (size_t index = 0; !page.is_leaf() && index < page.get_entry_count(); ++index) {
      walk_subtree(get_child_subtree(page, index), reachable, totals);
    }
  }

  void check_accounting() const {
    Locations reachable;
    std::vector<Tree> trees = descriptor.runs;
    EXPECT_LE(trees.size(), std::max(layout.max_run_count, scope == TableUpdate::Scope::kRunsOnly ? 2U : 1U));
    if (!descriptor.base.is_empty()) trees.push_back(descriptor.base);
    for (const Tree& tree : trees) {
      Tree totals{tree.root};
      walk_subtree(tree.root, reachable, totals);
      EXPECT_TRUE(totals == tree);
    }
    EXPECT_TRUE(reachable == sink.live_pages);
  }

  void check_reads(const RowModel& model, std::mt19937_64& random) {
    Snapshot snapshot;
    snapshot.handles.insert_or_assign(1, new TableHandle(descriptor));
    for (const ScanRequest& request : {ScanRequest(), generate_scan(random), generate_scan(random)}) {
      ASSERT_TRUE(scan_table(pages, snapshot, 1, request) == scan_model(model, request));
    }
    for (int probe = 0; probe < 20; ++probe) {
      const auto row = model.lower_bound(generate_key(random, 6));
      const std::string key = probe % 2 == 0 && row != model.end() ? row->first : generate_key(random, 4);
      ASSERT_TRUE(read_table(pages, snapshot, 1, key) == read_model(model, key));
    }
  }

  TableLayout layout;
  PageEnvironment pages;
  AccountingSink sink{pages.bucket};
  TableDescriptor descriptor;
  TableUpdate::Scope scope = TableUpdate::Scope::kRunsAndBase;
  MergeProgress progress;
};

Changes generate_changes(std::mt19937_64& random, size_t count) {
  Changes changes;
  for (size_t index = 0; index < count; ++index) {
    std::string key = generate_key(random, 7);
    if (random() % 200 == 0) key.resize(kMaxKeyBytes, 'k');
    std::optional<std::string>& value = changes[key];
    if (random() % 4 != 0) value.emplace(random() % 300 == 0 ? 40 * kKiB : random() % 30, static_cast<char>(random()));
  }
  return changes;
}

void apply_to_model(const Changes& changes, RowModel& model) {
  for (const auto& [key, value] : changes) {
    model.erase(key);
    if (value) model[key] = *value;
  }
}

class TableModelTest : public testing::TestWithParam<uint32_t> {};

// The twin has another cache size, so that equal descriptors show that the output does not depend on it.
TEST_P(TableModelTest, MatchesModelThroughUpdatesRelocationsAndDeletionOfAllRows) {
  const uint32_t seed = GetParam();
  std::mt19937_64 random(seed);
  const TableLayout layout{32U << (seed % 3 * 3), 1 + seed % 4, seed % 5 == 0 ? 0U : 20000U};
  StoredTable table(layout, 8 * kKiB);
  StoredTable twin(layout, 8 * kMiB);
  RowModel model;
  const auto apply_and_check = [&](const Changes& changes) {
    apply_to_model(changes, model);
    const bool relocates = random() % 3 == 0;
    const size_t choice = random();
    for (StoredTable* target : {&table, &twin}) {
      target->apply_changes(changes);
      const auto& packs = target->sink.pack_pages;
      if (relocates && !packs.empty()) {
        target->evacuate_pack(std::next(packs.begin(), static_cast<ptrdiff_t>(choice % packs.size()))->first);
      }
    }
    EXPECT_TRUE(table.descriptor == twin.descriptor);
    table.check_accounting();
    table.check_reads(model, random);
  };

  apply_and_check(generate_changes(random, 700));
  if (layout.page_bytes == 32) EXPECT_GE(table.descriptor.base.root.level, 3);
  for (int round = 0; round < 25 && !HasFailure(); ++round)
    apply_and_check(generate_changes(random, 1 + random() % 30));
  while (!model.empty() && !HasFailure()) {
    Changes deletions;
    const bool deletes_prefix = random() % 2 == 0;
    for (const auto& [key, value] : model) {
      if (deletions.empty() || (deletes_prefix ? deletions.size() < 100 : random() % 3 == 0)) deletions[key];
    }
    apply_and_check(deletions);
  }
  EXPECT_TRUE(table.descriptor.is_empty());
  EXPECT_TRUE(table.sink.live_pages.empty());
}

TEST_P(TableModelTest, MatchesModelThroughMergeStepsRelocationsAndLostProgress) {
  const uint32_t seed = GetParam();
  std::mt19937_64 random(seed);
  StoredTable table({32U << (seed % 3 * 3), 1 + seed % 4, 0}, 8 * kKiB);
  table.scope = TableUpdate::Scope::kRunsOnly;
  RowModel model;
  const auto add_run = [&](size_t row_count) {
    const Changes changes = generate_changes(random, row_count);
    apply_to_model(changes, model);
    table.apply_changes(changes);
  };
  add_run(700);
  for (int round = 0; !table.descriptor.runs.empty() && !HasFailure(); ++round) {
    if (round < 40 && random() % 10 == 0) table.progress = {};
    table.apply_merge_step(1 + random() % (32 * kKiB), [&] {
      if (round < 40) add_run(1 + random() % 30);
      const auto& packs = table.sink.pack_pages;
      if (random() % 3 == 0) {
        table.evacuate_pack(std::next(packs.begin(), static_cast<ptrdiff_t>(random() % packs.size()))->first);
      }
    });
    table.check_accounting();
    table.check_reads(model, random);
  }
  EXPECT_EQ(table.descriptor.base.row_count, model.size());
}

INSTANTIATE_TEST_SUITE_P(Seeds, TableModelTest, testing::Range(0U, 12U));

TEST(TableTest, StoresLargestKeyAndValue) {
  StoredTable table({}, kMiB);
  const RowModel model{{"", ""}, {std::string(kMaxKeyBytes, 'a'), std::string(kMaxValueBytes, 'v')}, {"b", "small"}};
  table.apply_changes({model.begin(), model.end()});
  std::mt19937_64 random(1);
  table.check_accounting();
  table.check_reads(model, random);
}

TEST(TableTest, EachStepOfScatteredMergeFetchesAboutItsLimit) {
  StoredTable table({.page_bytes = 512, .merge_threshold_bytes = 0}, 8 * kKiB);
  RowModel model;
  for (int index = 0; index < 40000; ++index) model[fmt::format("{:06}", index)] = std::string(50, 'a');
  table.apply_changes({model.begin(), model.end()});
  ASSERT_GT(table.descriptor.base.byte_count, 2 * kMiB);

  Changes changes;
  for (int index = 0; index < 40000; index += 7) {
    const std::string key = fmt::format("{:06}", index);
    changes[key] = model[key] = "b";
  }
  table.scope = TableUpdate::Scope::kRunsOnly;
  table.apply_changes(changes);
  constexpr size_t kStepBytes = 32 * kKiB;
  while (!table.descriptor.runs.empty()) ASSERT_LE(table.apply_merge_step(kStepBytes), 2 * kStepBytes);
  std::mt19937_64 random(1);
  table.check_accounting();
  table.check_reads(model, random);
}

TEST(TableTest, TablesWithEqualWriteRatesMergeInDifferentCheckpoints) {
  std::map<int, int> merge_counts;  // By checkpoint.
  for (char fill = 'a'; fill <= 't'; ++fill) {
    StoredTable table({.page_bytes = 1024, .merge_threshold_bytes = 8 * kKiB}, kMiB);
    Changes changes;
    for (int index = 0; index < 1000; ++index) changes[std::to_string(index)] = std::string(100, fill);
    table.apply_changes(changes);
    int checkpoint = 0;
    do {
      table.apply_changes({{std::to_string(++checkpoint), std::string(200, 'x')}});
    } while (!table.descriptor.runs.empty());
    EXPECT_LE(++merge_counts[checkpoint], 10) << "over half of the tables merge in checkpoint " << checkpoint;
  }
}

TEST(KeyRangeTest, PrefixIntersectionHandlesTrailingMaximumBytes) {
  KeyRange range;
  range.intersect_with_prefix("\xFF\xFF");
  EXPECT_EQ(range.upper, std::nullopt);
  range = {};
  range.intersect_with_prefix("a\xFF");
  EXPECT_EQ(range.lower, "a\xFF");
  EXPECT_EQ(range.upper, "b");
}

}  // namespace
}  // namespace fstore
