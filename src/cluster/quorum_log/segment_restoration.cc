#include "cluster/quorum_log/segment_restoration.h"

#include <spdlog/spdlog.h>

#include <set>

#include "cluster/quorum_log/generation_appender.h"
#include "quorum/client/tail_recovery.h"
#include "runtime/base/coverage.h"
#include "storage/log/log_objects.h"
#include "storage/object_store/listing.h"

namespace fstore {
namespace {

// Returns the sequences from `first_slot` to the seal of its term that have no object, or none without that seal.
Task<Result<std::set<uint64_t>>> list_missing_sequences(ObjectStore& store, LogSlot first_slot) {
  std::set<uint64_t> sequences;
  uint64_t next_sequence = first_slot.sequence;
  bool has_seal = false;
  const auto visit = [&](const ObjectSummary& object) {
    const std::optional<LogSlot> slot = parse_log_key(object.key);
    if (!slot || *slot < first_slot) return true;
    if (slot->term != first_slot.term) return false;
    while (next_sequence < slot->sequence) sequences.insert(next_sequence++);
    next_sequence = slot->sequence + 1;
    has_seal = is_seal_size(object.size);
    return !has_seal;
  };
  FSTORE_CO_RETURN_IF_ERROR(co_await visit_objects(store, make_log_list_request(first_slot), visit));
  if (!has_seal) sequences.clear();
  co_return sequences;
}

Task<Status> store_segment(ObjectStore& store, JoinedSegment segment) {
  const LogSlot slot = segment.header.slot;
  const Result<std::string> etag =
      co_await create_log_object(store, slot, segment.records.finish_segment(segment.header));
  // The listing may have omitted it, or an earlier attempt has stored it.
  if (has_error_code(etag, ErrorCode::kPreconditionFailed)) co_return Status();
  FSTORE_CO_RETURN_IF_ERROR(etag);
  record_rare_branch("lost segment restored from the log nodes");
  spdlog::error("the store had lost '{}'; restored it from the log nodes", get_log_key(slot));
  co_return Status();
}

// A switch without a quorum stores batches that no member has, so the members' last slot can be incomplete. `snapshot`
// includes the whole slot.
Task<Status> store_last_segment(ObjectStore& store, JoinedSegment segment, std::shared_ptr<const Snapshot> snapshot) {
  SegmentHeader& header = segment.header;
  const Position end_position = header.previous_position + segment.records.get_record_count();
  const LogSlot next_slot{header.slot.term, header.slot.sequence + 1};
  if (!header.ends_with_cut && end_position != snapshot->point.position) {
    const Result<StoredObject> object = co_await store.get_object({get_log_key(next_slot), {}, Priority::kControl});
    FSTORE_CO_RETURN_IF_ERROR(object);
    const Result<Segment> next_segment = decode_segment(object->body);
    if (!next_segment || next_segment->header.get_gap_start() != end_position) {
      co_return make_error(ErrorCode::kNotFound, "object '{}' is missing, and the log nodes have only a part of it",
                           get_log_key(header.slot));
    }
  }
  // The members may lack a last batch without records.
  header.ends_with_cut |= !snapshot->get_frozen_memtables(header.slot.sequence, next_slot.sequence).empty();
  co_return co_await store_segment(store, std::move(segment));
}

Task<Status> restore_segments(ObjectStore& store, quorum::MemberLinks& links, const Root& root,
                              std::shared_ptr<const Snapshot> snapshot) {
  const LogGeneration& generation = root.generation;
  const Result<std::set<uint64_t>> sequences = co_await list_missing_sequences(
      store, {generation.term, std::max(generation.first_sequence, root.get_log_floor())});
  FSTORE_CO_RETURN_IF_ERROR(sequences);
  if (sequences->empty()) co_return Status();

  quorum::TailRecovery members(links, get_generation_members(root, store.get_location()));
  std::optional<JoinedSegment> segment;
  for (quorum::BatchIndex index = root.floor_batch.get_index_in(generation);;) {
    Result<std::vector<std::string>> batches = co_await members.read_batches(index, kRestorationTimeout);
    FSTORE_CO_RETURN_IF_ERROR(batches);
    if (batches->empty()) break;
    index += batches->size();
    for (std::string& bytes : *batches) {
      const Result<Segment> batch = decode_segment(share_bytes(std::move(bytes)));
      FSTORE_CO_RETURN_IF_ERROR(batch);
      const LogSlot slot = batch->header.slot;
      if (segment && segment->header.slot != slot) {
        FSTORE_CO_RETURN_IF_ERROR(co_await store_segment(store, std::move(*segment)));
        segment.reset();
      }
      if (slot.sequence > *sequences->rbegin()) co_return Status();
      if (!sequences->contains(slot.sequence)) continue;
      if (!segment) segment = JoinedSegment{.header = {root.database_id, slot}};
      segment->add_batch(*batch);
    }
  }
  if (segment) co_return co_await store_last_segment(store, std::move(*segment), std::move(snapshot));
  co_return Status();
}

}  // namespace

Task<bool> restore_generation_segments(Replica replica, quorum::MemberLinks& links, Root root) {
  const Status status = co_await restore_segments(replica.store, links, root, replica.engine.get_snapshot());
  if (!status) replica.errors.report_error("restoring lost segments from the log nodes", status.error());
  co_return status.has_value();
}

}  // namespace fstore
