#include "cache/fetch/pack_ranges.h"

#include <algorithm>
#include <tuple>

namespace fstore {
namespace {

constexpr uint64_t kMaxRangeBytes = 2 * kMiB;

bool can_extend_range(const PackRange& range, const PageReference& page, size_t max_gap_bytes) {
  const uint64_t gap_end = page.offset - range.bytes.offset;
  return page.pack == range.pages.front().pack && gap_end <= range.bytes.length + max_gap_bytes &&
         gap_end + page.length <= kMaxRangeBytes;
}

}  // namespace

std::vector<PackRange> coalesce_pages(std::vector<PageReference> pages, size_t max_gap_bytes) {
  std::ranges::sort(pages, {}, [](const PageReference& page) { return std::tie(page.pack, page.offset); });
  std::vector<PackRange> ranges;
  for (const PageReference& page : pages) {
    if (ranges.empty() || !can_extend_range(ranges.back(), page, max_gap_bytes)) ranges.push_back({{page.offset, 0}});
    PackRange& range = ranges.back();
    range.bytes.length = std::max(range.bytes.length, page.offset - range.bytes.offset + page.length);
    range.pages.push_back(page);
  }
  return ranges;
}

}  // namespace fstore
