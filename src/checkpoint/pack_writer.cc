#include "checkpoint/pack_writer.h"

#include <utility>

#include "metadata/stored_objects.h"

namespace fstore {
namespace {
constexpr size_t kMaxUploadCount = 16;
}  // namespace

PageReference PackWriter::append_page(TableId table, const PageKey& key, std::string_view bytes,
                                      PageLifetime lifetime) {
  OpenPack& pack = open_packs_[static_cast<size_t>(lifetime)];
  if (pack.bytes.size() + bytes.size() > pack_bytes_) upload_pack(pack);
  if (pack.bytes.empty()) {
    pack.id = next_pack_++;
    FSTORE_CHECK(get_pack_term(next_pack_) == get_pack_term(pack.id));
  }
  const PageReference reference{key, pack.id, static_cast<uint32_t>(pack.bytes.size()),
                                static_cast<uint32_t>(bytes.size())};
  pack.bytes.append(bytes);
  pack.directory.entries.push_back({table, key, reference.length});
  return reference;
}

Task<> PackWriter::wait_for_room() { return uploads_.wait_for_task_count(kMaxUploadCount); }

Task<> PackWriter::flush_packs() {
  for (OpenPack& pack : open_packs_) upload_pack(pack);
  co_await uploads_.join();
}

void PackWriter::upload_pack(OpenPack& pack) {
  if (pack.bytes.empty()) return;
  OpenPack full = std::exchange(pack, {});
  full.bytes.append(encode_object(full.directory));
  uploads_.spawn(write_object(store_, get_pack_key(full.id), share_bytes(std::move(full.bytes)), errors_));
}

}  // namespace fstore
