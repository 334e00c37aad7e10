#pragma once

#include <map>

#include "simulation/damage/write_ledger.h"
#include "simulation/store_faults.h"

namespace fstore::simulation {

using StoredBodies = std::map<std::string, SharedBytes>;

// The most that an operator may have to do after a fault, according to the fault model in docs/guarantees.md.
enum class Remedy : uint8_t { kNone, kRestart, kRepair };

// The state that a run shares with its fault.
struct DamageContext {
  DamageContext(uint64_t seed, bool has_log_nodes);

  MemoryBucket& get_bucket() { return cluster.get_bucket(); }
  // The last root that a node or a repair has stored.
  [[nodiscard]] const Root& get_root() const { return roots.back(); }
  size_t draw_node() { return random.draw_integer(0, cluster.get_nodes().size() - 1); }
  // Returns the index of the primary once it has acknowledged a write.
  Task<size_t> wait_for_primary();
  // The store has every acknowledged write up to this position.
  [[nodiscard]] Position find_stored_position() const;
  void stop_nodes();
  void start_nodes();
  // Deletes, truncates or corrupts the object, and keeps its body in `lost_objects`.
  void damage_object(const std::string& key);

  Random random;
  ClusterOptions options;
  Verdict verdict;
  Cluster cluster;
  Executor::Scope scope;
  StoreFaults store_faults;
  WriteLedger ledger;
  std::vector<Root> roots;  // In the order of their versions.
  StoredBodies lost_objects;
  // If set, it sees each request of a node, by index, after `store_faults`.
  std::function<void(size_t, const StoreRequest&, RequestBehavior&)> request_hook;
  Remedy remedy = Remedy::kNone;
  bool may_accept_loss = false;  // The operator may also have to run `fstore log --recover`.
};

// Each fault starts in a healthy cluster under load, sets `remedy`, and may leave nodes stopped.

// log_faults.cc
Task<> lose_seal(DamageContext& context);
Task<> lose_last_segments(DamageContext& context);
Task<> damage_earlier_segment(DamageContext& context);
// root_faults.cc
Task<> apply_late_root_update(DamageContext& context);
Task<> damage_root(DamageContext& context);
// checkpoint_faults.cc
Task<> damage_manifest(DamageContext& context);
Task<> damage_pack(DamageContext& context);
Task<> damage_unpublished_checkpoint(DamageContext& context);
Task<> make_object_undeliverable(DamageContext& context);
// log_node_faults.cc
Task<> lose_log_disks(DamageContext& context);
Task<> lose_log_disks_after_shutdown(DamageContext& context);
// ignored_conditions.cc
Task<> hide_generation(DamageContext& context);
Task<> ignore_condition_of_switch(DamageContext& context);
Task<> apply_late_seal(DamageContext& context);
Task<> ignore_any_condition(DamageContext& context);
// rollback_fault.cc
Task<> roll_back_store(DamageContext& context);

}  // namespace fstore::simulation
