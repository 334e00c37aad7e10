#pragma once

#include "cache/peer/member.h"
#include "cache/peer/peer_connector.h"
#include "runtime/base/bytes.h"
#include "runtime/base/request_context.h"
#include "runtime/base/task.h"
#include "storage/format/types.h"
#include "storage/object_store/object_store.h"

namespace fstore {

// Reads the stored bytes of packs from the disks of other members.
class PeerClient {
 public:
  virtual ~PeerClient() = default;

  // Called on the warm executor. Returns exactly `range`, of any length, which the caller verifies. Fails with
  // kNotFound if `member` does not have the pack, and with kUnavailable if it is unreachable, overloaded or silent.
  virtual Task<Result<SharedBytes>> read_pack_range(Member member, PackId pack, ByteRange range,
                                                    RequestContext request) = 0;
  // For a background connection that the caller uses by itself.
  [[nodiscard]] virtual PeerConnector create_connector(std::string address) const = 0;
};

}  // namespace fstore
