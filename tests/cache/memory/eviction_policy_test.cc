#include "cache/memory/eviction_policy.h"

#include <gtest/gtest.h>

#include <random>

#include "cache/memory/page_cache.h"
#include "cache/memory/page_encoding.h"
#include "storage/format/page_compression.h"

namespace fstore {
namespace {

using Admission = PageCache::Admission;

// Reads leaves as a node with a disk cache does.
class EvictionPolicyTest : public testing::Test {
 protected:
  static constexpr size_t kValueBytes = 5000;
  static constexpr size_t kPlainCapacity = 500;  // In leaves.

  // A value has `random_bytes` that do not compress.
  std::vector<PagePointer> make_leaves(size_t count, size_t random_bytes) {
    std::vector<PagePointer> leaves;
    for (std::string bytes; leaves.size() < count;) {
      std::string value(kValueBytes, 'v');
      std::generate_n(value.begin(), random_bytes, [&] { return static_cast<char>(random_()); });
      build_leaf_page(std::vector<Row>{{"key", value}}, bytes);
      leaves.push_back(CachedPage::create({random_(), compute_hash(bytes)}, bytes, CachedPage::Lifetime::kTransient));
    }
    return leaves;
  }

  // Returns false after a miss.
  bool read_leaf(const PagePointer& leaf) {
    reclaimer_.collect();
    const ReadSection section(reader_);
    CachedPage* entry = cache_.find_entry(leaf->get_key());
    if (entry == nullptr) {
      if (cache_.should_admit_page(*leaf, leaf->get_bytes().size(), Admission::kProbation)) {
        cache_.insert_page(leaf, Admission::kEncoded);
      }
      return false;
    }
    EXPECT_TRUE(make_plain_page(entry, CachedPage::Lifetime::kTransient)->get_bytes() == leaf->get_bytes());
    if (cache_.count_hit(*entry)) cache_.insert_page(entry, Admission::kEncoded);
    EXPECT_LE(cache_.get_used_bytes(), cache_.get_capacity_bytes());
    return true;
  }

  // Reads random leaves, and returns the number of misses.
  size_t count_misses(std::span<const PagePointer> leaves, size_t reads_per_leaf) {
    size_t miss_count = 0;
    for (size_t count = 0; count < reads_per_leaf * leaves.size(); ++count) {
      miss_count += read_leaf(leaves[random_() % leaves.size()]) ? 0 : 1;
    }
    return miss_count;
  }

  size_t count_encoded_hits(std::span<const PagePointer> leaves) {
    const size_t earlier_count = cache_.get_counters().get_encoded_hit_count(EntryKind::kLeaf);
    EXPECT_EQ(count_misses(leaves, 10), 0);
    return cache_.get_counters().get_encoded_hit_count(EntryKind::kLeaf) - earlier_count;
  }

  // NOLINTNEXTLINE(cert-msc51-cpp): seeded on purpose.
  std::mt19937_64 random_{1};
  Reclaimer reclaimer_;
  Reclaimer::Reader reader_{reclaimer_};
  PageCache cache_{kPlainCapacity * 5 * kKiB, reclaimer_};
};

TEST_F(EvictionPolicyTest, NothingIsEncodedWhileEverythingFits) {
  const auto leaves = make_leaves(kPlainCapacity * 95 / 100, kValueBytes / 4);
  count_misses(leaves, 20);
  EXPECT_EQ(count_encoded_hits(leaves), 0);
  EXPECT_EQ(cache_.get_encoded_bytes(), 0);
}

TEST_F(EvictionPolicyTest, EmptyCacheOfALargeDatabaseTakesWhatAReadNeededAtOnce) {
  cache_.set_database_bytes(10 * cache_.get_capacity_bytes());
  EXPECT_TRUE(cache_.should_admit_row(1, HashedKey("key"), {"key", "value"}));
  const PagePointer leaf_of_row = make_leaves(1, kValueBytes).front();
  for (const bool is_admitted : {false, true}) {
    EXPECT_EQ(cache_.should_admit_page(*leaf_of_row, kValueBytes, Admission::kRowsFirst), is_admitted);
  }
  const auto leaves = make_leaves(kPlainCapacity / 2, kValueBytes / 4);
  for (const PagePointer& leaf : leaves) read_leaf(leaf);
  EXPECT_EQ(count_misses(leaves, 20), 0);
}

TEST_F(EvictionPolicyTest, LeafOfALargeDatabaseIsCachedAsItIsStored) {
  cache_.set_database_bytes(10 * cache_.get_capacity_bytes());
  const PagePointer leaf = make_leaves(1, kValueBytes / 4).front();
  std::string buffer;
  const StoredPage stored = encode_page(leaf->get_bytes(), buffer);
  const PageReference reference{leaf->get_key(), 0, 0, static_cast<uint32_t>(stored.bytes.size()), stored.saved_bytes};
  read_leaf(CachedPage::decode(reference, stored.bytes, CachedPage::Lifetime::kTransient).value());
  EXPECT_TRUE(cache_.find_entry(leaf->get_key())->get_bytes().ends_with(stored.bytes));
  EXPECT_EQ(cache_.pin_page(leaf->get_key())->get_bytes(), leaf->get_bytes());
}

TEST_F(EvictionPolicyTest, CompressibleLeavesOfTwiceTheCapacityFit) {
  const auto leaves = make_leaves(2 * kPlainCapacity, kValueBytes / 4);
  count_misses(leaves, 50);
  EXPECT_EQ(count_misses(leaves, 100), 0);
}

TEST_F(EvictionPolicyTest, IncompressibleLeavesStayPlain) {
  count_misses(make_leaves(2 * kPlainCapacity, kValueBytes), 20);
  EXPECT_EQ(cache_.get_encoded_bytes(), 0);
}

TEST_F(EvictionPolicyTest, EncodedLeavesBecomePlainWhenTheyBecomeHot) {
  const auto leaves = make_leaves(2 * kPlainCapacity, kValueBytes / 4);
  count_misses(leaves, 50);
  const auto hot_leaves = std::span(leaves).first(kPlainCapacity * 3 / 4);
  EXPECT_GT(count_encoded_hits(hot_leaves), hot_leaves.size());
  std::vector<PageKey> hot_keys;
  std::ranges::transform(hot_leaves, std::back_inserter(hot_keys), &CachedPage::get_key);
  EXPECT_EQ(cache_.choose_successor_admission(hot_keys), Admission::kEncoded);
  count_misses(hot_leaves, 800);
  EXPECT_EQ(count_encoded_hits(hot_leaves), 0);
  EXPECT_EQ(cache_.choose_successor_admission(hot_keys), Admission::kProtected);
}

TEST_F(EvictionPolicyTest, FollowsAMovingHotSetAmongColdReads) {
  for (int move_count = 0; move_count < 4; ++move_count) {
    const auto hot_leaves = make_leaves(kPlainCapacity * 3 / 4, kValueBytes);
    for (int round = 0; round < 10; ++round) {
      const size_t miss_count = count_misses(hot_leaves, 3);
      if (round >= 8) EXPECT_EQ(miss_count, 0) << move_count;
      for (const PagePointer& cold_leaf : make_leaves(kPlainCapacity, kValueBytes)) read_leaf(cold_leaf);
    }
  }
}

// A sweep of a large cache would hold its mutex for seconds.
TEST_F(EvictionPolicyTest, InsertionGivesUpInsteadOfVisitingEveryEntry) {
  constexpr size_t kLeafCount = 10'000;
  const std::vector<PagePointer> leaves = make_leaves(kLeafCount, 8);
  PageCache cache(kLeafCount * EvictionPolicy::get_charge(leaves.front()->get_bytes().size()), reclaimer_);
  for (const PagePointer& leaf : leaves) {
    cache.insert_page(leaf, Admission::kProtected);
    for (int count = 0; count < 20; ++count) std::ignore = cache.count_hit(*cache.find_entry(leaf->get_key()));
  }
  const PagePointer leaf = make_leaves(1, 8).front();
  size_t attempt_count = 0;
  for (; !cache.contains_page(leaf->get_key()) && attempt_count < 20; ++attempt_count) {
    cache.insert_page(leaf, Admission::kProtected);
  }
  EXPECT_GT(attempt_count, 1);
  EXPECT_LT(attempt_count, 20);
}

TEST_F(EvictionPolicyTest, RelocatedEntriesKeepTheirContentAndTheirHits) {
  const auto hot_leaves = make_leaves(kPlainCapacity / 4, kValueBytes);
  count_misses(hot_leaves, 20);
  for (const PagePointer& leaf : make_leaves(kPlainCapacity / 2, kValueBytes)) read_leaf(leaf);
  const size_t used_bytes = cache_.get_used_bytes();
  std::vector<PagePointer> old_entries;
  EntryHeap::ChunkSet chunks;
  for (const PagePointer& leaf : hot_leaves) {
    chunks.insert(EntryHeap::get_chunk(old_entries.emplace_back(cache_.pin_page(leaf->get_key())).get()));
  }
  cache_.relocate_entries(chunks);

  EXPECT_EQ(cache_.get_used_bytes(), used_bytes);
  cache_.set_capacity_bytes(used_bytes / 2);
  for (const PagePointer& old_entry : old_entries) {
    const PagePointer entry = cache_.pin_page(old_entry->get_key());
    ASSERT_NE(entry, nullptr);
    EXPECT_NE(entry, old_entry);
    EXPECT_EQ(entry->get_bytes(), old_entry->get_bytes());
  }
}

TEST_F(EvictionPolicyTest, ShrinksToNothingWithEntriesInEveryForm) {
  count_misses(make_leaves(2 * kPlainCapacity, kValueBytes / 4), 20);
  std::string bytes;
  build_interior_page(2, std::vector<ChildEntry>{{"key"}}, {}, bytes);
  cache_.insert_page(CachedPage::create({1, compute_hash(bytes)}, bytes), Admission::kProbation);
  cache_.insert_page(make_leaves(1, 8).front(), Admission::kProbation);
  cache_.set_capacity_bytes(0);
  EXPECT_EQ(cache_.get_used_bytes() + cache_.get_encoded_bytes(), 0);
  EXPECT_EQ(cache_.get_used_bytes(EntryKind::kLeaf) + cache_.get_used_bytes(EntryKind::kIndex), 0);
}

TEST(MissHistoryTest, ForgetsOneMissInEachWindowAlsoWhenTimeWrapsAround) {
  constexpr uint32_t kWindow = 100'000;
  for (const uint32_t start_time : {0U, UINT32_MAX - kWindow}) {
    MissHistory history(100);
    const PageKey key{1, 2};
    for (const size_t expected_count : {1, 2, 3})
      EXPECT_EQ(history.record_miss(key, start_time, kWindow), expected_count);
    history.reserve_keys(100);
    EXPECT_FALSE(history.has_recent_miss({2, 2}, start_time));
    EXPECT_EQ(history.record_miss(key, start_time + kWindow * 5 / 2, kWindow), 2);
    EXPECT_TRUE(history.has_recent_miss(key, start_time + kWindow * 7 / 2));
    EXPECT_FALSE(history.has_recent_miss(key, start_time + kWindow * 9 / 2));
  }
}

}  // namespace
}  // namespace fstore
