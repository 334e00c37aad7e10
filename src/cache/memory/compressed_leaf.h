// The form of a leaf in the memory cache's compressed tier: its header, tags and offsets as they are, and the whole
// leaf as an LZ4 block, as it is stored. PageView::find_candidate_index() works on it, so most absent keys cost no
// decompression.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "storage/format/page.h"

namespace fstore {

// `page_bytes` is a verified leaf of at most kMaxSharedLeafBytes. `block` is its LZ4 block, or empty if that is
// unknown. Returns false if it does not compress.
bool compress_leaf(std::string_view page_bytes, std::string_view block, std::string& output);

// `output` has the length of the leaf.
void decompress_leaf(std::string_view encoded_bytes, std::span<char> output);
// The result is in the SectionBuffer.
std::string_view decompress_first_key(std::string_view encoded_bytes);
// Like PageView::find_row(). It decompresses only up to the row, which it copies to the SectionBuffer.
std::optional<Row> search_compressed_leaf(std::string_view encoded_bytes, const HashedKey& key);

}  // namespace fstore
