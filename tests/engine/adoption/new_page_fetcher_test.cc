#include "engine/adoption/new_page_fetcher.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "engine/core/read_history.h"
#include "storage/format/page_compression.h"
#include "support/page_environment.h"

namespace fstore {
namespace {

using Admission = PageCache::Admission;
using testing::ElementsAre;

constexpr Duration kReadLatency = 1ms;

// Holds every pack, and records its reads.
class RecordingDisk final : public CacheSource, public RangeReader {
 public:
  PageReference append_leaf(PackId pack) {
    std::string bytes;
    build_leaf_page(std::vector<Row>{{std::to_string(++page_count_), std::string(2000, 'x')}}, bytes);
    std::string buffer;
    const StoredPage stored = encode_page(bytes, buffer);
    const auto offset = static_cast<uint32_t>(packs_[pack].size());
    packs_[pack] += stored.bytes;
    return {{page_count_, compute_hash(bytes)},
            pack,
            offset,
            static_cast<uint32_t>(stored.bytes.size()),
            stored.saved_bytes};
  }

  [[nodiscard]] PageTier get_tier() const override { return PageTier::kDisk; }
  [[nodiscard]] bool has_page(const PageReference& /*reference*/) const override { return true; }
  void add_readers(PackId /*pack*/, Priority /*priority*/, RangeReaders& readers) override { readers.push_back(this); }
  [[nodiscard]] std::optional<Duration> estimate_latency(TimePoint /*now*/) const override { return kReadLatency; }
  void start_read(RangeRead& read) override {
    read_packs.push_back(read.pack);
    pending_reads_.push_back(read);
  }
  void finish_pending_reads(TimePoint now) {
    while (!pending_reads_.empty()) {
      RangeRead& read = take_first_read(pending_reads_);
      read.finish_read(RangeOutcome::kStoredBytes, packs_.at(read.pack).substr(read.range.offset, read.range.length),
                       now);
    }
  }

  std::vector<PackId> read_packs;

 private:
  std::map<PackId, std::string> packs_;
  RangeReadList pending_reads_;
  uint64_t page_count_ = 0;
};

class NewPageFetcherTest : public testing::Test {
 protected:
  NewPage add_page(PackId pack, uint32_t table_read_count) {
    return pages_.emplace_back(NewPage{disk_.append_leaf(pack), Admission::kEncoded, table_read_count});
  }
  void fill_cache() {
    std::string bytes;
    build_leaf_page(std::vector<Row>{{"key", std::string(1000, 'y')}}, bytes);
    for (uint64_t id = uint64_t{1} << 32; !environment_.cache.is_full(); ++id) {
      environment_.cache.insert_page(CachedPage::create({id, compute_hash(bytes)}, bytes), Admission::kProbation);
    }
  }
  void start_warming() {
    environment_.executor.post([this] { status_ = tasks_.spawn(fetcher_.warm_pages(pages_, kNoDeadline)); });
    environment_.scheduler.run_for(kReadLatency);
  }
  void finish_pending_reads() {
    environment_.executor.post([this] { disk_.finish_pending_reads(get_current_time()); });
    environment_.scheduler.run_for(kReadLatency);
  }
  void warm_pages() {
    for (start_warming(); !status_->is_ready();) finish_pending_reads();
    EXPECT_TRUE(status_->take_value());
  }
  [[nodiscard]] bool is_cached(const NewPage& page) const {
    return environment_.cache.contains_page(page.reference.key);
  }

  PageEnvironment environment_;
  RecordingDisk disk_;
  PageFetcher page_fetcher_{
      environment_.executor, environment_.executor, environment_.store, environment_.cache, {&disk_}};
  bool should_stop_ = false;
  NewPageFetcher fetcher_{page_fetcher_, PageTier::kDisk, [this] { return should_stop_; }};
  std::vector<NewPage> pages_;
  std::optional<Future<Status>> status_;
  TaskGroup tasks_;
};

TEST_F(NewPageFetcherTest, ReadsRootsFirstAndThenRangesOfMostFrequentlyReadTables) {
  for (int count = 0; count < 100; ++count) {
    add_page(1, 1);
    add_page(2, 30);
    add_page(3, 0);
    add_page(4, 10);
  }
  add_page(5, 1);
  pages_.back().is_root = true;
  warm_pages();
  EXPECT_THAT(disk_.read_packs, ElementsAre(5, 2, 4, 1, 3));
  for (const NewPage& page : pages_) EXPECT_TRUE(is_cached(page));
  EXPECT_FALSE(fetcher_.has_skipped_pages());
}

TEST_F(NewPageFetcherTest, FullCacheTakesNoPageOfUnreadTable) {
  fill_cache();
  const NewPage unread_page = add_page(1, 0);
  const NewPage read_page = add_page(2, 1);
  warm_pages();
  EXPECT_THAT(disk_.read_packs, ElementsAre(2));
  EXPECT_FALSE(is_cached(unread_page));
  EXPECT_TRUE(is_cached(read_page));
  EXPECT_GT(environment_.cache.get_encoded_bytes(), 0);
}

TEST_F(NewPageFetcherTest, StopEndsPendingReadsAndKeepsMostFrequentlyReadPages) {
  for (uint32_t read_count = 1; read_count <= ReadHistory::kCheckpointCount; ++read_count)
    add_page(read_count, read_count);
  start_warming();
  finish_pending_reads();
  ASSERT_FALSE(status_->is_ready());

  should_stop_ = true;
  environment_.scheduler.run_for(50ms);
  ASSERT_TRUE(status_->is_ready());
  EXPECT_TRUE(status_->take_value());
  EXPECT_TRUE(fetcher_.has_skipped_pages());
  EXPECT_TRUE(is_cached(pages_.back()));
  EXPECT_FALSE(is_cached(pages_.front()));
}

}  // namespace
}  // namespace fstore
