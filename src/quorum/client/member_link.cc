#include "quorum/client/member_link.h"

#include <absl/cleanup/cleanup.h>

namespace fstore::quorum {
namespace {

constexpr Duration kConnectTimeout = 2s;
// Replaces a connection whose peer has lost its power, and closes one that is no longer used.
constexpr Duration kIdleTimeout = 5s;

// Every reply starts with this field.
template <typename Reply>
struct ReplyHeader {
  static constexpr MessageType kType = Reply::kType;
  uint64_t request_id = 0;

  static void visit_fields(auto& self, auto& archive) { archive(self.request_id); }
};

}  // namespace

Task<Result<SharedBytes>> MemberLink::exchange_messages(uint64_t request_id, SharedBytes message, TimePoint deadline) {
  PendingRequest& request = pending_requests_[request_id];
  const absl::Cleanup remove_request = [this, request_id] { pending_requests_.erase(request_id); };
  Future<Result<SharedBytes>> reply = request.reply.get_future();
  if (channel_) {
    channel_->send_message(std::move(message));
  } else {
    request.unsent_message = std::move(message);
    if (connection_.get_task_count() == 0) connection_.spawn(run_connection());
  }
  co_await reply.wait_until_ready(deadline);
  if (!reply.is_ready()) co_return make_error(ErrorCode::kUnavailable, "timeout while waiting for {}", address_);
  Result<SharedBytes> bytes = reply.take_value();
  if (bytes) reply_time_ = get_current_time();
  co_return bytes;
}

Task<> MemberLink::run_connection() {
  const Error error = co_await receive_replies();
  channel_.reset();
  for (auto& [id, request] : std::exchange(pending_requests_, {})) request.reply.set_value(tl::unexpected(error));
}

Task<Error> MemberLink::receive_replies() {
  Result<std::unique_ptr<Channel>> channel =
      co_await transport_.connect(address_, get_current_time() + kConnectTimeout);
  if (!channel) co_return channel.error();
  channel_ = std::move(*channel);
  for (auto& [id, request] : pending_requests_) channel_->send_message(std::move(request.unsent_message));
  while (true) {
    const Result<SharedBytes> message = co_await channel_->receive_message(kIdleTimeout);
    if (!message) co_return message.error();
    const Status status =
        MessageSet<ReplyHeader<StateReply>, ReplyHeader<Description>>::dispatch_message(**message, [&](auto header) {
          if (auto entry = pending_requests_.extract(header.request_id)) entry.mapped().reply.set_value(*message);
        });
    if (!status) co_return status.error();
  }
}

}  // namespace fstore::quorum
