#include "cache/disk/disk_cache.h"

#include <gtest/gtest.h>

#include <fstream>
#include <random>

#include "support/temporary_directory.h"
#include "support/test_pages.h"

namespace fstore {
namespace {

namespace fs = std::filesystem;

constexpr auto kUrgency = SecondaryCache::Urgency::kNormal;
constexpr size_t kValueBytes = 8000;
constexpr size_t kBlockCount = 8;
constexpr size_t kPagesPerBlock = kDiskBlockBytes / (kValueBytes + 40);
constexpr size_t kCapacityBytes = kBlockCount * (kDiskBlockBytes + BlockDirectory::kSlotBytes);

PagePointer make_large_page(uint64_t id) { return make_page(id, kValueBytes); }
uint64_t get_key_hash(uint64_t id) { return hash_value(make_large_page(id)->get_key()); }

[[nodiscard]] bool wait_until(const std::function<bool()>& predicate) {
  for (const TimePoint deadline = BootClock::now() + 60s; BootClock::now() < deadline;) {
    if (predicate()) return true;
    std::this_thread::sleep_for(1ms);
  }
  return false;
}

class BlockWriterTest : public testing::Test {
 protected:
  BlockWriterTest() { reopen(kBlockCount); }

  void reopen(size_t block_count) {
    writer_.reset();
    files_.reset();
    files_ = std::make_unique<CacheFiles>(CacheFiles::open_files(directory_.get_path(), block_count).value());
    index_ = std::make_unique<DiskIndex>();
    writer_ = std::make_unique<BlockWriter>(*files_, *index_, block_count);
  }
  // Returns the id of the first page.
  uint64_t write_pages(size_t page_count) {
    std::vector<PagePointer> pages(page_count);
    for (PagePointer& page : pages) page = make_large_page(next_id_++);
    EXPECT_TRUE(writer_->write_pages(pages));
    return next_id_ - page_count;
  }
  // Also checks the content of each indexed page.
  size_t count_stored_pages(uint64_t first_id, size_t page_count) {
    size_t stored_count = 0;
    for (uint64_t id = first_id; id < first_id + page_count; ++id) {
      const std::optional<DiskLocation> location = index_->find_page(get_key_hash(id));
      if (!location) continue;
      std::string bytes(location->length, '\0');
      EXPECT_TRUE(files_->read_page(*location, bytes) && bytes == make_large_page(id)->get_bytes()) << id;
      ++stored_count;
    }
    return stored_count;
  }
  [[nodiscard]] size_t get_file_bytes() const {
    size_t byte_count = 0;
    for (const auto& file : fs::directory_iterator(directory_.get_path())) byte_count += file.file_size();
    return byte_count;
  }

  TemporaryDirectory directory_;
  std::unique_ptr<CacheFiles> files_;
  std::unique_ptr<DiskIndex> index_;
  std::unique_ptr<BlockWriter> writer_;
  uint64_t next_id_ = 0;
};

TEST_F(BlockWriterTest, EvictsOldestPagesAndKeepsUsedOnesWithinCapacity) {
  for (size_t round = 0; round < 4 * kBlockCount; ++round) {
    write_pages(kPagesPerBlock);
    for (uint64_t id = 0; id < 100; ++id) index_->set_used_flag(get_key_hash(id), true);
  }
  EXPECT_EQ(count_stored_pages(0, 100), 100);
  EXPECT_EQ(count_stored_pages(100, 2 * kBlockCount * kPagesPerBlock), 0);
  EXPECT_EQ(count_stored_pages(next_id_ - 5 * kPagesPerBlock, 5 * kPagesPerBlock), 5 * kPagesPerBlock);
  EXPECT_LE(get_file_bytes(), kCapacityBytes);
}

TEST_F(BlockWriterTest, ReusesGarbageInsteadOfEvictingUnusedPages) {
  write_pages(3 * kPagesPerBlock);
  for (size_t round = 0; round < 4 * kBlockCount; ++round) {
    for (uint64_t id = write_pages(kPagesPerBlock); id < next_id_; ++id) index_->erase_page(get_key_hash(id));
  }
  EXPECT_EQ(count_stored_pages(0, next_id_), 3 * kPagesPerBlock);
  EXPECT_LT(writer_->get_written_bytes(), next_id_ * kValueBytes * 11 / 10);
}

TEST_F(BlockWriterTest, AcceptsNewPagesWhenEveryPageIsUsed) {
  write_pages(kBlockCount * kPagesPerBlock);
  for (uint64_t id = 0; id < next_id_; ++id) index_->set_used_flag(get_key_hash(id), true);
  EXPECT_EQ(count_stored_pages(write_pages(kPagesPerBlock), kPagesPerBlock), kPagesPerBlock);
}

TEST_F(BlockWriterTest, ReopeningFindsThePagesAndContinuesAfterTheNewestBlock) {
  write_pages((kBlockCount + 3) * kPagesPerBlock);
  const size_t stored_count = count_stored_pages(0, next_id_);
  reopen(kBlockCount);
  EXPECT_EQ(count_stored_pages(0, next_id_), stored_count);
  write_pages(kPagesPerBlock);
  EXPECT_EQ(count_stored_pages(next_id_ - 5 * kPagesPerBlock, 5 * kPagesPerBlock), 5 * kPagesPerBlock);
}

TEST_F(BlockWriterTest, SmallerCapacityTruncatesTheFiles) {
  write_pages(kBlockCount * kPagesPerBlock);
  reopen(kBlockCount / 2);
  EXPECT_LE(get_file_bytes(), kCapacityBytes / 2);
  EXPECT_GE(count_stored_pages(0, next_id_), kBlockCount / 2 * kPagesPerBlock);
}

TEST_F(BlockWriterTest, TinyPagesDoNotOverflowADirectorySlot) {
  std::vector<PagePointer> pages(3 * BlockDirectory::kMaxEntryCount);
  for (size_t id = 0; id < pages.size(); ++id) pages[id] = make_page(id, 1);
  ASSERT_TRUE(writer_->write_pages(pages));
  reopen(kBlockCount);
  for (const PagePointer& page : pages) ASSERT_TRUE(index_->find_page(hash_value(page->get_key())));
}

class DiskCacheTest : public testing::Test {
 protected:
  static constexpr size_t kPageCount = 300;

  void open_cache() {
    cache_.reset();
    cache_ = std::make_unique<DiskCache>(options_);
    ASSERT_TRUE(wait_until([&] { return !cache_->is_loading(); }));
  }
  void store_pages() {
    ASSERT_TRUE(wait_until([&] {
      size_t byte_count = 0;
      for (uint64_t id = 0; id < kPageCount; ++id) {
        const PagePointer page = make_large_page(id);
        cache_->offer_page(page, kUrgency);
        byte_count += page->get_bytes().size();
      }
      return cache_->get_statistics().used_bytes == byte_count;
    }));
  }
  size_t count_hits(size_t value_bytes = kValueBytes) {
    std::vector<PageReference> references(kPageCount);
    for (uint64_t id = 0; id < kPageCount; ++id) references[id] = make_reference(*make_page(id, value_bytes));
    Future<std::vector<PagePointer>> future = cache_->read_pages(references, Priority::kRead);
    FSTORE_CHECK(wait_until([&] { return future.is_ready(); }));
    size_t hit_count = 0;
    for (const PagePointer& page : future.take_value()) {
      if (!page) continue;
      EXPECT_EQ(page->get_bytes(), make_page(page->get_key().id, value_bytes)->get_bytes());
      ++hit_count;
    }
    return hit_count;
  }
  void damage_file(std::string_view name) const {
    const fs::path path = options_.directory / name;
    std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
    std::mt19937_64 random(1);
    for (int count = 0; count < 50; ++count) {
      file.seekp(static_cast<std::streamoff>(random() % fs::file_size(path))).put(static_cast<char>(random()));
    }
  }

  TemporaryDirectory directory_;
  DiskCacheOptions options_{directory_.get_path() / "new" / "cache", kCapacityBytes};
  std::unique_ptr<DiskCache> cache_;
};

TEST_F(DiskCacheTest, ServesPagesAfterRestartAndMissesThoseOfAnotherDatabase) {
  open_cache();
  store_pages();
  open_cache();
  EXPECT_EQ(count_hits(kValueBytes + 1), 0);
  EXPECT_EQ(count_hits(), kPageCount);
  cache_->erase_page(make_large_page(0)->get_key());
  EXPECT_EQ(count_hits(), kPageCount - 1);
  EXPECT_EQ(cache_->get_statistics().error_count, 0);
}

TEST_F(DiskCacheTest, DamageCausesMissesAndThePagesCanBeStoredAgain) {
  open_cache();
  const std::vector<std::function<void()>> damages{
      [&] { damage_file(CacheFiles::kBlockFileName); },
      [&] { damage_file(CacheFiles::kDirectoryFileName); },
      [&] { fs::resize_file(options_.directory / CacheFiles::kBlockFileName, 12345); },
      [&] { fs::resize_file(options_.directory / CacheFiles::kDirectoryFileName, 10); },
  };
  for (const auto& damage : damages) {
    store_pages();
    ASSERT_EQ(count_hits(), kPageCount);
    cache_.reset();
    damage();
    open_cache();
    EXPECT_LT(count_hits(), kPageCount);
  }
}

TEST_F(DiskCacheTest, SynchronousReadsReturnOnlyVerifiedPages) {
  open_cache();
  store_pages();
  damage_file(CacheFiles::kBlockFileName);
  size_t hit_count = 0;
  for (uint64_t id = 0; id < kPageCount; ++id) {
    const PagePointer page = cache_->try_read_page(make_reference(*make_large_page(id)));
    EXPECT_TRUE(!page || page->get_bytes() == make_large_page(id)->get_bytes()) << id;
    hit_count += page ? 1 : 0;
  }
  EXPECT_LT(hit_count, kPageCount);
  // Some kernels and file systems allow no synchronous read.
  EXPECT_TRUE(hit_count == 0 || hit_count == count_hits());
}

TEST_F(DiskCacheTest, PagesAreReadableFromTheirOfferOn) {
  open_cache();
  for (uint64_t id = 0; id < kPageCount; ++id) {
    ASSERT_TRUE(cache_->offer_page(make_large_page(id), kUrgency));
    EXPECT_TRUE(cache_->contains_page(make_large_page(id)->get_key()));
  }
  EXPECT_EQ(count_hits(), kPageCount);
}

TEST_F(DiskCacheTest, WaitsForTheLockOfAnotherCache) {
  open_cache();
  store_pages();
  std::unique_ptr<DiskCache> first = std::exchange(cache_, nullptr);
  open_cache();
  EXPECT_EQ(cache_->get_statistics().capacity_bytes, 0);
  EXPECT_EQ(count_hits(), 0);
  first.reset();
  EXPECT_TRUE(wait_until([&] { return count_hits() == kPageCount; }));
}

TEST_F(DiskCacheTest, DoesNotWriteThroughASymbolicLink) {
  const fs::path other_file = directory_.get_path() / "other";
  std::ofstream(other_file) << "content";
  fs::create_directories(options_.directory);
  fs::create_symlink(other_file, options_.directory / CacheFiles::kBlockFileName);
  open_cache();
  EXPECT_EQ(cache_->get_statistics().capacity_bytes, 0);
  EXPECT_EQ(fs::file_size(other_file), 7);
}

TEST_F(DiskCacheTest, StopsWritingWhenTheBudgetIsSpent) {
  options_.write_bytes_per_second = 1;
  open_cache();
  uint64_t id = 0;
  const auto offer_pages = [&] {
    for (int count = 0; count < 10; ++count) cache_->offer_page(make_large_page(id++), kUrgency);
  };
  ASSERT_TRUE(wait_until([&] { return offer_pages(), cache_->get_statistics().written_bytes > kCapacityBytes + 100; }));
  const uint64_t written_bytes = cache_->get_statistics().written_bytes;
  offer_pages();
  std::this_thread::sleep_for(300ms);
  EXPECT_EQ(cache_->get_statistics().written_bytes, written_bytes);
}

}  // namespace
}  // namespace fstore
