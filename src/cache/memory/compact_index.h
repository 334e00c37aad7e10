// A lossless encoding of an interior page, for the memory cache only. An entry takes about 13 bytes instead of 54 if
// the keys are consecutive numbers and the children were written together. It can be searched without decoding it.
//
// The encoding starts with the page's header and filter, so PageView::get_level() and may_contain() work on it.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "storage/format/page.h"

namespace fstore {

struct IndexMatch {
  PageReference child;
  bool is_first_key = false;  // Of the child.

  bool operator==(const IndexMatch&) const = default;
};

// `page_bytes` is a verified interior page below 64 KiB. Returns false if decoding `output` would not restore it.
bool encode_compact_index(std::string_view page_bytes, std::string& output);

// `output` has the length of the page.
void decode_compact_index(std::string_view encoded_bytes, std::span<char> output);
size_t get_decoded_index_length(std::string_view encoded_bytes);
// Finds the child that PageView::find_child_index() finds.
IndexMatch search_compact_index(std::string_view encoded_bytes, std::string_view key);

}  // namespace fstore
