#pragma once

#include "router/nodes/backend.h"
#include "router/nodes/command_channel.h"
#include "runtime/base/task_group.h"

namespace fstore::router {

// A node that has not answered for this long is treated like one whose connections were lost.
inline constexpr Duration kNodeTimeout = 3s;

// Keeps one connection to a node, on which it asks for reports and detects silence.
//
// A late read is no evidence of silence, since it may be waiting for an option or a page. It only causes a PING, and
// the node is silent if neither that nor any other connection then delivers a byte.
class NodeProber {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    // `is_timely` is false if the reply took longer than the silence timeout.
    virtual void receive_report(Backend& node, NodeReport report, bool is_timely) = 0;
    // Called repeatedly while the silence lasts.
    virtual void handle_silence(Backend& node, Duration duration) = 0;
    virtual void handle_probe_failure(Backend& node, const Error& error) = 0;
  };

  // Starts on the current executor.
  NodeProber(Backend& node, StreamTransport& transport, Observer& observer);

  // A read is late.
  void suspect_silence(TimePoint now);
  // Shortens the interval before the next report.
  void request_report();

 private:
  Task<> run();
  Task<Status> probe_until_failure();
  Task<> wait_for_reply(const CommandChannel& channel, TimePoint send_time);
  void record_round_trip(Duration duration);

  Backend& node_;
  StreamTransport& transport_;
  Observer& observer_;
  bool is_suspected_ = false;
  bool is_report_requested_ = false;
  std::array<Duration, 8> round_trip_times_{};
  size_t round_trip_count_ = 0;
  Duration peak_delay_{};  // Of the recent probes that were answered after a brief pause.
  TimePoint sample_time_;
  TimePoint request_time_;  // When the last probe or connection was started.
  Duration silence_timeout_;
  Signal changed_;
  TaskGroup tasks_;
};

}  // namespace fstore::router
