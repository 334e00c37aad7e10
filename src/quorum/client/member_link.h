#pragma once

#include <functional>
#include <map>
#include <optional>

#include "quorum/protocol/messages.h"
#include "runtime/base/task_group.h"
#include "runtime/net/transport.h"

namespace fstore::quorum {

// The requests to one log node. They share a connection, which is opened on demand. It is used on one executor, and
// must outlive its requests.
class MemberLink {
 public:
  MemberLink(Transport& transport, std::string address) : transport_(transport), address_(std::move(address)) {}

  [[nodiscard]] const std::string& get_address() const { return address_; }
  // When a reply last arrived while its request was still waiting.
  [[nodiscard]] TimePoint get_reply_time() const { return reply_time_; }
  // The received part of a reply that is still arriving.
  [[nodiscard]] size_t get_partial_reply_bytes() const { return channel_ ? channel_->get_partial_message_bytes() : 0; }

  // Sends `request` at most once, with a new id, so the reply was produced after this call. Fails as soon as the
  // connection does.
  template <typename Request>
  Task<Result<typename Request::Reply>> send_request(Request request, TimePoint deadline) {
    request.request_id = ++last_request_id_;
    const Result<SharedBytes> reply = co_await exchange_messages(request.request_id, encode_message(request), deadline);
    FSTORE_CO_RETURN_IF_ERROR(reply);
    co_return decode_message<typename Request::Reply>(**reply);
  }

 private:
  struct PendingRequest {
    SharedBytes unsent_message;
    Promise<Result<SharedBytes>> reply;
  };

  Task<Result<SharedBytes>> exchange_messages(uint64_t request_id, SharedBytes message, TimePoint deadline);
  Task<> run_connection();
  Task<Error> receive_replies();

  Transport& transport_;
  const std::string address_;
  uint64_t last_request_id_ = 0;
  TimePoint reply_time_ = kDistantPast;
  std::map<uint64_t, PendingRequest> pending_requests_;
  std::unique_ptr<Channel> channel_;
  TaskGroup connection_;
};

// The links of one executor, by address.
class MemberLinks {
 public:
  explicit MemberLinks(Transport& transport) : transport_(transport) {}

  MemberLink& get_link(const std::string& address) {
    return links_.try_emplace(address, transport_, address).first->second;
  }

 private:
  Transport& transport_;
  std::map<std::string, MemberLink> links_;
};

// What the root says about a generation. `addresses` are those of the two or three members that confirmed its creation.
struct GenerationMembers {
  GenerationId id;
  std::vector<std::string> addresses;
};

}  // namespace fstore::quorum
