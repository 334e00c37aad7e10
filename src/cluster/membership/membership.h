#pragma once

#include <map>
#include <random>

#include "cache/disk/disk_cache.h"
#include "cache/peer/placement.h"
#include "cluster/membership/member_registry.h"
#include "runtime/base/task_group.h"

namespace fstore {

// A node's link to the primary's CacheCoordinator. It announces the node's disk and publishes the placement, whose
// owners stay as they are while no coordinator answers. Used on the control executor, except where noted.
class Membership final : public CoordinatorClient {
 public:
  Membership(MembershipOptions options, std::string address, Executor& executor, PlacementHolder& placement,
             uint64_t random_seed)
      : options_(std::move(options)),
        address_(std::move(address)),
        executor_(executor),
        placement_(placement),
        random_(random_seed) {}

  // `disk` may be null.
  Task<> run(DiskCache* disk);

  // Thread-safe. False until the node knows its share, or has stopped waiting for a coordinator.
  // The placement's signal is notified when it changes.
  [[nodiscard]] bool is_placed() const { return is_placed_; }
  // Thread-safe. See MemberList.
  [[nodiscard]] uint64_t get_requested_copy_count() const { return requested_copy_count_; }
  // Thread-safe. 0 until the disk is open.
  [[nodiscard]] MemberId get_member_id() const { return member_id_; }
  // Thread-safe. Completes with DownloadReply::source, or with nothing if no coordinator answers. One request per pack
  // at a time.
  Future<std::optional<MemberId>> request_download(DownloadRequest request);
  void report_download(DownloadReport report);

  void attach_coordinator(MessageSender send_message) override;
  void detach_coordinator() override;
  void observe_primary() override;
  void observe_connection_failure() override;
  void announce_stop() override;
  void handle_message(const MemberList& list) override;
  void handle_message(const DownloadReply& reply) override;

 private:
  struct PendingRequest {
    DownloadRequest request;
    Promise<std::optional<MemberId>> promise;
    TimePoint send_time = kDistantPast;
  };

  void send_announcement(DiskCache* disk);
  void choose_member_id(DiskCache& disk);
  void send_pending_requests();
  void mark_placed();

  const MembershipOptions options_;
  const std::string address_;
  Executor& executor_;
  PlacementHolder& placement_;
  std::mt19937_64 random_;
  MessageSender send_message_;  // Null while detached.
  std::atomic<MemberId> member_id_ = 0;
  uint64_t list_version_ = 0;
  bool has_disk_ = false;
  bool is_stopping_ = false;
  bool is_listed_ = false;  // As connected, by the attached coordinator.
  bool has_seen_coordinator_ = false;
  TimePoint placement_deadline_ = kNoDeadline;
  TimePoint attachment_time_ = kDistantPast;
  TimePoint listed_time_ = kDistantPast;   // When is_listed_ was last true, or the first coordinator answered.
  TimePoint conflict_time_ = kNoDeadline;  // Since when another node has had member_id_.
  std::atomic<uint64_t> requested_copy_count_ = options_.copy_count;
  std::atomic<bool> is_placed_ = false;
  std::map<PackId, PendingRequest> requests_;
  Signal attached_;
};

}  // namespace fstore
