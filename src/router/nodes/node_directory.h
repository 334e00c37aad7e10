#pragma once

#include <functional>

#include "router/nodes/balancer.h"
#include "router/nodes/node_prober.h"

namespace fstore::router {

// Why the requests on a connection may get no reply.
enum class Failure : uint8_t {
  kEjected,       // The node has been silent for some milliseconds.
  kTimeout,       // For kNodeTimeout.
  kSuperseded,    // The term has risen a moment ago.
  kLost,          // The connection is closed, as for the next one.
  kLoginRefused,  // Nothing was sent.
};

// Discovers the nodes, decides which of them belong to the database, and ejects silent ones.
//
// A copy of the database has the same database id, and may have a reused address and a higher term. So a process is
// verified only if a verified one has proven through the store that both use the same, in either direction. The chain
// starts at a seed, and starts again only once every verified process is gone.
class NodeDirectory final : private NodeProber::Observer {
 public:
  struct Callbacks {
    std::function<void(Backend&, Failure)> on_failure;
    std::function<void()> on_availability;  // A primary or the first usable node has appeared.
  };

  // Starts on the current executor.
  NodeDirectory(const RoutingOptions& options, StreamTransport& transport, Balancer& balancer, RouterCounters& counters,
                Callbacks callbacks);

  // Null unless the primary of the highest term answers and accepts writes.
  [[nodiscard]] Backend* get_primary() const { return primary_; }
  [[nodiscard]] Term get_term() const { return term_; }
  [[nodiscard]] const std::string& get_database_id() const { return database_id_; }
  [[nodiscard]] Position get_highest_position() const;
  [[nodiscard]] const Backends& get_backends() const { return backends_; }

  void suspect_silence(const Backend& node, TimePoint now) { entries_[node.index]->prober.suspect_silence(now); }
  // `node` gets no writes until it has reported again.
  void record_write_refusal(Backend& node);
  // Called while a request waits for a node.
  void request_reports();

 private:
  struct Entry {
    Entry(Backend& node, StreamTransport& transport, NodeProber::Observer& observer)
        : prober(node, transport, observer) {}

    NodeProber prober;
    std::string logged_problem;
    TimePoint first_report_time;  // Of the present process.
  };

  void receive_report(Backend& node, NodeReport report, bool is_timely) override;
  void handle_silence(Backend& node, Duration duration) override;
  void handle_probe_failure(Backend& node, const Error& error) override;

  Backend& find_or_add_backend(const std::string& address);
  void verify_linked_nodes();
  [[nodiscard]] bool is_linked(const Backend& node) const;
  void try_trust_seed(Backend& seed);
  void apply_verified_report(Backend& node);
  void update_ranks();
  void log_problem(const Backend& node, const std::string& problem);
  Task<> announce_term();
  Task<> remove_absent_backends();

  const RoutingOptions& options_;
  StreamTransport& transport_;
  Balancer& balancer_;
  RouterCounters& counters_;
  Callbacks callbacks_;
  Backends backends_;                            // The seeds come first.
  std::vector<std::unique_ptr<Entry>> entries_;  // By Backend::index. Null for a free index.
  Backend* primary_ = nullptr;
  Term term_ = 0;
  std::string database_id_;
  bool has_known_primary_ = false;  // A verified node has named one since the chain started.
  TaskGroup tasks_;
};

}  // namespace fstore::router
