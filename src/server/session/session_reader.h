#pragma once

#include "engine/reads/read_session.h"
#include "server/auth/login.h"
#include "server/session/reply_queue.h"
#include "server/session/request.h"
#include "server/session/session_context.h"

namespace fstore {

// Passes the reads of one session to its ReadSession, and appends their replies.
class SessionReader {
 public:
  // `protocol` is that of the session, which does not change while a read is pending.
  SessionReader(SessionWorker& worker, ReplyQueue& replies, const Protocol& protocol, const Login& login,
                Callback on_long_wait)
      : worker_(worker),
        replies_(replies),
        protocol_(protocol),
        login_(login),
        session_(worker.reads, std::move(on_long_wait)),
        prefetch_share_(worker.reads) {}

  ReadSession& get_session() { return session_; }
  [[nodiscard]] const ReadSession& get_session() const { return session_; }

  // These four need an open ReadSection. `now` is a clock reading from the start of the turn.
  // The first two append the reply, or append nothing and return false if the read needs a wait, a page fetch, a
  // reservation or more than one slice. This one then leaves what it has found in `lookup`.
  bool try_read(const Request& request, FirstLookup& lookup, TimePoint now);
  bool try_read(const Request& request, DeferredRequest::Read& read, MemoryOwner owner, TimePoint now);
  // The work of the first of these since the last call, except that of a get.
  size_t take_work_bytes() { return std::exchange(work_bytes_, 0); }
  // For a read whose turn has come.
  void start_read(DeferredRequest& deferred, const FirstLookup& lookup, RequestContext context);
  void start_prefetch(DeferredRequest& deferred, FirstLookup lookup, RequestContext context);
  [[nodiscard]] bool can_prefetch() const {
    return prefetch_share_.can_prefetch() && !worker_.reads.fetcher.is_congested();
  }

  // Called without a suspension after ReadSession::complete_read().
  void finish_read(const ReadOutcome& outcome, DeferredRequest& deferred);
  // Only a user with Right::kMonitor sees `store_error`, which names the endpoint, the bucket and objects.
  void refuse_read(Refusal refusal, std::string_view reason, std::string_view store_error = {});
  // Present if a read was refused since the last call.
  std::optional<Refusal> take_refusal() { return std::exchange(refusal_, std::nullopt); }
  // For a request that is_refused().
  void refuse_unstarted_read(const Request& request);

 private:
  bool try_execute(const Request& request, const Snapshot& snapshot, FirstLookup& lookup, TimePoint now);
  // Converts ReadOutcome::number into that of the reply. `deadline_ms` is ReadOutcome::min_deadline_ms.
  [[nodiscard]] int64_t get_reply_number(const ReadRequest& request, int64_t number, uint64_t deadline_ms) const;
  void append_reply(const Request& request, const ReadOutcome& outcome, DeferredRequest::Read& read);
  void write_missing_table_error(Position position, std::string_view table);
  void shed_read(const ReadRequest& request);

  SessionWorker& worker_;
  ReplyQueue& replies_;
  const Protocol& protocol_;
  const Login& login_;
  size_t work_bytes_ = 0;
  std::optional<Refusal> refusal_;
  ReadSession session_;
  PrefetchShare prefetch_share_;
};

}  // namespace fstore
