#include <gtest/gtest.h>

#include <set>

#include "support/row_model.h"
#include "table/table_relocation.h"
#include "table/table_update.h"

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
    TableUpdate update(descriptor, rows, layout, loader);
    std::optional<TableDescriptor> updated;
    while (!updated) {
      size_t fetched_bytes = 0;
      pages.repeat_with_fetches(loader, [&] {
        const bool is_complete = update.load_inputs(window_bytes);
        fetched_bytes += loader.get_missing_bytes();
        return is_complete;
      });
      max_fetched_window_bytes = std::max(max_fetched_window_bytes, fetched_bytes);
      updated = update.write_window(sink);
    }
    descriptor = *updated;
    sink.finish_pack();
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
    EXPECT_LE(trees.size(), layout.max_run_count);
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
  size_t window_bytes = SIZE_MAX;
  size_t max_fetched_window_bytes = 0;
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

class TableModelTest : public testing::TestWithParam<uint32_t> {};

// The twin has another cache size and merges in one window, so that equal descriptors show that the output depends on
// neither.
TEST_P(TableModelTest, MatchesModelThroughUpdatesRelocationsAndDeletionOfAllRows) {
  const uint32_t seed = GetParam();
  std::mt19937_64 random(seed);
  const TableLayout layout{32U << (seed % 3 * 3), 1 + seed % 4, seed % 5 == 0 ? 0U : 20000U};
  StoredTable table(layout, 8 * kKiB);
  table.window_bytes = seed % 2 * 4 * layout.page_bytes;
  StoredTable twin(layout, 8 * kMiB);
  RowModel model;
  const auto apply_and_check = [&](const Changes& changes) {
    for (const auto& [key, value] : changes) {
      model.erase(key);
      if (value) model[key] = *value;
    }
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

INSTANTIATE_TEST_SUITE_P(Seeds, TableModelTest, testing::Range(0U, 12U));

TEST(TableTest, StoresLargestKeyAndValue) {
  StoredTable table({}, kMiB);
  const RowModel model{{"", ""}, {std::string(kMaxKeyBytes, 'a'), std::string(kMaxValueBytes, 'v')}, {"b", "small"}};
  table.apply_changes({model.begin(), model.end()});
  std::mt19937_64 random(1);
  table.check_accounting();
  table.check_reads(model, random);
}

TEST(TableTest, ScatteredMergeFetchesOneWindowAtATime) {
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
  table.window_bytes = 32 * kKiB;
  table.apply_changes(changes);
  EXPECT_LE(table.max_fetched_window_bytes, 2 * table.window_bytes);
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
