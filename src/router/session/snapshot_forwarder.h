#pragma once

#include "router/session/router_context.h"

namespace fstore::router {

// Forwards the reads of a session's snapshot on the one connection that has it. They are never hedged.
class SnapshotForwarder final : private Upstream::Owner {
 public:
  explicit SnapshotForwarder(SessionState& session) : session_(session) {}

  // True from begin_snapshot() to end_snapshot(), even after the connection is lost.
  [[nodiscard]] bool is_in_snapshot() const { return pinned_position_.has_value(); }
  [[nodiscard]] std::optional<Position> get_pinned_position() const { return pinned_position_; }
  [[nodiscard]] Upstream* get_upstream() const { return upstream_; }

  // True for a read whose long WAIT is divided among several attempts, so that it can still be shortened. No later read
  // starts before it is answered.
  // Also true for a read that has spent a part of its WAIT behind a refused read, unless its MAXSTALE has been met.
  [[nodiscard]] bool has_divided_wait(const ReadRequest& read) const;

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
  void handle_silence(Upstream& upstream, Duration silence) override;
  void handle_failure(Upstream& upstream, Failure failure) override;

  void send_read(RoutedRequest& request);
  void expire_snapshot();
  Task<> close_upstream_after(Duration timeout);

  SessionState& session_;
  Upstream* upstream_ = nullptr;
  std::optional<Position> pinned_position_;
  TimePoint login_time_;  // That of the session when the node last accepted a read of the snapshot.
  bool has_timed_out_ = false;
  // MAXSTALE of the last read with a divided WAIT, if it has succeeded and no later read has got STALE.
  std::optional<Duration> met_bound_;
  std::unique_ptr<TaskGroup> expiry_task_;
};

}  // namespace fstore::router
