#include "cluster/membership/cache_coordinator.h"

#include <spdlog/spdlog.h>

#include "runtime/base/backoff.h"
#include "storage/format/object_keys.h"
#include "storage/metadata/stored_objects.h"

namespace fstore {
namespace {

constexpr Duration kTickInterval = 100ms;
constexpr Duration kSaveInterval = 1s;

}  // namespace

CacheCoordinator::CacheCoordinator(const MembershipOptions& options, ObjectStore& store, bool may_have_unrecorded_disks)
    : store_(store),
      scheduler_([this](MemberId member, const DownloadReply& reply) {
        const auto session = sessions_.find(member);
        if (session != sessions_.end()) session->second->send_message_(encode_message(reply));
      }),
      node_recorder_(store, may_have_unrecorded_disks) {
  tasks_.spawn(run(options));
}

Task<> CacheCoordinator::run(MembershipOptions options) {
  // Without the stored list, members that are absent now lose their packs at once, which only costs fills.
  const Result<StoredMembers> stored = co_await read_object<StoredMembers>(store_, {std::string(kMembersKey)});
  if (!stored && stored.error().code != ErrorCode::kNotFound) {
    spdlog::warn("starting with an empty list of cache members: {}", stored.error().message);
  }
  MemberRegistry& registry =
      registry_.emplace(std::move(options), stored.value_or(StoredMembers()), get_current_time());
  tasks_.spawn(record_stored_members(stored));
  const bool is_known = stored || stored.error().code == ErrorCode::kNotFound;
  tasks_.spawn(save_members(is_known ? std::optional(stored.value_or(StoredMembers())) : std::nullopt));
  while (true) {
    co_await sleep_for(kTickInterval);
    registry.advance_time(get_current_time());
    for (auto entry = sessions_.begin(); entry != sessions_.end();) {
      const auto [member, session] = *entry++;
      if (!registry.is_connected(member)) session->set_member(0);
    }
    release_departed_members();
    scheduler_.advance_time(get_current_time());
  }
}

Task<> CacheCoordinator::record_stored_members(Result<StoredMembers> stored) {
  // The first error may be a false "not found".
  for (Backoff backoff(100ms, 10s); !stored; co_await backoff.sleep()) {
    stored = co_await read_object<StoredMembers>(store_, {std::string(kMembersKey)});
    if (stored || stored.error().code == ErrorCode::kNotFound || stored.error().code == ErrorCode::kCorrupt) break;
  }
  std::vector<MemberId> ids;
  for (const StoredMembers::Entry& member : stored.value_or(StoredMembers()).entries) ids.push_back(member.id);
  node_recorder_.record_stored_members(std::move(ids));
}

// A deposed primary can overwrite its successor's list. That costs fills at most, after yet another takeover.
Task<> CacheCoordinator::save_members(std::optional<StoredMembers> saved) {
  while (registry_) {
    co_await sleep_for(kSaveInterval);
    const StoredMembers members = registry_->make_stored_members();
    if (members == saved || !node_recorder_.is_complete()) continue;
    if (co_await store_.put_object({std::string(kMembersKey), share_bytes(encode_object(members))})) saved = members;
  }
}

void CacheCoordinator::Session::handle_message(const Announcement& announcement) {
  coordinator_.node_recorder_.record_node(announcement);
  if (!coordinator_.registry_) return;
  MemberRegistry& registry = *coordinator_.registry_;
  const Member& member = announcement.member;
  if (member.id != member_id_) set_member(0);
  if (member.id != 0 && registry.record_announcement(announcement, get_current_time())) set_member(member.id);
  zone_ = member.zone;
  if (registry.is_settled(get_current_time()) && announcement.list_version != registry.get_version()) {
    send_message_(encode_message(registry.make_list(zone_)));
  }
}

void CacheCoordinator::Session::handle_message(const DownloadRequest& request) {
  if (member_id_ != 0) coordinator_.scheduler_.add_request(zone_, member_id_, request, get_current_time());
}

void CacheCoordinator::Session::handle_message(const DownloadReport& report) {
  if (member_id_ != 0) coordinator_.scheduler_.record_report(zone_, member_id_, report, get_current_time());
}

void CacheCoordinator::Session::set_member(MemberId id) {
  if (id == member_id_) return;
  if (const MemberId old_id = std::exchange(member_id_, id); old_id != 0) {
    coordinator_.sessions_.erase(old_id);
    if (coordinator_.registry_) coordinator_.registry_->record_disconnection(old_id);
    coordinator_.departed_members_.push_back(old_id);
  }
  if (id == 0) return;
  // A member can reconnect before its previous stream has timed out.
  if (Session* previous = std::exchange(coordinator_.sessions_[id], this)) previous->member_id_ = 0;
  coordinator_.departed_members_.push_back(id);
  coordinator_.release_departed_members();
}

void CacheCoordinator::release_departed_members() {
  for (const MemberId id : std::exchange(departed_members_, {})) scheduler_.remove_member(id, get_current_time());
}

LocalCoordinatorLink::LocalCoordinatorLink(CacheCoordinator& coordinator, CoordinatorClient& client)
    : client_(client), session_(coordinator, [&client](const SharedBytes& bytes) {
        FSTORE_CHECK((MessageSet<MemberList, DownloadReply>::dispatch_message(
            *bytes, [&](const auto& message) { client.handle_message(message); })));
      }) {
  client.attach_coordinator([this](const SharedBytes& bytes) {
    FSTORE_CHECK((MessageSet<Announcement, DownloadRequest, DownloadReport>::dispatch_message(
        *bytes, [&](const auto& message) { session_.handle_message(message); })));
  });
}

}  // namespace fstore
