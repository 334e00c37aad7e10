// Starts a log node on a disk that has the input as frames, and sends it the input as each kind of request.
#include <deque>

#include "quorum/member/log_member.h"
#include "simulation/simulated_log_disk.h"
#include "support/scheduler.h"

#include <spdlog/spdlog.h>

namespace fstore::quorum {
namespace {

std::string wrap_payload(auto type, std::string_view payload) {
  std::string bytes = begin_envelope(static_cast<ObjectType>(type)).append(payload);
  finish_envelope(bytes);
  return bytes;
}

class ScriptedChannel final : public Channel {
 public:
  void send_message(SharedBytes message) override {
    FSTORE_CHECK(decode_message<StateReply>(*message) || decode_message<Description>(*message));
  }
  [[nodiscard]] size_t get_unsent_bytes() const override { return 0; }
  Task<Result<SharedBytes>> receive_message(Duration /*idle_timeout*/) override {
    if (requests.empty()) co_return make_error(ErrorCode::kUnavailable, "closed");
    const SharedBytes request = share_bytes(std::move(requests.front()));
    requests.pop_front();
    co_await sleep_for(request->size() % 3 * 200us);
    co_return request;
  }

  std::deque<std::string> requests;
};

}  // namespace

// The input is a sequence of parts, each with a kind, a length and a payload.
extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  constexpr uint8_t kRequestKindCount = 9;
  spdlog::set_level(spdlog::level::off);
  SimulatedLogDisk disk(1);
  disk.bytes.resize(kBlockBytes);
  auto channel = std::make_unique<ScriptedChannel>();
  for (std::string_view input(data, size); input.size() >= 2;) {
    const int kind = static_cast<uint8_t>(input[0]) % (kRequestKindCount + 2);
    const std::string_view payload = input.substr(2, static_cast<uint8_t>(input[1]) % 16);
    input.remove_prefix(2 + payload.size());
    static_cast<void>(decode_message<StateReply>(wrap_payload(StateReply::kType, payload)));
    static_cast<void>(decode_message<Description>(wrap_payload(Description::kType, payload)));
    if (kind < kRequestKindCount) {
      channel->requests.push_back(wrap_payload(fmt::underlying(Describe::kType) + kind, payload));
    } else if (kind == kRequestKindCount) {
      disk.bytes += pad_to_blocks(wrap_payload(Frame::kType, payload));
    } else {
      disk.bytes.append(payload).append(kBlockBytes - payload.size(), '\0');
    }
  }
  disk.open_file();

  Scheduler scheduler;
  Executor& executor = scheduler.create_executor();
  LogMember member({.capacity_bytes = disk.bytes.size() + 4 * kBlockBytes}, disk);
  FSTORE_CHECK(scheduler.run_task(executor, member.open_disk()));
  scheduler.run_task(executor, member.serve_channel(std::move(channel)));
  scheduler.run_for(10ms);
  return 0;
}

}  // namespace fstore::quorum
