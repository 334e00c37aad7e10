#pragma once

#include <boost/container/static_vector.hpp>
#include <span>
#include <vector>

#include "runtime/base/event_loop.h"
#include "server/session/session.h"

namespace fstore {

// The receive buffer of one reader loop. It holds what a few ready connections have sent, so that their gets are looked
// up as one batch. It never waits for more: the requests execute before the loop polls again or does anything else.
class RequestRound {
 public:
  class Member {
   public:
    virtual ~Member() = default;
    // Follows the execution of the session's requests.
    virtual void send_replies() = 0;
  };

  RequestRound(EventLoop& loop, SessionWorker& worker);

  // Unused space for one receive call. Also available while the requests execute.
  std::span<char> get_receive_buffer();
  // Called from a watcher of the loop, after `byte_count` bytes for `session` were received into get_receive_buffer().
  void add_requests(Member& member, Session& session, size_t byte_count);

 private:
  struct Input {
    Member* member;
    Session* session;
    std::string_view bytes;
    Session::Reception reception;
  };

  void execute_requests();

  EventLoop& loop_;
  SessionWorker& worker_;
  RequestBatch batch_{worker_.reads};
  std::vector<char> buffer_;
  size_t used_bytes_ = 0;
  boost::container::static_vector<Input, kMaxBatchSize> inputs_;
};

}  // namespace fstore
