#include "server/connection/link_connection.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

namespace fstore {
namespace {

// Further bytes wait in the LinkSession, where a small reply can pass the large ones.
constexpr int kMaxUnsentSocketBytes = 128 * kKiB;
// A thread is saturated if it has waited for at most kMaxSaturatedWaitShare of such an interval.
constexpr Duration kSampleInterval = 5ms;
constexpr double kMaxSaturatedWaitShare = 0.05;

}  // namespace

LinkConnection::LinkConnection(EventLoop& loop, SessionWorker& worker, Socket socket, const LinkRequest& request,
                               Callback on_close)
    : loop_(loop),
      socket_(std::move(socket)),
      client_(request.client),
      on_close_(std::move(on_close)),
      session_(worker, request, [this] { send_output(); }) {
  const int descriptor = socket_.get_descriptor();
  setsockopt(descriptor, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMaxUnsentSocketBytes, sizeof kMaxUnsentSocketBytes);
  client_->set_descriptor(descriptor);
  loop_.watch(descriptor, watched_events_, *this);
}

LinkConnection::~LinkConnection() {
  client_->set_descriptor(-1);
  if (!is_closed_) loop_.unwatch(socket_.get_descriptor());
}

void LinkConnection::handle_events(uint32_t events) {
  measure_saturation();
  if ((events & EPOLLOUT) != 0) send_output();
  if (is_closed_ || (events & ~uint32_t{EPOLLOUT}) == 0) return;
  thread_local const auto kBuffer = std::make_unique<std::array<char, kReceiveBytes>>();
  const Transfer transfer = socket_.receive_bytes(*kBuffer);
  if (transfer.is_failed() || transfer.is_end_of_stream) return close();
  session_.receive_bytes({kBuffer->data(), transfer.byte_count});
}

void LinkConnection::measure_saturation() {
  const TimePoint now = loop_.get_time();
  if (now < sample_time_ + kSampleInterval) return;
  const Duration wait_time = loop_.get_wait_time(now);
  const bool is_busy = wait_time - sample_wait_time_ <= (now - sample_time_) * kMaxSaturatedWaitShare;
  const bool is_send_blocked = !std::exchange(was_output_empty_, session_.get_output().empty());
  session_.set_saturated(is_busy || is_send_blocked);
  sample_time_ = now;
  sample_wait_time_ = wait_time;
}

void LinkConnection::send_output() {
  if (is_closed_) return;
  if (!session_.get_output().empty()) {
    const Transfer transfer = socket_.send_bytes(session_.get_output());
    if (transfer.is_failed()) return close();
    session_.consume_output(transfer.byte_count);
  }
  if (session_.is_finished()) return close();
  was_output_empty_ = was_output_empty_ || session_.get_output().empty();
  const uint32_t events =
      (session_.can_receive() ? uint32_t{EPOLLIN} : 0) | (session_.get_output().empty() ? 0 : uint32_t{EPOLLOUT});
  if (std::exchange(watched_events_, events) != events) loop_.watch(socket_.get_descriptor(), events, *this);
}

void LinkConnection::close() {
  is_closed_ = true;
  loop_.unwatch(socket_.get_descriptor());
  on_close_();
}

}  // namespace fstore
