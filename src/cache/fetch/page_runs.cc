#include "cache/fetch/page_runs.h"

#include <algorithm>
#include <tuple>

namespace fstore {
namespace {

// Pages this close share a read, which costs less than a second one.
constexpr uint64_t kMaxGapBytes = 8 * kKiB;
constexpr uint64_t kMaxRunBytes = 128 * kKiB;

uint64_t get_end_offset(const PageRead* read) { return uint64_t{read->reference.offset} + read->reference.length; }

// The number of leading `reads`, which are sorted, that one run covers.
size_t count_run_pages(std::span<PageRead* const> reads) {
  const PageReference& first = reads.front()->reference;
  size_t count = 1;
  for (; count < reads.size(); ++count) {
    const PageReference& page = reads[count]->reference;
    const bool is_near = page.offset <= get_end_offset(reads[count - 1]) + kMaxGapBytes &&
                         get_end_offset(reads[count]) - first.offset <= kMaxRunBytes;
    if (page.pack != first.pack || (!is_near && page.offset != first.offset)) break;
  }
  return count;
}

}  // namespace

ByteRange PageRun::get_range() const {
  const uint64_t offset = pages.front()->reference.offset;
  return {offset, get_end_offset(pages.back()) - offset};
}

std::optional<PageKey> PageRun::get_only_page_key() const {
  const PageReference& first = pages.front()->reference;
  return first == pages.back()->reference ? std::optional(first.key) : std::nullopt;
}

std::optional<PageReference> PageRun::decode_pages(std::string_view bytes, bool is_plain,
                                                   CachedPage::Lifetime lifetime) const {
  const uint64_t offset = pages.front()->reference.offset;
  std::optional<PageReference> damaged_page;
  const PageRead* previous = nullptr;
  for (PageRead* read : pages) {
    const PageReference& reference = read->reference;
    if (previous != nullptr && previous->reference == reference) read->page = previous->page;
    previous = read;
    if (read->page) continue;
    Result<PagePointer> page =
        is_plain ? CachedPage::decode({reference.key, reference.pack, reference.offset, reference.get_plain_length()},
                                      bytes, lifetime)
                 : CachedPage::decode(reference,
                                      bytes.substr(std::min(reference.offset - offset, bytes.size()), reference.length),
                                      lifetime);
    if (page) {
      read->page = std::move(*page);
    } else {
      damaged_page = reference;
    }
  }
  return damaged_page;
}

PageRuns::PageRuns(std::span<PageRead> reads) {
  for (PageRead& read : reads) {
    if (!read.page) sorted_.push_back(&read);
  }
  std::ranges::sort(sorted_, {}, [](PageRead* read) { return std::tie(read->reference.pack, read->reference.offset); });
  for (std::span<PageRead* const> rest(sorted_.data(), sorted_.size()); !rest.empty();) {
    rest = rest.subspan(runs_.emplace_back(PageRun{rest.first(count_run_pages(rest))}).pages.size());
  }
}

}  // namespace fstore
