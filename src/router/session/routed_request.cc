#include "router/session/routed_request.h"

#include "router/nodes/containers.h"

namespace fstore::router {
namespace {

constexpr size_t kMaxPooledCount = 1024;

}  // namespace

std::unique_ptr<RoutedRequest> RequestPool::take_request() {
  if (requests_.empty()) return std::make_unique<RoutedRequest>();
  std::unique_ptr<RoutedRequest> request = std::move(requests_.back());
  requests_.pop_back();
  return request;
}

void RequestPool::return_request(std::unique_ptr<RoutedRequest> request) {
  if (requests_.size() == kMaxPooledCount) return;
  static_cast<RequestFields&>(*request) = {};
  clear_buffer(request->bytes);
  clear_buffer(request->reply);
  requests_.push_back(std::move(request));
}

}  // namespace fstore::router
