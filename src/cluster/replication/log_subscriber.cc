#include "cluster/replication/log_subscriber.h"

#include <spdlog/spdlog.h>

#include "runtime/base/coverage.h"
#include "runtime/base/task_group.h"

namespace fstore {
namespace {

constexpr Duration kConnectTimeout = 1s;
constexpr Duration kIdleTimeout = 1s;
constexpr Duration kReconnectDelay = 50ms;
constexpr size_t kMaxUnsentProbeBytes = 64 * kKiB;

}  // namespace

Task<> LogSubscriber::run() {
  TaskGroup connection;
  for (Term term = 0;;) {
    const uint64_t generation = replica_.roots.get_change_signal().get_generation();
    const std::shared_ptr<const Root> root = replica_.roots.get_newest_root();
    if (root->term != term) {
      term = root->term;
      connection.cancel_all();
      contact_.is_connected = false;
      contact_.refusal_time = kDistantPast;
      connection.spawn(follow_primary(root->primary_address));
    }
    co_await replica_.roots.get_change_signal().wait_for_change(generation);
  }
}

Task<> LogSubscriber::follow_primary(std::string address) {
  for (;; co_await sleep_for(kReconnectDelay)) {
    const Result<std::unique_ptr<Channel>> channel =
        co_await transport_.connect(address, get_current_time() + kConnectTimeout);
    Status status = channel.map([](const auto& /*channel*/) {});
    if (has_error_code(status, ErrorCode::kPermissionDenied)) contact_.refusal_time = get_current_time();
    if (channel) status = co_await receive_stream(**channel);
    if (std::exchange(contact_.is_connected, false)) {
      // These recur at every attempt, until the store has supplied the missing segments or a checkpoint is adopted.
      const bool is_lagging =
          status.error().code == ErrorCode::kPreconditionFailed || !replica_.adopter.check_overlay_room();
      spdlog::log(is_lagging ? spdlog::level::debug : spdlog::level::info, "replication stream from {} ended: {}",
                  address, status.error().message);
    } else if (contact_.failed_connection_count++ % 200 == 0) {
      spdlog::warn("no replication stream from {}: {}", address, status.error().message);
    }
  }
}

Task<Status> LogSubscriber::receive_stream(Channel& channel) {
  Subscribe subscribe{replica_.roots.get_newest_root()->database_id, replica_.roots.get_newest_root()->get_log_floor(),
                      own_address_};
  if (const auto snapshot = replica_.engine.get_snapshot())
    subscribe.next_sequence = snapshot->point.next_slot.sequence;
  channel.send_message(encode_message(subscribe));

  TaskGroup prober;
  prober.spawn(replica_.freshness.send_probes([&channel](const Probe& probe) {
    if (channel.get_unsent_bytes() < kMaxUnsentProbeBytes) channel.send_message(encode_message(probe));
  }));
  while (true) {
    const Result<SharedBytes> message = co_await channel.receive_message(kIdleTimeout);
    FSTORE_CO_RETURN_IF_ERROR(message);
    FSTORE_CO_RETURN_IF_ERROR(handle_message(*message));
  }
}

Status LogSubscriber::handle_message(const SharedBytes& message) {
  if (has_object_type(*message, Segment::kType)) {
    Status status = apply_committed_segment(replica_, message);
    if (has_error_code(status, ErrorCode::kPreconditionFailed)) record_rare_branch("gap in the replication stream");
    return status;
  }
  if (has_object_type(*message, Root::kType)) {
    return decode_object<Root>(*message).map([&](const Root& root) { replica_.roots.observe_root(root); });
  }
  if (has_object_type(*message, ProbeReply::kType)) {
    return decode_object<ProbeReply>(*message).map(
        [&](const ProbeReply& reply) { replica_.engine.certify_freshness(get_freshness(reply)); });
  }
  if (has_object_type(*message, StalledUpload::kType)) {
    return decode_object<StalledUpload>(*message).map([&](const StalledUpload& upload) {
      contact_.stalled_upload_time = get_current_time();
      contact_.stalled_upload = upload;
    });
  }
  return decode_object<Heartbeat>(*message).map([&](const Heartbeat& heartbeat) {
    contact_.is_connected = true;
    contact_.heartbeat_time = get_current_time();
    contact_.heartbeat = heartbeat;
  });
}

Task<bool> is_primary_answering(Transport& transport, const Root& root, Duration timeout) {
  const Result<std::unique_ptr<Channel>> channel =
      co_await transport.connect(root.primary_address, get_current_time() + timeout);
  if (!channel) co_return channel.error().code == ErrorCode::kPermissionDenied;
  (*channel)->send_message(encode_message(Subscribe{root.database_id, UINT64_MAX}));
  co_return (co_await (*channel)->receive_message(timeout)).has_value();
}

}  // namespace fstore
