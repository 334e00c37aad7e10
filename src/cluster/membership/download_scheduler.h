#pragma once

#include <deque>
#include <map>

#include "cluster/membership/fill_budget.h"
#include "cluster/membership/transfer_timer.h"
#include "cluster/replication/cache_messages.h"

namespace fstore {

// Lets one member of a zone download a pack, within the fleet's budget, and sends the others to that member once it
// has the pack. Urgent downloads start at once, and the others in the order of their requests. A download that is later
// than usual is granted to a second member, and nobody waits for a member that is often late. It does no I/O.
class DownloadScheduler {
 public:
  using ReplySender = absl::AnyInvocable<void(MemberId, const DownloadReply&)>;

  // `send_reply` does not call the scheduler.
  explicit DownloadScheduler(ReplySender send_reply) : send_reply_(std::move(send_reply)) {}

  void add_request(const std::string& zone, MemberId member, const DownloadRequest& request, TimePoint now);
  void record_report(const std::string& zone, MemberId member, const DownloadReport& report, TimePoint now);
  // Drops the member's requests, and gives its downloads to others.
  void remove_member(MemberId member, TimePoint now);
  // Called several times a second.
  void advance_time(TimePoint now);

  FillBudget& get_budget() { return budget_; }

 private:
  using Key = std::pair<std::string, PackId>;  // The zone and the pack.

  struct Waiter {
    MemberId member;
    DownloadRequest request;
  };
  // A pack that members wait for, or that one is downloading.
  struct Transfer {
    std::deque<Waiter> waiters;
    MemberId downloader = 0;
    TimePoint grant_time;
    uint32_t byte_count = 0;
    int timeout_count = 0;
    bool is_urgent = false;
    bool is_downloading = false;  // It is not yet writing its disk.
    bool is_queued = false;
  };
  using Transfers = std::map<Key, Transfer>;

  void schedule_transfer(Transfers::iterator entry, TimePoint now);
  void start_queued_downloads(TimePoint now);
  void grant_download(Transfers::iterator entry, TimePoint now);
  [[nodiscard]] Duration get_timeout(const Transfer& transfer) const;
  void abandon_download(Transfer& transfer, TimePoint now);
  void record_lateness(MemberId member, bool is_late);
  [[nodiscard]] bool is_slow(MemberId member) const;
  void end_download(Transfer& transfer);
  void record_source(const Key& key, MemberId member);

  ReplySender send_reply_;
  FillBudget budget_;
  Transfers transfers_;
  std::deque<Key> queue_;      // An element counts if its transfer is_queued.
  size_t backfill_count_ = 0;  // Of the downloads that are not urgent.
  TransferTimer timer_;
  std::map<MemberId, int> lateness_scores_;  // Of every member that has made a request.
  // The deadlines of slow members' downloads for themselves, which show whether they have recovered.
  std::map<std::pair<MemberId, PackId>, TimePoint> probe_deadlines_;
  std::map<Key, MemberId> sources_;  // Of the most recent downloads.
  std::deque<Key> source_order_;
};

}  // namespace fstore
