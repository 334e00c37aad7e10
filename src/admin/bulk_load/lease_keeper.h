// The client's side of the leases that keep the garbage collector away from an import or an export.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "admin/bulk_load/database_client.h"
#include "storage/format/lease.h"

namespace fstore {

enum class LeaseKind : uint8_t { kImport, kExport };
enum class LeaseState : uint8_t { kOpen, kCommitted, kClosed };

struct LeaseGrant {
  Position position = 0;
  LeaseId id = 0;
};

struct LeaseStatus {
  LeaseState state = LeaseState::kOpen;
  Position position = 0;  // At which the lease had that state.
};

Result<LeaseGrant> begin_lease(DatabaseClient& database, LeaseKind kind, Duration duration);
Result<LeaseStatus> renew_import(DatabaseClient& database, LeaseId import);
// Aborts an import or ends an export. The state is kOpen if this call did so.
Result<LeaseStatus> end_lease(DatabaseClient& database, LeaseKind kind, LeaseId id);
// Decodes the reply to a command on an existing lease.
Result<LeaseStatus> decode_lease_reply(const PrimaryReply& reply);

// Renews a lease on its own thread until it is destroyed. Thread-safe.
class LeaseKeeper {
 public:
  LeaseKeeper(DatabaseClient& database, LeaseKind kind, LeaseId id, Duration duration);

  [[nodiscard]] LeaseId get_id() const { return id_; }
  // Fails if the work should stop: after an interrupt, or once the lease is known to have ended.
  [[nodiscard]] Status check_lease() const;
  // An export holds no pack that the primary wrote after `pack`.
  void set_max_held_pack(PackId pack) { max_held_pack_ = pack; }
  // Ends the lease. A failure is only logged, since the lease then expires. After a stop request on `stop_token`, it
  // repeats no attempt. Further calls have no effect.
  void release_lease(const std::stop_token& stop_token = {});

 private:
  void renew_until_stopped(const std::stop_token& stop_token, Duration duration);

  DatabaseClient& database_;
  LeaseKind kind_;
  LeaseId id_;
  std::atomic<PackId> max_held_pack_ = kFirstImportPack;
  std::atomic<bool> has_ended_ = false;
  std::jthread thread_;
};

}  // namespace fstore
