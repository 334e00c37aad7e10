#include "cache/fetch/pack_ranges.h"

#include <algorithm>
#include <tuple>

namespace fstore {
namespace {

constexpr uint64_t kMaxRangeBytes = 2 * kMiB;
// A range is decompressed and held whole, and its pages may compress a hundredfold.
constexpr uint64_t kMaxPlainRangeBytes = 8 * kMiB;

bool can_extend_range(const PackRange& range, const PageReference& page, size_t max_gap_bytes) {
  const uint64_t gap_end = page.offset - range.bytes.offset;
  return page.pack == range.pages.front().pack && gap_end <= range.bytes.length + max_gap_bytes &&
         gap_end + page.length <= kMaxRangeBytes;
}

}  // namespace

std::vector<PackRange> coalesce_pages(std::vector<PageReference> pages, size_t max_gap_bytes) {
  std::ranges::sort(pages, {}, [](const PageReference& page) { return std::tie(page.pack, page.offset); });
  std::vector<PackRange> ranges;
  uint64_t plain_bytes = 0;
  for (const PageReference& page : pages) {
    plain_bytes += page.get_plain_length();
    if (ranges.empty() || plain_bytes > kMaxPlainRangeBytes || !can_extend_range(ranges.back(), page, max_gap_bytes)) {
      ranges.push_back({{page.offset, 0}});
      plain_bytes = page.get_plain_length();
    }
    PackRange& range = ranges.back();
    range.bytes.length = std::max(range.bytes.length, page.offset - range.bytes.offset + page.length);
    range.pages.push_back(page);
  }
  return ranges;
}

}  // namespace fstore
