// Counts the pages that reads fetch, and the bytes that merges read and write.
#include <gtest/gtest.h>

#include "engine/table/tree_walker.h"
#include "stored_table.h"
#include "support/fake_disk_source.h"

namespace fstore {
namespace {

constexpr size_t kLargeValueBytes = 2 * kMiB;
constexpr TableLayout kLayout{};

std::string format_key(size_t number) { return fmt::format("{:012}", number); }

struct ReadCost {
  size_t round_count = 0;
  size_t page_count = 0;
  size_t byte_count = 0;
  size_t range_count = 0;  // Of adjacent pages.
};

class ReadCostTest : public testing::Test {
 protected:
  // kInterior is the state of a node that serves from its disk.
  enum class CachedPages : uint8_t { kNone, kInterior, kInteriorAndHalfOfLeaves };

  void apply_changes(const Changes& changes) {
    for (const auto& [key, value] : changes) {
      model_.erase(key);
      if (value) model_[key] = *value;
    }
    table_.apply_changes(changes);
  }

  void put_rows(size_t begin, size_t end, size_t value_bytes, size_t step = 1) {
    Changes changes;
    for (size_t number = begin; number < end; number += step)
      changes[format_key(number)] = std::string(value_bytes, 'v');
    apply_changes(changes);
  }

  void delete_rows(size_t begin, size_t end) {
    Changes changes;
    for (size_t number = begin; number < end; ++number) changes[format_key(number)];
    apply_changes(changes);
  }

  // Repeats `attempt` with a new cache until it returns true.
  ReadCost measure_read(absl::FunctionRef<bool(const Snapshot&, PageLoader&)> attempt) {
    PageEnvironment& pages = table_.pages;
    PageCache cache(16 * kMiB, pages.reclaimer);
    PageFetcher fetcher(pages.executor, pages.executor, pages.store, cache, cache_sources_);
    PageLoader loader(fetcher, PageLoader::Mode::kReader);
    if (cached_pages_ != CachedPages::kNone) fill_cache(cache);
    Snapshot snapshot;
    snapshot.handles.insert_or_assign(1, new TableHandle(table_.descriptor));
    ReadCost cost;
    pages.repeat_with_fetches(loader, [&] {
      if (attempt(snapshot, loader)) return true;
      ++cost.round_count;
      const std::vector<PageReference> missing = loader.take_missing_pages();
      cost.range_count += coalesce_pages(missing, 0).size();
      for (const PageReference& page : missing) {
        ++cost.page_count;
        cost.byte_count += page.length;
        loader.note_missing_page(page);
      }
      return false;
    });
    pages.scheduler.run_for(1s);  // The fetcher has posted insertions.
    return cost;
  }

  void fill_cache(PageCache& cache) {
    std::vector<PagePointer> pages;
    const auto cache_page = [&](const TreeNode& node) {
      const PageReference& page = node.subtree.page;
      if (node.is_leaf() && (cached_pages_ == CachedPages::kInterior || page.key.checksum % 2 == 0)) return PageView();
      const auto object =
          table_.pages.bucket.get_object({get_pack_key(page.pack), ByteRange{page.offset, page.length}});
      cache.insert_page(pages.emplace_back(CachedPage::create(page.key, *object->body)),
                        PageCache::Admission::kProtected);
      return pages.back()->get_view();
    };
    walk_tree({table_.descriptor.base.root}, cache_page);
    for (const Tree& run : table_.descriptor.runs) walk_tree({run.root}, cache_page);
  }

  ReadCost measure_gets(const std::vector<std::string>& keys) {
    return measure_read([&](const Snapshot& snapshot, PageLoader& loader) {
      std::vector<RowQuery> queries;
      queries.reserve(keys.size());
      for (const std::string& key : keys) queries.push_back({{1, get_table_trees(table_.descriptor)}, HashedKey(key)});
      get_row_values(snapshot, queries, loader);
      for (const RowQuery& query : queries) {
        EXPECT_TRUE(query.result.is_missing_page ||
                    query.result.value == read_model(model_, std::string(query.key.bytes)));
      }
      return !loader.has_missing_pages();
    });
  }

  ReadCost measure_scan(const ScanRequest& request, size_t read_ahead_bytes = 0) {
    RowList rows;
    TableScan scan(1, request.range, request.direction, request.limit);
    scan.set_read_ahead_bytes(read_ahead_bytes);
    const ReadCost cost = measure_read([&](const Snapshot& snapshot, PageLoader& loader) {
      const auto append_row = [&](std::string_view key, std::string_view value) { rows.emplace_back(key, value); };
      return scan.run_slice(snapshot, loader, SIZE_MAX, append_row) == TableScan::Progress::kFinished;
    });
    auto begin = model_.lower_bound(request.range.lower);
    auto end = request.range.upper ? model_.lower_bound(*request.range.upper) : model_.end();
    RowList expected_rows;
    while (begin != end && expected_rows.size() < request.limit) {
      expected_rows.emplace_back(request.direction == Direction::kForward ? *begin++ : *--end);
    }
    EXPECT_TRUE(rows == expected_rows);
    return cost;
  }

  // The table has the even keys, and only that of `number` has a large value.
  void expect_neighbors_avoid_large_row(size_t number) {
    const std::string key = format_key(number);
    for (const std::string& neighbor :
         {format_key(number - 2), format_key(number - 1), key + '\0', format_key(number + 2), std::string()}) {
      EXPECT_LT(measure_gets({neighbor}).byte_count, 64 * kKiB) << "key " << neighbor;
    }
    for (const Direction direction : {Direction::kForward, Direction::kReverse}) {
      EXPECT_LT(measure_scan({{format_key(number - 10), key}, direction}).byte_count, 64 * kKiB);
      EXPECT_LT(measure_scan({{key + '\0', format_key(number + 10)}, direction}).byte_count, 64 * kKiB);
    }
    EXPECT_GT(measure_gets({key}).byte_count, kLargeValueBytes);
    EXPECT_GT(measure_scan({{key}, Direction::kForward, 1}).byte_count, kLargeValueBytes);
  }

  [[nodiscard]] size_t count_written_bytes() const {
    size_t byte_count = 0;
    for (const PageReference& page : table_.sink.pack_pages.rbegin()->second) byte_count += page.get_plain_length();
    return byte_count;
  }

  StoredTable table_{kLayout, 64 * kMiB};
  RowModel model_;
  std::vector<CacheSource*> cache_sources_;
  CachedPages cached_pages_ = CachedPages::kNone;
};

TEST_F(ReadCostTest, ReadsBesideLargeRowDoNotFetchIt) {
  put_rows(0, 2000, 500, 2);
  put_rows(1000, 1001, kLargeValueBytes);
  ASSERT_TRUE(table_.descriptor.runs.empty());
  expect_neighbors_avoid_large_row(1000);
  EXPECT_LT(measure_scan({{format_key(994)}, Direction::kForward, 3}).byte_count, 64 * kKiB);
  EXPECT_LT(measure_scan({{"", format_key(1007)}, Direction::kReverse, 3}).byte_count, 64 * kKiB);
}

TEST_F(ReadCostTest, ReadsBesideLargeRowDoNotFetchItIfItIsAloneInItsTree) {
  put_rows(1000, 1001, kLargeValueBytes);
  expect_neighbors_avoid_large_row(1000);
  put_rows(1000, 1001, 1);
  put_rows(0, 2000, 500, 2);
  table_.scope = TableUpdate::Scope::kRunsOnly;
  put_rows(1000, 1001, kLargeValueBytes);
  ASSERT_EQ(table_.descriptor.runs.size(), 1);
  expect_neighbors_avoid_large_row(1000);
}

TEST_F(ReadCostTest, MergeGivesAParentToALargeRootLeafOfStoredFormat1) {
  model_[format_key(1000)] = std::string(kLargeValueBytes, 'v');
  table_.add_old_format_run({*model_.begin()});
  table_.descriptor = {table_.descriptor.runs.front()};
  ASSERT_TRUE(table_.descriptor.base.root.is_large_leaf());
  EXPECT_GT(measure_gets({format_key(998), format_key(1000)}).byte_count, kLargeValueBytes);
  put_rows(998, 1003, 500, 4);
  table_.check_accounting();
  expect_neighbors_avoid_large_row(1000);
}

TEST_F(ReadCostTest, ReadsDoNotFetchLargeRowsThatAreDeletedOrOverwritten) {
  put_rows(0, 4, kLargeValueBytes);
  table_.scope = TableUpdate::Scope::kRunsOnly;
  apply_changes({{format_key(0), std::nullopt},
                 {format_key(1), "small"},
                 {format_key(2), std::nullopt},
                 {format_key(3), "small"}});
  for (size_t number = 0; number < 4; ++number) EXPECT_LT(measure_gets({format_key(number)}).byte_count, kKiB);
  for (const Direction direction : {Direction::kForward, Direction::kReverse}) {
    EXPECT_LT(measure_scan({{}, direction}).byte_count, kKiB);
  }
}

TEST_F(ReadCostTest, ScanOfLargeRowsFetchesThemTogether) {
  put_rows(0, 100, 40 * kKiB);
  cached_pages_ = CachedPages::kInterior;
  const ReadCost cost = measure_scan({{format_key(10)}, Direction::kForward, 20});
  EXPECT_LE(cost.round_count, 2);
  EXPECT_LE(cost.page_count, 22);
}

TEST_F(ReadCostTest, MergesNeitherReadNorRewriteLargeRowForItsNeighbors) {
  table_.layout.merge_threshold_bytes = 0;
  put_rows(1000, 1001, kLargeValueBytes);
  for (const size_t number : {1005, 1001, 990, 1000}) {
    const std::string key = format_key(number);
    const ReadCost cost = measure_read([&](const Snapshot& /*snapshot*/, PageLoader& loader) {
      return TableUpdate(table_.descriptor, {{key, "small"}}, table_.layout, loader).load_inputs();
    });
    EXPECT_LT(cost.byte_count, kKiB);
    put_rows(number, number + 1, 10);
    EXPECT_LT(count_written_bytes(), kKiB);
    table_.check_accounting();
  }
  EXPECT_LT(measure_scan({}).byte_count, kKiB);
}

TEST_F(ReadCostTest, DeletionsAreMergedByTheBytesThatTheyHide) {
  put_rows(0, 20000, 1000);
  delete_rows(0, 100);
  EXPECT_EQ(table_.descriptor.runs.size(), 1);
  delete_rows(100, 2000);
  EXPECT_TRUE(table_.descriptor.runs.empty());
  EXPECT_LT(count_written_bytes(), 32 * kKiB);
  EXPECT_EQ(measure_scan({.limit = 1}).page_count, table_.descriptor.base.root.level + 1);

  // As when the leaves are not in memory. The merge backlog takes overdue tables, whether they are written or not.
  table_.scope = TableUpdate::Scope::kRunsOnly;
  delete_rows(2000, 4000);
  EXPECT_TRUE(is_merge_overdue(table_.descriptor, kLayout));
}

TEST_F(ReadCostTest, ScanOverUnmergedDeletionsTakesFewRounds) {
  put_rows(0, 2000, 4000);
  table_.scope = TableUpdate::Scope::kRunsOnly;
  delete_rows(0, 250);
  cached_pages_ = CachedPages::kInterior;
  const ReadCost cost = measure_scan({.limit = 1});
  EXPECT_LE(cost.round_count, 5);
  EXPECT_LE(cost.byte_count, 2 * kMiB);
}

TEST_F(ReadCostTest, GetFetchesOnlyTheLeafOfTheTreeThatHasTheRow) {
  put_rows(0, 5000, 500);
  put_rows(0, 5000, 501, 50);
  ASSERT_GT(table_.descriptor.runs.at(0).root.level, 0);
  cached_pages_ = CachedPages::kInterior;
  for (size_t number = 0; number < 5000; number += 50) EXPECT_EQ(measure_gets({format_key(number)}).page_count, 1);
  size_t page_count = 0;
  for (size_t number = 1; number < 5000; number += 10) page_count += measure_gets({format_key(number)}).page_count;
  EXPECT_LE(page_count, 500 + 10) << "only false positives of the filter may fetch a second leaf";
}

TEST_F(ReadCostTest, LongScanReadsAheadAcrossParents) {
  constexpr size_t kRowCount = 80'000;
  constexpr size_t kReadAheadBytes = 8 * kMiB;
  put_rows(0, kRowCount, 500);
  put_rows(0, kRowCount, 400, 200);
  ASSERT_FALSE(table_.descriptor.runs.empty());
  for (const Direction direction : {Direction::kForward, Direction::kReverse}) {
    for (const ScanRequest& request : {ScanRequest{{}, direction}, ScanRequest{{}, direction, 5000},
                                       ScanRequest{{format_key(30'000), format_key(35'000)}, direction}}) {
      const ReadCost sequential = measure_scan(request);
      const ReadCost parallel = measure_scan(request, kReadAheadBytes);
      EXPECT_LE(parallel.round_count, 5 + parallel.byte_count / (kReadAheadBytes / 2));
      EXPECT_LT(parallel.round_count, sequential.round_count);
      EXPECT_LE(parallel.byte_count, sequential.byte_count / 10 * 11);
    }
  }

  FakeDiskSource disk;
  for (const auto& [pack, pages] : table_.sink.pack_pages) {
    disk.packs[pack] = *table_.pages.bucket.get_object({get_pack_key(pack)})->body;
  }
  cache_sources_.assign(1, &disk);
  cached_pages_ = CachedPages::kInterior;
  const ReadCost from_disk = measure_scan({}, kReadAheadBytes);
  EXPECT_GE(from_disk.round_count, from_disk.byte_count / (2 * kMiB)) << "the reader's thread decodes each round";
  EXPECT_LE(from_disk.round_count, 10 + from_disk.byte_count / kMiB);
}

TEST_F(ReadCostTest, ScanFromADiskReadsAnUncertainLeafOnlyWithItsNeighbor) {
  FakeDiskSource disk;
  const auto measure_scans = [&](bool has_disk) {
    for (const auto& [pack, pages] : table_.sink.pack_pages) {
      disk.packs[pack] = *table_.pages.bucket.get_object({get_pack_key(pack)})->body;
    }
    cache_sources_.assign(has_disk ? 1 : 0, &disk);
    ReadCost total;
    for (size_t number = 0; number < 1000; number += 7) {
      const ReadCost cost = measure_scan({{format_key(number)}, Direction::kForward, 20});
      total.round_count += cost.round_count;
      total.range_count += cost.range_count;
    }
    return total;
  };
  table_.layout.merge_threshold_bytes = 0;
  cached_pages_ = CachedPages::kInterior;
  put_rows(0, 1100, 500);
  EXPECT_EQ(measure_scans(true).round_count, measure_scans(false).round_count);
  put_rows(0, 1100, 499, 30);  // Every other leaf moves to another pack.
  EXPECT_LT(measure_scans(true).range_count, measure_scans(false).range_count * 19 / 20);
}

// Half of the writes are appends, 40% update recent rows, and 10% are scattered.
TEST_F(ReadCostTest, ShopReadsFetchFewLeavesInOneRound) {
  constexpr size_t kCheckpointCount = 300;
  std::mt19937_64 random(1);
  const auto generate_value = [&] { return std::string(100 + random() % 901, 'v'); };
  Changes changes;
  size_t row_count = 0;
  while (row_count < 8000) changes[format_key(row_count++)] = generate_value();
  std::map<std::string, ReadCost> totals;
  const auto add_cost = [&](const std::string& name, const ReadCost& cost) {
    ReadCost& total = totals[name];
    total = {total.round_count + cost.round_count, total.page_count + cost.page_count,
             total.byte_count + cost.byte_count, total.range_count + cost.range_count};
  };
  const auto draw_key = [&] { return format_key(random() % row_count); };
  for (size_t checkpoint = 0; checkpoint < kCheckpointCount; ++checkpoint) {
    apply_changes(std::exchange(changes, {}));
    cached_pages_ = CachedPages::kInterior;
    add_cost("get", measure_gets({draw_key()}));
    add_cost("recent get", measure_gets({format_key(row_count - 1 - random() % 100)}));
    std::vector<std::string> keys(10);
    std::ranges::generate(keys, draw_key);
    add_cost("10 gets", measure_gets(keys));
    add_cost("scan", measure_scan({{draw_key()}, Direction::kForward, 20}));
    add_cost("reverse scan", measure_scan({{"", draw_key()}, Direction::kReverse, 20}));
    add_cost("newest rows", measure_scan({{}, Direction::kReverse, 20}));
    cached_pages_ = CachedPages::kInteriorAndHalfOfLeaves;
    add_cost("half-cached scan", measure_scan({{draw_key()}, Direction::kForward, 20}));
    for (int write = 0; write < 20; ++write) {
      const size_t number = write < 10 ? row_count++ : row_count - 1 - random() % (write < 18 ? 100 : row_count);
      changes[format_key(number)] = generate_value();
    }
  }
  const auto get_mean = [](size_t total) { return static_cast<double>(total) / kCheckpointCount; };
  for (const auto& [name, total] : totals) {
    fmt::print("{}: {:.2f} pages, {:.1f} KiB, {:.2f} ranges, {:.2f} rounds\n", name, get_mean(total.page_count),
               get_mean(total.byte_count) / kKiB, get_mean(total.range_count), get_mean(total.round_count));
    EXPECT_LE(get_mean(total.round_count), 1.1) << name;
  }
  EXPECT_LE(get_mean(totals["recent get"].page_count), 1.1);
  EXPECT_LE(get_mean(totals["10 gets"].page_count), 10.5);
  // Three leaves of the base, and one of each run.
  EXPECT_LE(get_mean(totals["scan"].page_count), 5.5);
  EXPECT_LE(get_mean(totals["reverse scan"].page_count), 5.5);
  EXPECT_LE(get_mean(totals["half-cached scan"].page_count), 2.5);
}

}  // namespace
}  // namespace fstore
