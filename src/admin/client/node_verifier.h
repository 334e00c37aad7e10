#pragma once

#include <atomic>

#include "runtime/base/task_runner.h"
#include "runtime/client/blocking_client.h"
#include "storage/metadata/store_challenge.h"

namespace fstore {

enum class StoreAccess : uint8_t { kRead, kWrite };

// A tool's side of the store challenge, over IDENTIFY. Thread-safe.
class NodeVerifier {
 public:
  // With kWrite, a node must also see this process's writes.
  NodeVerifier(TaskRunner& runner, ObjectStore& store, StoreAccess access)
      : runner_(runner), store_(store), access_(access) {}

  // True if the node on `connection` uses this store.
  Result<bool> verify_node(client::BlockingClient& connection);

 private:
  TaskRunner& runner_;
  ObjectStore& store_;
  StoreAccess access_;
  std::atomic<NodeId> verified_id_ = 0;  // Avoids the challenge on further connections.
};

}  // namespace fstore
