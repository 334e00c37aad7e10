// The changes that `fstore log` makes. Each updates the root, which the primary then follows.
#pragma once

#include "admin/status/cluster_prober.h"
#include "storage/object_store/s3_client.h"

namespace fstore {

class LogSettings {
 public:
  // `timeout` limits each change.
  static Result<std::unique_ptr<LogSettings>> open(S3Options store, client::Connector connector, Duration timeout);

  monitoring::ClusterProber& get_prober() { return *prober_; }

  // Returns once writes commit on three of `addresses` or, if it is empty, once the store has the whole log. The result
  // has the removed log nodes that may still hold rows.
  Result<std::vector<std::string>> set_log_nodes(const std::vector<std::string>& addresses);
  // Drops removed log nodes from the root, whether or not their disks are erased.
  Status forget_log_nodes(const std::vector<std::string>& addresses);
  // Lets the next primary continue without the members that it cannot reach. Fails while the primary runs, or a member
  // accepts connections without answering. Returns the state of the cluster before the change.
  Result<monitoring::ClusterSample> accept_data_loss();

 private:
  LogSettings(client::Connector connector, Duration timeout) : connector_(std::move(connector)), timeout_(timeout) {}

  // `change` is repeated on the newest root until its result is stored.
  Status update_root(absl::FunctionRef<Status(Root&)> change);
  [[nodiscard]] Status check_new_log_nodes(const std::vector<std::string>& addresses) const;
  Status wait_for_switch(const std::vector<std::string>& addresses);
  Result<std::vector<std::string>> forget_erased_log_nodes();

  client::Connector connector_;
  Duration timeout_;
  TaskRunner runner_{"log-settings"};
  std::unique_ptr<ObjectStore> store_;  // Its threads post to `runner_`.
  std::optional<monitoring::ClusterProber> prober_;
};

}  // namespace fstore
