#include "tools/load_generator/delay_proxy.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <cerrno>
#include <deque>
#include <thread>

#include "runtime/base/bytes.h"
#include "tools/load_generator/random.h"

namespace fstore::bench {
namespace {

constexpr size_t kReceiveSize = 64 * kKiB;
constexpr Duration kStopPollInterval = 100ms;
constexpr Duration kIdleTimeout = 1h;
constexpr Duration kJitterPeriod = 40ms;

struct Chunk {
  TimePoint due_time;
  std::string bytes;  // Empty at the end of the stream.
};

// All connections share the jitter of a moment, as on a machine whose CPUs or network device are contended.
TimePoint get_due_time(ProxyDelay delay) {
  const TimePoint now = BootClock::now();
  const double fraction = Random(static_cast<uint64_t>(now.time_since_epoch() / kJitterPeriod), 0).draw_fraction();
  // The median is a fifteenth of the maximum, and the 90th percentile a quarter.
  return now + delay.minimum + duration_cast<Duration>(delay.max_jitter / (1 + 29 * fraction));
}

// A negative `descriptor` only waits.
bool wait_for_event(int descriptor, int16_t event, Duration timeout) {
  timeout = std::max(timeout, Duration::zero());
  const timespec time{timeout / 1s, (timeout % 1s).count()};
  pollfd request{.fd = descriptor, .events = event};
  return ppoll(&request, 1, &time, nullptr) > 0;
}

bool send_all(int descriptor, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t size = send(descriptor, bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (size >= 0) {
      bytes.remove_prefix(static_cast<size_t>(size));
    } else if (errno == EAGAIN || errno == EINTR) {
      wait_for_event(descriptor, POLLOUT, kIdleTimeout);
    } else {
      return false;
    }
  }
  return true;
}

// It does not receive while a send waits, so it holds at most the bytes that arrive within `delay`.
void forward_stream(int source, int destination, ProxyDelay delay) {
  std::deque<Chunk> chunks;
  std::string buffer(kReceiveSize, '\0');
  while (true) {
    const bool has_ended = !chunks.empty() && chunks.back().bytes.empty();
    const Duration timeout = chunks.empty() ? kIdleTimeout : chunks.front().due_time - BootClock::now();
    if (wait_for_event(has_ended ? -1 : source, POLLIN, timeout)) {
      const ssize_t size = recv(source, buffer.data(), buffer.size(), 0);
      if (size >= 0 || (errno != EAGAIN && errno != EINTR)) {
        chunks.push_back({get_due_time(delay), {buffer.data(), static_cast<size_t>(std::max<ssize_t>(size, 0))}});
      }
    }
    for (; !chunks.empty() && chunks.front().due_time <= BootClock::now(); chunks.pop_front()) {
      if (chunks.front().bytes.empty() || !send_all(destination, chunks.front().bytes)) {
        shutdown(destination, SHUT_WR);
        return;
      }
    }
  }
}

void forward_connection(const FileDescriptor& client, const SocketAddress& target, ProxyDelay delay) {
  const Result<FileDescriptor> server = start_connecting(target);
  if (!server) return;
  std::thread requests([&] { forward_stream(client.get(), server->get(), delay); });
  forward_stream(server->get(), client.get(), delay);
  shutdown(client.get(), SHUT_RD);
  requests.join();
}

}  // namespace

void run_delay_proxy(const FileDescriptor& listener, const SocketAddress& target, ProxyDelay delay,
                     const std::atomic<bool>& is_stopped) {
  prctl(PR_SET_TIMERSLACK, 1);  // New threads inherit it. The default would add 50 us to each delay.
  while (!is_stopped) {
    if (!wait_for_event(listener.get(), POLLIN, kStopPollInterval)) continue;
    FileDescriptor client(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (client.is_open()) std::thread(forward_connection, std::move(client), target, delay).detach();
  }
}

}  // namespace fstore::bench
