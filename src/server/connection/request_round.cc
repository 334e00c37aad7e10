#include "server/connection/request_round.h"

#include "server/session/get_batch.h"

namespace fstore {
namespace {

constexpr size_t kReceiveBytes = 64 * kKiB;
// More input than this holds a full batch of gets, or requests that gain nothing from one.
constexpr size_t kMaxHeldBytes = 2 * kKiB;

}  // namespace

RequestRound::RequestRound(EventLoop& loop, SessionWorker& worker)
    : loop_(loop), worker_(worker), buffer_(kMaxHeldBytes + 2 * kReceiveBytes) {}

std::span<char> RequestRound::get_receive_buffer() { return std::span(buffer_).subspan(used_bytes_, kReceiveBytes); }

void RequestRound::add_requests(Member& member, const Session& session, size_t byte_count) {
  if (inputs_.empty()) loop_.call_after_watchers([this] { execute_requests(); });
  inputs_.push_back({&member, &session, {&buffer_[used_bytes_], byte_count}});
  used_bytes_ += byte_count;
  if (inputs_.size() == kMaxBatchSize || used_bytes_ > kMaxHeldBytes) execute_requests();
}

void RequestRound::execute_requests() {
  if (inputs_.empty()) return;
  GetBatch gets(worker_);
  if (const Snapshot* snapshot = worker_.engine.get_readable_snapshot(); snapshot != nullptr && inputs_.size() > 1) {
    for (const Input& input : inputs_) input.session->add_gets(input.bytes, gets);
    gets.look_up_rows(*snapshot);
  }
  for (const Input& input : inputs_) input.member->execute_requests(input.bytes);
  inputs_.clear();
  used_bytes_ = 0;
}

}  // namespace fstore
