// The proof that a peer uses the same store as this process.
//
// Nothing that is stored can prove it: a copy of the prefix has the same database id and names the same primary. So the
// peer writes an object with a new random name after it is asked to, and the challenger reads it through its own URL.
// A challenger that will write also shows the reverse, which fails in a bucket that is replicated from the peer's.
#pragma once

#include <random>
#include <string>

#include "runtime/base/task_group.h"
#include "storage/object_store/object_store.h"

namespace fstore {

// Random, and new with each start of a node. A proof holds for a process, on every connection that reports its id.
using NodeId = uint64_t;

// Never 0, and fits a RESP integer.
inline uint64_t make_random_id(uint64_t random_bits) { return random_bits >> 1 | 1; }

struct Challenge {
  uint64_t object_id = 0;  // An object that the challenger has written, or 0.

  static void visit_fields(auto& self, auto& archive) { archive(self.object_id); }
};

struct ChallengeResponse {
  enum class Outcome : uint8_t {
    kWritten,     // The responder has found the challenger's object, if any, and has written `object_id`.
    kNotFound,    // The challenger's object is not in the responder's store.
    kStoreError,  // Only `object_id` is usable, unless it is 0.
  };

  Outcome outcome = Outcome::kStoreError;
  uint64_t object_id = 0;

  static void visit_fields(auto& self, auto& archive) { archive(self.outcome, self.object_id); }
};

// Writes the object of a challenge that is checked in both directions.
Task<Result<Challenge>> write_challenge(ObjectStore& store, uint64_t random_bits);

// True if the responder uses `store`, false if it uses another one. An error means that neither is known.
Task<Result<bool>> check_challenge_response(ObjectStore& store, ChallengeResponse response);

// Answers challenges. Those that arrive together share one object, so the PUT rate is bounded. The garbage collector
// deletes the objects. Used on one executor.
class ChallengeResponder {
 public:
  ChallengeResponder(ObjectStore& store, uint64_t random_seed) : store_(store), random_(random_seed) {}

  [[nodiscard]] NodeId get_node_id() const { return node_id_; }
  Task<ChallengeResponse> answer_challenge(Challenge challenge);

 private:
  Task<> write_next_object();

  ObjectStore& store_;
  std::mt19937_64 random_;
  const NodeId node_id_ = make_random_id(random_());
  TimePoint next_write_time_ = kDistantPast;
  std::vector<Promise<uint64_t>> waiters_;  // For an object whose write has not started.
  TaskGroup tasks_;
};

}  // namespace fstore
