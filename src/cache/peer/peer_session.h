#pragma once

#include <list>

#include "cache/fetch/range_reader.h"
#include "cache/peer/peer_protocol.h"

namespace fstore {

// Answers the requests of one verified peer's connection, from memory or from the local disk. It never asks another
// source. The disk's queue orders the requests, behind this node's own clients.
class PeerSession {
 public:
  // What the sessions of one executor share.
  struct Context {
    CacheSource* disk;  // May be null.
    PageCache& memory;
    Reclaimer::Reader reader{memory.get_reclaimer()};
    uint64_t session_count = 0;
    Counter served_request_count;
    Counter memory_hit_count;
    Counter served_bytes;
    Counter refused_request_count;
  };

  PeerSession(Context& context, std::unique_ptr<Channel> channel, ChannelKind kind);

  [[nodiscard]] Channel& get_channel() const { return channel_->get_channel(); }
  // Returns once the message's requests have started. While too many bytes are pending or unsent, it waits, so the
  // peer's further messages stay in the socket. Fails if the message is malformed.
  Task<Status> serve_message(std::string_view message);

 private:
  struct ServedRead final : RangeRead {
    explicit ServedRead(PeerSession& owner) : session(owner) {}
    std::optional<PageReference> finish_read(RangeOutcome outcome, std::string_view bytes, TimePoint /*now*/) override {
      return session.finish_read(*this, outcome, bytes);
    }

    PeerSession& session;
    std::list<ServedRead>::iterator position;
    RequestContext context;
    uint64_t id = 0;
    uint64_t message_index = 0;
    std::optional<PageReference> reported_page;  // If set, the page is verified instead of sent.
  };

  [[nodiscard]] bool has_capacity() const;
  void start_request(const PeerRequest& request);
  bool try_send_cached_page(const PeerRequest& request);
  // Returns null if the disk does not have the pack.
  ServedRead* start_disk_read(const PeerRequest& request);
  std::optional<PageReference> finish_read(ServedRead& read, RangeOutcome outcome, std::string_view bytes);
  void add_reply(uint64_t id, PeerOutcome outcome, std::string_view bytes = {});

  Context& context_;
  const std::shared_ptr<BatchingChannel> channel_;
  const Priority priority_;
  const TenantId default_tenant_;  // Gives each connection an equal share.
  std::list<ServedRead> reads_;    // In the order of their arrival.
  uint64_t message_index_ = 0;
  size_t pending_bytes_ = 0;
  Signal read_finished_;
};

}  // namespace fstore
