#include "transfer/page_batch.h"

#include <algorithm>

namespace fstore::transfer {
namespace {

constexpr int kMaxCorruptReadCount = 3;
// Small batches read across wider gaps. All gaps together add at most kMaxTotalGapBytes.
constexpr size_t kMaxGapBytes = 64 * kKiB;
constexpr size_t kMaxTotalGapBytes = 8 * kMiB;

}  // namespace

Result<PageBatch> PageBatch::read_pages(DatabaseClient& database, std::vector<PageReference> pages) {
  const size_t max_gap_bytes = std::min(kMaxGapBytes, kMaxTotalGapBytes / (pages.size() + 1));
  const std::vector<PackRange> ranges = coalesce_pages(std::move(pages), max_gap_bytes);
  const auto start_read = [&](const PackRange& range) {
    return database.get_store().get_object({get_pack_key(range.pages.front().pack), range.bytes});
  };
  std::vector<Future<Result<StoredObject>>> objects;
  std::ranges::transform(ranges, std::back_inserter(objects), start_read);
  PageBatch batch;
  for (size_t index = 0; index < ranges.size(); ++index) {
    int attempt_count = 0;
    int corrupt_read_count = 0;
    FSTORE_RETURN_IF_ERROR(database.retry_request([&] {
      if (++attempt_count > 1) objects[index] = start_read(ranges[index]);
      Status status = batch.add_range(ranges[index], database.wait_for_future(objects[index]));
      // The damage may be in transit.
      if (has_error_code(status, ErrorCode::kCorrupt) && ++corrupt_read_count < kMaxCorruptReadCount) {
        status.error().code = ErrorCode::kUnavailable;
      }
      return status;
    }));
  }
  return batch;
}

Status PageBatch::add_range(const PackRange& range, const Result<StoredObject>& object) {
  FSTORE_RETURN_IF_ERROR(object);
  for (const PageReference& page : range.pages) {
    const auto bytes = std::string_view(*object->body).substr(page.offset - range.bytes.offset, page.length);
    FSTORE_RETURN_IF_ERROR(verify_page(bytes, page));
    pages_.insert_or_assign(page.key, PageView(bytes.data()));
  }
  ranges_.push_back(object->body);
  return {};
}

}  // namespace fstore::transfer
