#include "admin/inspect/pack_check.h"

#include <numeric>

#include "admin/inspect/catalog_walker.h"
#include "storage/format/pack.h"

namespace fstore::inspect {
namespace {

Result<PackDirectory> decode_directory(std::string_view bytes, const PackUsage& usage) {
  if (bytes.size() <= usage.total_bytes) {
    return make_error(ErrorCode::kCorrupt, "it has {} bytes, but its pages alone take {}", bytes.size(),
                      usage.total_bytes);
  }
  Result<PackDirectory> directory = decode_object<PackDirectory>(bytes.substr(usage.total_bytes));
  if (!directory) return make_error(ErrorCode::kCorrupt, "its directory: {}", directory.error().message);
  const uint64_t page_bytes = std::transform_reduce(directory->entries.begin(), directory->entries.end(), uint64_t{0},
                                                    std::plus(), std::mem_fn(&PackEntry::length));
  if (directory->get_version() > 1 && page_bytes > kMaxPackBytes) {
    return make_error(ErrorCode::kCorrupt, "it has compressed pages, and over {} bytes of pages", kMaxPackBytes);
  }
  if (page_bytes == usage.total_bytes) return directory;
  return make_error(ErrorCode::kCorrupt, "its directory lists {} bytes of pages, and the catalog {}", page_bytes,
                    usage.total_bytes);
}

}  // namespace

ExpectedPage::ExpectedPage(const Subtree& subtree)
    : offset(subtree.page.offset), fingerprint(static_cast<uint32_t>(compute_hash(encode_value(subtree)))) {}

PackCheck check_pack(std::string_view bytes, const PackUsage& usage, std::span<const ExpectedPage> expected) {
  const Result<PackDirectory> directory = decode_directory(bytes, usage);
  if (!directory) return {{directory.error().message}};
  PackCheck check{.is_directory_valid = true, .page_count = directory->entries.size()};
  size_t corrupt_count = 0;
  size_t unmatched_count = 0;
  std::string buffer;
  uint32_t offset = 0;
  for (const PackEntry& entry : directory->entries) {
    const PageReference reference = entry.get_reference(usage.pack, offset);
    const Result<PageView> page = open_ordered_page(bytes.substr(offset, entry.length), reference, buffer);
    if (!page && corrupt_count++ == 0) check.problems.push_back(page.error().message);
    offset += entry.length;
    for (; !expected.empty() && expected.front().offset < offset; expected = expected.subspan(1)) {
      if (page && expected.front() == ExpectedPage({reference, page->get_level(), page->find_min_deadline_ms()})) {
        check.expected_bytes += entry.length;
        continue;
      }
      check.damaged_offsets.push_back(expected.front().offset);
      if (page) ++unmatched_count;
    }
  }
  for (const ExpectedPage& page : expected) check.damaged_offsets.push_back(page.offset);
  unmatched_count += expected.size();
  if (corrupt_count > 1) check.problems.push_back(fmt::format("{} pages are corrupt", corrupt_count));
  if (unmatched_count > 0) check.problems.push_back(fmt::format("{} referenced pages are not in it", unmatched_count));
  return check;
}

}  // namespace fstore::inspect
