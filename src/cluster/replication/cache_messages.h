// The messages that coordinate the shared cache. They travel on the replication stream, once that is verified.
//
//   node:     Announcement               DownloadRequest                  DownloadReport (twice, after a grant)
//   primary:                MemberList                    DownloadReply
#pragma once

#include <absl/functional/any_invocable.h>

#include "cache/peer/member.h"
#include "cluster/replication/message_types.h"
#include "runtime/base/executor.h"
#include "storage/format/page_reference.h"

namespace fstore {

inline constexpr Duration kAnnouncementInterval = 250ms;

// Every node sends it at kAnnouncementInterval. The reply is a MemberList, unless the node has the current one.
struct Announcement {
  static constexpr MessageType kType = MessageType::kAnnouncement;
  Member member;                      // Its id is 0 if the node has no usable disk.
  uint64_t requested_copy_count = 0;  // 0 means as many as fit.
  uint64_t database_bytes = 0;        // Of all live packs.
  uint64_t list_version = 0;          // The last one received on this stream.
  uint64_t disk_id = 0;               // See DiskCacheStatistics::get_disk_id().
  bool is_stopping = false;           // On purpose, so its absence will be no failure.

  static void visit_fields(auto& self, auto& archive) {
    bool reserved = false;
    archive(self.member, self.requested_copy_count, self.database_bytes, self.list_version, self.disk_id, reserved,
            self.is_stopping);
  }
};

// The members of the receiver's zone. Those that this primary has not heard from have no address.
struct MemberList {
  static constexpr MessageType kType = MessageType::kMemberList;
  uint64_t version = 0;
  std::vector<Member> members;
  uint64_t copy_count = 0;
  uint64_t requested_copy_count = 0;  // `copy_count` is lower if the disks are too small or too few.

  static void visit_fields(auto& self, auto& archive) {
    bool is_fleet_cold = false;  // Version 0.4.0 reads these two.
    bool records_disk_ids = true;
    archive(self.version, self.members, self.copy_count, is_fleet_cold, self.requested_copy_count, records_disk_ids);
  }
};

// Asks where to get a pack. It may be repeated, and the reply may take as long as the queue of downloads.
struct DownloadRequest {
  static constexpr MessageType kType = MessageType::kDownloadRequest;
  PackId pack = 0;
  bool is_urgent = false;      // An adoption waits for it.
  bool needs_store = false;    // No peer's copy will do.
  MemberId failed_source = 0;  // It was named in an earlier reply, and did not deliver.
  uint32_t byte_count = kMaxPackBytes;

  static void visit_fields(auto& self, auto& archive) {
    archive(self.pack, self.is_urgent, self.needs_store, self.failed_source, self.byte_count);
  }
};

struct DownloadReply {
  static constexpr MessageType kType = MessageType::kDownloadReply;
  PackId pack = 0;
  MemberId source = 0;  // A member that holds the pack, or 0 to grant a download from the store.

  static void visit_fields(auto& self, auto& archive) { archive(self.pack, self.source); }
};

struct DownloadReport {
  static constexpr MessageType kType = MessageType::kDownloadReport;
  enum class Progress : uint8_t { kFailed, kDownloaded, kReadable };
  PackId pack = 0;
  Progress progress = Progress::kFailed;

  static void visit_fields(auto& self, auto& archive) { archive(self.pack, self.progress); }
};

// Queues an encoded message, or drops it if the stream is congested.
using MessageSender = absl::AnyInvocable<void(SharedBytes)>;

// A node's end of these messages. Called on the control executor.
class CoordinatorClient {
 public:
  virtual ~CoordinatorClient() = default;

  // `send_message` is valid until detach_coordinator().
  virtual void attach_coordinator(MessageSender send_message) = 0;
  virtual void detach_coordinator() = 0;
  // A primary answers, and may be verified soon.
  virtual void observe_primary() = 0;
  // An attempt to reach the primary has failed, or a stream has ended.
  virtual void observe_connection_failure() = 0;
  // The process has been asked to stop.
  virtual void announce_stop() {}
  virtual void handle_message(const MemberList& list) = 0;
  virtual void handle_message(const DownloadReply& reply) = 0;
};

}  // namespace fstore
