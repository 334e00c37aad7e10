#include "server/connection/socket_channel.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <boost/endian/conversion.hpp>

#include "runtime/base/future.h"
#include "runtime/base/timer.h"
#include "runtime/client/resp.h"
#include "server/resp/reply_writer.h"

namespace fstore {
namespace {

constexpr size_t kHeaderBytes = sizeof(uint32_t);
constexpr size_t kMaxBuffersPerSend = 64;
// The loop runs its other work after receiving this much.
constexpr size_t kReceiveSliceBytes = 256 * kKiB;
constexpr size_t kReadAheadBytes = 32 * kKiB;
constexpr size_t kMaxHandshakeReplyBytes = 512;
// The kernel takes longer for such a send than the wakeup of another thread does.
constexpr size_t kMinOffloadedBytes = 32 * kKiB;

thread_local Executor* send_executor = nullptr;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

bool is_connected(int descriptor) {
  sockaddr_storage address{};
  socklen_t length = sizeof address;
  return getpeername(descriptor, reinterpret_cast<sockaddr*>(&address), &length) == 0;
}

// Sends the first of `messages`, starting at `offset`.
Transfer send_first_buffers(Socket& socket, const auto& messages, size_t offset) {
  boost::container::static_vector<iovec, kMaxBuffersPerSend> buffers;
  for (size_t index = 0; index < std::min(messages.size(), kMaxBuffersPerSend); ++index) {
    const std::string_view bytes = std::string_view(*messages[index]).substr(index == 0 ? offset : 0);
    buffers.push_back({const_cast<char*>(bytes.data()), bytes.size()});
  }
  return socket.send_buffers({buffers.data(), buffers.size()});
}

SharedBytes encode_header(size_t message_size) {
  std::string header(kHeaderBytes, '\0');
  boost::endian::store_little_u32(reinterpret_cast<unsigned char*>(header.data()), static_cast<uint32_t>(message_size));
  return share_bytes(std::move(header));
}

}  // namespace

// Unlike a Signal, it resumes the receiver from the socket's event. A proof or an acknowledgment thus does not wait for
// the loop's queued callbacks, which take hundreds of microseconds on a busy primary.
class SocketChannel::InputAwaiter {
 public:
  InputAwaiter(SocketChannel& channel, TimePoint deadline) : channel_(&channel), deadline_(deadline) {}
  ~InputAwaiter() { detach_channel(); }
  InputAwaiter(const InputAwaiter&) = delete;
  InputAwaiter& operator=(const InputAwaiter&) = delete;

  static bool await_ready() { return false; }
  void await_suspend(std::coroutine_handle<> receiver) {
    receiver_ = receiver;
    channel_->awaiter_ = this;
    if (deadline_ != kNoDeadline) schedule_resumption(deadline_);
  }
  void await_resume() const {}

  // The receiver may destroy the channel.
  void resume_receiver() const { receiver_.resume(); }
  void schedule_resumption(TimePoint time) {
    timer_.start(time, [this] { resume_receiver(); });
  }
  void detach_channel() {
    if (channel_ != nullptr) std::exchange(channel_, nullptr)->awaiter_ = nullptr;
  }

 private:
  SocketChannel* channel_;
  const TimePoint deadline_;
  std::coroutine_handle<> receiver_;
  Timer timer_;
};

SocketChannel::SocketChannel(EventLoop& loop, Socket socket, size_t max_message_bytes, Login peer)
    : loop_(loop), socket_(std::move(socket)), max_message_bytes_(max_message_bytes), peer_(std::move(peer)) {
  // Edge-triggered: both directions wait only after a call that would block, or a short receive.
  loop_.watch(socket_.get_descriptor(), EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, *this);
}

SocketChannel::~SocketChannel() {
  if (awaiter_ != nullptr) awaiter_->detach_channel();
  loop_.unwatch(socket_.get_descriptor());
}

void SocketChannel::set_send_executor(Executor& executor) { send_executor = &executor; }

Task<Status> SocketChannel::perform_handshake(const client::Connector& connector, ChannelKind kind,
                                              TimePoint deadline) {
  std::string requests;
  const size_t reply_count = connector.append_login(requests) + 1;
  if (kind == ChannelKind::kLog) {
    client::append_command(requests, {"REPLICATE"});
  } else {
    client::append_command(requests, {"REPLICATE", kind == ChannelKind::kClientReads ? "READS" : "BACKGROUND"});
  }
  // While the socket is connecting, a send would block; a failed attempt fails the send or the receive.
  unsent_bytes_ += unsent_.emplace_back(share_bytes(std::move(requests)))->size();
  send_queued_buffers();
  // Only the last reply decides. A node without users refuses AUTH and accepts REPLICATE, so that authentication can
  // be enabled one node at a time.
  std::string first_error;
  for (size_t count = 1; count <= reply_count; ++count) {
    const Result<std::string> reply = co_await receive_reply_line(deadline);
    if (!reply && first_error.empty()) {
      if (failure_ || !is_connected(socket_.get_descriptor())) co_return tl::unexpected(reply.error());
      co_return make_error(ErrorCode::kOverloaded, "timeout while waiting for the peer, which accepts connections");
    }
    if (!reply) break;
    if (*reply == "+OK" && count == reply_count) co_return Status();
    if (*reply != "+OK" && first_error.empty()) first_error = *reply;
  }
  co_return fail_channel(fmt::format("REPLICATE was refused: {}", quote_text(first_error)),
                         first_error.starts_with('-') ? ErrorCode::kPermissionDenied : ErrorCode::kUnavailable);
}

Task<Result<std::string>> SocketChannel::receive_reply_line(TimePoint deadline) {
  std::string line;
  while (!line.ends_with("\r\n") && line.size() < kMaxHandshakeReplyBytes) {
    FSTORE_CO_RETURN_IF_ERROR(co_await fill_buffer(line, line.size() + 1, deadline - loop_.get_time()));
  }
  co_return line.substr(0, line.size() - 2);
}

void SocketChannel::check_peer_right() {
  if (peer_.refresh_user() && !peer_.get_permissions().has_right(Right::kReplicate)) {
    fail_channel("the peer's user has lost the right 'replicate'", ErrorCode::kPermissionDenied);
  }
}

void SocketChannel::send_message(SharedBytes message) {
  check_peer_right();
  if (failure_) return;
  unsent_bytes_ += kHeaderBytes + message->size();
  unsent_.push_back(encode_header(message->size()));
  unsent_.push_back(std::move(message));
  send_queued_buffers();
}

Task<Result<SharedBytes>> SocketChannel::receive_message(Duration idle_timeout) {
  FSTORE_CO_RETURN_IF_ERROR(co_await fill_buffer(header_, kHeaderBytes, idle_timeout));
  const size_t size = boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(header_.data()));
  if (size > max_message_bytes_) {
    co_return fail_channel(fmt::format("message of {} bytes exceeds the limit of {} bytes", size, max_message_bytes_));
  }
  body_.reserve(size);
  FSTORE_CO_RETURN_IF_ERROR(co_await fill_buffer(body_, size, idle_timeout));
  header_.clear();
  co_return share_bytes(std::exchange(body_, {}));
}

void SocketChannel::handle_events(uint32_t events) {
  if ((events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0) has_peer_shut_down_ = true;
  is_writable_ = true;
  send_queued_buffers();
  if ((events & ~uint32_t{EPOLLOUT}) == 0) return;
  is_drained_ = false;
  if (awaiter_ != nullptr) awaiter_->resume_receiver();
}

void SocketChannel::send_queued_buffers() {
  while (is_writable_ && !is_send_offloaded_ && !unsent_.empty()) {
    // An event during the send sets it again, also if the send has found the socket full before that.
    is_writable_ = false;
    if (can_offload_send()) return tasks_.spawn(offload_send());
    finish_send(send_first_buffers(socket_, unsent_, sent_offset_));
  }
}

bool SocketChannel::can_offload_send() {
  if (send_executor == nullptr || unsent_bytes_ < kMinOffloadedBytes || socket_.uses_tls()) return false;
  if (offload_socket_) return true;
  const int descriptor = fcntl(socket_.get_descriptor(), F_DUPFD_CLOEXEC, 0);
  if (descriptor >= 0) offload_socket_ = std::make_shared<Socket>(FileDescriptor(descriptor));
  return descriptor >= 0;
}

Task<> SocketChannel::offload_send() {
  is_send_offloaded_ = true;
  const auto end = unsent_.begin() + static_cast<ptrdiff_t>(std::min(unsent_.size(), kMaxBuffersPerSend));
  const Promise<Transfer> promise;
  send_executor->post(
      [result = promise, socket = offload_socket_, messages = std::vector(unsent_.begin(), end),
       offset = sent_offset_]() mutable { result.set_value(send_first_buffers(*socket, messages, offset)); });
  Future<Transfer> future = promise.get_future();
  const Transfer transfer = co_await future;
  is_send_offloaded_ = false;
  if (!failure_) finish_send(transfer);
  send_queued_buffers();
}

void SocketChannel::finish_send(const Transfer& transfer) {
  if (transfer.is_failed()) {
    fail_transfer(transfer);
    return;
  }
  is_writable_ = is_writable_ || transfer.byte_count > 0;
  unsent_bytes_ -= transfer.byte_count;
  sent_offset_ += transfer.byte_count;
  while (!unsent_.empty() && sent_offset_ >= unsent_.front()->size()) {
    sent_offset_ -= unsent_.front()->size();
    unsent_.pop_front();
  }
}

Task<Status> SocketChannel::fill_buffer(std::string& buffer, size_t size, Duration idle_timeout) {
  const auto get_deadline = [&] {
    const TimePoint now = loop_.get_time();
    return idle_timeout < kNoDeadline - now ? now + idle_timeout : kNoDeadline;
  };
  TimePoint deadline = get_deadline();
  while (!failure_ && buffer.size() < size) {
    if (bytes_since_yield_ >= kReceiveSliceBytes) {
      bytes_since_yield_ = 0;
      co_await yield_to_executor();
    }
    if (is_drained_ && read_ahead_.empty()) co_await InputAwaiter(*this, deadline);
    const Socket::Transfer transfer = receive_available_bytes(buffer, size);
    if (transfer.is_failed()) co_return fail_transfer(transfer);
    if (transfer.is_end_of_stream) co_return fail_channel("the peer closed the connection");
    if (transfer.byte_count > 0) {
      bytes_since_yield_ += kKiB + transfer.byte_count;  // The call itself costs about as much as copying 1 KiB.
      deadline = get_deadline();
    } else if (loop_.get_time() >= deadline) {
      co_return make_error(ErrorCode::kUnavailable, "timeout while waiting for the peer");
    } else {
      is_drained_ = true;
    }
  }
  check_peer_right();
  if (failure_) co_return tl::unexpected(*failure_);
  co_return Status();
}

// A short message and its header cost one system call, and a long one is not copied.
Transfer SocketChannel::receive_available_bytes(std::string& buffer, size_t size) {
  const size_t offset = buffer.size();
  if (!read_ahead_.empty()) {
    buffer.append(read_ahead_, read_ahead_offset_, size - offset);
    read_ahead_offset_ += buffer.size() - offset;
    if (read_ahead_offset_ == read_ahead_.size()) read_ahead_.clear();
    return {.byte_count = buffer.size() - offset};
  }
  const auto receive_bytes = [this](std::span<char> output) {
    const Transfer transfer = socket_.receive_bytes(output);
    is_drained_ = transfer.byte_count < output.size() && !has_peer_shut_down_ && !socket_.uses_tls();
    return transfer;
  };
  if (size - offset >= kReadAheadBytes) {
    buffer.resize(std::min(size, offset + kReceiveSliceBytes));
    const Transfer transfer = receive_bytes(std::span(buffer).subspan(offset));
    buffer.resize(offset + transfer.byte_count);
    return transfer;
  }
  std::array<char, kReadAheadBytes> bytes;  // NOLINT(cppcoreguidelines-pro-type-member-init): filled by the kernel.
  const Transfer transfer = receive_bytes(bytes);
  if (transfer.byte_count == 0) return transfer;
  read_ahead_.assign(bytes.data(), transfer.byte_count);
  read_ahead_offset_ = 0;
  return receive_available_bytes(buffer, size);
}

tl::unexpected<Error> SocketChannel::fail_transfer(const Transfer& transfer) {
  Error error = socket_.get_error(transfer);
  return fail_channel(std::move(error.message), error.code);
}

tl::unexpected<Error> SocketChannel::fail_channel(std::string reason, ErrorCode code) {
  if (!failure_) failure_ = Error{code, std::move(reason)};
  unsent_.clear();
  unsent_bytes_ = 0;
  if (awaiter_ != nullptr) awaiter_->schedule_resumption(kDistantPast);
  return tl::unexpected(*failure_);
}

}  // namespace fstore
