#include "tools/load_generator/null_server.h"

#include <fmt/core.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <deque>
#include <list>
#include <random>
#include <thread>

#include "runtime/base/mutex.h"
#include "tools/history/commands.h"
#include "tools/load_generator/channel.h"
#include "tools/load_generator/options.h"
#include "tools/load_generator/random_reader.h"

namespace fstore::bench {
namespace {

constexpr Duration kPollInterval = 20ms;
constexpr size_t kMaxOutputSize = 64 * kMiB;
constexpr size_t kMaxHeldReplyCount = 65'536;  // Per connection.
constexpr uint32_t kScanLookupCount = 2;       // The shop workload's 20 rows span at least two leaves of 8 KiB.

std::map<std::string_view, NullReply> build_replies() {
  const Options shop;
  const std::string value((shop.min_value_size + shop.max_value_size) / 2, 'v');
  const std::string prefix = "*3\r\n:1\r\n:1\r\n";
  NullReply get{prefix, 1};
  client::append_argument(get.text, value);
  NullReply multi_get{prefix, shop.multi_get_key_count};
  client::append_array_header(multi_get.text, shop.multi_get_key_count);
  for (uint32_t index = 0; index < shop.multi_get_key_count; ++index) client::append_argument(multi_get.text, value);
  NullReply scan{prefix, kScanLookupCount};
  client::append_array_header(scan.text, size_t{2} * shop.scan_row_count);
  for (uint32_t key = 0; key < shop.scan_row_count; ++key) {
    client::append_argument(scan.text, fmt::format("{:0{}}", key, history::CommandCodec::kKeyDigitCount));
    client::append_argument(scan.text, value);
  }
  return {{"ROW.GET", get}, {"ROW.MGET", multi_get}, {"ROW.SCAN", scan}, {"TABLE.LIST", {prefix + "*0\r\n"}}};
}

// The state that the connections of one thread share.
struct LoopState {
  const NullServerOptions& options;
  Random random{std::random_device()(), 0};
  NullReplies replies;
  Poller poller{Poller::kMaxEventCount};
  std::unique_ptr<RandomReader> reader;  // Null without a file.
};

// A request is a RESP array, so the reply parser reads it.
class NullChannel final : public Channel {
 public:
  NullChannel(LoopState& state, FileDescriptor socket) : Channel(state.poller), state_(state) {
    attach_socket(std::move(socket));
  }

  // Reads in flight point into the channel.
  [[nodiscard]] bool can_be_destroyed() const { return !is_open() && held_replies_.empty(); }

  static void complete_read(void* tag) {
    HeldReply& held_reply = *static_cast<HeldReply*>(tag);
    if (--held_reply.pending_read_count == 0) held_reply.channel.send_completed_replies();
  }

 private:
  // A reply that waits for its own reads, or for an earlier reply.
  struct HeldReply {
    NullChannel& channel;
    std::string_view text;
    uint32_t pending_read_count = 0;
  };

  bool handle_reply(client::Reply request, TimePoint /*receive_time*/) override {
    const NullReply* reply = state_.replies.find_reply(request, get_output());
    if (reply == nullptr || held_replies_.size() >= kMaxHeldReplyCount) return false;
    uint32_t read_count = 0;
    for (uint32_t index = 0; state_.reader && index < reply->lookup_count; ++index) {
      if (state_.random.draw_with_percent(state_.options.miss_percent)) ++read_count;
    }
    if (read_count == 0 && held_replies_.empty()) {
      get_output().append(reply->text);
      return true;
    }
    held_replies_.push_back({*this, reply->text, read_count});
    for (uint32_t index = 0; index < read_count; ++index) state_.reader->queue_read(&held_replies_.back());
    return true;
  }

  void send_completed_replies() {
    for (; !held_replies_.empty() && held_replies_.front().pending_read_count == 0; held_replies_.pop_front()) {
      if (is_open()) get_output().append(held_replies_.front().text);
    }
    if (is_open()) flush_output();
  }

  void finish_replies() override { flush_output(); }
  void handle_failure(history::Outcome /*outcome*/) override {}

  LoopState& state_;
  std::deque<HeldReply> held_replies_;
};

// Submitting first keeps the device busy while replies are sent. The second call uses the slots that became free.
Status process_reads(RandomReader& reader) {
  FSTORE_RETURN_IF_ERROR(reader.submit_reads());
  FSTORE_RETURN_IF_ERROR(reader.reap_reads(NullChannel::complete_read));
  return reader.submit_reads();
}

class NullLoop {
 public:
  explicit NullLoop(const NullServerOptions& options) : state_{options} {
    state_.poller.watch_wakeups(accept_event_.get());
  }

  Status open_file() {
    const NullServerOptions& options = state_.options;
    if (options.file_path.empty()) return {};
    auto reader = RandomReader::open_file(options.file_path, options.read_size, Random(state_.random(), 0));
    FSTORE_RETURN_IF_ERROR(reader);
    state_.reader = std::move(*reader);
    state_.poller.watch_wakeups(state_.reader->get_completion_descriptor());
    return {};
  }

  // Thread-safe.
  void add_socket(FileDescriptor socket) {
    const MutexLock lock(mutex_);
    accepted_sockets_.push_back(std::move(socket));
    has_accepted_sockets_ = true;
    eventfd_write(accept_event_.get(), 1);
  }

  Status serve_sockets(const std::atomic<bool>& is_finished) {
    // It is scheduled like a node's reader thread.
    set_current_thread_slice(kReaderSliceDuration);
    std::atomic<Duration> polled_time{};
    BusyPoller busy_poller(state_.options.poll_time, polled_time);
    while (!is_finished) {
      const TimePoint deadline = BootClock::now() + kPollInterval;
      busy_poller.wait_for_events(
          [&](bool may_block) { return state_.poller.poll_channels(may_block ? deadline : TimePoint()); });
      if (state_.reader) FSTORE_RETURN_IF_ERROR(process_reads(*state_.reader));
      if (has_accepted_sockets_) attach_accepted_sockets();
    }
    return {};
  }

 private:
  void attach_accepted_sockets() {
    const MutexLock lock(mutex_);
    has_accepted_sockets_ = false;
    channels_.remove_if([](const NullChannel& channel) { return channel.can_be_destroyed(); });
    for (FileDescriptor& socket : accepted_sockets_) channels_.emplace_back(state_, std::move(socket));
    accepted_sockets_.clear();
  }

  LoopState state_;
  std::list<NullChannel> channels_;
  FileDescriptor accept_event_{eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)};
  std::atomic<bool> has_accepted_sockets_ = false;
  Mutex mutex_;
  std::vector<FileDescriptor> accepted_sockets_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace

NullReplies::NullReplies() : replies_(build_replies()) {}

const NullReply* NullReplies::find_reply(client::Reply request, const std::string& output) const {
  if (request.size() < 2 || output.size() > kMaxOutputSize) return nullptr;
  const auto reply = replies_.find(request[1].text);
  return reply != replies_.end() ? &reply->second : &default_reply_;
}

Status run_null_server(const FileDescriptor& listener, const NullServerOptions& options,
                       const std::atomic<bool>& is_stopped) {
  std::deque<NullLoop> loops;
  while (loops.size() < options.thread_count) FSTORE_RETURN_IF_ERROR(loops.emplace_back(options).open_file());
  std::atomic<bool> is_finished = false;
  std::vector<Status> statuses(loops.size());
  std::vector<std::jthread> threads;
  threads.reserve(loops.size());
  for (size_t index = 0; index < loops.size(); ++index) {
    threads.emplace_back([&, index] {
      pin_current_thread(options.cpus, index);
      statuses[index] = loops[index].serve_sockets(is_finished);
      is_finished = true;
    });
  }
  for (size_t connection_count = 0; !is_stopped && !is_finished;) {
    pollfd request{listener.get(), POLLIN, 0};
    poll(&request, 1, static_cast<int>(to_milliseconds(kPollInterval)));
    FileDescriptor socket(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (socket.is_open()) loops[connection_count++ % loops.size()].add_socket(std::move(socket));
  }
  is_finished = true;
  threads.clear();
  for (const Status& status : statuses) FSTORE_RETURN_IF_ERROR(status);
  return {};
}

}  // namespace fstore::bench
