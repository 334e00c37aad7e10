#include "cache/disk/disk_source.h"

namespace fstore {
namespace {

struct AwaitedRead final : RangeRead {
  explicit AwaitedRead(absl::FunctionRef<void(std::string_view)> consumer) : consume(consumer) {}
  std::optional<PageReference> finish_read(RangeOutcome result, std::string_view bytes, TimePoint /*now*/) override {
    outcome = result;
    if (outcome == RangeOutcome::kStoredBytes) consume(bytes);
    finished.notify_all();
    return std::nullopt;
  }

  absl::FunctionRef<void(std::string_view)> consume;
  RangeOutcome outcome = RangeOutcome::kAbsent;
  Signal finished;
};

}  // namespace

bool DiskSource::has_page(const PageReference& reference) const {
  return is_readable(index_.locate_pack(reference.pack, false));
}

void DiskSource::add_readers(PackId pack, Priority priority, RangeReaders& readers) {
  const PackLocation location = index_.locate_pack(pack, priority != Priority::kBackground);
  if (!is_readable(location)) return;
  DiskQueue& queue = queues_.get_value(device_, index_, health_);
  readers.push_back(location.buffer ? &queue.get_buffer_reader() : &queue);
}

Task<Status> DiskSource::read_stored_bytes(PackId pack, ByteRange range, const RequestContext& request,
                                           absl::FunctionRef<void(std::string_view)> consume) {
  AwaitedRead read(consume);
  read.pack = pack;
  read.range = range;
  read.request = &request;
  read.start_time = get_current_time();
  RangeReaders readers;
  add_readers(pack, request.priority, readers);
  if (!readers.empty()) {
    readers.front()->start_read(read);
    co_await read.finished.wait();
  }
  if (read.outcome == RangeOutcome::kStoredBytes) co_return Status();
  co_return make_error(read.outcome == RangeOutcome::kAbsent ? ErrorCode::kNotFound : ErrorCode::kUnavailable,
                       "the disk cache did not deliver pack {:x}", pack);
}

void DiskSource::add_statistics(DiskCacheStatistics& statistics) const {
  queues_.visit_values([&](const DiskQueue& queue) { queue.add_statistics(statistics); });
}

bool DiskSource::is_readable(const PackLocation& location) const {
  return location.buffer || (location.is_readable() && health_.read_alignment != 0 && !health_.is_suspended);
}

}  // namespace fstore
