#pragma once

#include "router/nodes/containers.h"
#include "router/nodes/stream.h"
#include "router/session/routed_request.h"

namespace fstore::router {

// The requests of one client whose replies it has not got yet, in order, and the replies on their way to its stream.
class Pipeline {
 public:
  // `spare_output` is empty. The pipeline takes its allocation while it collects replies.
  explicit Pipeline(std::string& spare_output) : spare_output_(spare_output) {}

  [[nodiscard]] bool is_empty() const { return requests_.empty(); }
  [[nodiscard]] size_t get_request_count() const { return requests_.size(); }
  [[nodiscard]] uint64_t get_first_sequence() const { return first_sequence_; }
  [[nodiscard]] uint64_t get_end_sequence() const { return first_sequence_ + requests_.size(); }
  [[nodiscard]] const auto& get_requests() const { return requests_; }
  // Null if its reply has been delivered. `sequence` is below get_end_sequence().
  [[nodiscard]] RoutedRequest* find_request(uint64_t sequence) const {
    return sequence < first_sequence_ ? nullptr : requests_[sequence - first_sequence_].get();
  }
  [[nodiscard]] size_t get_output_bytes() const { return output_.size(); }
  [[nodiscard]] size_t get_memory_bytes() const { return request_bytes_ + get_output_bytes(); }

  // The caller then fills RoutedRequest::bytes, and calls update_memory().
  RoutedRequest& add_request(RequestType type, TimePoint arrival_time);
  void update_memory(RoutedRequest& request);
  // Keeps a copy until the earlier replies have been delivered.
  void hold_reply(RoutedRequest& request, std::string_view reply);
  void add_local_reply(std::string_view reply);
  void remove_first_request();

  void append_output(std::string_view bytes);
  // The output ends inside a reply. Removes all requests, and discards all later output, which would continue that
  // reply.
  void truncate_output();
  // Returns the number of bytes.
  size_t flush_output(Stream& stream);

 private:
  std::string& spare_output_;
  boost::circular_buffer<std::unique_ptr<RoutedRequest>> requests_;
  uint64_t first_sequence_ = 0;
  size_t request_bytes_ = 0;
  std::string output_;
  bool is_output_truncated_ = false;
};

}  // namespace fstore::router
