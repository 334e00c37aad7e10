#include "cache/peer/peer_server.h"

#include <spdlog/spdlog.h>

#include "runtime/base/coverage.h"

namespace fstore {
namespace {

constexpr Duration kHelloTimeout = 30s;
// Of one executor, where a short read counts as kMinChargedBytes: at most 256 reads precede one of its own clients.
constexpr size_t kMaxPendingBytes = 4 * kMiB;
constexpr size_t kMinChargedBytes = 16 * kKiB;
// A burst of page reads waits, because the store would be slower. A backlog that has lasted this long is overload.
constexpr Duration kMaxBacklogTime = 20ms;
// Of one connection.
constexpr size_t kMaxUnsentBytes = 2 * kMiB;
// Only refusals can exceed this, to a requester that sends and does not receive.
constexpr size_t kAbandonedUnsentBytes = kMaxUnsentBytes + 2 * kMaxPendingBytes;
constexpr Duration kUnsentPollInterval = 5ms;

size_t get_charged_bytes(uint32_t length) { return std::max<size_t>(length, kMinChargedBytes); }

}  // namespace

void PeerServer::Worker::reserve_capacity(uint32_t length) {
  const bool had_backlog = pending_bytes >= kMaxPendingBytes / 2;
  pending_bytes += get_charged_bytes(length);
  if (!had_backlog && pending_bytes >= kMaxPendingBytes / 2) backlog_start_time = executor.get_time();
}

void PeerServer::Worker::release_capacity(uint32_t length) {
  pending_bytes -= get_charged_bytes(length);
  capacity_changed.notify_all();
}

PeerServer::PeerServer(PackReader* disk, const PeerIdentity& identity, ChallengeHandler answer_challenge,
                       std::span<Executor* const> readers, Executor& background)
    : disk_(disk), identity_(identity), answer_challenge_(std::move(answer_challenge)) {
  for (Executor* executor : readers) workers_.push_back(std::make_unique<Worker>(*executor));
  workers_.push_back(std::make_unique<Worker>(background));
}

void PeerServer::accept_peer(std::unique_ptr<Channel> channel, ChannelKind kind) {
  const auto worker = std::ranges::find(workers_, &Executor::get_current(),
                                        [](const std::unique_ptr<Worker>& entry) { return &entry->executor; });
  FSTORE_CHECK(worker != workers_.end());
  (*worker)->tasks.spawn(
      serve_connection(**worker, std::make_shared<BatchingChannel>(std::move(channel), PeerMessageType::kReplies),
                       kind == ChannelKind::kClientReads ? Priority::kRead : Priority::kBackground));
}

void PeerServer::add_statistics(PeerStatistics& statistics) const {
  for (const std::unique_ptr<Worker>& worker : workers_) {
    statistics.served_request_count += worker->served_request_count;
    statistics.served_bytes += worker->served_bytes;
    statistics.refused_request_count += worker->refused_request_count;
  }
}

Task<> PeerServer::serve_connection(Worker& worker, Connection connection, Priority priority) {
  Status status = co_await verify_requester(connection->get_channel());
  if (status) status = co_await serve_requests(worker, connection, priority);
  spdlog::debug("closing the connection of a peer: {}", status.error().message);
}

Task<Status> PeerServer::verify_requester(Channel& channel) {
  // A refusal, a challenge, and the acceptance.
  for (int hello_count = 0; hello_count < 3; ++hello_count) {
    const Result<SharedBytes> message = co_await channel.receive_message(kHelloTimeout);
    FSTORE_CO_RETURN_IF_ERROR(message);
    const Result<PeerHello> hello = decode_peer_message<PeerHello>(**message);
    FSTORE_CO_RETURN_IF_ERROR(hello);
    const std::vector<NodeId> own_ids = identity_.list_verified_ids();
    const auto common = std::ranges::find_first_of(own_ids, hello->verified_ids);
    PeerHelloReply reply{own_ids.front(), common != own_ids.end() ? *common : 0};
    if (reply.common_id == 0 && hello->requests_challenge) reply.challenge = co_await answer_challenge_();
    channel.send_message(encode_peer_message(reply));
    if (reply.common_id != 0) co_return Status();
  }
  co_return make_error(ErrorCode::kPermissionDenied, "it has not shown that it uses this store");
}

Task<Status> PeerServer::serve_requests(Worker& worker, const Connection& connection, Priority priority) {
  const auto is_overloaded = [&] {
    return worker.pending_bytes >= kMaxPendingBytes || connection->get_unsent_bytes() >= kMaxUnsentBytes;
  };
  while (connection->get_unsent_bytes() < kAbandonedUnsentBytes) {
    const Result<SharedBytes> message = co_await connection->get_channel().receive_message(Duration::max());
    FSTORE_CO_RETURN_IF_ERROR(message);
    if (has_peer_message_type(**message, PeerMessageType::kDamageReport)) {
      const Result<PeerDamageReport> report = decode_peer_message<PeerDamageReport>(**message);
      FSTORE_CO_RETURN_IF_ERROR(report);
      if (!is_overloaded()) worker.tasks.spawn(verify_page(worker, report->page));
    }
    if (!has_peer_message_type(**message, PeerMessageType::kRequests)) continue;
    for (std::string_view records = std::string_view(**message).substr(1); !records.empty();) {
      const Result<PeerRequest> request = take_peer_request(records);
      FSTORE_CO_RETURN_IF_ERROR(request);
      // A refused fill would use the store, so background requests wait. They stay in the socket's buffer meanwhile.
      if (priority == Priority::kBackground) co_await wait_for_capacity(worker, *connection);
      while (priority == Priority::kRead && worker.pending_bytes >= kMaxPendingBytes &&
             get_current_time() < worker.backlog_start_time + kMaxBacklogTime) {
        co_await worker.capacity_changed.wait(worker.backlog_start_time + kMaxBacklogTime);
      }
      if (priority == Priority::kRead && is_overloaded()) {
        record_rare_branch("peer request refused");
        ++worker.refused_request_count;
        connection->send_record(PeerReplyHeader{request->id, PeerOutcome::kUnavailable});
      } else if (disk_ == nullptr) {
        connection->send_record(PeerReplyHeader{request->id, PeerOutcome::kAbsent});
      } else {
        worker.tasks.spawn(serve_request(worker, connection, *request, priority));
      }
    }
  }
  co_return make_error(ErrorCode::kUnavailable, "it does not receive its replies");
}

Task<> PeerServer::wait_for_capacity(Worker& worker, const BatchingChannel& connection) {
  while (connection.get_unsent_bytes() >= kMaxUnsentBytes) co_await sleep_for(kUnsentPollInterval);
  const uint64_t ticket = worker.next_ticket++;
  while (ticket != worker.current_ticket || worker.pending_bytes >= kMaxPendingBytes) {
    co_await worker.capacity_changed.wait();
  }
  ++worker.current_ticket;
  worker.capacity_changed.notify_all();
}

Task<> PeerServer::serve_request(Worker& worker, Connection connection, PeerRequest request, Priority priority) {
  const RequestContext context{priority};
  const auto send_bytes = [&](std::string_view bytes) {
    connection->send_record(PeerReplyHeader{request.id, PeerOutcome::kData, request.length}, bytes);
    ++worker.served_request_count;
    worker.served_bytes += bytes.size();
  };
  worker.reserve_capacity(request.length);
  const Status status =
      co_await disk_->read_stored_bytes(request.pack, {request.offset, request.length}, context, send_bytes);
  worker.release_capacity(request.length);
  if (status) co_return;
  const bool is_absent = status.error().code == ErrorCode::kNotFound;
  connection->send_record(PeerReplyHeader{request.id, is_absent ? PeerOutcome::kAbsent : PeerOutcome::kUnavailable});
}

// If the page is damaged, the disk notices it and fills the pack again.
Task<> PeerServer::verify_page(Worker& worker, PageReference page) {
  if (disk_ == nullptr || page.length == 0 || page.length > kMaxPageBytes) co_return;
  PageRead read{page};
  const FetchOptions options{{Priority::kRead}};
  worker.reserve_capacity(page.get_plain_length());
  std::ignore = co_await disk_->read_pages({&read, 1}, options);
  worker.release_capacity(page.get_plain_length());
}

}  // namespace fstore
