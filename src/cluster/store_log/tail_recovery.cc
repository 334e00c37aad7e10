#include "cluster/store_log/tail_recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "runtime/base/coverage.h"
#include "storage/log/log_objects.h"
#include "storage/metadata/stored_nodes.h"
#include "storage/metadata/stored_objects.h"
#include "storage/object_store/listing.h"

namespace fstore {
namespace {

// False if the store of this node should have `slot`, but answers that it is missing.
Task<Result<bool>> is_slot_stored(Replica replica, LogSlot slot) {
  const Result<StoredObject> object =
      co_await replica.store.get_object({get_log_key(slot), ByteRange{0, 1}, Priority::kControl});
  if (!has_error_code(object, ErrorCode::kNotFound)) co_return object.map([](const StoredObject&) { return true; });
  const Result<StoredRoot> stored = co_await replica.roots.read_root();
  co_return stored.map([&](const StoredRoot& current) { return slot.sequence < current.root.get_log_floor(); });
}

Task<Status> send_tail_reply(Replica replica, Channel& channel, TailRequest request) {
  TailReply reply;
  std::vector<SharedBytes> segments;
  if (replica.engine.get_snapshot() && replica.roots.get_newest_root()->database_id == request.database_id) {
    if (request.first_sequence != TailRequest::kNoSegments) {
      const Result<StoredRoot> stored = co_await replica.roots.read_root();
      FSTORE_CO_RETURN_IF_ERROR(stored);
      reply.primary_nonce = stored->root.primary_nonce;
      segments = replica.recent_segments.list_segments(request.first_sequence);
    }
    if (request.checked_slot != LogSlot()) {
      const Result<bool> is_stored = co_await is_slot_stored(replica, request.checked_slot);
      FSTORE_CO_RETURN_IF_ERROR(is_stored);
      reply.is_slot_stored = *is_stored;
    }
    reply.next_slot = replica.engine.get_snapshot()->point.next_slot;
    reply.segment_count = segments.size();
  }
  channel.send_message(encode_message(reply));
  for (SharedBytes& segment : segments) channel.send_message(std::move(segment));
  co_return Status();
}

}  // namespace

Task<Result<TailResponse>> request_tail(Channel& channel, TailRequest request, Duration timeout) {
  channel.send_message(encode_message(request));
  Result<SharedBytes> bytes = co_await channel.receive_message(timeout);
  FSTORE_CO_RETURN_IF_ERROR(bytes);
  const Result<TailReply> reply = decode_message<TailReply>(**bytes);
  FSTORE_CO_RETURN_IF_ERROR(reply);
  TailResponse response{*reply};
  while (response.segments.size() < reply->segment_count) {
    bytes = co_await channel.receive_message(timeout);
    Result<Segment> segment = bytes.and_then(decode_segment);
    FSTORE_CO_RETURN_IF_ERROR(segment);
    response.segments.push_back(std::move(*segment));
  }
  co_return response;
}

TailRecovery::TailRecovery(const Replica& replica, Transport& transport, const Root& claim)
    : replica_(replica),
      transport_(transport),
      database_id_(claim.database_id),
      nonce_(claim.primary_nonce),
      log_floor_(claim.get_log_floor()),
      own_address_(claim.primary_address),
      addresses_(tasks_.spawn(read_node_addresses(replica.store))) {}

Task<std::vector<std::string>> read_node_addresses(ObjectStore& store) {
  std::vector<std::string> addresses;
  for (const std::string_view key : {kNodesKey, kNodesBackupKey}) {
    const Result<StoredNodes> nodes =
        co_await read_object<StoredNodes>(store, {std::string(key), {}, Priority::kControl});
    if (!nodes) continue;
    for (const StoredNodes::Entry& entry : nodes->entries) {
      if (!entry.is_absent) addresses.push_back(entry.address);
    }
    break;
  }
  co_return addresses;
}

void TailRecovery::query_nodes(std::string predecessor_address, Duration extra_timeout) {
  extra_timeout_ = extra_timeout;
  queries_ = tasks_.spawn(query_all_nodes(std::move(predecessor_address)));
}

Task<bool> TailRecovery::query_all_nodes(std::string predecessor_address) {
  TaskGroup queries;
  std::set<std::string> skipped_addresses{"", own_address_};
  const auto start_query = [&](const std::string& address, Duration timeout) {
    if (skipped_addresses.insert(address).second) queries.spawn(query_node(address, timeout));
  };
  start_query(predecessor_address, kPrimaryQueryTimeout);
  for (const std::string& address : co_await addresses_) start_query(address, kTailQueryTimeout + extra_timeout_);
  co_await queries.join();
  co_return true;
}

Task<> TailRecovery::query_node(std::string address, Duration timeout) {
  const Result<std::unique_ptr<Channel>> channel = co_await transport_.connect(address, get_current_time() + timeout);
  if (!channel) co_return;
  const Result<TailResponse> response = co_await request_tail(**channel, {database_id_}, timeout);
  if (response) next_slots_[address] = response->reply.next_slot;
}

Task<Result<std::vector<Segment>>> TailRecovery::find_lost_segments() {
  std::map<LogSlot, SharedBytes> unlisted = replica_.recent_segments.map_segments(log_floor_);
  if (unlisted.empty()) co_return std::vector<Segment>();
  const LogSlot last_slot = unlisted.rbegin()->first;
  const auto remove_listed_slot = [&](const ObjectSummary& object) {
    const std::optional<LogSlot> slot = parse_log_key(object.key);
    if (slot) unlisted.erase(*slot);
    return slot < last_slot;
  };
  const ListRequest request = make_log_list_request(unlisted.begin()->first);
  FSTORE_CO_RETURN_IF_ERROR(co_await visit_objects(replica_.store, request, remove_listed_slot));
  std::vector<Segment> segments;
  segments.reserve(unlisted.size());
  for (auto& [slot, bytes] : unlisted) segments.push_back(decode_segment(std::move(bytes)).value());
  co_return segments;
}

Task<Status> TailRecovery::restore_own_segments() {
  if (!lost_segments_) co_return Status();
  Result<std::vector<Segment>> segments = co_await *lost_segments_;
  Status status = segments.map([](const auto&) {});
  if (status) {
    // The verification of the claim may have restored a later root.
    const uint64_t floor = replica_.roots.get_newest_root()->get_log_floor();
    std::erase_if(*segments, [&](const Segment& segment) { return segment.header.slot.sequence < floor; });
    status = co_await store_segments(std::move(*segments), "this node");
  }
  lost_segments_.reset();
  if (!status) check_own_segments();
  co_return status;
}

// In order, because a reader takes a segment for proof that earlier ones were stored.
Task<Status> TailRecovery::store_segments(std::vector<Segment> segments, std::string source) {
  for (const Segment& segment : segments) {
    const Result<std::string> etag = co_await create_log_object(replica_.store, segment.header.slot, segment.bytes);
    if (has_error_code(etag, ErrorCode::kPreconditionFailed)) {
      // An earlier attempt may have stored it. Any other occupant is a seal, behind which no segment belongs.
      const Result<StoredObject> occupant =
          co_await replica_.store.get_object({get_log_key(segment.header.slot), {}, Priority::kControl});
      FSTORE_CO_RETURN_IF_ERROR(occupant);
      if (*occupant->body == *segment.bytes) continue;
      break;
    }
    FSTORE_CO_RETURN_IF_ERROR(etag);
    record_rare_branch("lost segment restored from a node");
    spdlog::error("the store had lost '{}'; restored it from {}", get_log_key(segment.header.slot), source);
  }
  co_return Status();
}

Task<Result<bool>> TailRecovery::restore_segments(LogSlot free_slot) {
  co_await queries_.wait_until_ready(get_current_time() + kNodeAddressTimeout);
  if (addresses_.is_ready()) co_await queries_.wait_until_ready(get_current_time() + extra_timeout_);
  Result<bool> may_seal = true;
  for (const auto next_slots = next_slots_; const auto& [address, next_slot] : next_slots) {
    if (!is_ahead_of(next_slot, free_slot)) continue;
    const Result<bool> result = co_await restore_from_node(address, free_slot);
    if (result) co_return result;
    may_seal = make_error(ErrorCode::kCorrupt,
                          "object '{}' is missing, although the node at {} has applied it ({}); put it back, promote "
                          "that node, or stop it to continue without its last writes",
                          get_log_key(free_slot), address, result.error().message);
  }
  co_return may_seal;
}

Task<Result<bool>> TailRecovery::restore_from_node(std::string address, LogSlot free_slot) {
  const Result<std::unique_ptr<Channel>> channel =
      co_await transport_.connect(address, get_current_time() + kTailTransferTimeout);
  if (!channel) {
    spdlog::error("continuing without the node that had applied '{}': {}", get_log_key(free_slot),
                  channel.error().message);
    next_slots_.erase(address);
    co_return false;
  }
  const Result<TailResponse> response =
      co_await request_tail(**channel, {database_id_, free_slot.sequence}, kTailTransferTimeout);
  FSTORE_CO_RETURN_IF_ERROR(response);
  const auto& [reply, segments] = *response;
  // It has restarted, or uses a copy of the store. Or another candidate has followed, which the caller then finds.
  if (reply.primary_nonce != nonce_ || reply.next_slot.sequence <= free_slot.sequence) {
    next_slots_.erase(address);
    co_return false;
  }
  if (segments.empty()) co_return make_error(ErrorCode::kNotFound, "it no longer has the segment");
  if (segments.front().header.slot.term != free_slot.term) co_return true;  // The lost object is a seal.
  const auto term_end = std::ranges::find_if(
      segments, [&](const Segment& segment) { return segment.header.slot.term != free_slot.term; });
  std::vector<Segment> lost_segments(segments.begin(), term_end);
  FSTORE_CO_RETURN_IF_ERROR(co_await store_segments(std::move(lost_segments), "the node at " + address));
  co_return false;
}

Task<> answer_tail_requests(Replica replica, std::unique_ptr<Channel> channel, SharedBytes first_message) {
  for (Result<SharedBytes> message = std::move(first_message); message;) {
    const Result<TailRequest> request = decode_message<TailRequest>(**message);
    if (!request) co_return;
    if (const Status status = co_await send_tail_reply(replica, *channel, *request); !status) {
      co_return replica.errors.report_error("answering a request for the end of the log", status.error());
    }
    // Closing the channel discards its unsent bytes, so the other node closes it unless the transfer stalls.
    size_t unsent_bytes = 0;
    do {
      unsent_bytes = channel->get_unsent_bytes();
      message = co_await channel->receive_message(kTailTransferTimeout);
    } while (!message && channel->get_unsent_bytes() < unsent_bytes);
    if (channel->get_unsent_bytes() > 0) co_return;  // It has not waited for the reply.
  }
}

}  // namespace fstore
