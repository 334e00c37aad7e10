#include "runtime/client/connection.h"

#include "runtime/base/bytes.h"

namespace fstore::client {
namespace {

constexpr size_t kReceiveBufferSize = 256 * kKiB;
constexpr size_t kMaxReplySize = 128 * kMiB;

}  // namespace

Status Connection::flush_output() {
  if (get_unsent_size() == 0) return {};
  const Transfer transfer = socket_.send_bytes(std::string_view(output_).substr(sent_size_));
  if (transfer.is_failed()) return tl::unexpected(socket_.get_error(transfer));
  sent_size_ += transfer.byte_count;
  if (sent_size_ >= output_.size() / 2) output_.erase(0, std::exchange(sent_size_, 0));
  return {};
}

Status Connection::receive_replies(absl::FunctionRef<void(Reply)> handle_reply) {
  // All connections of a thread share one buffer, which therefore stays in the CPU cache.
  static thread_local std::string buffer(kReceiveBufferSize, '\0');
  const Transfer transfer = socket_.receive_bytes(buffer);
  if (transfer.is_failed()) return tl::unexpected(socket_.get_error(transfer));
  if (transfer.is_end_of_stream) return make_error(ErrorCode::kUnavailable, "the peer closed the connection");

  std::string_view input(buffer.data(), transfer.byte_count);
  const bool is_continuation = !incomplete_reply_.empty();
  if (is_continuation) input = incomplete_reply_.append(input);
  while (!input.empty()) {
    const Result<size_t> reply_size = parser_.parse_reply(input);
    FSTORE_RETURN_IF_ERROR(reply_size);
    if (*reply_size == 0) break;
    handle_reply(parser_.get_reply());
    input.remove_prefix(*reply_size);
  }
  if (input.size() > kMaxReplySize) return make_error(ErrorCode::kCorrupt, "a reply exceeds {} bytes", kMaxReplySize);
  if (is_continuation) {
    incomplete_reply_.erase(0, incomplete_reply_.size() - input.size());
  } else {
    incomplete_reply_.assign(input);
  }
  return {};
}

}  // namespace fstore::client
