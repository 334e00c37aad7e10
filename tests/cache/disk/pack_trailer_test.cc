#include "cache/disk/pack_trailer.h"

#include "cache/disk/disk_fixture.h"
#include "storage/format/pack_builder.h"

namespace fstore {
namespace {

constexpr PackId kPack = get_first_import_pack(1);

class PackTrailerTest : public DiskFixture {
 protected:
  PackTrailerTest() {
    PackBuilder builder(kPack);
    for (uint64_t id = 1; id <= 100; ++id) {
      const PagePointer page = make_page(id);
      builder.append_page(1, page->get_key(), {page->get_bytes()});
    }
    const size_t page_bytes = builder.get_byte_count();
    const SharedBytes body = std::move(builder).finish_pack();
    FSTORE_CHECK(bucket_.put_object({get_pack_key(kPack), body}));
    object_ = *body;
    pages_ = object_.substr(0, page_bytes);
  }

  Result<SharedBytes> verify_copy(std::string bytes, size_t byte_count, PackId pack = kPack) {
    const Executor::Scope scope(environment_executor_);
    TaskGroup tasks;
    return scheduler_.wait_for_future(tasks.spawn(
        verify_pack_copy(pack, share_bytes(std::move(bytes)), static_cast<uint32_t>(byte_count), fill_store_)));
  }

  std::string object_;
  std::string pages_;
};

TEST_F(PackTrailerTest, CopyWithATrailerIsVerifiedWithoutTheStore) {
  std::string copy = *add_pack_trailer(kPack, pages_);
  EXPECT_TRUE(verify_copy(copy, pages_.size()));
  EXPECT_TRUE(has_error_code(verify_copy(copy, pages_.size(), kPack + 1), ErrorCode::kCorrupt));
  copy[1000] ^= 1;
  EXPECT_TRUE(has_error_code(verify_copy(copy, pages_.size()), ErrorCode::kCorrupt));
  EXPECT_EQ(get_download_count(), 0);
}

TEST_F(PackTrailerTest, StagedCopyServesNodesThatKnowEitherSize) {
  const SharedBytes copy = add_pack_trailer(kPack, object_);
  EXPECT_EQ(copy->size(), object_.size() + kPackTrailerBytes);
  EXPECT_TRUE(copy->starts_with(*add_pack_trailer(kPack, pages_)));
  EXPECT_TRUE(verify_copy(*copy, object_.size()));
  EXPECT_EQ(get_download_count(), 0);
}

TEST_F(PackTrailerTest, CopyWithoutATrailerIsComparedWithTheDirectoryAndGetsOne) {
  for (const std::string& bytes : {pages_, object_}) {
    EXPECT_EQ(*verify_copy(bytes, bytes.size()).value(), *add_pack_trailer(kPack, bytes));
    // Version 0.2.0 also sends what follows the pack in its last block.
    EXPECT_TRUE(verify_copy(bytes + std::string(kPackTrailerBytes, 'x'), bytes.size()));
    std::string damaged = bytes;
    damaged[pages_.size() - 1] ^= 1;
    EXPECT_TRUE(has_error_code(verify_copy(damaged, bytes.size()), ErrorCode::kCorrupt));
    EXPECT_FALSE(verify_copy(std::string(bytes.size() + kPackTrailerBytes, '\0'), bytes.size()));
  }
}

}  // namespace
}  // namespace fstore
