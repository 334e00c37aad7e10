// Converts pages to and from the form that they have in the memory cache's compressed tier: compressed_leaf.h for a
// leaf, and compact_index.h for an interior page.
#pragma once

#include "cache/memory/cached_page.h"

namespace fstore {

// Encoded pages outlive the process in a HotPageFile, so every change of an encoding increments this.
inline constexpr uint64_t kPageEncodingVersion = 1;

// Returns null if the page is larger than kMaxSharedLeafBytes, or if encoding saves too little.
PagePointer encode_cached_page(const CachedPage& page);

// Returns `page`, which may be null, unless it is encoded.
PagePointer make_plain_page(PagePointer page, CachedPage::Lifetime lifetime);
// `page` is encoded.
PageView decode_to_section_buffer(const CachedPage& page);

}  // namespace fstore
