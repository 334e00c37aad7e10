#include "cluster/quorum_log/segment_restoration.h"

#include <spdlog/spdlog.h>

#include <set>

#include "cluster/quorum_log/generation_appender.h"
#include "cluster/quorum_log/generation_segments.h"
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

Task<Status> store_segment(ObjectStore& store, MemberSegment segment) {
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

// `snapshot` includes the whole slot.
Task<Status> complete_segment(ObjectStore& store, MemberSegment& segment, const Snapshot& snapshot) {
  if (segment.is_closed) co_return Status();
  const LogSlot slot = segment.header.slot;
  if (segment.get_end_position() != snapshot.point.position) {
    const Result<bool> is_complete = co_await is_segment_complete(store, segment);
    FSTORE_CO_RETURN_IF_ERROR(is_complete);
    if (!*is_complete) {
      co_return make_error(ErrorCode::kNotFound, "object '{}' is missing, and the log nodes have only a part of it",
                           get_log_key(slot));
    }
  }
  // The members may lack a last batch without records.
  segment.header.ends_with_cut = !snapshot.get_frozen_memtables(slot.sequence, slot.sequence + 1).empty();
  co_return Status();
}

Task<Status> restore_segments(ObjectStore& store, quorum::MemberLinks& links, const Root& root,
                              std::shared_ptr<const Snapshot> snapshot) {
  const LogGeneration& generation = root.generation;
  const Result<std::set<uint64_t>> sequences = co_await list_missing_sequences(
      store, {generation.term, std::max(generation.first_sequence, root.get_log_floor())});
  FSTORE_CO_RETURN_IF_ERROR(sequences);
  if (sequences->empty()) co_return Status();

  quorum::TailRecovery members(links, get_generation_members(root, store.get_location()));
  GenerationSegmentReader reader(members, root.floor_batch.get_index_in(generation), kRestorationTimeout);
  for (uint64_t end_sequence = 0; end_sequence <= *sequences->rbegin();) {
    Result<std::optional<MemberSegment>> next = co_await reader.read_segment();
    FSTORE_CO_RETURN_IF_ERROR(next);
    std::optional<MemberSegment>& segment = *next;
    if (!segment) break;
    end_sequence = segment->header.slot.sequence + 1;
    if (!sequences->contains(segment->header.slot.sequence)) continue;
    FSTORE_CO_RETURN_IF_ERROR(co_await complete_segment(store, *segment, *snapshot));
    FSTORE_CO_RETURN_IF_ERROR(co_await store_segment(store, std::move(*segment)));
  }
  co_return Status();
}

}  // namespace

Task<bool> restore_generation_segments(Replica replica, quorum::MemberLinks& links, Root root) {
  const Status status = co_await restore_segments(replica.store, links, root, replica.engine.get_snapshot());
  if (!status) replica.errors.report_error("restoring lost segments from the log nodes", status.error());
  co_return status.has_value();
}

}  // namespace fstore
