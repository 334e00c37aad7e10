#include "cluster/quorum_log/generation_recovery.h"

#include <spdlog/spdlog.h>

#include <deque>
#include <numeric>

#include "cluster/quorum_log/generation_appender.h"
#include "runtime/base/coverage.h"

namespace fstore {
namespace {

constexpr Duration kReportInterval = 1s;
constexpr Duration kOverlayPollInterval = 20ms;
// Of the segments that are not yet stored and applied.
constexpr size_t kWindowBytes = 64 * kMiB;

Result<SegmentHeader> decode_batch_header(const std::string& bytes) {
  return decode_segment(share_bytes(bytes)).map([](const Segment& batch) { return batch.header; });
}

// Joins batches into the segments of consecutive slots. It applies each segment once it and all earlier ones are
// stored, as a follower may. Its tasks fail with kPreconditionFailed if another node has sealed the term.
class TailUploader {
 public:
  TailUploader(const Replica& replica, const LogEnd& end, std::function<void()> on_progress)
      : replica_(replica),
        on_progress_(std::move(on_progress)),
        uploader_(replica.store, replica.errors, replica.roots.get_newest_root()->database_id, end.free_slot),
        end_slot_(end.free_slot),
        end_position_(end.position) {}

  // Follows the last batch.
  [[nodiscard]] LogSlot get_end_slot() const { return end_slot_; }
  [[nodiscard]] bool has_batches() const { return segment_.has_value(); }

  [[nodiscard]] Status check_continuation(const SegmentHeader& batch) const {
    if (batch.slot.sequence <= end_slot_.sequence && batch.get_gap_start() <= end_position_) return {};
    return make_error(ErrorCode::kCorrupt,
                      "the log nodes continue at sequence {} and position {}, but the store ends before sequence {}, "
                      "at position {}",
                      batch.slot.sequence, batch.get_gap_start(), end_slot_.sequence, end_position_);
  }

  Task<Status> add_batch(Segment batch) {
    if (batch.header.slot.sequence == end_slot_.sequence) {
      start_upload();
      segment_.emplace();
      ++end_slot_.sequence;
    }
    FSTORE_CHECK(segment_);
    end_position_ = batch.get_end_position();
    SegmentHeader header = batch.header;
    header.ends_with_cut = false;
    segment_->add_batch(header, encode_records(std::move(batch)));
    while (!uploads_.empty() && (uploads_.front().is_stored.is_ready() || uploads_.size() == kMaxSegmentsInFlight ||
                                 upload_bytes_ >= kWindowBytes)) {
      FSTORE_CO_RETURN_IF_ERROR(co_await finish_first_upload());
    }
    co_return Status();
  }

  // The last segment may end within its slot, so no later batch may be committed.
  Task<Status> finish_uploads() {
    start_upload();
    while (!uploads_.empty()) FSTORE_CO_RETURN_IF_ERROR(co_await finish_first_upload());
    co_return Status();
  }

 private:
  struct Upload {
    SharedBytes bytes;
    Future<bool> is_stored;
  };

  static SegmentBuilder encode_records(Segment batch) {  // NOLINT(performance-unnecessary-value-param): frees it.
    SegmentBuilder records;
    for (const LogRecord& record : batch.records) records.add_record(record);
    return records;
  }

  void start_upload() {
    if (!segment_) return;
    SegmentUploader::Upload upload = uploader_.upload_segment(segment_->header, std::move(segment_->records));
    upload_bytes_ += upload.bytes->size();
    uploads_.push_back({upload.bytes, tasks_.spawn(std::move(upload.task))});
  }

  Task<Status> finish_first_upload() {
    if (!co_await uploads_.front().is_stored) {
      co_return make_error(ErrorCode::kPreconditionFailed, "another node has sealed term {}", end_slot_.term);
    }
    while (!replica_.adopter.check_overlay_capacity()) co_await sleep_for(kOverlayPollInterval);
    FSTORE_CO_RETURN_IF_ERROR(co_await apply_committed_segment(replica_, uploads_.front().bytes));
    upload_bytes_ -= uploads_.front().bytes->size();
    uploads_.pop_front();
    on_progress_();
    co_return Status();
  }

  Replica replica_;
  std::function<void()> on_progress_;
  SegmentUploader uploader_;
  LogSlot end_slot_;
  Position end_position_;                 // At first the applied one, which may be ahead of the store.
  std::optional<JoinedSegment> segment_;  // Of the slot before `end_slot_`.
  std::deque<Upload> uploads_;
  size_t upload_bytes_ = 0;
  TaskGroup tasks_;
};

}  // namespace

GenerationRecovery::GenerationRecovery(const Replica& replica, quorum::MemberLinks& links, const Root& root,
                                       std::function<void()> on_progress)
    : replica_(replica),
      on_progress_(std::move(on_progress)),
      members_(links, get_generation_members(root, replica.store.get_location()), on_progress_),
      next_index_(root.floor_batch.get_index_in(root.generation)) {}

Task<Result<LogEnd>> GenerationRecovery::store_tail(LogEnd end) {
  TailUploader uploader(replica_, end, on_progress_);
  Status status;
  while (status) {
    Result<std::vector<Segment>> batches = co_await read_next_batches(end);
    FSTORE_CO_RETURN_IF_ERROR(batches);
    if (batches->empty() || (!uploader.has_batches() && has_earlier_candidate_ended_tail(batches->front(), end))) break;
    for (auto batch = batches->begin(); status && batch != batches->end(); ++batch) {
      FSTORE_CO_RETURN_IF_ERROR(uploader.check_continuation(batch->header));
      status = co_await uploader.add_batch(std::move(*batch));
    }
  }
  if (uploader.has_batches()) record_rare_branch("tail of a generation stored");
  if (status) status = co_await uploader.finish_uploads();
  if (has_error_code(status, ErrorCode::kPreconditionFailed)) co_return tl::unexpected(status.error());

  end.free_slot = uploader.get_end_slot();
  const std::shared_ptr<const Snapshot> snapshot = replica_.engine.get_snapshot();
  if (!status || snapshot->get_end_sequence() != end.free_slot.sequence) {
    co_return tl::unexpected(co_await diagnose_mismatch(end.free_slot.term));
  }
  end.position = snapshot->point.position;
  end.is_proof = true;
  co_return end;
}

// A candidate stores a segment that ends within its slot only with proof that no later batch is committed.
// The batches precede the stored end if a deposed primary has made the root name its generation.
bool GenerationRecovery::has_earlier_candidate_ended_tail(const Segment& first_batch, const LogEnd& end) const {
  const bool has_ended = first_batch.header.slot.sequence == end.free_slot.sequence &&
                         first_batch.header.get_gap_start() != end.position &&
                         replica_.engine.get_snapshot()->point.next_slot.term > end.generation.term;
  if (has_ended) record_rare_branch("batches dropped after the tail of an earlier candidate");
  return has_ended;
}

Task<Error> GenerationRecovery::diagnose_mismatch(Term term) {
  const Position position = replica_.engine.get_snapshot()->point.position;
  if (const Result<StoredRoot> stored = co_await replica_.roots.read_root(); !stored || stored->root.term != term) {
    co_return Error{ErrorCode::kPreconditionFailed, "another node may have taken over"};
  }
  const Error error{ErrorCode::kCorrupt,
                    fmt::format("this node has applied the log up to position {}, which neither the store nor the log "
                                "nodes have; restart it to continue without those writes",
                                position)};
  replica_.errors.report_fatal_error(error);
  co_return error;
}

Task<Result<std::vector<Segment>>> GenerationRecovery::read_next_batches(const LogEnd& end) {
  while (true) {
    std::vector<std::string> encoded_batches = co_await wait_for_batches(end);
    next_index_ += encoded_batches.size();
    std::vector<Segment> batches;
    for (std::string& bytes : encoded_batches) {
      Result<Segment> batch = decode_segment(share_bytes(std::move(bytes)));
      FSTORE_CO_RETURN_IF_ERROR(batch);
      if (batch->header.slot.sequence >= end.free_slot.sequence) batches.push_back(std::move(*batch));
    }
    if (!batches.empty()) members_.prefetch_batches(next_index_);
    if (!batches.empty() || encoded_batches.empty()) co_return batches;
    if (!std::exchange(has_skipped_stored_batches_, true)) {
      co_await skip_stored_batches(end.free_slot.sequence, encoded_batches.size());
    }
  }
}

Task<std::vector<std::string>> GenerationRecovery::wait_for_batches(const LogEnd& end) {
  while (true) {
    if (replica_.roots.get_newest_root()->generation.is_loss_accepted) members_.accept_loss();
    Result<std::vector<std::string>> batches = co_await members_.read_batches(next_index_, kReportInterval);
    if (batches) co_return std::move(*batches);
    const bool is_lost = members_.is_batch_lost(next_index_);
    if (co_await skip_trimmed_batches(end, is_lost)) continue;
    if (is_lost) {
      record_rare_branch("generation recovered with an accepted loss");
      spdlog::error("continuing with a possible loss of acknowledged writes: {}", batches.error().message);
      co_return std::vector<std::string>();
    }
    replica_.errors.report_error("reading the log nodes", batches.error());
  }
}

// A root from a backup or a repair, or one that the store has rolled back, can be older than the last trim. A member
// cannot tell a trimmed batch from a damaged one, but only a trim leaves it with no batch at all.
Task<bool> GenerationRecovery::skip_trimmed_batches(const LogEnd& end, bool is_lost) {
  const quorum::BatchIndex first_index = next_index_;
  for (const quorum::GenerationState& state : members_.list_states()) {
    if (state.first_index <= next_index_) continue;
    if (state.first_index < state.end_index) {
      if (state.first_index >= unstored_index_) continue;
      Result<std::vector<std::string>> batches = co_await members_.read_batches(state.first_index, kReportInterval);
      // The caller is about to give up, which must not drop the batches of a slow member.
      while (!batches && is_lost && !members_.is_batch_lost(state.first_index)) {
        replica_.errors.report_error("reading the log nodes", batches.error());
        batches = co_await members_.read_batches(state.first_index, kReportInterval);
      }
      if (!batches || batches->empty()) continue;
      const Result<SegmentHeader> header = decode_batch_header(batches->front());
      if (!header || header->get_gap_start() > replica_.engine.get_stored_position() ||
          header->slot.sequence > end.free_slot.sequence) {
        unstored_index_ = state.first_index;
        continue;
      }
    }
    record_rare_branch("members have trimmed beyond the root");
    next_index_ = state.first_index;
  }
  co_return next_index_ > first_index;
}

// A binary search, since the batches are in the order of their slots. It ends within one read of the first batch that
// the store lacks, or earlier if a batch is unreadable.
Task<> GenerationRecovery::skip_stored_batches(uint64_t end_sequence, size_t batch_count_per_read) {
  const auto is_stored = [&](const std::string& batch) {
    const Result<SegmentHeader> header = decode_batch_header(batch);
    return header && header->slot.sequence < end_sequence;
  };
  quorum::BatchIndex end_index = 0;
  for (const quorum::GenerationState& state : members_.list_states()) end_index = std::max(end_index, state.end_index);
  while (next_index_ + batch_count_per_read < end_index) {
    const quorum::BatchIndex index = std::midpoint(next_index_, end_index);
    const Result<std::vector<std::string>> batches = co_await members_.read_batches(index, kReportInterval);
    if (!batches || batches->empty() || !is_stored(batches->front())) {
      end_index = index;
      continue;
    }
    record_rare_branch("stored batches skipped");
    const auto first_unstored = std::ranges::partition_point(*batches, is_stored);
    next_index_ = index + (first_unstored - batches->begin());
    if (first_unstored != batches->end()) break;
  }
}

}  // namespace fstore
