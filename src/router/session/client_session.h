#pragma once

#include "router/session/command_dispatcher.h"
#include "server/resp/input_buffer.h"

namespace fstore::router {

// One client's connection: parses its requests, and applies backpressure in both directions.
class ClientSession final : public SessionState, private Stream::Handler {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    // These two make a later call of advance().
    virtual void schedule_session(ClientSession& session) = 0;
    virtual void wait_for_node(ClientSession& session) = 0;
    // The owner destroys `session` after the current callback.
    virtual void remove_session(ClientSession& session) = 0;
  };

  ClientSession(RouterContext& router_context, Owner& owner, std::unique_ptr<Stream> stream);
  ~ClientSession() override { client_entry->set_descriptor(-1); }
  ClientSession(const ClientSession&) = delete;
  ClientSession& operator=(const ClientSession&) = delete;

  void advance() override;
  // Receives nothing more, answers the complete requests, and closes.
  void close_input();
  // Closes the connection at once, and releases all upstreams.
  void close();
  // Logs an idle session out if no node accepts its password any more, so that it can be closed for a new client.
  void end_rejected_login() { dispatcher_.end_rejected_login(); }

  // For the owner.
  ListHook scheduled_hook;
  ListHook waiting_hook;
  std::list<ClientSession>::iterator entry;

 private:
  void receive_bytes(std::string_view bytes) override;
  void handle_end_of_stream(const Error* failure) override;
  void handle_sent_bytes() override;

  void schedule_advance() override { owner_.schedule_session(*this); }
  void wait_for_node() override { owner_.wait_for_node(*this); }
  [[nodiscard]] bool has_output_backlog() const override;
  [[nodiscard]] bool is_waiting_for_client() const override;
  [[nodiscard]] bool has_written_values() const override { return has_written_values_; }
  [[nodiscard]] bool has_write_backlog() const override { return has_input_backlog() && dispatcher_.has_writes(); }
  bool report_blocked_sender() override;
  void evict_client() override;

  // Returns true if it has started any.
  bool start_requests();
  // Returns false if the input has no complete request, or the next one has to wait.
  bool start_next_request();
  void answer_queued_commands();
  [[nodiscard]] bool is_discarding_input() const { return is_input_closed_ || dispatcher_.is_closing(); }
  // True if the session has received far ahead of the requests that it has started.
  [[nodiscard]] bool has_input_backlog() const;
  [[nodiscard]] bool has_capacity() const;
  [[nodiscard]] bool is_small_write(const Request& request, size_t byte_count) const;
  [[nodiscard]] bool needs_input() const;
  void update_flow_control();
  void update_login_timer();
  void finish_session();
  void linger_until(TimePoint deadline);

  Owner& owner_;
  std::unique_ptr<Stream> stream_;  // Null once the session is closed.
  CommandDispatcher dispatcher_{*this};
  InputBuffer input_;
  RequestParser parser_;
  uint64_t anonymous_offset_ = 0;      // The stream offset at which the session was last authenticated.
  uint64_t accounted_sequence_ = 0;    // The first request when the BufferLimiter last saw no unsent output.
  size_t unsent_bytes_ = 0;            // Of the stream, when it was last asked.
  size_t backlog_sent_bytes_ = 0;      // Since has_input_backlog() was last false.
  bool is_input_incomplete_ = true;    // The input has no complete request.
  bool is_next_request_held_ = false;  // It waits until the pipeline is empty.
  bool needs_turn_ = false;            // The next request starts only if BufferLimiter::can_grow().
  bool has_written_values_ = false;
  bool is_input_closed_ = false;
  bool has_peer_closed_ = false;
  bool is_lingering_ = false;
  Timer close_timer_;
  Timer partial_command_timer_;
};

}  // namespace fstore::router
