#include "cluster/checkpoint/pack_writer.h"

#include <utility>

#include "storage/metadata/stored_objects.h"

namespace fstore {
namespace {
constexpr size_t kMaxUploadCount = 16;
// A pack's directory takes less than this fraction of it, unless its pages are under 1 KiB.
constexpr size_t kDirectoryDivisor = 32;
}  // namespace

PageReference PackWriter::append_page(TableId table, const PageKey& key, const StoredPage& page, PackGroup group) {
  PackBuilder& pack = open_packs_[static_cast<size_t>(group)];
  const bool is_full = !pack.can_append_page(page, pack_bytes_);
  if (is_full) upload_pack(pack);
  if (pack.get_byte_count() == 0) {
    // Growing a buffer copies it, and takes page faults. Most checkpoints fill no pack, and reserve nothing.
    pack = PackBuilder(next_pack_++, is_full ? pack_bytes_ + pack_bytes_ / kDirectoryDivisor : 0);
    FSTORE_CHECK(get_pack_term(next_pack_) == get_pack_term(pack.get_id()));
  }
  return pack.append_page(table, key, page);
}

Task<> PackWriter::wait_for_capacity() { return uploads_.wait_for_task_count(kMaxUploadCount); }

Task<> PackWriter::flush_packs() {
  for (PackBuilder& pack : open_packs_) upload_pack(pack);
  co_await uploads_.join();
}

void PackWriter::discard_packs() {
  uploads_.cancel_all();
  for (PackBuilder& pack : open_packs_) pack = PackBuilder();
}

void PackWriter::upload_pack(PackBuilder& pack) {
  if (pack.get_byte_count() == 0) return;
  std::string key = get_pack_key(pack.get_id());
  uploads_.spawn(write_object(store_, std::move(key), std::exchange(pack, PackBuilder()).finish_pack(), errors_));
}

}  // namespace fstore
