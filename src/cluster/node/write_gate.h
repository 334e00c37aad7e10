#pragma once

#include <deque>

#include "cluster/node/role_machine.h"
#include "cluster/primary/primary.h"
#include "cluster/replication/follower.h"

namespace fstore {

// The components that exist only in some roles. RoleDriver creates and destroys them.
struct RoleComponents {
  std::unique_ptr<Follower> follower;
  std::unique_ptr<LogPublisher> publisher;  // While the node is the primary or is claiming a term.
  std::unique_ptr<Primary> primary;
  Term own_term = 0;  // The last one in which this node was the primary.
};

// Passes a client's write to the sequencer, refuses it, or holds it while the primary is changing.
// Used on the control executor.
class WriteGate {
 public:
  WriteGate(const Replica& replica, const RoleMachine& machine, const RoleComponents& components,
            const PrimaryVerifier& verifier, std::string address, Duration write_timeout)
      : replica_(replica),
        machine_(machine),
        components_(components),
        verifier_(verifier),
        address_(std::move(address)),
        write_timeout_(write_timeout) {}

  // True if a write would be refused now, but will soon be accepted or redirected.
  [[nodiscard]] bool is_primary_changing() const;
  [[nodiscard]] bool has_held_writes() const { return !held_writes_.empty(); }
  void submit_write(ClientWrite write);
  void hold_returned_writes(std::vector<ClientWrite> writes);
  // Executes the held writes whose deadline has passed, or all of them if the primary is no longer changing.
  void release_held_writes();
  // Resumes when the clients of a former primary have probably moved to its successor.
  Task<> wait_for_redirection() const;

 private:
  struct HeldWrite {
    TimePoint deadline;
    ClientWrite write;
  };

  void execute_write(ClientWrite write);
  [[nodiscard]] WriteResult get_write_refusal() const;

  Replica replica_;
  const RoleMachine& machine_;
  const RoleComponents& components_;
  const PrimaryVerifier& verifier_;
  std::string address_;
  Duration write_timeout_;
  std::deque<HeldWrite> held_writes_;
  TimePoint write_refusal_time_ = kDistantPast;
  TaskGroup tasks_;
};

}  // namespace fstore
