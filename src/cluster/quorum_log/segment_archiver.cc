#include "cluster/quorum_log/segment_archiver.h"

namespace fstore {
namespace {

// Four PUTs a second keep the store's bill low, and leave time to store a write within a second.
constexpr Duration kSegmentInterval = 250ms;
// S3 takes this much on one connection in about the time of a request.
constexpr size_t kMaxSegmentBytes = 4 * kMiB;

}  // namespace

void JoinedSegment::add_batch(const SegmentHeader& batch, const SegmentBuilder& batch_records) {
  // Only the first batch with records can follow a gap.
  if (records.get_record_count() == 0) {
    header.previous_position = batch.previous_position;
    header.gap_length = batch.gap_length;
  }
  const size_t timed_count = header.earlier_times.empty() ? 0 : header.earlier_times.back().end_index;
  if (batch.time_ms != header.time_ms && records.get_record_count() > timed_count) {
    header.earlier_times.push_back({records.get_record_count(), header.time_ms});
  }
  header.ends_with_cut = batch.ends_with_cut;
  header.time_ms = batch.time_ms;
  records.add_records(batch_records);
}

void JoinedSegment::add_batch(const Segment& batch) {
  SegmentBuilder batch_records;
  for (const LogRecord& record : batch.records) batch_records.add_record(record);
  add_batch(batch.header, batch_records);
}

SegmentArchiver::SegmentArchiver(ObjectStore& store, ErrorReporter& errors, uint64_t database_id, LogSlot first_slot,
                                 AppenderCallbacks& callbacks)
    : uploader_(store, errors, database_id, first_slot), callbacks_(callbacks), end_slot_(first_slot) {
  tasks_.spawn(close_segments_when_due());
}

LogSlot SegmentArchiver::add_batch(const SegmentHeader& header, const SegmentBuilder& records) {
  if (entries_.empty() || entries_.back().is_closed) {
    entries_.push_back({.start_time = get_current_time()});
    ++end_slot_.sequence;
    changed_.notify_all();
  }
  Entry& entry = entries_.back();
  entry.segment.add_batch(header, records);
  entry.end_batch_count = ++batch_count_;
  entry.end_position = header.previous_position + records.get_record_count();
  entry.byte_count += records.get_byte_count();
  unstored_bytes_ += records.get_byte_count();
  if (header.ends_with_cut || entry.byte_count >= kMaxSegmentBytes) close_segment();
  return {end_slot_.term, end_slot_.sequence - 1};
}

void SegmentArchiver::release_batches(uint64_t batch_count) {
  released_count_ = std::max(released_count_, batch_count);
  start_uploads();
}

Task<> SegmentArchiver::store_all_batches() {
  if (!entries_.empty()) close_segment();
  release_batches(batch_count_);
  const uint64_t end_sequence = end_slot_.sequence;
  while (end_slot_.sequence - entries_.size() < end_sequence) co_await changed_.wait();
}

std::optional<TimePoint> SegmentArchiver::find_oldest_batch_time() const {
  return entries_.empty() ? std::nullopt : std::optional(entries_.front().start_time);
}

std::optional<TimePoint> SegmentArchiver::find_stall_time() const {
  return started_count_ == 0 ? std::nullopt : std::optional(progress_time_);
}

void SegmentArchiver::close_segment() {
  entries_.back().is_closed = true;
  close_time_ = get_current_time();
}

Task<> SegmentArchiver::close_segments_when_due() {
  while (true) {
    const bool is_open = !entries_.empty() && !entries_.back().is_closed;
    if (is_open && get_current_time() >= close_time_ + kSegmentInterval) {
      close_segment();
      start_uploads();
    } else {
      co_await changed_.wait(is_open ? close_time_ + kSegmentInterval : kNoDeadline);
    }
  }
}

void SegmentArchiver::start_uploads() {
  while (started_count_ < std::min(entries_.size(), kMaxSegmentsInFlight)) {
    Entry& entry = entries_[started_count_];
    if (!entry.is_closed || entry.end_batch_count > released_count_) return;
    if (started_count_++ == 0) progress_time_ = get_current_time();
    tasks_.spawn(upload_segment(entry));
  }
}

Task<> SegmentArchiver::upload_segment(Entry& entry) {
  const TimePoint start_time = get_current_time();
  SegmentUploader::Upload upload = uploader_.upload_segment(entry.segment.header, std::move(entry.segment.records));
  if (!co_await upload.task) co_return;
  callbacks_.on_upload(get_current_time() - start_time);
  entry.is_stored = true;
  while (!entries_.empty() && entries_.front().is_stored) {
    const Position position = entries_.front().end_position;
    unstored_bytes_ -= entries_.front().byte_count;
    entries_.pop_front();
    --started_count_;
    progress_time_ = get_current_time();
    callbacks_.on_stored(end_slot_.sequence - entries_.size(), position);
  }
  changed_.notify_all();
  start_uploads();
}

}  // namespace fstore
