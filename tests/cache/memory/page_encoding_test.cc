// Compares each encoding with the plain page, on generated pages.
#include "cache/memory/page_encoding.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "cache/memory/compact_index.h"
#include "cache/memory/compressed_leaf.h"
#include "cache/memory/eviction_policy.h"
#include "cache/memory/row_compressor.h"
#include "runtime/base/reclaimer.h"
#include "storage/format/page_compression.h"

namespace fstore {
namespace {

class EncodingTest : public testing::Test {
 protected:
  // Below `limit`, with all magnitudes about equally likely.
  uint64_t draw_scaled(uint64_t limit) { return (random_() % limit) >> (random_() % std::bit_width(limit)); }

  std::string draw_bytes(size_t length, size_t alphabet_size) {
    std::string bytes(length, '\0');
    // Small alphabets have 0x00 and 0xFF, and bytes on both sides of the sign bit.
    for (char& byte : bytes) byte = static_cast<char>(random_() % alphabet_size * 255);
    return bytes;
  }

  std::string draw_related_key(std::string_view key, size_t alphabet_size) {
    return std::string(key.substr(0, key.size() - draw_scaled(key.size() + 1))) +
           draw_bytes(draw_scaled(40), alphabet_size);
  }

  // The keys share prefixes, are prefixes of each other, and may be empty or of the maximum length.
  std::vector<std::string> draw_sorted_keys(size_t alphabet_size) {
    std::set<std::string> keys;
    std::string key = draw_bytes(random_() % 50 == 0 ? kMaxKeyBytes : draw_scaled(64), alphabet_size);
    for (size_t count = 1 + draw_scaled(250), byte_count = 0; count > 0 && byte_count < 12 * kKiB; --count) {
      byte_count += keys.insert(key).first->size();
      key = draw_related_key(key, alphabet_size).substr(0, kMaxKeyBytes);
    }
    return {keys.begin(), keys.end()};
  }

  std::vector<std::string> draw_probes(const std::vector<std::string>& keys, size_t alphabet_size) {
    std::vector<std::string> probes{"", std::string(3, '\xFF')};
    for (const std::string& key : keys) {
      probes.insert(probes.end(), {key, key + '\0', key.substr(0, key.size() - 1), draw_related_key(key, alphabet_size),
                                   draw_related_key(key, 256)});
    }
    return probes;
  }

  // Each field follows from `previous`, except once in `jump_period`.
  PageReference draw_next_reference(const PageReference& previous, size_t jump_period) {
    const auto follow_or_jump = [&](uint64_t expected) {
      if (random_() % jump_period != 0) return expected;
      return random_() % 2 == 0 ? expected + draw_scaled(UINT64_MAX) : expected - draw_scaled(UINT64_MAX);
    };
    PageReference next{{follow_or_jump(previous.key.id + 1), random_()},
                       follow_or_jump(previous.pack),
                       static_cast<uint32_t>(follow_or_jump(previous.offset + previous.length)),
                       static_cast<uint32_t>(draw_scaled(random_() % 100 == 0 ? UINT32_MAX : 8 * kKiB))};
    if (next.offset < kMaxPackBytes && next.length <= kMaxCompressedPageBytes) {
      next.saved_bytes = static_cast<uint32_t>(draw_scaled(kMaxCompressedPageBytes + 1));
    }
    return next;
  }

  std::string draw_interior_page(const std::vector<std::string>& keys) {
    const size_t jump_period = 1 + draw_scaled(1000);
    std::vector<ChildEntry> children;
    std::vector<Row> filter_rows;
    // Two interleaved sequences, as after merges.
    std::array<PageReference, 2> previous{PageReference{{random_()}}, PageReference{{random_()}, random_()}};
    for (const std::string& key : keys) {
      PageReference& reference = previous.at(random_() % jump_period == 0 ? 1 : 0);
      reference = draw_next_reference(reference, jump_period);
      children.push_back({key, reference});
      filter_rows.push_back({key});
    }
    if (random_() % 4 != 0) filter_rows.clear();
    std::string bytes;
    build_interior_page(static_cast<uint8_t>(1 + random_() % 3), children, filter_rows, bytes);
    return bytes;
  }

  // The cache's bytes for each leaf of a parent that an import wrote.
  double measure_bytes_per_leaf(const std::set<std::string>& keys) {
    std::vector<ChildEntry> children;
    PageReference leaf{{random_()}, make_pack_id(3, 1000)};
    for (const std::string& key : keys) {
      leaf = {{leaf.key.id + 1, random_()},
              leaf.pack,
              leaf.offset + leaf.length,
              static_cast<uint32_t>(2500 + random_() % 1000),
              static_cast<uint32_t>(4500 + random_() % 500)};
      children.push_back({key, leaf});
    }
    std::string bytes;
    build_interior_page(1, children, {}, bytes);
    const PagePointer encoded = encode_cached_page(*CachedPage::create({1, compute_hash(bytes)}, bytes));
    return static_cast<double>(EvictionPolicy::get_charge(encoded->get_bytes().size())) /
           static_cast<double>(keys.size());
  }

  static PagePointer make_row(std::string_view key, std::string_view value) {
    return CachedRow::create(1, HashedKey(key), value, 7, CachedPage::Lifetime::kTransient);
  }

  // NOLINTNEXTLINE(cert-msc51-cpp): seeded on purpose.
  std::mt19937_64 random_{1};
};

TEST_F(EncodingTest, CompactIndexDecodesAndSearchesLikeItsPage) {
  for (int round = 0; round < 3000; ++round) {
    const size_t alphabet_size = 1 + draw_scaled(256);
    const std::vector<std::string> keys = draw_sorted_keys(alphabet_size);
    const std::string bytes = draw_interior_page(keys);
    const PageView page(bytes.data());
    std::string output;
    ASSERT_TRUE(encode_compact_index(bytes, output)) << round;
    // An allocation of the exact size, so that AddressSanitizer reports any read past the end.
    const std::vector<char> storage(output.begin(), output.end());
    const std::string_view encoded(storage.data(), storage.size());

    std::string decoded(get_decoded_index_length(encoded), '\0');
    decode_compact_index(encoded, decoded);
    ASSERT_EQ(decoded, bytes) << round;
    ASSERT_EQ(PageView(encoded.data()).get_level(), page.get_level());
    for (const std::string& key : draw_probes(keys, alphabet_size)) {
      const size_t index = page.find_child_index(key);
      const IndexMatch expected{page.get_child(index), page.get_key(index) == key};
      ASSERT_TRUE(search_compact_index(encoded, key) == expected) << round;
      ASSERT_EQ(PageView(encoded.data()).may_contain(HashedKey(key)), page.may_contain(HashedKey(key)));
    }
  }
}

TEST_F(EncodingTest, CompactIndexOfAnUnusualValidPageIsExactOrRefused) {
  std::array<size_t, 2> outcome_counts{};
  for (int round = 0; round < 5000; ++round) {
    std::string bytes = draw_interior_page(draw_sorted_keys(4));
    bytes[draw_scaled(bytes.size())] = static_cast<char>(random_());
    if (!verify_page(bytes, {{1, compute_hash(bytes)}}) || PageView(bytes.data()).is_leaf()) continue;
    std::string encoded;
    const bool is_encoded = encode_compact_index(bytes, encoded);
    ++outcome_counts.at(is_encoded ? 1 : 0);
    if (!is_encoded) continue;
    std::string decoded(bytes.size(), '\0');
    decode_compact_index(encoded, decoded);
    ASSERT_EQ(decoded, bytes) << round;
  }
  EXPECT_GT(std::ranges::min(outcome_counts), 100);
}

TEST_F(EncodingTest, CompactIndexIsSmallForSequentialAndRandomKeys) {
  std::set<std::string> numbers;
  for (size_t key = 123'456; numbers.size() < 150; key += 12 + random_() % 5)
    numbers.insert(fmt::format("{:012}", key));
  EXPECT_LT(measure_bytes_per_leaf(numbers), 14);  // 54 in the page.
  std::set<std::string> uuids;
  while (uuids.size() < 105) {
    uuids.insert(fmt::format("{:08x}-{:04x}-{:04x}-{:04x}-{:012x}", random_() >> 36, random_() >> 48, random_() >> 48,
                             random_() >> 48, random_() >> 16));
  }
  EXPECT_LT(measure_bytes_per_leaf(uuids), 35);  // 78 in the page.
}

TEST_F(EncodingTest, CompressedLeafDecodesAndSearchesLikeItsPage) {
  size_t compressed_count = 0;
  for (int round = 0; round < 1000; ++round) {
    const size_t alphabet_size = 1 + draw_scaled(256);
    const std::vector<std::string> keys = draw_sorted_keys(alphabet_size);
    const std::string text = draw_bytes(12 * kKiB, 1 + draw_scaled(8));
    std::vector<Row> rows;
    for (const std::string& key : keys) {
      const bool is_deleted = random_() % 8 == 0;
      rows.push_back({key, {text.data(), is_deleted ? 0 : draw_scaled(text.size() / keys.size())}, is_deleted});
    }
    std::string bytes;
    build_leaf_page(rows, bytes);
    const PagePointer encoded = encode_cached_page(*CachedPage::create({1, compute_hash(bytes)}, bytes));
    if (!encoded) continue;
    ++compressed_count;

    const SectionBuffer::Scope scope;
    ASSERT_EQ(make_plain_page(encoded, CachedPage::Lifetime::kTransient)->get_bytes(), bytes) << round;
    ASSERT_EQ(decode_to_section_buffer(*encoded).get_row(rows.size() - 1).value, rows.back().value);
    for (const std::string& key : draw_probes(keys, alphabet_size)) {
      const std::optional<Row> expected = PageView(bytes.data()).find_row(HashedKey(key));
      const std::optional<Row> row = search_compressed_leaf(encoded->get_bytes(), HashedKey(key));
      ASSERT_EQ(row.has_value(), expected.has_value()) << round;
      if (!row || !expected) continue;
      ASSERT_TRUE(row->key == key && row->value == expected->value && row->is_deleted == expected->is_deleted) << round;
    }
  }
  EXPECT_GT(compressed_count, 500);
}

TEST_F(EncodingTest, RandomAndLargeLeavesStayPlain) {
  for (const std::string& value : {draw_bytes(8 * kKiB, 256), std::string(kMaxSharedLeafBytes, 'v')}) {
    std::string bytes;
    build_leaf_page(std::vector<Row>{{"key", value}}, bytes);
    EXPECT_FALSE(encode_cached_page(*CachedPage::create({1, compute_hash(bytes)}, bytes)));
  }
}

TEST_F(EncodingTest, LeafWithAFilterStaysPlain) {
  constexpr uint32_t kEntryOffset = sizeof(PageView::Header) + sizeof(uint64_t) + 1 + 2 * sizeof(uint32_t);
  constexpr uint32_t kPageLength = 2000;
  std::string bytes;
  append_fixed(bytes, PageView::Header{.version = 1, .entry_count = 1, .filter_word_count = 1});
  append_fixed(bytes, UINT64_MAX);
  bytes.push_back(PageView::get_leaf_tag(compute_hash("v")));
  append_fixed(bytes, std::array{kEntryOffset, kPageLength});
  append_fixed(bytes, uint16_t{1});
  bytes.resize(kPageLength, 'v');
  ASSERT_TRUE(verify_page(bytes, {{1, compute_hash(bytes)}}));
  EXPECT_FALSE(encode_cached_page(*CachedPage::create({1, compute_hash(bytes)}, bytes)));
}

TEST_F(EncodingTest, CompressedRowsFollowTheDataAndOutliveTheirDictionaries) {
  std::vector<std::pair<PagePointer, PagePointer>> plain_and_encoded_rows;
  {
    RowCompressor compressor(2 * kKiB);
    for (int schema = 0; schema < 4; ++schema) {
      // Rows of one schema share text that no row repeats, so only a current dictionary compresses them.
      const std::string common_text = draw_bytes(300, 256);
      size_t recent_encoded_count = 0;
      for (int remaining_count = 3000; remaining_count > 0; --remaining_count) {
        std::string value = schema == 2 ? draw_bytes(300, 256) : common_text;
        value.insert(random_() % value.size(), draw_bytes(draw_scaled(64), 256));
        const PagePointer row = make_row(draw_bytes(draw_scaled(100), 256), value);
        PagePointer encoded = compressor.encode_row(*row);
        if (encoded && remaining_count <= 500) ++recent_encoded_count;
        if (encoded) plain_and_encoded_rows.emplace_back(row, std::move(encoded));
      }
      EXPECT_EQ(recent_encoded_count, schema == 2 ? 0 : 500) << schema;
    }
  }
  for (const auto& [row, encoded] : plain_and_encoded_rows) {
    const SectionBuffer::Scope scope;
    ASSERT_EQ(CachedRow(*encoded).get_value(), CachedRow(*row).get_value());
    ASSERT_EQ(CachedRow(*encoded).create_plain_copy()->get_bytes(), row->get_bytes());
  }
}

TEST_F(EncodingTest, CompressedRowOfAnyLengthHasItsValue) {
  RowCompressor compressor(4 * kKiB);
  const std::string text = draw_bytes(CachedRow::kMaxBytes, 3);
  size_t encoded_count = 0;
  for (size_t length = text.size(); length-- > 0;) {
    const SectionBuffer::Scope scope;
    const std::string value = text.substr(random_() % (text.size() - length), length);
    const PagePointer encoded = compressor.encode_row(*make_row("k", value));
    if (!encoded) continue;
    ++encoded_count;
    const CachedRow row(*encoded);
    ASSERT_TRUE(row.get_key() == "k" && row.get_value() == value && row.get_checkpoint_id() == 7) << length;
  }
  EXPECT_GT(encoded_count, 1900);
}

TEST_F(EncodingTest, SectionBufferIsReusedOnlyAfterTheOutermostSectionOrAScope) {
  Reclaimer reclaimer;
  Reclaimer::Reader reader(reclaimer);
  Reclaimer::Reader other_reader(reclaimer);
  const auto copy_in_section = [](Reclaimer::Reader& section_reader, std::string_view bytes) {
    const ReadSection section(section_reader);
    return SectionBuffer::copy_bytes(bytes);
  };
  copy_in_section(reader, "");
  EXPECT_EQ(static_cast<const void*>(copy_in_section(reader, "a").data()), copy_in_section(reader, "b").data());

  const ReadSection section(reader);
  std::vector<std::pair<std::string, std::string_view>> copies;
  for (int count = 0; count < 200; ++count) {
    const std::string bytes(draw_scaled(SectionBuffer::kMaxAllocationBytes + 1), static_cast<char>(count));
    copies.emplace_back(bytes, copy_in_section(other_reader, bytes));
    const SectionBuffer::Scope scope;
    std::ranges::fill(SectionBuffer::allocate_bytes(bytes.size()), 'x');
  }
  for (const auto& [bytes, copy] : copies) ASSERT_TRUE(copy == bytes);
}

// The checksum covers the plain page, so a damaged block can pass if its decoder accepts a match at distance 0.
TEST(StoredBlockTest, DamageThatPassesVerificationChangesNoRow) {
  const std::string value = "value" + std::string(500, '\0');
  std::string bytes;
  build_leaf_page(std::vector<Row>{{"a", value}, {"b", std::string(500, 'b')}}, bytes);
  std::string buffer;
  const StoredPage stored = encode_page(bytes, buffer);
  const PageReference reference{
      {1, compute_hash(bytes)}, 0, 0, static_cast<uint32_t>(stored.bytes.size()), stored.saved_bytes};
  build_leaf_page(std::vector<Row>{{"a", std::string(2000, 'x')}}, bytes);
  const PagePointer other_leaf = encode_cached_page(*CachedPage::create({2, compute_hash(bytes)}, bytes));
  for (size_t bit_index = 0; bit_index < 8 * stored.bytes.size(); ++bit_index) {
    std::string block(stored.bytes);
    block[bit_index / 8] = static_cast<char>(block[bit_index / 8] ^ 1 << bit_index % 8);
    const Result<PagePointer> page = CachedPage::decode(reference, block, CachedPage::Lifetime::kTransient);
    if (!page) continue;
    const PagePointer leaf = encode_cached_page(**page);
    const SectionBuffer::Scope scope;
    const HashedKey key("a");
    search_compressed_leaf(other_leaf->get_bytes(), key);  // Leaves its bytes in the buffer.
    const std::optional<Row> row = search_compressed_leaf(leaf->get_bytes(), key);
    EXPECT_EQ(row.value_or(Row()).value, value) << bit_index;
  }
}

}  // namespace
}  // namespace fstore
