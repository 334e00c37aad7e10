#include "admin/bulk_load/pack_uploader.h"

#include <random>
#include <utility>

namespace fstore {
namespace {

constexpr size_t kDirectoryBytes = 64 * kKiB;  // Of a pack with full pages.

uint64_t draw_page_id() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

}  // namespace

PackUploader::PackUploader(DatabaseClient& database, PackIdRange& pack_ids, size_t max_upload_bytes)
    : database_(database), pack_ids_(pack_ids), max_upload_bytes_(max_upload_bytes), next_page_id_(draw_page_id()) {}

PageReference PackUploader::write_page(std::string_view bytes, PageLifetime lifetime) {
  FSTORE_CHECK(is_valid_page(bytes));
  const StoredPage page = encode_page(bytes, compression_buffer_);
  saved_bytes_ += page.saved_bytes;
  std::optional<PackBuilder>& pack = open_packs_.at(static_cast<size_t>(lifetime));
  if (pack && !pack->can_append_page(page, kPackBytes)) start_upload(pack);
  if (!pack) {
    const size_t expected_bytes = lifetime == PageLifetime::kLong ? std::max(kPackBytes, page.bytes.size()) : 0;
    pack.emplace(pack_ids_.next++, expected_bytes + kDirectoryBytes);
  }
  return pack->append_page(table_, {next_page_id_++, compute_hash(bytes)}, page);
}

Result<std::vector<PackUsage>> PackUploader::flush_packs() {
  for (std::optional<PackBuilder>& pack : open_packs_) start_upload(pack);
  while (!uploads_.empty()) finish_oldest_upload();
  FSTORE_RETURN_IF_ERROR(status_);
  return std::exchange(packs_, {});
}

void PackUploader::start_upload(std::optional<PackBuilder>& pack) {
  if (!pack) return;
  const PackId id = pack->get_id();
  const auto page_bytes = static_cast<uint32_t>(pack->get_byte_count());
  PutRequest request{get_pack_key(id), std::move(*pack).finish_pack(), /*if_absent=*/true};
  pack.reset();
  if (status_ && id >= pack_ids_.end) {
    status_ = make_error(ErrorCode::kInvalidArgument, "the import has used all its pack ids; split the input");
  }
  upload_bytes_ += request.body->size();
  while (!uploads_.empty() && (upload_bytes_ > max_upload_bytes_ || uploads_.front().etag.is_ready())) {
    finish_oldest_upload();
  }
  if (!status_) return;
  packs_.push_back({id, page_bytes, page_bytes});
  uploads_.push_back({request, database_.get_store().put_object(request)});
}

void PackUploader::finish_oldest_upload() {
  const Upload upload = std::move(uploads_.front());
  uploads_.pop_front();
  upload_bytes_ -= upload.request.body->size();
  if (!status_) return;
  if (database_.wait_for_future(upload.etag)) return;
  status_ = database_.create_object(upload.request.key, upload.request.body);
}

}  // namespace fstore
