#include "cluster/checkpoint/thinning_verifier.h"

#include <spdlog/spdlog.h>

#include "storage/metadata/log_slots.h"
#include "storage/metadata/stored_objects.h"

namespace fstore {
namespace {

constexpr size_t kMaxConcurrentReadCount = 16;
// A larger segment is read alone.
constexpr size_t kMaxConcurrentSegmentBytes = 2 * kMiB;
// It doubles with each failure, since a lost object rarely returns.
constexpr Duration kFirstRetryDelay = 1s;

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

// The last byte also shows a truncation.
Task<Status> probe_packs(ObjectStore& store, std::vector<ReleasedPack> packs) {
  std::deque<Future<Result<StoredObject>>> probes;
  for (size_t index = 0; index < packs.size(); ++index, probes.pop_front()) {
    while (probes.size() < std::min(kMaxConcurrentReadCount, packs.size() - index)) {
      const ReleasedPack& released = packs[index + probes.size()];
      probes.push_back(
          store.get_object({get_pack_key(released.pack), ByteRange{std::max(released.total_bytes, 1U) - 1, 1}}));
    }
    const Result<StoredObject> object = co_await probes.front();
    FSTORE_CO_RETURN_IF_ERROR(add_object_key(object.map([](const StoredObject&) {}), get_pack_key(packs[index].pack)));
  }
  co_return Status();
}

// Whether the store lists each of `segment_sizes` with that size. False if the listing fails.
Task<bool> are_segments_listed(ObjectStore& store, absl::btree_map<LogSlot, uint64_t> segment_sizes) {
  if (segment_sizes.empty()) co_return true;
  const LogSlot first_slot = segment_sizes.begin()->first;
  const LogSlot last_slot = segment_sizes.rbegin()->first;
  ListRequest request{.prefix = "log/"};
  if (first_slot.sequence > 0) request.start_after = get_log_key({first_slot.term, first_slot.sequence - 1});
  bool is_last_slot_reached = false;
  do {
    Result<ObjectListing> page = co_await store.list_page(request);
    if (!page) co_return false;
    for (const ObjectSummary& object : page->objects) {
      const std::optional<LogSlot> slot = parse_log_key(object.key);
      if (!slot) continue;
      if (*slot >= last_slot) is_last_slot_reached = true;
      const auto entry = segment_sizes.find(*slot);
      if (entry != segment_sizes.end() && entry->second == object.size) segment_sizes.erase(entry);
    }
    request.continuation_token = std::move(page->continuation_token);
  } while (request.continuation_token && !is_last_slot_reached);
  co_return segment_sizes.empty();
}

}  // namespace

ThinningVerifier::ThinningVerifier(ObjectStore& store, const Root& root, const GarbageCollector& collector)
    : store_(store), root_(root), collector_(collector) {
  tasks_.spawn(run());
}

void ThinningVerifier::set_candidates(absl::btree_set<uint64_t> checkpoint_ids) {
  candidate_ids_ = std::move(checkpoint_ids);
  absl::erase_if(retries_, [&](const auto& entry) { return entry.first < root_.get_oldest_checkpoint().id; });
  candidates_changed_.notify_all();
}

Task<> ThinningVerifier::run() {
  while (true) {
    const auto next = std::ranges::find_if(candidate_ids_, [&](uint64_t id) {
      return !verified_ids_.contains(id) && (!retries_.contains(id) || retries_.at(id).time <= get_current_time());
    });
    if (next == candidate_ids_.end()) {
      co_await candidates_changed_.wait();
    } else {
      co_await verify_candidate(candidate_ids_.extract(next).value());
    }
  }
}

Task<> ThinningVerifier::verify_candidate(uint64_t checkpoint_id) {
  std::vector<KeptCheckpoint> readable = root_.history.checkpoints;
  std::erase_if(readable,
                [&](const KeptCheckpoint& kept) { return kept.is_retired() || kept.checkpoint.id > checkpoint_id; });
  if (readable.size() < 2 || readable.back().checkpoint.id != checkpoint_id) co_return;
  const TimePoint start_time = get_current_time();
  const Status status = co_await verify_dependencies(readable[readable.size() - 2], readable.back());
  if (status) {
    verified_ids_.insert(checkpoint_id);
    retries_.erase(checkpoint_id);
  } else {
    spdlog::warn("not thinning the kept checkpoint at position {}, since the one before it needs {}",
                 readable.back().checkpoint.point.position, status.error().message);
    Retry& retry = retries_[checkpoint_id];
    retry.delay = std::max(kFirstRetryDelay, 2 * retry.delay);
    retry.time = get_current_time() + retry.delay;
  }
  co_await sleep_for(get_current_time() - start_time);  // Halves the load while candidates keep arriving.
}

Task<Status> ThinningVerifier::verify_dependencies(KeptCheckpoint previous, KeptCheckpoint candidate) {
  const DatabaseHistory previous_history{.checkpoints = {previous}};
  std::vector<ReleasedPack> packs;
  for (const auto& [pack, released] : collector_.get_held_packs()) {
    if (released.checkpoint_id <= candidate.checkpoint.id && previous_history.holds_pack(released)) {
      packs.push_back(released);
    }
  }
  FSTORE_CO_RETURN_IF_ERROR(co_await probe_packs(store_, std::move(packs)));
  // Otherwise `candidate` needs the same objects.
  if (previous.term_starts.front() != candidate.term_starts.front()) {
    FSTORE_CO_RETURN_IF_ERROR(co_await verify_catalog(store_, root_.rewind_to(previous)));
  }
  // Each import adds a candidate with the same predecessor, so a result is reused for one regular interval.
  const TimePoint now = get_current_time();
  absl::erase_if(verified_logs_,
                 [&](const auto& entry) { return now - entry.second.start_time >= kKeptCheckpointInterval; });
  const VerifiedLog empty_log{previous.checkpoint.point.next_slot, now, {}};
  VerifiedLog& verified = verified_logs_.try_emplace(previous.checkpoint.id, empty_log).first->second;
  const bool is_reusable = co_await are_segments_listed(store_, verified.segment_sizes);
  if (!is_reusable) verified = empty_log;
  co_return co_await verify_log(verified, candidate.checkpoint.point.next_slot);
}

Task<Status> ThinningVerifier::verify_log(VerifiedLog& verified, LogSlot end_slot) {
  LogSlot slot = verified.end_slot;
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
    verified.segment_sizes[slot] = object->body->size();
    ++slot.sequence;
  }
  verified.end_slot = std::max(verified.end_slot, end_slot);
  co_return Status();
}

}  // namespace fstore
