#include "admin/transfer/page_batch.h"

#include "storage/format/page_compression.h"
#include "storage/object_store/confirmed_read.h"

namespace fstore::transfer {
namespace {

constexpr size_t kMaxGapBytes = 256 * kKiB;
constexpr size_t kMaxTotalGapBytes = 12 * kMiB;

// A request costs as much time as megabytes, so it reads across the widest gaps that keep their total bounded.
std::vector<PackRange> plan_ranges(const std::vector<PageReference>& pages) {
  size_t max_byte_count = kMaxTotalGapBytes;
  for (const PageReference& page : pages) max_byte_count += page.length;
  for (size_t max_gap_bytes = kMaxGapBytes;; max_gap_bytes /= 2) {
    std::vector<PackRange> ranges = coalesce_pages(pages, max_gap_bytes);
    size_t byte_count = 0;
    for (const PackRange& range : ranges) byte_count += range.bytes.length;
    if (byte_count <= max_byte_count) return ranges;
  }
}

}  // namespace

Result<PageBatch> PageBatch::read_pages(const TableSource& source, std::vector<PageReference> pages) {
  DatabaseClient& database = source.get_database();
  PageBatch batch;
  for (const PageReference& page : pages) {
    if (!PageFile::has_page(page)) continue;
    const Result<SharedBytes> bytes = source.get_page_file().read_page(page);
    FSTORE_RETURN_IF_ERROR(bytes);
    batch.pages_.insert_or_assign(page.key, PageView(batch.buffers_.emplace_back(*bytes)->data()));
  }
  std::erase_if(pages, PageFile::has_page);
  const std::vector<PackRange> ranges = plan_ranges(pages);
  const auto make_request = [](const PackRange& range) {
    return GetRequest{get_pack_key(range.pages.front().pack), range.bytes};
  };
  std::vector<Future<Result<StoredObject>>> objects;
  objects.reserve(ranges.size());
  for (const PackRange& range : ranges) objects.push_back(database.get_store().get_object(make_request(range)));
  for (size_t index = 0; index < ranges.size(); ++index) {
    const PackRange& range = ranges[index];
    int attempt_count = 0;
    FSTORE_RETURN_IF_ERROR(database.retry_request([&] {
      if (++attempt_count == 1) {
        const Result<StoredObject> object = database.wait_for_future(objects[index]);
        if (!has_error_code(object, ErrorCode::kNotFound)) return batch.add_range(range, object);
      }
      return batch.add_range(
          range, database.run_task(get_object_or_confirm_absence(database.get_store(), make_request(range))));
    }));
  }
  return batch;
}

Status PageBatch::add_range(const PackRange& range, const Result<StoredObject>& object) {
  FSTORE_RETURN_IF_ERROR(object);
  for (const PageReference& page : range.pages) {
    const auto bytes = std::string_view(*object->body).substr(page.offset - range.bytes.offset, page.length);
    std::string buffer;
    Result<std::string_view> plain_bytes = open_page(bytes, page, buffer);
    FSTORE_RETURN_IF_ERROR(plain_bytes);
    if (page.is_compressed()) plain_bytes = *buffers_.emplace_back(share_bytes(std::move(buffer)));
    pages_.insert_or_assign(page.key, PageView(plain_bytes->data()));
  }
  buffers_.push_back(object->body);
  return {};
}

}  // namespace fstore::transfer
