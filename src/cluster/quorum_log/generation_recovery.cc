#include "cluster/quorum_log/generation_recovery.h"

#include <spdlog/spdlog.h>

#include <deque>

#include "cluster/quorum_log/generation_appender.h"
#include "quorum/client/tail_recovery.h"
#include "runtime/base/coverage.h"

namespace fstore {
namespace {

constexpr Duration kReportInterval = 1s;
// Once an operator has accepted a loss, the members that deliver nothing for this long are left out.
constexpr Duration kAcceptedLossTimeout = 3s;
constexpr Duration kOverlayPollInterval = 20ms;

// Returns the segments from the slot at `sequence` on.
Result<std::vector<JoinedSegment>> join_batches(std::vector<std::string> batches, uint64_t sequence) {
  std::vector<JoinedSegment> segments;
  for (std::string& bytes : batches) {
    const Result<Segment> batch = decode_segment(share_bytes(std::move(bytes)));
    FSTORE_RETURN_IF_ERROR(batch);
    SegmentHeader header = batch->header;
    if (header.slot.sequence < sequence) continue;
    if (header.slot.sequence > sequence + segments.size()) {
      return make_error(ErrorCode::kCorrupt, "the log nodes continue at sequence {}, but the store ends before {}",
                        header.slot.sequence, sequence + segments.size());
    }
    if (header.slot.sequence == sequence + segments.size()) segments.emplace_back();
    header.ends_with_cut = false;
    SegmentBuilder records;
    for (const LogRecord& record : batch->records) records.add_record(record);
    segments.back().add_batch(header, records);
  }
  return segments;
}

// Applies each segment once it and all earlier ones are stored, as a follower may.
Task<Status> store_segments(Replica replica, LogSlot first_slot, std::vector<JoinedSegment> segments,
                            std::function<void()> on_progress) {
  SegmentUploader uploader(replica.store, replica.errors, replica.roots.get_newest_root()->database_id, first_slot);
  TaskGroup tasks;
  std::deque<std::pair<SharedBytes, Future<bool>>> uploads;
  for (auto next = segments.begin(); next != segments.end() || !uploads.empty(); uploads.pop_front()) {
    for (; next != segments.end() && uploads.size() < kMaxSegmentsInFlight; ++next) {
      SegmentUploader::Upload upload = uploader.upload_segment(next->header, std::move(next->records));
      uploads.emplace_back(upload.bytes, tasks.spawn(std::move(upload.task)));
    }
    if (!co_await uploads.front().second) {
      co_return make_error(ErrorCode::kPreconditionFailed, "another node has sealed term {}", first_slot.term);
    }
    while (!replica.adopter.check_overlay_capacity()) co_await sleep_for(kOverlayPollInterval);
    FSTORE_CO_RETURN_IF_ERROR(co_await apply_committed_segment(replica, uploads.front().first));
    on_progress();
  }
  co_return Status();
}

// Returns the number of batches that the member has trimmed, or 0 unless the store has them. The member itself cannot
// tell a trimmed batch from a damaged one, but only a trim leaves it with no batch at all.
Task<quorum::BatchIndex> count_trimmed_batches(Replica replica, quorum::MemberLink& link, quorum::GenerationId id) {
  id = id.bind_to_member(link.get_address());
  const TimePoint deadline = get_current_time() + kReportInterval;
  Result<quorum::StateReply> reply = co_await link.send_request(quorum::Seal{id}, deadline);
  if (!reply || reply->state.status == quorum::GenerationStatus::kUnknown) co_return 0;
  const quorum::BatchIndex index = reply->state.first_index;
  if (index == 0 || index == reply->state.end_index) co_return index;
  reply = co_await link.send_request(quorum::Read{id, index}, deadline);
  if (!reply || reply->batches.empty()) co_return 0;
  const Result<Segment> batch = decode_segment(share_bytes(std::move(reply->batches.front())));
  const std::shared_ptr<const Snapshot> snapshot = replica.engine.get_snapshot();
  const bool follows_store = batch && snapshot &&
                             batch->header.get_gap_start() <= replica.engine.get_stored_position() &&
                             batch->header.slot.sequence <= snapshot->point.next_slot.sequence;
  co_return follows_store ? index : 0;
}

Task<quorum::BatchIndex> count_trimmed_batches(Replica replica, quorum::MemberLinks& links,
                                               const quorum::GenerationMembers& members) {
  TaskGroup tasks;
  std::deque<Future<quorum::BatchIndex>> counts;
  for (const std::string& address : members.addresses) {
    counts.push_back(tasks.spawn(count_trimmed_batches(replica, links.get_link(address), members.id)));
  }
  quorum::BatchIndex max_count = 0;
  for (Future<quorum::BatchIndex>& count : counts) max_count = std::max(max_count, co_await count);
  co_return max_count;
}

}  // namespace

Task<std::vector<std::string>> read_generation_tail(Replica replica, quorum::MemberLinks& links, Root root) {
  const quorum::GenerationMembers members = get_generation_members(root, replica.store.get_location());
  auto recovery = std::make_unique<quorum::TailRecovery>(links, members);
  quorum::BatchIndex first_index = root.floor_batch.get_index_in(root.generation);
  while (true) {
    const bool is_loss_accepted = replica.roots.get_newest_root()->generation.is_loss_accepted;
    const size_t received_count = recovery->get_received_batches().size();
    Result<std::vector<std::string>> batches = co_await recovery->read_tail(
        first_index, get_current_time() + (is_loss_accepted ? kAcceptedLossTimeout : kReportInterval));
    if (batches) co_return std::move(*batches);
    if (recovery->get_received_batches().size() > received_count) continue;
    // A root from a backup or a repair, or one that the store has rolled back, can be older than the last trim.
    const quorum::BatchIndex trimmed_count = co_await count_trimmed_batches(replica, links, members);
    if (trimmed_count > first_index + recovery->get_received_batches().size()) {
      record_rare_branch("members have trimmed beyond the root");
      first_index = trimmed_count;
      recovery = std::make_unique<quorum::TailRecovery>(links, members);
      continue;
    }
    if (is_loss_accepted) {
      record_rare_branch("generation recovered with an accepted loss");
      spdlog::error("continuing with a possible loss of acknowledged writes: {}", batches.error().message);
      co_return recovery->get_received_batches();
    }
    replica.errors.report_error("reading the log nodes", batches.error());
  }
}

Task<Result<LogEnd>> store_generation_tail(Replica replica, LogEnd end, std::vector<std::string> batches,
                                           std::function<void()> on_progress) {
  Result<std::vector<JoinedSegment>> segments = join_batches(std::move(batches), end.free_slot.sequence);
  FSTORE_CO_RETURN_IF_ERROR(segments);
  // An earlier candidate has stored a tail that ends within a slot, so it had proof that no later batch is committed.
  if (!segments->empty() && segments->front().header.get_gap_start() > end.position &&
      replica.engine.get_snapshot()->point.next_slot.term > end.generation.term) {
    record_rare_branch("batches dropped after the tail of an earlier candidate");
    segments->clear();
  }
  if (!segments->empty()) record_rare_branch("tail of a generation stored");
  const LogSlot first_slot = end.free_slot;
  end.free_slot.sequence += segments->size();
  const Status status = co_await store_segments(replica, first_slot, std::move(*segments), std::move(on_progress));
  if (has_error_code(status, ErrorCode::kPreconditionFailed)) co_return tl::unexpected(status.error());

  const std::shared_ptr<const Snapshot> snapshot = replica.engine.get_snapshot();
  if (!status || snapshot->get_end_sequence() != end.free_slot.sequence) {
    if (const Result<StoredRoot> stored = co_await replica.roots.read_root();
        !stored || stored->root.term != first_slot.term) {
      co_return make_error(ErrorCode::kPreconditionFailed, "another node may have taken over");
    }
    const tl::unexpected<Error> error =
        make_error(ErrorCode::kCorrupt,
                   "this node has applied the log up to position {}, which neither the store nor the log nodes have; "
                   "restart it to continue without those writes",
                   snapshot->point.position);
    replica.errors.report_fatal_error(error.value());
    co_return error;
  }
  end.position = snapshot->point.position;
  end.is_proof = true;
  co_return end;
}

}  // namespace fstore
