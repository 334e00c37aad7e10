#include <gmock/gmock.h>

#include "storage/format/catalog.h"
#include "storage/format/log_segment.h"
#include "storage/format/pack.h"
#include "storage/format/root.h"

namespace fstore {
namespace {

constexpr PageReference kPage{{7, 0xFEDCBA9876543210}, make_pack_id(3, 9), 4096, 811};
constexpr Checkpoint kCheckpoint{5, {1000, {3, 70}, 12, 40}};
constexpr Tree kTree{{kPage, 2}, 1 << 20, 300};

template <typename T>
T make_sample();
template <>
Root make_sample() {
  return {UINT64_MAX, 8, 3, "127.0.0.1:25000", 99, kCheckpoint, 4, 1, {2, 3}};
}
template <>
Segment make_sample() {
  return {{1, {3, 70}, 1000, true},
          {{{OperationType::kPutRow, 4, "", "value"}, {OperationType::kRenameTable, 4, "old", "new"}}, {}}};
}
template <>
Manifest make_sample() {
  return {kCheckpoint, {{1, "orders", {kTree, {kTree}}}, {2, "empty", {}}}, {9}, {{kPage.pack, 90, 10}}, {{kPage, 1}}};
}
template <>
PageList make_sample() {
  return {{}, {{4, {kPage}, {kPage, kPage}, {kPage.key}}}};
}
template <>
PackDirectory make_sample() {
  return {{{4, kPage.key, kPage.length}}};
}
template <>
Seal make_sample() {
  return {};
}

std::string remove_checksum(const std::string& bytes) { return bytes.substr(0, bytes.size() - sizeof(uint64_t)); }

std::string add_checksum(std::string bytes) {
  finish_envelope(bytes);
  return bytes;
}

template <typename T>
class ObjectCodingTest : public testing::Test {
 protected:
  std::string bytes_ = encode_object(make_sample<T>());
};
using ObjectTypes = testing::Types<Root, Segment, Manifest, PageList, PackDirectory, Seal>;
TYPED_TEST_SUITE(ObjectCodingTest, ObjectTypes);

TYPED_TEST(ObjectCodingTest, RoundTripPreservesBytes) {
  const auto object = decode_object<TypeParam>(this->bytes_);
  ASSERT_TRUE(object) << object.error().message;
  EXPECT_EQ(encode_object(*object), this->bytes_);
}

TYPED_TEST(ObjectCodingTest, RejectsEveryTruncationEvenWithValidChecksum) {
  for (size_t length = 0; length < this->bytes_.size(); ++length) {
    const std::string prefix = this->bytes_.substr(0, length);
    EXPECT_TRUE(has_error_code(decode_object<TypeParam>(prefix), ErrorCode::kCorrupt)) << length;
    if (length + sizeof(uint64_t) == this->bytes_.size()) continue;
    EXPECT_TRUE(has_error_code(decode_object<TypeParam>(add_checksum(prefix)), ErrorCode::kCorrupt)) << length;
  }
}

TYPED_TEST(ObjectCodingTest, RejectsEveryBitFlip) {
  for (size_t bit = 0; bit < this->bytes_.size() * 8; ++bit) {
    std::string bytes = this->bytes_;
    bytes[bit / 8] = static_cast<char>(bytes[bit / 8] ^ (1 << bit % 8));
    EXPECT_TRUE(has_error_code(decode_object<TypeParam>(bytes), ErrorCode::kCorrupt)) << bit;
  }
}

TYPED_TEST(ObjectCodingTest, ReportsNewerVersionAsUnsupported) {
  std::string bytes = remove_checksum(this->bytes_);
  bytes[4] = get_newest_version<TypeParam>() + 1;
  const auto object = decode_object<TypeParam>(add_checksum(bytes));
  ASSERT_TRUE(has_error_code(object, ErrorCode::kUnsupported));
  EXPECT_THAT(object.error().message, testing::HasSubstr(fmt::format("format version {:d} needs", bytes[4])));
}

TYPED_TEST(ObjectCodingTest, RejectsAnotherObjectType) {
  EXPECT_TRUE(has_error_code(open_envelope(this->bytes_, ObjectType::kHotSet), ErrorCode::kCorrupt));
}

TEST(CodingTest, ObjectsOfFormat1HaveVersion1AndLaterOnesAreUnsupportedThere) {
  Root root = make_sample<Root>();
  auto pages = make_sample<PageList>();
  EXPECT_TRUE(open_envelope(encode_object(root), Root::kType, 1));
  EXPECT_TRUE(open_envelope(encode_object(pages), PageList::kType, 1));

  root.stored_format = pages.layout.format = StoredFormat::k2;
  EXPECT_TRUE(has_error_code(open_envelope(encode_object(root), Root::kType, 1), ErrorCode::kUnsupported));
  EXPECT_TRUE(has_error_code(open_envelope(encode_object(pages), PageList::kType, 1), ErrorCode::kUnsupported));
  EXPECT_EQ(decode_object<Root>(encode_object(root))->stored_format, StoredFormat::k2);
  EXPECT_EQ(decode_object<PageList>(encode_object(pages))->layout.format, StoredFormat::k2);
}

TEST(CodingTest, DecodesLargestIntegerAndRejectsOverflow) {
  uint64_t value = 0;
  const std::string largest = std::string(9, '\xFF') + '\x01';
  Decoder{largest}(value);
  EXPECT_EQ(value, UINT64_MAX);
  const std::string overflowing = std::string(9, '\xFF') + '\x02';
  Decoder decoder(overflowing);
  decoder(value);
  EXPECT_FALSE(decoder.is_valid());
}

TEST(CodingTest, SegmentBuilderMatchesEncoder) {
  const auto segment = make_sample<Segment>();
  SegmentBuilder builder;
  for (const LogRecord& record : segment.records) builder.add_record(record);
  EXPECT_EQ(*builder.finish_segment(segment.header), encode_object(segment));
  EXPECT_EQ(builder.get_record_count(), 0);
  EXPECT_EQ(encode_object(Seal{}).size(), kEnvelopeBytes);
}

TEST(CodingTest, RejectsOversizedKeyAndUnretainedCatalog) {
  const std::string key(kMaxKeyBytes + 1, 'k');
  EXPECT_FALSE(decode_segment(share_bytes(encode_object(Segment{{}, {{{OperationType::kPutRow, 1, key, ""}}}}))));
  auto root = make_sample<Root>();
  root.catalog_checkpoint_id = 3;
  EXPECT_FALSE(decode_object<Root>(encode_object(root)));
}

TEST(CatalogTest, ShardsRebuildCatalog) {
  Catalog catalog;
  catalog.apply_manifest(make_sample<Manifest>());
  const std::vector<Manifest> shards = catalog.split_into_shards(1);
  ASSERT_EQ(shards.size(), 3);
  Catalog rebuilt;
  for (const Manifest& shard : shards) rebuilt.apply_manifest(shard);
  EXPECT_EQ(encode_object(rebuilt.split_into_shards(10)[0]), encode_object(catalog.split_into_shards(10)[0]));

  rebuilt.apply_manifest({.dropped_tables = {1}, .packs = {{kPage.pack, 90, 0}}});
  EXPECT_THAT(rebuilt.tables, testing::ElementsAre(testing::Key(2)));
  EXPECT_TRUE(rebuilt.packs.empty());
}

TEST(ObjectKeysTest, ParsersInvertFormattersOnly) {
  EXPECT_EQ(get_log_key({3, 70}), "log/0000000003/0000000000000070");
  EXPECT_EQ(parse_log_key(get_log_key({UINT32_MAX, 70})), (LogSlot{UINT32_MAX, 70}));
  EXPECT_EQ(parse_pack_key(get_pack_key(kPage.pack)), kPage.pack);
  EXPECT_EQ(parse_checkpoint_key(get_catalog_shard_key({3, 5}, 2))->id, 5);
  for (const char* key : {"", "root", "log/3/70", "log/0000000003/0000000000000070.tmp",
                          "log/9999999999/0000000000000070", "packs/0000000003/0000004294967296"}) {
    EXPECT_FALSE(parse_log_key(key) || parse_pack_key(key) || parse_checkpoint_key(key)) << key;
  }
}

}  // namespace
}  // namespace fstore
