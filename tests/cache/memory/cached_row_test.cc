#include <gtest/gtest.h>

#include <map>
#include <random>

#include "cache/memory/page_cache.h"
#include "support/test_pages.h"

namespace fstore {
namespace {

constexpr TableId kTable = 7;

class CachedRowTest : public testing::Test {
 protected:
  void insert_row(std::string_view key, std::string_view value, uint64_t checkpoint_id,
                  PageCache::Admission admission = PageCache::Admission::kProtected) {
    cache_.insert_page(CachedRow::create(kTable, HashedKey(key), value, checkpoint_id, CachedPage::Lifetime::kCached),
                       admission);
  }
  std::optional<std::string> find_row(std::string_view key, uint64_t checkpoint_id) {
    const SectionBuffer::Scope scope;
    CachedPage* entry = cache_.find_row_entry(kTable, HashedKey(key), checkpoint_id);
    if (entry == nullptr) return std::nullopt;
    if (cache_.count_hit(*entry)) cache_.insert_page(entry, PageCache::Admission::kEncoded);
    return std::string(CachedRow(*entry).get_value());
  }
  // In a full cache.
  bool should_admit_row(TableId table, std::string_view key) {
    while (page_count_ < 500) cache_.insert_page(make_page(++page_count_), PageCache::Admission::kProbation);
    return cache_.should_admit_row(table, HashedKey(key), {key, "value"});
  }
  void restart(uint64_t checkpoint_id) {
    cache_.start_row_update(std::nullopt, checkpoint_id);
    cache_.finish_row_update();
  }
  void compare_rows_with_checkpoints();

  uint64_t page_count_ = 0;
  Reclaimer reclaimer_;
  PageCache cache_{kMiB, reclaimer_};
};

TEST_F(CachedRowTest, RowServesLaterCheckpointsUntilItIsWritten) {
  restart(1);
  for (const char* key : {"kept", "written", "deleted"}) insert_row(key, "old", 1);
  EXPECT_FALSE(find_row("kept", 2));
  ASSERT_TRUE(cache_.start_row_update(1, 2));
  cache_.update_row(kTable, {"written", "new"});
  cache_.update_row(kTable, {"deleted", "", true});
  cache_.update_row(kTable, {"uncached", "new"});
  cache_.finish_row_update();

  EXPECT_EQ(find_row("kept", 1), "old");
  EXPECT_EQ(find_row("kept", 2), "old");
  EXPECT_EQ(find_row("written", 2), "new");
  EXPECT_FALSE(find_row("written", 1));
  EXPECT_FALSE(find_row("deleted", 2));
  EXPECT_FALSE(find_row("uncached", 2));
  EXPECT_FALSE(cache_.find_row_entry(kTable + 1, HashedKey("kept"), 2));
}

TEST_F(CachedRowTest, RowKeepsItsDeadlineThroughEncodingAndUpdates) {
  restart(1);
  const std::string value(200, 'v');
  std::string key;
  for (int index = 0; cache_.get_encoded_bytes() == 0; ++index) {
    key = std::to_string(index);
    cache_.insert_page(CachedRow::create(kTable, HashedKey(key), value, 1, CachedPage::Lifetime::kCached, 1000),
                       PageCache::Admission::kEncoded);
  }
  const CachedPage* entry = cache_.find_row_entry(kTable, HashedKey(key), 1);
  ASSERT_TRUE(entry != nullptr && entry->is_encoded());
  EXPECT_EQ(CachedRow(*entry).get_deadline_ms(), 1000);
  EXPECT_EQ(CachedRow(*CachedRow(*entry).create_plain_copy()).get_deadline_ms(), 1000);
  EXPECT_EQ(find_row(key, 1), value);
  uint64_t checkpoint_id = 1;
  for (const uint64_t deadline_ms : {uint64_t{2000}, kNoDeadlineMs}) {
    ASSERT_TRUE(cache_.start_row_update(checkpoint_id, checkpoint_id + 1));
    cache_.update_row(kTable, {key, value, false, deadline_ms});
    cache_.finish_row_update();
    ASSERT_EQ(find_row(key, ++checkpoint_id), value);
    EXPECT_EQ(CachedRow(*cache_.find_row_entry(kTable, HashedKey(key), checkpoint_id)).get_deadline_ms(), deadline_ms);
  }
}

TEST_F(CachedRowTest, RowIsNeverPinnedAsAPage) {
  restart(1);
  Reclaimer::Reader reader(reclaimer_);
  for (int index = 0; cache_.get_encoded_bytes() == 0; ++index) {
    const std::string key = std::to_string(index);
    insert_row(key, std::string(200, 'v'), 1, PageCache::Admission::kEncoded);
    const PageKey entry_key = CachedRow::get_entry_key(kTable, HashedKey(key));
    ASSERT_NE(cache_.find_entry(entry_key), nullptr);
    ASSERT_FALSE(cache_.pin_page(entry_key) || cache_.pin_page(entry_key, ReadSection(reader)));
  }
}

TEST_F(CachedRowTest, AdmitsRowAtItsSecondMiss) {
  EXPECT_FALSE(should_admit_row(kTable, "key"));
  EXPECT_FALSE(should_admit_row(kTable + 1, "key"));
  EXPECT_TRUE(should_admit_row(kTable, "key"));
}

TEST_F(CachedRowTest, AdmitsRowsOfACycleThatIsLongerThanTheMissHistory) {
  std::vector<std::string> missing_keys(1200);
  for (size_t index = 0; index < missing_keys.size(); ++index) missing_keys[index] = std::to_string(index);
  for (int cycle = 0; cycle < 100; ++cycle) {
    std::erase_if(missing_keys, [&](const auto& key) { return should_admit_row(kTable, key); });
  }
  EXPECT_LT(missing_keys.size(), 60);
}

TEST_F(CachedRowTest, RowOutlastsLargerPagesButNotForever) {
  restart(1);
  constexpr int kRowCount = 200;
  for (int index = 0; index < kRowCount; ++index) insert_row(std::to_string(index), std::string(32, 'x'), 1);
  const PageKey middle_entry = CachedRow::get_entry_key(kTable, HashedKey("100"));
  uint64_t page_id = 0;
  const auto insert_pages = [&](size_t total_bytes) {
    for (size_t byte_count = 0; byte_count < total_bytes;) {
      const PagePointer page = make_page(page_id++);
      cache_.insert_page(page, PageCache::Admission::kProtected);
      byte_count += page->get_bytes().size();
    }
  };
  insert_pages(2 * kMiB);
  EXPECT_FALSE(cache_.contains_page(make_page(0)->get_key()));
  EXPECT_TRUE(cache_.contains_page(middle_entry));
  insert_pages(32 * kMiB);
  EXPECT_FALSE(cache_.contains_page(middle_entry));
}

// Readers of any adopted checkpoint insert and look up rows between the steps of adoptions, failed ones and restarts.
void CachedRowTest::compare_rows_with_checkpoints() {
  std::mt19937_64 random(1);  // NOLINT(cert-msc51-cpp): seeded on purpose.
  const auto draw_key = [&] { return std::to_string(random() % 16); };
  std::vector<std::map<std::string, std::string>> checkpoints(2);
  std::vector<uint64_t> adopted_ids{1};
  size_t hit_count = 0;
  const auto run_readers = [&] {
    for (int count = 0; count < 8; ++count) {
      const uint64_t id = adopted_ids[adopted_ids.size() - 1 - random() % std::min<size_t>(adopted_ids.size(), 3)];
      const std::string key = draw_key();
      const auto row = checkpoints[id].find(key);
      if (const std::optional<std::string> value = find_row(key, id)) {
        ++hit_count;
        ASSERT_TRUE(row != checkpoints[id].end() && row->second == *value) << key << " in checkpoint " << id;
      } else if (row != checkpoints[id].end()) {
        insert_row(key, row->second, id);
      }
    }
  };
  restart(1);
  std::vector<std::pair<std::string, std::string>> log;  // Since the adopted checkpoint. An empty value deletes.
  for (int step = 0; step < 5000; ++step) {
    if (random() % 8 != 0) {
      checkpoints.push_back(checkpoints.back());
      const auto& [key, value] = log.emplace_back(draw_key(), random() % 4 == 0 ? "" : fmt::format("{:.<200}", step));
      value.empty() ? void(checkpoints.back().erase(key)) : void(checkpoints.back()[key] = value);
    }
    const uint64_t id = checkpoints.size() - 1;
    if (id == adopted_ids.back() || random() % 4 == 0) continue;
    if (random() % 32 == 0) {
      adopted_ids.push_back(id);
      run_readers();
      restart(id);
    } else {
      const bool has_rows = cache_.start_row_update(adopted_ids.back(), id);
      for (const auto& [key, value] : log) {
        run_readers();
        if (has_rows) cache_.update_row(kTable, {key, value, value.empty()});
      }
      cache_.finish_row_update();
      run_readers();
      if (random() % 32 == 0) continue;
      adopted_ids.push_back(id);
    }
    log.clear();
    run_readers();
  }
  EXPECT_GT(hit_count, 10'000);
}

TEST_F(CachedRowTest, NeverDiffersFromTheCheckpoint) { compare_rows_with_checkpoints(); }

TEST_F(CachedRowTest, NeverDiffersFromTheCheckpointWhileRowsAreEncodedAndEvicted) {
  cache_.set_capacity_bytes(2 * kKiB);
  compare_rows_with_checkpoints();
  EXPECT_GT(cache_.get_counters().get_encoded_hit_count(EntryKind::kRow), 1000);
}

TEST_F(CachedRowTest, LateDecodingOfAHotRowDoesNotUndoItsUpdate) {
  restart(1);
  const std::string old_value(200, 'o');
  for (int index = 0; cache_.get_encoded_bytes() == 0; ++index) {
    insert_row(std::to_string(index), old_value, 1, PageCache::Admission::kEncoded);
  }
  insert_row("key", old_value, 1, PageCache::Admission::kEncoded);
  const PagePointer hot_row = cache_.find_row_entry(kTable, HashedKey("key"), 1);
  ASSERT_TRUE(hot_row && hot_row->is_encoded());
  ASSERT_TRUE(cache_.start_row_update(1, 2));
  cache_.update_row(kTable, {"key", "new"});
  cache_.finish_row_update();
  cache_.insert_page(hot_row, PageCache::Admission::kEncoded);
  EXPECT_EQ(find_row("key", 2), "new");
}

}  // namespace
}  // namespace fstore
