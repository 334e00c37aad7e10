#include "storage/format/pack_verifier.h"

#include <array>

#include "storage/format/pack.h"
#include "storage/format/page_compression.h"

namespace fstore {

uint32_t find_directory_offset(std::string_view bytes) {
  const std::array headers = {begin_envelope(PackDirectory::kType, 1), begin_envelope(PackDirectory::kType, 2)};
  static_assert(PackDirectory::kNewestVersion == 2);
  size_t offset = bytes.size();
  while (offset > 0 && std::ranges::count(headers, bytes.substr(offset, headers.front().size())) == 0) --offset;
  return static_cast<uint32_t>(offset);
}

Status verify_pack(PackId pack, std::string_view bytes) {
  const uint32_t directory_offset = find_directory_offset(bytes);
  const Result<PackDirectory> directory = decode_object<PackDirectory>(bytes.substr(directory_offset));
  FSTORE_RETURN_IF_ERROR(directory);
  std::string buffer;
  uint32_t offset = 0;
  for (const PackEntry& entry : directory->entries) {
    if (entry.length > directory_offset - offset) {
      return make_error(ErrorCode::kCorrupt, "the page at offset {} overlaps the directory", offset);
    }
    FSTORE_RETURN_IF_ERROR(open_page(bytes.substr(offset, entry.length), entry.get_reference(pack, offset), buffer));
    offset += entry.length;
  }
  return {};
}

}  // namespace fstore
