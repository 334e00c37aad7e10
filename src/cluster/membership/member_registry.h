#pragma once

#include <map>

#include "cluster/replication/cache_messages.h"

namespace fstore {

// The object `members`: what decides ownership. It has no addresses, so a copy of the bucket cannot reach the
// original's members.
struct StoredMembers {
  static constexpr ObjectType kType = ObjectType::kMembers;

  struct Entry {
    MemberId id = 0;
    std::string zone;
    uint64_t capacity_bytes = 0;
    uint64_t requested_copy_count = 0;
    uint64_t copy_count = 0;  // Of its zone.

    bool operator==(const Entry&) const = default;
    static void visit_fields(auto& self, auto& archive) {
      archive(self.id, self.zone, self.capacity_bytes, self.requested_copy_count, self.copy_count);
    }
  };
  std::vector<Entry> entries;

  bool operator==(const StoredMembers&) const = default;
  static void visit_fields(auto& self, auto& archive) { archive(self.entries); }
};

struct MembershipOptions {
  std::string zone;
  // Per zone. 0 means as many as the members' disks hold. The highest of a zone's members and the primary counts,
  // as far as it fits.
  size_t copy_count = 0;
  // The primary reassigns a member's packs once it has been disconnected for this long.
  Duration absence_timeout = 5min;
};

// The primary's list of the members of all zones. It does no I/O.
class MemberRegistry {
 public:
  // A member that has been silent for this long counts as disconnected.
  static constexpr Duration kSilenceTimeout = 6 * kAnnouncementInterval;

  // The members in `stored` count only once one of them returns with data, which shows that this is neither a copy of
  // the bucket nor a fleet that has lost all its disks.
  MemberRegistry(MembershipOptions options, StoredMembers stored, TimePoint now);

  // Returns false if a connected member at another address has the id, as after a cache directory was cloned.
  bool record_announcement(const Announcement& announcement, TimePoint now);
  void record_disconnection(MemberId id);
  // Applies the timeouts.
  void advance_time(TimePoint now);

  // False while the stored members are likely to return at any moment.
  [[nodiscard]] bool is_settled(TimePoint now) const;
  [[nodiscard]] bool is_connected(MemberId id) const;
  [[nodiscard]] uint64_t get_version() const { return version_; }
  [[nodiscard]] MemberList make_list(const std::string& zone) const;
  [[nodiscard]] StoredMembers make_stored_members() const;

 private:
  struct Entry {
    Member member;
    uint64_t requested_copy_count = 0;
    TimePoint announcement_time;
  };

  void restore_members();
  [[nodiscard]] uint64_t get_requested_copy_count(const std::string& zone) const;
  void update_copy_counts();
  [[nodiscard]] uint64_t count_fitting_copies(const std::string& zone, double headroom) const;

  const MembershipOptions options_;
  const TimePoint start_time_;
  StoredMembers unconfirmed_;
  std::map<MemberId, Entry> entries_;
  std::map<std::string, uint64_t> copy_counts_;
  uint64_t peak_database_bytes_ = 0;  // Within about the absence timeout.
  TimePoint peak_time_ = kDistantPast;
  uint64_t version_ = 1;
  bool has_unpublished_progress_ = false;  // In Member::covered_bytes or Member::fill_ppm.
  TimePoint next_progress_time_ = kDistantPast;
};

}  // namespace fstore
