#pragma once

#include "router/session/router_context.h"

namespace fstore::router {

// Forwards the reads of a session's snapshot on the one stream that has it. They are never hedged.
class SnapshotForwarder final : private Upstream::Owner {
 public:
  explicit SnapshotForwarder(SessionState& session) : session_(session) {}

  // True from begin_snapshot() to end_snapshot(), even after the stream is lost.
  [[nodiscard]] bool is_in_snapshot() const { return pinned_position_.has_value(); }
  [[nodiscard]] std::optional<Position> get_pinned_position() const { return pinned_position_; }
  [[nodiscard]] Upstream* get_upstream() const { return upstream_; }

  // `upstream` has served SNAPSHOT.BEGIN. It is null if it has been lost since.
  void begin_snapshot(Position position, Upstream* upstream);
  void forward_read(RoutedRequest& request);
  // Requires that no read is in progress.
  void end_snapshot();
  // The reads get EXPIRED from now on.
  void close_upstream();

 private:
  [[nodiscard]] bool needs_reply(const Attempt& /*attempt*/) const override { return true; }
  void receive_reply(Upstream& upstream, const Attempt& attempt, std::string_view reply) override;
  void resume_session() override { session_.advance(); }
  void handle_stall(Upstream& upstream, Duration idle_time) override;
  void handle_failure(Upstream& upstream, Failure failure) override;

  SessionState& session_;
  Upstream* upstream_ = nullptr;
  std::optional<Position> pinned_position_;
  uint64_t login_count_ = 0;  // That of the session when the node last accepted a read of the snapshot.
};

}  // namespace fstore::router
