#pragma once

#include "simulation/cluster.h"
#include "simulation/store_auditor.h"

namespace fstore::simulation {

// Observes the messages of all log nodes. A batch is committed at the instant when a second member reports it as
// synced, whether or not the primary ever learns of that, but not before the root names its generation. The
// StoreAuditor then adds it to the model.
class MemberAuditor {
 public:
  struct RecordedRequest {
    std::string address;
    SharedBytes message;
  };

  MemberAuditor(Cluster& cluster, StoreAuditor& store);
  ~MemberAuditor();

  // Durability is promised if the disks of all members of a generation but one survive. Returns true, and counts the
  // disk as lost, if damaging it stays within that promise.
  [[nodiscard]] bool try_reserve_disk_fault(const std::string& address);
  // Every request so far that changes a generation.
  [[nodiscard]] const std::vector<RecordedRequest>& get_requests() const { return requests_; }

 private:
  struct Generation {
    std::vector<SharedBytes> batches;
    std::map<std::string, quorum::BatchIndex> synced_counts;  // Has every member that was asked to create it.
    quorum::BatchIndex committed_count = 0;
    std::vector<SharedBytes> early_batches;                    // On two members before the root names the generation.
    std::map<std::string, quorum::GenerationStatus> statuses;  // The last that each member has reported.
    std::string damaged_address;
    bool is_deleted = false;
  };

  void observe_message(const std::string& address, const SharedBytes& message);
  void observe(const std::string& address, const quorum::Create& request);
  void observe(const std::string& address, const quorum::Append& request);
  void observe(const std::string& address, const quorum::Trim& request);
  void observe(const std::string& address, const quorum::Delete& request);
  void observe(const std::string& address, const quorum::StateReply& reply);
  [[nodiscard]] bool is_in_root(GenerationName name) const;

  Cluster& cluster_;
  StoreAuditor& store_;
  std::map<GenerationName, Generation> generations_;
  std::vector<RecordedRequest> requests_;
};

}  // namespace fstore::simulation
