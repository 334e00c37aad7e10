#pragma once

#include "cluster/membership/download_scheduler.h"
#include "cluster/membership/member_registry.h"
#include "cluster/membership/node_recorder.h"
#include "runtime/base/task_group.h"
#include "storage/format/root.h"
#include "storage/object_store/object_store.h"

namespace fstore {

// The primary's part of the shared cache, for one term: it keeps the member list, and schedules the fleet's downloads.
// Used on the control executor.
class CacheCoordinator {
 public:
  // One node's stream. Destroyed before the coordinator.
  class Session {
   public:
    // `send_message` does not call the session.
    Session(CacheCoordinator& coordinator, MessageSender send_message)
        : coordinator_(coordinator), send_message_(std::move(send_message)) {}
    ~Session() { set_member(0); }
    Session(const Session&) = delete;
    Session& operator=(const Session&) = delete;

    void handle_message(const Announcement& announcement);
    void handle_message(const DownloadRequest& request);
    void handle_message(const DownloadReport& report);

   private:
    friend class CacheCoordinator;
    void set_member(MemberId id);

    CacheCoordinator& coordinator_;
    MessageSender send_message_;
    MemberId member_id_ = 0;
    std::string zone_;
  };

  // Starts at once.
  CacheCoordinator(const MembershipOptions& options, ObjectStore& store, bool may_have_unrecorded_disks);

  void record_log_write(Duration duration) { scheduler_.get_budget().record_log_write(duration); }

 private:
  Task<> run(MembershipOptions options);
  Task<> record_stored_members(Result<StoredMembers> stored);
  Task<> save_members(std::optional<StoredMembers> saved);
  void release_departed_members();

  ObjectStore& store_;
  std::optional<MemberRegistry> registry_;  // Once the stored list has been read.
  std::map<MemberId, Session*> sessions_;
  // Their downloads are reassigned at the next tick, because a session may be destroyed outside the executor.
  std::vector<MemberId> departed_members_;
  DownloadScheduler scheduler_;
  NodeRecorder node_recorder_;
  TaskGroup tasks_;
};

// Connects the primary's own node to its coordinator, for the lifetime of this object.
class LocalCoordinatorLink {
 public:
  LocalCoordinatorLink(CacheCoordinator& coordinator, CoordinatorClient& client);
  ~LocalCoordinatorLink() { client_.detach_coordinator(); }
  LocalCoordinatorLink(const LocalCoordinatorLink&) = delete;
  LocalCoordinatorLink& operator=(const LocalCoordinatorLink&) = delete;

 private:
  CoordinatorClient& client_;
  CacheCoordinator::Session session_;
};

}  // namespace fstore
