#include "engine/table/stored_table.h"
#include "runtime/base/coverage.h"

namespace fstore {
namespace {

// A base of 1,000 rows and a run of one leaf, all of whose pages are encoded in the cache.
class EncodedScanTest : public testing::Test, private BranchObserver {
 public:
  EncodedScanTest() {
    current = this;
    Changes changes;
    for (int index = 0; index < 1000; ++index) changes[format_key(index)] = std::string(500, 'a');
    apply_changes(changes);
    apply_changes({{format_key(600), std::nullopt},
                   {format_key(601), std::string(500, 'b')},
                   {format_key(1000), std::string(500, 'c')}});
    snapshot.handles.insert_or_assign(1, new TableHandle(table.descriptor));
  }
  ~EncodedScanTest() override { current = nullptr; }

  static std::string format_key(int index) { return fmt::format("{:04}", index); }
  void apply_changes(const Changes& changes) {
    table.apply_changes(changes);
    for (const auto& [key, value] : changes) {
      model.erase(key);
      if (value) model[key] = *value;
    }
  }
  // Fills the cache, which makes it encode, and adds the table's pages, except a leaf that has `missing_key`.
  void cache_pages(std::string_view missing_key) {
    PageCache& cache = table.pages.cache;
    std::string filler;
    const std::string value(4000, 0);
    build_leaf_page(std::array{Row{"filler", value}}, filler);
    for (uint64_t id = 1'000'000; !cache.is_full(); ++id) {
      cache.insert_page(CachedPage::create({id, compute_hash(filler)}, filler), PageCache::Admission::kProbation);
    }
    for (const auto& [location, reference] : table.sink.live_pages) {
      const auto object =
          table.pages.bucket.get_object({get_pack_key(reference.pack), ByteRange{reference.offset, reference.length}});
      const PagePointer page = CachedPage::decode(reference, *object->body).value();
      if (page->get_view().is_leaf() && page->get_view().find_row(HashedKey(missing_key))) continue;
      cache.insert_page(page, PageCache::Admission::kEncoded);
    }
  }
  // Checks a scan from row `index` on, and returns the number of leaves that it has decompressed.
  size_t count_decoded_leaves(int index, size_t limit) {
    branch_counts.clear();
    const ScanRequest request{.range = {format_key(index), std::nullopt}, .limit = limit};
    EXPECT_TRUE(scan_table(table.pages, snapshot, 1, request) == scan_model(model, request)) << index;
    return branch_counts["compressed leaf decoded"];
  }

  StoredTable table{TableLayout(), 4 * kMiB};
  RowModel model;
  Snapshot snapshot;
  std::map<std::string, size_t> branch_counts;

 private:
  void observe_branch(std::string_view name) override { ++branch_counts[std::string(name)]; }
};

TEST_F(EncodedScanTest, RunIsDecompressedOnlyIfTheScanReachesItsFirstKey) {
  ASSERT_EQ(table.descriptor.runs.size(), 1);
  cache_pages("");
  EXPECT_EQ(count_decoded_leaves(0, 2), 1);
  EXPECT_EQ(count_decoded_leaves(599, 1), 1);
  EXPECT_EQ(count_decoded_leaves(601, 1), 2);
  for (const int index : {590, 599, 600, 990, 1000}) EXPECT_GE(count_decoded_leaves(index, 20), 2);
}

TEST_F(EncodedScanTest, FetchDoesNotRepeatADecompression) {
  cache_pages(format_key(700));
  EXPECT_EQ(count_decoded_leaves(700, 1), 1);  // The run.
  EXPECT_EQ(branch_counts["compact index decoded"], 1);
}

}  // namespace
}  // namespace fstore
