#include "cluster/store_log/tail_recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "cluster/store_log/tail_messages.h"
#include "runtime/base/coverage.h"
#include "storage/log/log_objects.h"
#include "storage/metadata/stored_nodes.h"
#include "storage/metadata/stored_objects.h"

namespace fstore {
namespace {

// A paused or unreachable node delays the seal until this long after the claim.
constexpr Duration kQueryTimeout = 300ms;
// The old primary has usually been silent for the failover timeout already.
constexpr Duration kPredecessorQueryTimeout = 100ms;
// For an object `nodes` that the store does not deliver, after the end of the log was found.
constexpr Duration kAddressTimeout = 1s;
// For a node that is known to have lost segments, and reads the root before it replies.
constexpr Duration kTransferTimeout = 5s;

struct TailResponse {
  TailReply reply;
  std::vector<Segment> segments;
};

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

}  // namespace

TailRecovery::TailRecovery(const Replica& replica, Transport& transport, const Root& claim)
    : replica_(replica),
      transport_(transport),
      database_id_(claim.database_id),
      nonce_(claim.primary_nonce),
      own_address_(claim.primary_address),
      addresses_(tasks_.spawn(read_addresses())) {}

Task<std::vector<std::string>> TailRecovery::read_addresses() {
  std::vector<std::string> addresses;
  for (const std::string_view key : {kNodesKey, kNodesBackupKey}) {
    const Result<StoredNodes> nodes =
        co_await read_object<StoredNodes>(replica_.store, {std::string(key), {}, Priority::kControl});
    if (!nodes) continue;
    for (const StoredNodes::Entry& entry : nodes->entries) {
      if (!entry.is_absent) addresses.push_back(entry.address);
    }
    break;
  }
  co_return addresses;
}

void TailRecovery::query_nodes(std::string predecessor_address) {
  queries_ = tasks_.spawn(query_all_nodes(std::move(predecessor_address)));
}

Task<bool> TailRecovery::query_all_nodes(std::string predecessor_address) {
  TaskGroup queries;
  std::set<std::string> skipped_addresses{"", own_address_};
  const auto start_query = [&](const std::string& address, Duration timeout) {
    if (skipped_addresses.insert(address).second) queries.spawn(query_node(address, timeout));
  };
  start_query(predecessor_address, kPredecessorQueryTimeout);
  for (const std::string& address : co_await addresses_) start_query(address, kQueryTimeout);
  co_await queries.join();
  co_return true;
}

Task<> TailRecovery::query_node(std::string address, Duration timeout) {
  const Result<std::unique_ptr<Channel>> channel = co_await transport_.connect(address, get_current_time() + timeout);
  if (!channel) co_return;
  const Result<TailResponse> response = co_await request_tail(**channel, {database_id_}, timeout);
  if (response) next_slots_[address] = response->reply.next_slot;
}

Task<Result<bool>> TailRecovery::restore_segments(LogSlot free_slot) {
  co_await queries_.wait_until_ready(get_current_time() + kAddressTimeout);
  Result<bool> may_seal = true;
  for (const auto next_slots = next_slots_; const auto& [address, next_slot] : next_slots) {
    // The segments of an earlier term are behind its seal.
    if (next_slot.term < free_slot.term || next_slot.sequence <= free_slot.sequence) continue;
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
      co_await transport_.connect(address, get_current_time() + kTransferTimeout);
  if (!channel) {
    spdlog::error("continuing without the node that had applied '{}': {}", get_log_key(free_slot),
                  channel.error().message);
    next_slots_.erase(address);
    co_return false;
  }
  const Result<TailResponse> response =
      co_await request_tail(**channel, {database_id_, free_slot.sequence}, kTransferTimeout);
  FSTORE_CO_RETURN_IF_ERROR(response);
  const auto& [reply, segments] = *response;
  // It has restarted, or uses a copy of the store. Or another candidate has followed, which the caller then finds.
  if (reply.primary_nonce != nonce_ || reply.next_slot.sequence <= free_slot.sequence) {
    next_slots_.erase(address);
    co_return false;
  }
  if (segments.empty()) co_return make_error(ErrorCode::kNotFound, "it no longer has the segment");
  if (segments.front().header.slot.term != free_slot.term) co_return true;  // The lost object is a seal.
  // In order, because a reader takes a segment for proof that earlier ones were stored.
  for (const Segment& segment : segments) {
    if (segment.header.slot.term != free_slot.term) break;
    const std::string key = get_log_key(segment.header.slot);
    const Result<std::string> etag = co_await create_log_object(replica_.store, segment.header.slot, segment.bytes);
    if (has_error_code(etag, ErrorCode::kPreconditionFailed)) break;
    FSTORE_CO_RETURN_IF_ERROR(etag);
    record_rare_branch("lost segment restored from a node");
    spdlog::error("the store had lost '{}'; restored it from the node at {}", key, address);
  }
  co_return false;
}

Task<> answer_tail_request(Replica replica, std::unique_ptr<Channel> channel, SharedBytes request) {
  const Result<TailRequest> decoded = decode_message<TailRequest>(*request);
  if (!decoded) co_return;
  TailReply reply;
  std::vector<SharedBytes> segments;
  if (replica.engine.get_snapshot() && replica.roots.get_newest_root()->database_id == decoded->database_id) {
    if (decoded->first_sequence != TailRequest::kNoSegments) {
      const Result<StoredRoot> stored = co_await replica.roots.read_root();
      if (!stored) co_return replica.errors.report_error("reading the root", stored.error());
      reply.primary_nonce = stored->root.primary_nonce;
      segments = replica.recent_segments.list_segments(decoded->first_sequence);
    }
    reply.next_slot = replica.engine.get_snapshot()->point.next_slot;
    reply.segment_count = segments.size();
  }
  channel->send_message(encode_message(reply));
  for (SharedBytes& segment : segments) channel->send_message(std::move(segment));
  // Closing the channel discards its unsent bytes, so the candidate closes it unless the transfer stalls.
  for (size_t unsent_bytes = SIZE_MAX; channel->get_unsent_bytes() < unsent_bytes;) {
    unsent_bytes = channel->get_unsent_bytes();
    std::ignore = co_await channel->receive_message(kTransferTimeout);
  }
}

}  // namespace fstore
