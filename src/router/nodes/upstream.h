#pragma once

#include <list>

#include "router/nodes/containers.h"
#include "router/nodes/node_directory.h"

namespace fstore::router {

class UpstreamPool;
struct Account;

inline constexpr Duration kMaxPromptLatency = 50ms;

// One transmission of a request.
struct Attempt {
  uint64_t sequence = 0;  // Identifies the request within its session.
  TimePoint send_time{};  // Set by add_attempt().
  // The reply will include every write that was acknowledged before this time.
  TimePoint proof_time = kDistantPast;
  Duration wait_timeout{};
  uint32_t reply_count = 1;
  LatencyClass latency_class = LatencyClass::kUnbounded;
  bool is_ping = false;  // It only tests the connection, before the request.
};

// A connection to a node. Replies are ordered, so one owner uses it alone until it releases it. It accepts requests
// before it has a stream, and sends them when the pool gives it one.
class Upstream final : private Stream::Handler {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    // Otherwise the reply is skipped without being buffered.
    [[nodiscard]] virtual bool needs_reply(const Attempt& attempt) const = 0;
    // Does not release `upstream`. `reply` is empty if it was skipped, and valid until resume_session() returns.
    virtual void receive_reply(Upstream& upstream, const Attempt& attempt, std::string_view reply) = 0;
    // Follows the replies that were received together, and progress in sending.
    virtual void resume_session() = 0;
    // The first attempt is later than usual.
    virtual void handle_late_reply(Upstream& /*upstream*/) {}
    // Called periodically once the connection has delivered nothing for 250 ms.
    virtual void handle_stall(Upstream& /*upstream*/) {}
    // Called periodically once the connection has delivered nothing for `silence`, at least 1 s. The
    // node may be working on the first attempt, or the connection may be lost without an error.
    virtual void handle_silence(Upstream& upstream, Duration silence) = 0;
    // May release `upstream`, and must if it is closed. It sends no requests and releases no other upstream.
    virtual void handle_failure(Upstream& upstream, Failure failure) = 0;
  };

  Upstream(UpstreamPool& pool, std::shared_ptr<Account> account, Backend& node)
      : pool_(pool), account_(std::move(account)), node_(node) {}

  [[nodiscard]] Backend& get_node() const { return node_; }
  [[nodiscard]] const boost::circular_buffer<Attempt>& get_attempts() const { return attempts_; }
  // False if the node cannot have received any of the attempts.
  [[nodiscard]] bool was_connected() const { return login_time_ != kNoDeadline; }
  // A time before the node authenticated this connection.
  [[nodiscard]] TimePoint get_login_time() const { return login_time_; }
  // True if the reply to an attempt has begun with NOAUTH. The node then executes none of the remaining attempts.
  [[nodiscard]] bool has_received_noauth() const;
  [[nodiscard]] bool is_late() const { return is_late_; }
  // True if a reply may have aged in the socket while the router did not receive.
  [[nodiscard]] bool was_held_back() const { return was_held_back_; }
  // For the reply to `attempt`, when it is received. True if it has followed its request within kMaxPromptLatency.
  [[nodiscard]] bool is_reply_prompt(const Attempt& attempt) const;
  // True if replies have arrived without a silence since `attempt` was sent, and the socket has no backlog. They may
  // still have queued on the link.
  [[nodiscard]] bool is_flow_steady(const Attempt& attempt) const;
  [[nodiscard]] size_t get_buffered_bytes() const {
    return output_.size() + incomplete_reply_.size() + (stream_ ? stream_->get_unsent_bytes() : 0);
  }
  // The number of bytes of all attempts so far. The node cannot have received those after get_transmitted_offset().
  [[nodiscard]] uint64_t get_output_offset() const { return flushed_bytes_ + output_.size(); }
  [[nodiscard]] uint64_t get_transmitted_offset() const {
    return flushed_bytes_ - (stream_ ? stream_->get_untransmitted_bytes() : 0);
  }

  // The caller appends the encoded request to the result, and later calls flush_output().
  std::string& add_attempt(const Attempt& attempt);
  void flush_output();
  void set_receiving(bool is_receiving);

  void set_owner(Owner& owner) { owner_ = &owner; }
  // While this is false, the node holds state for the owner, and release() closes the connection.
  void set_reusable(bool is_reusable) { is_reusable_ = is_reusable; }
  // The connection returns to the pool once its replies have arrived. The owner gets no further call.
  void release();
  // Instead of release(). The node then cancels the reads.
  void close();
  // For a connection that is probably lost: closes those of its account that have been idle for as long.
  void close_idle_siblings();

  // The argument of the last CLIENT TERM among the attempts. Until there is one, the stream's term is unknown.
  std::optional<Term> write_term;

  // For the UpstreamPool.
  ListHook state_hook;
  ListHook account_hook;
  ListHook waiting_hook;

 private:
  friend class UpstreamPool;

  void receive_bytes(std::string_view bytes) override;
  void handle_end_of_stream(const Error* failure) override;
  void handle_sent_bytes() override;

  void attach_stream(std::unique_ptr<Stream> stream, TimePoint login_time);
  // Returns false if `bytes` violate the protocol. `completed_reply` gets the storage of a reply that began earlier.
  bool receive_replies(std::string_view bytes, std::string& completed_reply);
  void finish_attempt(std::string_view reply);
  void fail(Failure failure);
  [[nodiscard]] bool may_have_overload_mark() const;

  UpstreamPool& pool_;
  std::shared_ptr<Account> account_;
  Backend& node_;
  Owner* owner_ = nullptr;
  std::unique_ptr<Stream> stream_;
  boost::circular_buffer<Attempt> attempts_;
  // When the first attempt became the first, or the connection became idle.
  TimePoint start_time_;
  TimePoint login_time_ = kNoDeadline;
  TimePoint receive_time_ = kDistantPast;
  TimePoint gap_end_time_ = kDistantPast;  // When bytes last arrived after a silence.
  TimePoint steady_time_ = kDistantPast;   // When the socket was last emptied.
  uint64_t flushed_bytes_ = 0;
  // How often the owner has added attempts well after earlier ones that had no reply yet, and when it last did.
  size_t backlog_step_count_ = 0;
  TimePoint backlog_step_time_;
  bool is_late_ = false;
  bool is_receiving_ = true;
  bool was_held_back_ = false;
  bool is_reusable_ = true;
  bool is_logged_out_ = false;  // Also if that is only possible.
  bool has_received_noauth_ = false;
  bool is_closed_ = false;
  // Of the reply that is being received:
  bool is_skipping_reply_ = false;
  bool is_error_reply_ = false;
  ReplyScanner scanner_;
  std::string output_;
  std::string incomplete_reply_;
  std::list<Upstream>::iterator entry_;
};

}  // namespace fstore::router
