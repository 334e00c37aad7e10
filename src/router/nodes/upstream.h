#pragma once

#include "router/nodes/containers.h"
#include "router/nodes/node_directory.h"
#include "runtime/base/timer.h"
#include "server/resp/link_frames.h"

namespace fstore::router {

class Link;
class UpstreamPool;

// Beyond the node's round trip.
inline constexpr Duration kMaxTransitDelay = 50ms;
inline constexpr Duration kMinStallDuration = 250ms;

// One transmission of a request.
struct Attempt {
  uint64_t sequence = 0;  // Identifies the request within its session.
  TimePoint send_time{};  // Set by add_attempt().
  // The reply will include every write that was acknowledged before this time.
  TimePoint proof_time = kDistantPast;
  // The highest position of the session that the node looks up: in the read itself, and in the reads that follow it.
  Position session_token = 0;
  Position verified_position = 0;
  uint32_t reply_count = 1;
  LatencyClass latency_class = LatencyClass::kUnbounded;
};

// A stream of a Link, which is a session on the node. Its replies are ordered, so one owner uses it alone until it
// releases it. Getting one takes no round trip.
class Upstream {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    // Otherwise the reply is skipped without being buffered.
    [[nodiscard]] virtual bool needs_reply(const Attempt& attempt) const = 0;
    // Does not release `upstream`. `reply` is empty if it was skipped, and valid until resume_session() returns.
    virtual void receive_reply(Upstream& upstream, const Attempt& attempt, std::string_view reply) = 0;
    // Follows the replies that were received together, progress in sending, and a change of is_draining().
    virtual void resume_session() = 0;
    // Called once the first attempt is later than usual, or else after kMinStallDuration, and then periodically. The
    // stream has transferred nothing for `idle_time` beyond the round trip.
    virtual void handle_delay(Upstream& upstream, Duration idle_time) = 0;
    // May release `upstream`, and must from Failure::kLost on. It sends no requests and releases no other upstream.
    virtual void handle_failure(Upstream& upstream, Failure failure) = 0;
  };

  Upstream(Link& link, StreamId id);

  [[nodiscard]] Backend& get_node() const { return node_; }
  [[nodiscard]] const boost::circular_buffer<Attempt>& get_attempts() const { return attempts_; }
  // False if the node cannot have received any of the attempts.
  [[nodiscard]] bool was_connected() const;
  // True if the node is about to close the link, and to discard the replies that are held back.
  [[nodiscard]] bool is_draining() const;
  // True if the reply to an attempt has begun with NOAUTH. The node then executes none of the remaining attempts.
  [[nodiscard]] bool has_received_noauth() const;
  // True if NOAUTH means that the node has revoked a handle. Whether the password is still valid shows on another
  // upstream.
  [[nodiscard]] bool has_login() const { return handle_ != kAnonymousHandle; }
  // True if a reply may have aged on the node while the router gave it no window.
  [[nodiscard]] bool was_held_back() const { return was_held_back_; }
  // True inside a reply, and shortly after one.
  [[nodiscard]] bool is_receiving_replies() const;
  // For the reply to `attempt`, when it is received. True if it has followed its request within kMaxTransitDelay.
  [[nodiscard]] bool has_low_latency(const Attempt& attempt) const;
  // True if replies have arrived without a gap since `attempt` was sent, and the socket has no backlog. They may still
  // have queued in the network.
  [[nodiscard]] bool is_flow_steady(const Attempt& attempt) const;
  // For how long the node has had `attempt`, apart from any long wait of an earlier read for a proof or a position.
  [[nodiscard]] Duration get_delay(const Attempt& attempt) const {
    return receive_time_ - std::max(attempt.send_time + node_.round_trip_time, wait_end_time_);
  }
  [[nodiscard]] size_t get_buffered_bytes() const { return output_.size() + incomplete_reply_.size(); }
  // What the node has still to send of a large reply. 0 from a node of 0.5.0.
  [[nodiscard]] size_t get_announced_bytes() const { return announced_bytes_; }
  // What has arrived of the reply to the first attempt.
  [[nodiscard]] std::string_view get_incomplete_reply() const { return incomplete_reply_; }
  // The number of bytes of all attempts so far. The node cannot have received those after get_transmitted_offset().
  [[nodiscard]] uint64_t get_output_offset() const { return sent_bytes_ + output_.size() - output_offset_; }
  [[nodiscard]] uint64_t get_transmitted_offset() const { return std::min(sent_bytes_, max_received_bytes_); }

  // The caller appends the encoded request to the result, and later calls flush_output().
  std::string& add_attempt(const Attempt& attempt);
  // Passes as much to the link as the window allows.
  void flush_output();
  // While `is_receiving` is false, at most the remaining window arrives.
  void set_receiving(bool is_receiving);
  // Removes the bytes of the incomplete reply after the first `byte_count`. The owner's receive_reply() omits them.
  void truncate_incomplete_reply(size_t byte_count) { incomplete_reply_.substr(0, byte_count).swap(incomplete_reply_); }
  // The owner's client has received `byte_count` bytes, so the node does not count a closed window as a stall.
  void report_progress(size_t byte_count);
  // The node then limits wrong passwords by the host of the client, and not by that of the router.
  void set_client_host(std::string_view host);
  // No read of this stream waits for longer than the default of WAIT from now on.
  void shorten_waits();

  // The node holds state for the owner, so release() closes the stream.
  void prevent_reuse() { is_reusable_ = false; }
  // The owner gets no further call. The node cancels the reads that it has not answered.
  void release();
  void close();

  // The argument of the last CLIENT TERM among the owner's attempts.
  std::optional<Term> write_term;

 private:
  friend class Link;

  void bind(LoginHandle handle, Owner& owner);
  // Restarts the wait for the reply to the first attempt.
  void start_waiting();
  void schedule_check(TimePoint time);
  void check_progress(Duration pause_duration);
  void receive_frame(const Frame& frame);
  // Returns false if `bytes` violate the protocol. `completed_reply` gets the storage of a reply that began earlier.
  bool receive_replies(std::string_view bytes, std::string& completed_reply);
  void finish_attempt(std::string_view reply);
  void extend_window();
  // The node has got none of the link's bytes after `transmitted_offset`.
  void record_link_loss(uint64_t transmitted_offset);
  void fail(Failure failure);

  Link& link_;
  UpstreamPool& pool_;
  Backend& node_;
  const StreamId id_;
  LoginHandle handle_ = kAnonymousHandle;
  Owner* owner_ = nullptr;
  boost::circular_buffer<Attempt> attempts_;
  TimePoint start_time_;  // When the stream last transferred bytes, got its first attempt or became idle.
  Timer check_timer_;
  TimePoint receive_time_ = kDistantPast;
  TimePoint gap_end_time_ = kDistantPast;  // When bytes last arrived after a gap.
  TimePoint wait_end_time_ = kDistantPast;
  ReceiveWindow window_;
  size_t send_credit_bytes_ = kInitialWindowBytes;
  size_t announced_bytes_ = 0;
  // These count the stream's bytes, of all its owners:
  uint64_t sent_bytes_ = 0;
  uint64_t bind_offset_ = 0;
  uint64_t last_frame_offset_ = 0;
  uint64_t max_received_bytes_ = UINT64_MAX;  // Known once the stream has ended.
  uint64_t link_end_offset_ = 0;              // Of the last frame, in the link's output.
  bool is_late_ = false;
  bool is_receiving_ = true;
  bool was_held_back_ = false;
  bool is_reusable_ = true;
  bool has_received_noauth_ = false;
  bool is_closed_ = false;
  // Of the reply that is being received:
  bool is_skipping_reply_ = false;
  bool is_error_reply_ = false;
  ReplyScanner scanner_;
  std::string incomplete_reply_;
  std::string output_;
  size_t output_offset_ = 0;  // The bytes before it are sent.
};

}  // namespace fstore::router
