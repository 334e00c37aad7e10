#include "cluster/replication/log_subscriber.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "runtime/base/backoff.h"
#include "runtime/base/coverage.h"
#include "runtime/base/task_group.h"
#include "storage/format/standby.h"
#include "storage/metadata/format_upgrade.h"

namespace fstore {
namespace {

constexpr Duration kConnectTimeout = 1s;
// For a primary that has accepted the last connection. It may delay a login by a second, as it does for guesses.
constexpr Duration kLoginTimeout = 3s;
// Below the rate at which the primary takes logins for guesses.
constexpr Duration kRejectedReconnectDelay = 250ms;
constexpr Duration kIdleTimeout = 1s;
constexpr Duration kReconnectDelay = 50ms;
// A connection that fails within this time of a heartbeat was refused or reset, since all timeouts are longer.
constexpr Duration kMaxExitDelay = 500ms;
// Each attempt makes the primary of another database write an object.
constexpr Duration kMaxForeignReconnectDelay = 30s;
constexpr size_t kMaxUnsentBytes = 64 * kKiB;

}  // namespace

Task<> LogSubscriber::run() {
  TaskGroup connection;
  for (Term term = 0;;) {
    const uint64_t generation = replica_.roots.get_change_signal().get_generation();
    const std::shared_ptr<const Root> root = replica_.roots.get_newest_root();
    if (root->term != term) {
      term = root->term;
      if (stream_ != nullptr && stream_->primary.accepts_message(SuccessorReport::kType))
        stream_->channel.send_message(encode_message(SuccessorReport{term}));
      connection.cancel_all();
      applier_.reset_queue();
      contact_ = {term};
      verifier_.begin_term(term);
      if (is_unclaimed_standby(*root)) {
        replica_.membership.observe_connection_failure();  // The disk cache waits for no list of members.
      } else {
        connection.spawn(follow_primary(root->primary_address));
      }
    }
    co_await replica_.roots.get_change_signal().wait_for_change(generation);
  }
}

Task<> LogSubscriber::follow_primary(std::string address) {
  Backoff foreign_backoff(2 * kReconnectDelay, kMaxForeignReconnectDelay);
  Duration timeout = kConnectTimeout;
  for (Duration delay = kReconnectDelay;; co_await sleep_for(delay)) {
    const TimePoint start_time = get_current_time();
    const Result<std::unique_ptr<Channel>> channel = co_await transport_.connect(address, start_time + timeout);
    Status status = channel.map([](const auto& /*channel*/) {});
    contact_.is_rejected = false;
    if (channel) status = co_await receive_stream(**channel);
    contact_.is_rejected = has_error_code(status, ErrorCode::kPermissionDenied);
    timeout = contact_.is_rejected || has_error_code(status, ErrorCode::kOverloaded) ? kLoginTimeout : kConnectTimeout;
    if (const TimePoint now = get_current_time(); contact_.is_rejected) {
      contact_.rejection_time = now;
    } else if (!contact_.is_connected && !contact_.exit_time && now - contact_.heartbeat_time < kMaxExitDelay) {
      contact_.exit_time = now;
    }
    replica_.membership.observe_connection_failure();
    verifier_.record_disconnection(status.error());
    const bool is_foreign = verifier_.get_identity() == PrimaryIdentity::kForeign;
    if (!is_foreign) foreign_backoff.reset();
    delay = contact_.is_rejected ? kRejectedReconnectDelay : kReconnectDelay;
    if (is_foreign) delay = foreign_backoff.take_delay(get_current_time());
    if (std::exchange(contact_.is_connected, false)) {
      delay -= std::min(delay, get_current_time() - start_time);
      spdlog::info("replication stream from {} ended: {}", address, status.error().message);
    } else if (failed_connection_count_++ % 200 == 0 || delay >= kMaxForeignReconnectDelay / 2) {
      spdlog::warn("no replication stream from {}: {}", address, status.error().message);
    }
  }
}

Task<Status> LogSubscriber::receive_stream(Channel& channel) {
  channel.send_message(encode_message(Subscribe{replica_.roots.get_newest_root()->database_id, self_.address}));
  Result<SharedBytes> bytes = co_await channel.receive_message(kIdleTimeout);
  FSTORE_CO_RETURN_IF_ERROR(bytes);
  // Version 0.1.0 sends no Hello.
  const Result<Hello> hello = has_message_type<Heartbeat>(**bytes) ? Hello() : decode_message<Hello>(**bytes);
  FSTORE_CO_RETURN_IF_ERROR(hello);
  if (hello->newest_stored_format < kOldestWritableFormat) {
    co_return make_error(ErrorCode::kPermissionDenied, "it runs a version of fstore before 0.5.0; stop or upgrade it");
  }

  Stream stream{channel, *hello};
  stream_ = &stream;
  const absl::Cleanup forget_stream = [this] {
    stream_ = nullptr;
    contact_.is_applying_segment = false;
  };
  verifier_.record_connection(hello->node_id);
  replica_.membership.observe_primary();
  channel.send_message(encode_message(
      Hello{self_.node_id, self_.newest_stored_format, PrimaryMessages::list_types(), self_.max_overlay_bytes}));
  if (stream.primary.accepts_message(PositionRequest::kType)) {
    stream.parallel_prover.emplace(log_, replica_.freshness, [this, &stream](const ProbeReply& reply) {
      stream.is_verified ? handle_message(stream, reply) : apply_proof(stream, reply);
    });
  }
  stream.verification.spawn(verify_primary(stream));
  stream.prober.spawn(
      replica_.freshness.send_probes([this, &stream](const Probe& probe) { send_probe(stream, probe); }));
  while (!stream.is_foreign) {
    FSTORE_CO_RETURN_IF_ERROR(handle_bytes(stream, std::move(*bytes)));
    if (applier_.is_full()) {
      contact_.is_applying_segment = true;
      co_await applier_.wait_for_capacity();
      contact_.is_applying_segment = false;
    }
    if (stream.is_verified) FSTORE_CO_RETURN_IF_ERROR(applier_.get_status());
    bytes = co_await channel.receive_message(kIdleTimeout);
    FSTORE_CO_RETURN_IF_ERROR(bytes);
  }
  co_return make_error(ErrorCode::kUnavailable, "the node is the primary of another copy of this database");
}

// An unverified primary's proofs count only if the members confirm that it commits on the generation in this node's
// root. The log then comes from the store. Its other probes only keep the stream open.
void LogSubscriber::send_probe(Stream& stream, const Probe& probe) {
  if (stream.channel.get_unsent_bytes() >= kMaxUnsentBytes) return;
  // Only a Probe can ask the primary to log its time.
  const uint64_t deadline_ms = stream.is_verified ? replica_.engine.get_expiry_clock().take_requested_deadline_ms() : 0;
  const bool asks_members = stream.is_verified ? probe.is_urgent && deadline_ms == 0
                                               : verifier_.get_identity() == PrimaryIdentity::kUnverified;
  if (asks_members && stream.parallel_prover && stream.parallel_prover->try_start_proof()) {
    return stream.channel.send_message(encode_message(PositionRequest{probe.send_time}));
  }
  stream.channel.send_message(
      encode_message(Probe{probe.send_time, probe.is_urgent && stream.is_verified, deadline_ms}));
}

void LogSubscriber::request_switchover() {
  if (stream_ == nullptr || !stream_->is_verified || stream_->channel.get_unsent_bytes() >= kMaxUnsentBytes) return;
  stream_->channel.send_message(encode_message(SwitchoverRequest()));
}

Task<> LogSubscriber::verify_primary(Stream& stream) {
  const bool is_same_store = co_await verifier_.challenge_primary(stream.primary.node_id, [&](Challenge challenge) {
    stream.channel.send_message(encode_message(ChallengeRequest{challenge}));
    return stream.challenge_response.emplace().get_future();
  });
  if (!is_same_store) co_return reject_primary(stream);
  stream.is_verified = true;
  applier_.reset_queue();
  const std::shared_ptr<const Snapshot> snapshot = replica_.engine.get_snapshot();
  const uint64_t next_sequence =
      snapshot ? snapshot->point.next_slot.sequence : replica_.roots.get_newest_root()->get_log_floor();
  stream.channel.send_message(
      encode_message(StartStream{replica_.is_cache_only ? StartStream::kNoLog : next_sequence}));
  stream.membership.reset(&replica_.membership);
  stream.membership->attach_coordinator([&channel = stream.channel](SharedBytes bytes) {
    if (channel.get_unsent_bytes() < kMaxUnsentBytes) channel.send_message(std::move(bytes));
  });
  // A read that is waiting must not depend on a probe whose reply was ignored.
  replica_.freshness.request_proof(get_current_time());
}

void LogSubscriber::reject_primary(Stream& stream) {
  record_rare_branch("primary of a copy rejected");
  stream.is_foreign = true;
  contact_ = {contact_.term};
}

Status LogSubscriber::handle_bytes(Stream& stream, SharedBytes bytes) {
  if (has_object_type(*bytes, Segment::kType)) {
    if (!stream.is_verified) return {};
    contact_.segment_time = get_current_time();
    applier_.add_segment(std::move(bytes), stream.term);
    return {};
  }
  if (has_object_type(*bytes, Root::kType)) {
    if (!stream.is_verified) return {};
    return decode_object<Root>(*bytes).map([&](const Root& root) { replica_.roots.observe_root(root); });
  }
  return PrimaryMessages::dispatch_message(*bytes, [&](const auto& message) { handle_message(stream, message); });
}

// An unverified primary's reports only decide when to take over, which is safe at any time.
void LogSubscriber::handle_message(Stream& stream, const Heartbeat& heartbeat) {
  stream.term = heartbeat.term;
  if (verifier_.get_identity() == PrimaryIdentity::kForeign) return;
  contact_.is_connected = true;
  contact_.heartbeat_time = get_current_time();
  if (verifier_.is_confirmed()) contact_.confirmed_heartbeat_time = contact_.heartbeat_time;
  contact_.heartbeat = heartbeat;
  contact_.exit_time.reset();
  if (!stream.is_verified) return contact_.heartbeat.read_key.clear();
  // The position also covers the lower ones that this node has applied, unless the new term lacks them.
  const std::shared_ptr<const Snapshot> snapshot = replica_.engine.get_snapshot();
  if (!snapshot || snapshot->point.next_slot.term >= heartbeat.term ||
      snapshot->point.position >= heartbeat.stored_position) {
    replica_.engine.note_stored_position(heartbeat.stored_position);
  }
  log_.note_stored_slot({heartbeat.term, heartbeat.stored_sequence});
}

void LogSubscriber::handle_message(Stream& stream, const WritesSuspended& suspension) {
  if (!stream.is_verified) return;
  contact_.suspension_time = get_current_time();
  contact_.suspension = suspension;
}

void LogSubscriber::handle_message(Stream& stream, const SuccessorReport& report) {
  if (stream.is_verified) replica_.freshness.record_successor_report(report.term);
}

void LogSubscriber::handle_message(Stream& stream, const ProbeReply& reply) {
  if (!stream.is_verified) return;
  contact_.answered_probe_time = get_freshness(reply).servable.time;
  replica_.freshness.record_confirmation(contact_.answered_probe_time);
  contact_.sent_position = reply.sent_position;
  log_.note_started_term(stream.term);
  apply_proof(stream, reply);
}

void LogSubscriber::apply_proof(const Stream& stream, const ProbeReply& reply) {
  if (!log_.has_reached_term(stream.term)) return;
  // After an accepted loss of log nodes, this node may have applied batches that the new term lacks.
  const std::shared_ptr<const Snapshot> snapshot = replica_.engine.get_snapshot();
  if (snapshot && snapshot->point.next_slot.term < stream.term && snapshot->point.position > reply.committed_position)
    return;
  certify_freshness(replica_, reply);
}

void LogSubscriber::handle_message(Stream& stream, const PositionReply& reply) {
  if (stream.parallel_prover) stream.parallel_prover->handle_reply(reply);
}

void LogSubscriber::handle_message(Stream& stream, const ChallengeReply& reply) {
  if (auto response = std::exchange(stream.challenge_response, std::nullopt)) response->set_value(reply);
}

void LogSubscriber::handle_message(Stream& stream, const MemberList& list) {
  if (stream.membership) stream.membership->handle_message(list);
}

void LogSubscriber::handle_message(Stream& stream, const DownloadReply& reply) {
  if (stream.membership) stream.membership->handle_message(reply);
}

Task<bool> is_primary_answering(Transport& transport, const Root& root, Duration timeout) {
  const Result<std::unique_ptr<Channel>> channel =
      co_await transport.connect(root.primary_address, get_current_time() + timeout);
  if (!channel) co_return channel.error().code == ErrorCode::kPermissionDenied;
  (*channel)->send_message(encode_message(Subscribe{root.database_id}));
  co_return (co_await (*channel)->receive_message(timeout)).has_value();
}

}  // namespace fstore
