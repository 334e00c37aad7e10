#pragma once

#include <boost/container/static_vector.hpp>
#include <boost/intrusive/list.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "server/resp/link_frames.h"
#include "server/session/session.h"
#include "server/session/session_owner.h"

namespace fstore {

// A node's end of a router's link: frames in, frames out. It has no socket and no thread, and all its methods are
// called on the worker's executor.
//
// Each stream is a Session, with the rights of a user who has logged in on this link. So a router needs no right to
// any table, and its clients get the same fairness and memory limits as direct ones. No stream waits for another: each
// has a window in both directions, and large replies are sent in turns.
class LinkSession {
 public:
  // `on_change` is called from the executor when the output,
  // can_receive() or is_finished() may have changed. It may call consume_output().
  LinkSession(SessionWorker& worker, LinkRequest request, Callback on_change);
  ~LinkSession();
  LinkSession(const LinkSession&) = delete;
  LinkSession& operator=(const LinkSession&) = delete;

  void receive_bytes(std::string_view bytes);
  // False while the router does not read.
  [[nodiscard]] bool can_receive() const;
  [[nodiscard]] std::string_view get_output() const { return output_; }
  void consume_output(size_t byte_count);
  // Tells the router whether its requests queue on this node. Their latency alone can also be that of the network.
  void set_saturated(bool is_saturated);
  // Each stream closes once it has answered the requests that it has received.
  void drain();
  // True once the owner should close the connection.
  [[nodiscard]] bool is_finished() const { return is_finished_; }
  void list_owners(std::vector<SessionOwner*>& owners) const;
  // Precedes the destruction of a link whose executor keeps running.
  void detach_writes();

 private:
  using ListHook = boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  struct Stream final : SessionOwner {
    Stream(LinkSession& link_session, StreamId stream_id);
    ~Stream() override;

    Session& get_session() override { return session; }
    [[nodiscard]] MemoryUsage get_memory_usage() const override;
    void close() override { link.close_stream(*this, FrameType::kClose); }
    using SessionOwner::record_progress;

    LinkSession& link;
    const StreamId id;
    StreamBinding binding;
    bool is_bound = false;  // Otherwise it waits for the verification of its handle.
    bool has_client_host = false;
    bool is_closed = false;
    bool is_in_batch = false;
    size_t send_credit_bytes = kInitialWindowBytes;
    size_t announced_bytes = 0;  // The unsent part of the last kReplySize.
    ReceiveWindow window;
    uint64_t passed_bytes = 0;  // To the session.
    std::string held_input;     // The session cannot receive it yet.
    size_t held_offset = 0;
    MemoryReservation held_memory;
    ListHook ready_hook;
    Session session;
  };

  struct Reception {
    Stream* stream;
    Session::Reception reception;
  };

  // These two return false if the router has violated the protocol.
  bool receive_frame(const Frame& frame);
  bool receive_data(Stream& stream, std::string_view bytes);
  // Executes the requests that receive_data() has added to the batch.
  void execute_batch();
  void open_stream(StreamId id, StreamBinding binding);
  void bind_stream(Stream& stream, StreamBinding binding);
  // Without a `host`, the stream has the address of the router.
  void set_client_host(Stream& stream, std::string_view host);
  void close_stream(Stream& stream, std::optional<FrameType> notice);
  // CLIENT KILL has matched the stream `id` while it had `client`.
  void kill_client(StreamId id, const ClientIdentity& client);
  // Sends at most one frame of the stream's replies, and follows its state.
  void synchronize_stream(Stream& stream);
  void pass_held_input(Stream& stream);
  void schedule_stream(Stream& stream);
  void schedule_flush();
  void flush_output();
  void send_frame(const Frame& frame);

  Task<> verify_login(LoginHandle handle, std::string name, std::string password);
  Task<> revoke_logins();
  Task<> finish_drain();

  SessionWorker& worker_;
  const LinkRequest request_;
  Callback on_change_;
  FrameReader reader_;
  std::string output_;
  RequestBatch batch_{worker_.reads};
  boost::container::static_vector<Reception, kMaxBatchSize> receptions_;
  TimePoint receive_time_;
  boost::unordered_flat_map<LoginHandle, std::optional<Login>> logins_;  // Empty while it is being verified.
  std::multimap<LoginHandle, StreamId> unbound_streams_;
  boost::unordered_flat_map<StreamId, std::unique_ptr<Stream>> streams_;
  std::vector<std::unique_ptr<Stream>> closed_streams_;  // Their sessions may still be running.
  // They have replies to send, or held input that their sessions can receive.
  boost::intrusive::list<Stream, boost::intrusive::member_hook<Stream, ListHook, &Stream::ready_hook>,
                         boost::intrusive::constant_time_size<false>>
      ready_streams_;
  std::optional<TimerId> flush_timer_;
  bool is_saturated_ = false;
  bool is_draining_ = false;
  bool is_finished_ = false;
  const std::shared_ptr<LinkSession*> self_ = std::make_shared<LinkSession*>(this);  // Posted calls hold it weakly.
  TaskGroup tasks_;
};

}  // namespace fstore
