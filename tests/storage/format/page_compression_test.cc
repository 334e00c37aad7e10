#include "storage/format/page_compression.h"

#include <gtest/gtest.h>

#include <random>

#include "storage/format/pack_builder.h"

namespace fstore {
namespace {

std::string build_leaf(std::string_view value) {
  std::string page;
  build_leaf_page(std::vector<Row>{{"key", value}}, page);
  return page;
}

std::string generate_text(size_t length) {
  std::string text;
  for (int index = 0; text.size() < length; ++index)
    text += fmt::format(R"({{"id":{},"status":"paid"}})", index * 7919);
  return text.substr(0, length);
}

std::string generate_random_bytes(size_t length, unsigned value_count = 256) {
  std::mt19937_64 random(length);
  std::string bytes(length, '\0');
  std::ranges::generate(bytes, [&] { return static_cast<char>(random() % value_count); });
  return bytes;
}

// A pack of one page.
struct PackedPage {
  explicit PackedPage(std::string_view plain_bytes) {
    std::string buffer;
    PackBuilder pack(make_pack_id(1, 0));
    reference = pack.append_page(1, {1, compute_hash(plain_bytes)}, encode_page(plain_bytes, buffer));
    const SharedBytes body = std::move(pack).finish_pack();
    stored_bytes = body->substr(0, reference.length);
    directory_bytes = body->substr(reference.length);
  }

  PageReference reference;
  std::string stored_bytes;
  std::string directory_bytes;
};

TEST(PageCompressionTest, TextShrinksAndIsRestoredThroughTheDirectory) {
  const size_t overhead_bytes = build_leaf("").size();
  for (const size_t plain_length : {size_t{300}, 8 * kKiB, kMaxCompressedPageBytes}) {
    const std::string page = build_leaf(generate_text(plain_length - overhead_bytes));
    const PackedPage packed(page);
    EXPECT_LT(packed.stored_bytes.size(), plain_length * 2 / 3);
    EXPECT_EQ(packed.reference.get_plain_length(), plain_length);
    const PackEntry entry = decode_object<PackDirectory>(packed.directory_bytes).value().entries.at(0);
    EXPECT_EQ(entry.get_reference(packed.reference.pack, 0), packed.reference);
    std::string buffer;
    EXPECT_EQ(open_page(packed.stored_bytes, packed.reference, buffer).value(), page);
  }
}

TEST(PageCompressionTest, OtherPagesAreStoredAsInFormat1) {
  for (const std::string& value : {generate_text(kMaxCompressedPageBytes), generate_random_bytes(8000),
                                   generate_random_bytes(7500, 64) + generate_text(500)}) {
    const std::string page = build_leaf(value);
    const PackedPage packed(page);
    EXPECT_TRUE(packed.stored_bytes == page && !packed.reference.is_compressed());
    EXPECT_TRUE(open_envelope(packed.directory_bytes, PackDirectory::kType, 1));
  }
}

TEST(PageCompressionTest, RandomPageIsNotPassedToTheCodec) {
  for (size_t length = 500; length < 9000; length += 17) {
    std::string buffer;
    encode_page(build_leaf(generate_random_bytes(length)), buffer);
    EXPECT_TRUE(buffer.empty()) << length;
  }
}

TEST(PageCompressionTest, DamageNeverYieldsOtherBytes) {
  const std::string page = build_leaf(generate_text(1000));
  const PackedPage packed(page);
  std::string buffer;
  for (size_t bit = 0; bit < packed.stored_bytes.size() * 8; ++bit) {
    std::string bytes = packed.stored_bytes;
    bytes[bit / 8] = static_cast<char>(bytes[bit / 8] ^ (1 << bit % 8));
    // A changed match offset can select an equal string.
    const Result<std::string_view> restored = open_page(bytes, packed.reference, buffer);
    EXPECT_TRUE(restored ? *restored == page : restored.error().code == ErrorCode::kCorrupt) << bit;
    EXPECT_FALSE(open_page(packed.stored_bytes.substr(0, bit / 8), packed.reference, buffer)) << bit;
  }
  for (const uint32_t saved_bytes : {0U, packed.reference.saved_bytes - 1, packed.reference.saved_bytes + 1}) {
    PageReference reference = packed.reference;
    reference.saved_bytes = saved_bytes;
    EXPECT_TRUE(has_error_code(open_page(packed.stored_bytes, reference, buffer), ErrorCode::kCorrupt));
  }
}

TEST(PageCompressionTest, ReferenceKeepsItsExtremesIn32Bytes) {
  for (const PageReference& reference :
       {PageReference{{1, 2}, UINT64_MAX, kMaxPackBytes - 1, kMaxCompressedPageBytes - 1, 1},
        PageReference{{1, 2}, 3, 0, 1, kMaxCompressedPageBytes - 1}, PageReference{{1, 2}, 3, UINT32_MAX, INT32_MAX}}) {
    const std::string bytes = encode_value(reference);
    EXPECT_EQ(bytes.size(), 32);
    EXPECT_EQ(decode_value<PageReference>(bytes), reference);
  }
  EXPECT_EQ(encode_value(PageReference{.offset = 1, .length = 2}).substr(24), std::string("\1\0\0\0\2\0\0\0", 8));
}

}  // namespace
}  // namespace fstore
