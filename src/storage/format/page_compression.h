// The stored form of a page: its plain bytes or an LZ4 block. The checksum in its key covers
// the plain bytes, so a follower can rebuild a page without compressing it. See journal/page-compression.md.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "storage/format/page_reference.h"

namespace fstore {

struct StoredPage {
  std::string_view bytes;
  uint32_t saved_bytes = 0;  // As in PageReference.
};

// Compresses the page if that saves an eighth. The result points into `plain_bytes` or `buffer`.
StoredPage encode_page(std::string_view plain_bytes, std::string& buffer);

// Restores and verifies a page. `output` has the plain length of `reference`.
Status decode_page(std::string_view stored_bytes, const PageReference& reference, std::span<char> output);
// The same, without copying an uncompressed page. The result points into `stored_bytes` or `buffer`.
Result<std::string_view> open_page(std::string_view stored_bytes, const PageReference& reference, std::string& buffer);

}  // namespace fstore
