#include "admin/transfer/page_file.h"

#include <utility>

namespace fstore::transfer {

// The id of a page is its offset in the file.
PageReference PageFile::write_page(std::string_view bytes, PageLifetime /*lifetime*/) {
  const uint64_t offset = std::exchange(byte_count_, byte_count_ + bytes.size());
  if (status_) status_ = file_.write_at(offset, bytes);
  return {.key = {offset, compute_hash(bytes)}, .length = static_cast<uint32_t>(bytes.size())};
}

Result<SharedBytes> PageFile::read_page(const PageReference& page) const {
  std::string bytes(page.length, '\0');
  FSTORE_RETURN_IF_ERROR(file_.read_at(page.key.id, bytes));
  if (compute_hash(bytes) == page.key.checksum) return share_bytes(std::move(bytes));
  return make_error(ErrorCode::kCorrupt, "{} is damaged at offset {}", file_.get_name(), page.key.id);
}

}  // namespace fstore::transfer
