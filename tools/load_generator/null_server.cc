#include "tools/load_generator/null_server.h"

#include <fmt/core.h>
#include <poll.h>

#include <list>
#include <mutex>
#include <thread>

#include "runtime/base/busy_poller.h"
#include "tools/history/commands.h"
#include "tools/load_generator/channel.h"
#include "tools/load_generator/options.h"

namespace fstore::bench {
namespace {

constexpr Duration kPollInterval = 20ms;
constexpr size_t kMaxOutputSize = 64 * kMiB;

std::map<std::string_view, std::string> build_replies() {
  const Options shop;
  const std::string value((shop.min_value_size + shop.max_value_size) / 2, 'v');
  const std::string prefix = "*3\r\n:1\r\n:1\r\n";
  std::map<std::string_view, std::string> replies{
      {"ROW.GET", prefix}, {"ROW.MGET", prefix}, {"ROW.SCAN", prefix}, {"TABLE.LIST", prefix + "*0\r\n"}};
  client::append_argument(replies["ROW.GET"], value);
  client::append_array_header(replies["ROW.MGET"], shop.multi_get_key_count);
  for (uint32_t index = 0; index < shop.multi_get_key_count; ++index) {
    client::append_argument(replies["ROW.MGET"], value);
  }
  client::append_array_header(replies["ROW.SCAN"], size_t{2} * shop.scan_row_count);
  for (uint32_t key = 0; key < shop.scan_row_count; ++key) {
    client::append_argument(replies["ROW.SCAN"], fmt::format("{:0{}}", key, history::CommandCodec::kKeyDigitCount));
    client::append_argument(replies["ROW.SCAN"], value);
  }
  return replies;
}

// A request is a RESP array, so the reply parser reads it.
class NullChannel final : public Channel {
 public:
  NullChannel(Poller& poller, const NullReplies& replies, FileDescriptor socket) : Channel(poller), replies_(replies) {
    attach_socket(std::move(socket));
  }

 private:
  bool handle_reply(client::Reply request, TimePoint /*receive_time*/) override {
    return replies_.append_reply(request, get_output());
  }

  void finish_replies() override { flush_output(); }
  void handle_failure(history::Outcome /*outcome*/) override {}

  const NullReplies& replies_;
};

struct AcceptedSockets {
  std::mutex mutex;
  std::vector<FileDescriptor> sockets;  // Guarded by mutex.
};

void serve_sockets(AcceptedSockets& accepted, Duration poll_time, const std::atomic<bool>& is_stopped) {
  const NullReplies replies;
  Poller poller(Poller::kMaxEventCount);
  // It is scheduled like a node's reader thread.
  set_current_thread_slice(kReaderSliceDuration);
  std::atomic<Duration> polled_time{};
  BusyPoller busy_poller(poll_time, polled_time);
  std::list<NullChannel> channels;
  while (!is_stopped) {
    const TimePoint deadline = BootClock::now() + kPollInterval;
    while (BootClock::now() < deadline) {
      busy_poller.wait_for_events(
          [&](bool may_block) { return poller.poll_channels(may_block ? deadline : TimePoint()); });
    }
    const std::lock_guard lock(accepted.mutex);
    if (accepted.sockets.empty()) continue;
    channels.remove_if([](const NullChannel& channel) { return !channel.is_open(); });
    for (FileDescriptor& socket : accepted.sockets) channels.emplace_back(poller, replies, std::move(socket));
    accepted.sockets.clear();
  }
}

}  // namespace

NullReplies::NullReplies() : replies_(build_replies()) {}

bool NullReplies::append_reply(client::Reply request, std::string& output) const {
  if (request.size() < 2 || output.size() > kMaxOutputSize) return false;
  const auto reply = replies_.find(request[1].text);
  output.append(reply != replies_.end() ? std::string_view(reply->second) : "+OK\r\n");
  return true;
}

void run_null_server(const FileDescriptor& listener, uint32_t thread_count, const CpuList& cpus, Duration poll_time,
                     const std::atomic<bool>& is_stopped) {
  std::vector<AcceptedSockets> queues(thread_count);
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (size_t index = 0; index < thread_count; ++index) {
    threads.emplace_back([&, index] {
      pin_current_thread(cpus, index);
      serve_sockets(queues[index], poll_time, is_stopped);
    });
  }
  for (size_t connection_count = 0; !is_stopped;) {
    pollfd request{listener.get(), POLLIN, 0};
    poll(&request, 1, static_cast<int>(to_milliseconds(kPollInterval)));
    FileDescriptor socket(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket.is_open()) continue;
    AcceptedSockets& queue = queues[connection_count++ % queues.size()];
    const std::lock_guard lock(queue.mutex);
    queue.sockets.push_back(std::move(socket));
  }
}

}  // namespace fstore::bench
