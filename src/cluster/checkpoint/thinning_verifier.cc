#include "cluster/checkpoint/thinning_verifier.h"

#include <spdlog/spdlog.h>

#include "storage/format/pack_verifier.h"
#include "storage/log/log_slots.h"
#include "storage/metadata/stored_objects.h"

namespace fstore {
namespace {

constexpr size_t kMaxConcurrentReadCount = 16;
// A larger segment is read alone.
constexpr size_t kMaxConcurrentSegmentBytes = 2 * kMiB;
constexpr size_t kMaxConcurrentPackBytes = 8 * kMiB;  // A larger pack is read alone.
// It doubles with each failure, since a lost object rarely returns.
constexpr Duration kFirstRetryDelay = 1s;
// Each import adds a candidate with the same predecessor, whose log is then read again. This delay per verified segment
// lets such candidates accumulate, so that one pass verifies them all.
constexpr Duration kRereadDelayPerSegment = 50ms;

Status add_object_key(Status status, const std::string& key) {
  if (status) return status;
  return make_error(status.error().code, "object '{}': {}", key, status.error().message);
}

Task<Status> verify_manifest(ObjectStore& store, std::string key) {
  const Result<StoredObject> object = co_await store.get_object({key});
  const auto verify_checksum = [](const StoredObject& stored) {
    return open_envelope(*stored.body, Manifest::kType, get_newest_version<Manifest>()).map([](const Envelope&) {});
  };
  co_return add_object_key(object.and_then(verify_checksum), key);
}

Task<Status> verify_catalog(ObjectStore& store, Root root) {
  for (uint32_t index = 0; index < root.catalog_shard_count; ++index) {
    const CheckpointName name = root.get_checkpoint_name(root.catalog_checkpoint_id);
    FSTORE_CO_RETURN_IF_ERROR(co_await verify_manifest(store, get_catalog_shard_key(name, index)));
  }
  for (uint64_t id = root.catalog_checkpoint_id + 1; id <= root.checkpoint.id; ++id) {
    FSTORE_CO_RETURN_IF_ERROR(co_await verify_manifest(store, get_manifest_key(root.get_checkpoint_name(id))));
  }
  co_return Status();
}

Task<Status> verify_packs(ObjectStore& store, std::vector<ReleasedPack> packs) {
  std::deque<Future<Result<StoredObject>>> reads;
  size_t requested_bytes = 0;
  for (size_t index = 0; index < packs.size(); ++index, reads.pop_front()) {
    while (reads.size() < std::min(kMaxConcurrentReadCount, packs.size() - index)) {
      const ReleasedPack& released = packs[index + reads.size()];
      if (!reads.empty() && requested_bytes + released.total_bytes > kMaxConcurrentPackBytes) break;
      requested_bytes += released.total_bytes;
      reads.push_back(store.get_object({get_pack_key(released.pack)}));
    }
    const PackId pack = packs[index].pack;
    const Result<StoredObject> object = co_await reads.front();
    const auto verify_pages = [&](const StoredObject& stored) { return verify_pack(pack, *stored.body); };
    FSTORE_CO_RETURN_IF_ERROR(add_object_key(object.and_then(verify_pages), get_pack_key(pack)));
    requested_bytes -= packs[index].total_bytes;
  }
  co_return Status();
}

}  // namespace

ThinningVerifier::ThinningVerifier(ObjectStore& store, const Root& root, const GarbageCollector& collector,
                                   Duration max_reread_delay)
    : store_(store), root_(root), collector_(collector), max_reread_delay_(max_reread_delay) {
  tasks_.spawn(run());
}

void ThinningVerifier::set_candidates(absl::btree_set<uint64_t> checkpoint_ids) {
  candidate_ids_ = std::move(checkpoint_ids);
  absl::erase_if(retries_, [&](const auto& entry) { return entry.first < root_.get_oldest_checkpoint().id; });
  absl::erase_if(reread_times_, [](const auto& entry) { return entry.second <= get_current_time(); });
  candidates_changed_.notify_all();
}

bool ThinningVerifier::is_candidate_due(uint64_t checkpoint_id) const {
  return candidate_ids_.contains(checkpoint_id) && !predecessor_ids_.contains(checkpoint_id) &&
         (!retries_.contains(checkpoint_id) || retries_.at(checkpoint_id).time <= get_current_time());
}

std::vector<KeptCheckpoint> ThinningVerifier::find_next_batch() const {
  std::vector<KeptCheckpoint> batch;
  for (const KeptCheckpoint& kept : root_.history.checkpoints) {
    if (kept.is_retired()) continue;
    if (batch.empty() || reread_times_.contains(batch.front().checkpoint.id) || !is_candidate_due(kept.checkpoint.id)) {
      if (batch.size() > 1) break;
      batch.clear();
    }
    batch.push_back(kept);
  }
  if (batch.size() == 1) batch.clear();
  return batch;
}

Task<> ThinningVerifier::run() {
  while (true) {
    std::vector<KeptCheckpoint> batch = find_next_batch();
    if (batch.empty()) {
      co_await candidates_changed_.wait();
    } else {
      co_await verify_batch(std::move(batch));
    }
  }
}

Task<> ThinningVerifier::verify_batch(std::vector<KeptCheckpoint> batch) {
  const TimePoint start_time = get_current_time();
  const Checkpoint& previous = batch.front().checkpoint;
  for (size_t index = 1; index < batch.size(); ++index) {
    const Checkpoint& candidate = batch[index].checkpoint;
    const Status status = co_await verify_dependencies(batch.front(), batch[index - 1], batch[index]);
    if (!status) {
      spdlog::warn("not thinning the kept checkpoint at position {}, since the one before it needs {}",
                   candidate.point.position, status.error().message);
      Retry& retry = retries_[candidate.id];
      retry.delay = std::max(kFirstRetryDelay, 2 * retry.delay);
      retry.time = get_current_time() + retry.delay;
      break;
    }
    predecessor_ids_[candidate.id] = previous.id;
    retries_.erase(candidate.id);
    const auto segment_count =
        static_cast<int64_t>(candidate.point.next_slot.sequence - previous.point.next_slot.sequence);
    reread_times_[previous.id] =
        get_current_time() + std::min<Duration>(max_reread_delay_, segment_count * kRereadDelayPerSegment);
  }
  co_await sleep_for(get_current_time() - start_time);  // Halves the load while candidates keep arriving.
}

Task<Status> ThinningVerifier::verify_dependencies(KeptCheckpoint previous, KeptCheckpoint verified,
                                                   KeptCheckpoint candidate) {
  const DatabaseHistory previous_history{.checkpoints = {previous}};
  std::vector<ReleasedPack> packs;
  for (const auto& [pack, released] : collector_.get_held_packs()) {
    if (released.checkpoint_id > verified.checkpoint.id && released.checkpoint_id <= candidate.checkpoint.id &&
        previous_history.holds_pack(released)) {
      packs.push_back(released);
    }
  }
  FSTORE_CO_RETURN_IF_ERROR(co_await verify_packs(store_, std::move(packs)));
  // Otherwise the catalog was read for `verified`, or `candidate` needs the same objects.
  if (previous.term_starts.front() == verified.term_starts.front() &&
      previous.term_starts.front() != candidate.term_starts.front()) {
    FSTORE_CO_RETURN_IF_ERROR(co_await verify_catalog(store_, root_.rewind_to(previous)));
  }
  co_return co_await verify_log(verified.checkpoint.point.next_slot, candidate.checkpoint.point.next_slot);
}

Task<Status> ThinningVerifier::verify_log(LogSlot slot, LogSlot end_slot) {
  TaskGroup tasks;
  std::deque<Future<Result<StoredObject>>> reads;  // Of `slot` and the slots after it.
  while (slot < end_slot) {
    for (LogSlot next{slot.term, slot.sequence + reads.size()};
         reads.size() < kMaxConcurrentReadCount && next < end_slot; ++next.sequence) {
      reads.push_back(
          tasks.spawn(read_log_object(store_, root_, next, Priority::kBackground, kMaxConcurrentSegmentBytes)));
    }
    Result<StoredObject> object = co_await reads.front();
    reads.pop_front();
    if (has_error_code(object, ErrorCode::kInvalidArgument)) {
      object = co_await read_log_object(store_, root_, slot, Priority::kBackground);
    }
    if (object && object->body->size() == kEnvelopeBytes && decode_object<Seal>(*object->body)) {
      ++slot.term;
      tasks.cancel_all();
      reads.clear();
      continue;
    }
    const auto verify_segment = [](const StoredObject& stored) {
      return decode_segment(stored.body).map([](const Segment&) {});
    };
    FSTORE_CO_RETURN_IF_ERROR(add_object_key(object.and_then(verify_segment), get_log_key(slot)));
    ++slot.sequence;
  }
  co_return Status();
}

}  // namespace fstore
