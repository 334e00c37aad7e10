#include "server/connection/request_round.h"

namespace fstore {
namespace {

// More input than this holds a full batch of gets, or requests that gain nothing from one.
constexpr size_t kMaxHeldBytes = 2 * kKiB;

}  // namespace

RequestRound::RequestRound(EventLoop& loop, SessionWorker& worker)
    : loop_(loop), worker_(worker), buffer_(kMaxHeldBytes + 2 * kReceiveBytes) {}

std::span<char> RequestRound::get_receive_buffer() { return std::span(buffer_).subspan(used_bytes_, kReceiveBytes); }

void RequestRound::add_requests(Member& member, Session& session, size_t byte_count) {
  if (inputs_.empty()) loop_.call_after_watchers([this] { execute_requests(); });
  inputs_.push_back({&member, &session, {&buffer_[used_bytes_], byte_count}});
  used_bytes_ += byte_count;
  if (inputs_.size() == kMaxBatchSize || used_bytes_ > kMaxHeldBytes) execute_requests();
}

void RequestRound::execute_requests() {
  if (inputs_.empty()) return;
  const ReadSection section(worker_.reads.reader);
  const TimePoint now = loop_.get_time();
  batch_.clear();
  for (Input& input : inputs_) input.reception = input.session->start_receive(input.bytes, now, &batch_);
  batch_.look_up_rows(worker_.reads.engine.get_readable_snapshot());
  for (const Input& input : inputs_) {
    input.session->finish_receive(input.reception);
    input.member->send_replies();
  }
  inputs_.clear();
  used_bytes_ = 0;
}

}  // namespace fstore
