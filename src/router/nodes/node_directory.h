#pragma once

#include <functional>

#include "router/nodes/balancer.h"
#include "router/nodes/node_prober.h"
#include "router/nodes/trust_registry.h"

namespace fstore::router {

// Writes on the old primary become indeterminate this long after the term has risen. In a planned switchover, it
// refuses the writes that it holds once it has read the root.
inline constexpr Duration kSupersessionDelay = 1500ms;

// Why the requests on a stream may get no reply.
enum class Failure : uint8_t {
  kEjected,       // The node has been silent for some milliseconds.
  kTimeout,       // For kNodeTimeout.
  kSuperseded,    // The term has risen a moment ago.
  kLost,          // The stream is closed, as for the next one.
  kLoginRefused,  // Nothing was executed.
};

// Discovers the nodes, verifies those that the TrustRegistry accepts, and ejects silent ones.
class NodeDirectory final : private NodeProber::Observer {
 public:
  struct Callbacks {
    std::function<void(Backend&, Failure)> on_failure;
    std::function<void()> on_availability;  // A primary or the first usable node has appeared.
  };

  // Starts on the current executor.
  NodeDirectory(const RoutingOptions& options, StreamTransport& transport, Balancer& balancer, RouterCounters& counters,
                TrustRegistry& trust, Callbacks callbacks);

  // Null unless the primary of the highest term answers and accepts writes.
  [[nodiscard]] Backend* get_primary() const { return primary_; }
  // True if the previous primary ended or became silent without handing over, and has not answered since.
  [[nodiscard]] bool has_primary_failed() const { return failed_primary_id_ != 0; }
  // True if the last primary has suspended its writes for a successor, and still answers or has seen its claim.
  [[nodiscard]] bool is_switchover_pending() const;
  [[nodiscard]] Term get_term() const { return term_; }
  [[nodiscard]] std::string get_database_id() const { return trust_.get_database_id(); }
  // The last times at which there was a primary, and a node that serves reads. Meaningful while there is none.
  [[nodiscard]] TimePoint get_primary_loss_time() const { return primary_loss_time_; }
  [[nodiscard]] TimePoint get_node_loss_time() const { return node_loss_time_; }
  [[nodiscard]] Position get_highest_position() const;
  // Counts the changes of the primary. Unlike the term, it also rises with each rollback of the store.
  [[nodiscard]] uint32_t get_primary_epoch() const { return primary_epoch_; }
  // The present epoch, or 0 if a reply of `node` at `position` may be from the history of an earlier primary.
  [[nodiscard]] uint32_t get_reply_epoch(const Backend& node, Position position) const {
    return node.report.term >= last_primary_term_ && position >= primary_start_position_ ? primary_epoch_ : 0;
  }
  [[nodiscard]] const Backends& get_backends() const { return backends_; }

  void suspect_silence(const Backend& node, TimePoint now) { entries_[node.index]->prober.suspect_silence(now); }
  // `node` gets no writes until it has reported again.
  void record_write_refusal(Backend& node);
  // `node` is unusable until a call with an empty `refusal`.
  void set_link_refusal(Backend& node, std::string refusal);
  // Called while a request waits for a node.
  void request_reports();

 private:
  struct Entry {
    Entry(Backend& node, StreamTransport& transport, NodeProber::Observer& observer)
        : prober(node, transport, observer) {}

    NodeProber prober;
    std::string logged_problem;
    TimePoint first_report_time;    // Of the present process.
    bool has_probe_result = false;  // A report or a failure.
  };

  void receive_report(Backend& node, NodeReport report, bool is_timely) override;
  void handle_silence(Backend& node, Duration duration) override;
  void handle_probe_failure(Backend& node, const Error& error) override;

  Backend& find_or_add_backend(const std::string& address);
  [[nodiscard]] bool may_start_chain(const Backend& node) const;
  // Returns whether `node` is verified.
  bool verify_node(Backend& node, bool may_start_chain);
  void verify_linked_nodes();
  void revoke_untrusted_nodes();
  [[nodiscard]] std::string describe_distrust(const NodeReport& report) const;
  void apply_verified_report(Backend& node);
  void update_ranks();
  void log_problem(const Backend& node, const std::string& problem);
  Task<> announce_term();
  Task<> watch_trust();
  Task<> remove_absent_backends();

  const RoutingOptions& options_;
  StreamTransport& transport_;
  Balancer& balancer_;
  RouterCounters& counters_;
  TrustRegistry& trust_;
  Callbacks callbacks_;
  Backends backends_;                            // The seeds come first.
  std::vector<std::unique_ptr<Entry>> entries_;  // By Backend::index. Null for a free index.
  Backend* primary_ = nullptr;
  NodeId failed_primary_id_ = 0;
  Term term_ = 0;
  TimePoint start_time_ = get_current_time();
  NodeId last_primary_id_ = 0;
  Term last_primary_term_ = 0;
  uint32_t primary_epoch_ = 0;
  Position primary_start_position_ = 0;  // In the first report of the last primary.
  Term handover_term_ = 0;               // That of the successor, as a stopping primary has reported it.
  TimePoint primary_loss_time_ = kDistantPast;
  TimePoint node_loss_time_ = kDistantPast;
  TaskGroup tasks_;
};

}  // namespace fstore::router
