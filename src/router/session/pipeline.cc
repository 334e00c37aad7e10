#include "router/session/pipeline.h"

namespace fstore::router {

RoutedRequest& Pipeline::add_request(RequestType type, TimePoint arrival_time) {
  const uint64_t sequence = get_end_sequence();
  append_element(requests_, std::make_unique<RoutedRequest>());
  RoutedRequest& request = *requests_.back();
  request.type = type;
  request.sequence = sequence;
  request.arrival_time = arrival_time;
  return request;
}

void Pipeline::update_memory(RoutedRequest& request) {
  const size_t byte_count = sizeof(RoutedRequest) + request.bytes.size() + request.reply.size();
  request_bytes_ += byte_count - std::exchange(request.memory_bytes, byte_count);
}

void Pipeline::hold_reply(RoutedRequest& request, std::string_view reply) {
  request.state = RequestState::kAnswered;
  request.reply = reply;
  update_memory(request);
}

void Pipeline::add_local_reply(std::string_view reply) {
  is_empty() ? append_output(reply) : hold_reply(add_request(RequestType::kLocal, {}), reply);
}

void Pipeline::remove_first_request() {
  request_bytes_ -= requests_.front()->memory_bytes;
  remove_first_element(requests_);
  ++first_sequence_;
  // The requests of a pipeline have left the CPU's caches while they waited, and their replies arrive together.
  if (requests_.size() < 2) return;
  const auto* bytes = reinterpret_cast<const char*>(requests_[1].get());
  for (size_t offset = 0; offset < sizeof(RoutedRequest); offset += 64) __builtin_prefetch(bytes + offset, 1);
}

void Pipeline::append_output(std::string_view bytes) {
  if (is_output_truncated_) return;
  if (output_.empty()) output_.swap(spare_output_);
  output_ += bytes;
}

void Pipeline::truncate_output() {
  is_output_truncated_ = true;
  while (!is_empty()) remove_first_request();
}

size_t Pipeline::flush_output(Stream& stream) {
  const size_t byte_count = output_.size();
  if (byte_count == 0) return 0;
  stream.send_bytes(output_);
  clear_buffer(output_, 256 * kKiB);
  output_.swap(spare_output_);
  return byte_count;
}

}  // namespace fstore::router
