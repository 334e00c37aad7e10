#include "storage/metadata/import_markers.h"

#include <algorithm>
#include <charconv>

#include "storage/format/object_keys.h"
#include "storage/object_store/confirmed_read.h"
#include "storage/object_store/listing.h"

namespace fstore {
namespace {

constexpr int kListingCount = 3;

// Existing store policies let primaries write below kHistoryKeyPrefix. The lease id takes the place of the term.
std::string get_marker_directory(LeaseId import) { return fmt::format("{}{:010}/", kHistoryKeyPrefix, import); }
std::string get_open_marker_key(LeaseId import) { return get_marker_directory(import) + "0000000000000000.open"; }
std::string get_commit_marker_key(LeaseId import, Term term) {
  return fmt::format("{}{:016}.commit", get_marker_directory(import), term);
}

Task<Status> write_marker(ObjectStore& store, std::string key, bool is_sent_once = false) {
  FSTORE_CO_RETURN_IF_ERROR(co_await store.put_object({.key = std::move(key),
                                                       .body = share_bytes("fstore import\n"),
                                                       .priority = Priority::kControl,
                                                       .is_sent_once = is_sent_once}));
  co_return Status();
}

struct Marker {
  LeaseId import = 0;
  std::optional<Term> commit_term;  // Absent for the open marker.
};

std::optional<Marker> parse_marker_key(std::string_view key) {
  if (!key.starts_with(kHistoryKeyPrefix)) return std::nullopt;
  LeaseId import = 0;
  std::from_chars(key.data() + kHistoryKeyPrefix.size(), key.data() + key.size(), import);
  if (key == get_open_marker_key(import)) return Marker{import};
  Term term = 0;
  std::from_chars(key.data() + key.rfind('/') + 1, key.data() + key.size(), term);
  return key == get_commit_marker_key(import, term) ? std::optional(Marker{import, term}) : std::nullopt;
}

// Returns true if the store lists the commit marker of a later term than `last_ignored_term`, or with
// `counts_open_marker` the open marker.
Task<Result<bool>> find_listed_marker(ObjectStore& store, LeaseId import, Term last_ignored_term,
                                      bool counts_open_marker) {
  bool is_listed = false;
  const auto check_object = [&](const ObjectSummary& object) {
    const std::optional<Marker> marker = parse_marker_key(object.key);
    is_listed = marker && (marker->commit_term ? *marker->commit_term > last_ignored_term : counts_open_marker);
    return !is_listed;
  };
  FSTORE_CO_RETURN_IF_ERROR(co_await visit_objects(store, {get_marker_directory(import)}, check_object));
  co_return is_listed;
}

}  // namespace

std::optional<LeaseId> parse_import_marker_key(std::string_view key) {
  const std::optional<Marker> marker = parse_marker_key(key);
  return marker ? std::optional(marker->import) : std::nullopt;
}

Task<Status> write_open_marker(ObjectStore& store, LeaseId import) {
  return write_marker(store, get_open_marker_key(import), /*is_sent_once=*/true);
}

Task<Status> prevent_revocation(ObjectStore& store, LeaseId import, Term term) {
  FSTORE_CO_RETURN_IF_ERROR(co_await write_marker(store, get_commit_marker_key(import, term)));
  FSTORE_CO_RETURN_IF_ERROR(
      co_await get_object_or_confirm_absence(store, {get_open_marker_key(import), {}, Priority::kControl}));
  co_return Status();
}

Task<Result<bool>> has_commit_marker(ObjectStore& store, LeaseId import) {
  return find_listed_marker(store, import, 0, false);
}

Task<Result<bool>> try_revoke_import(ObjectStore& store, LeaseId import, Term last_ignored_term) {
  // A pack proves that the only PUT of the open marker has succeeded, so it will not appear after its deletion.
  const auto pack_key = co_await find_first_key(store, {get_pack_key_prefix(get_first_import_pack(import))});
  FSTORE_CO_RETURN_IF_ERROR(pack_key);
  if (!*pack_key) co_return false;
  FSTORE_CO_RETURN_IF_ERROR(co_await store.delete_object(get_open_marker_key(import)));
  co_return co_await is_import_revoked(store, import, last_ignored_term);
}

Task<Result<bool>> is_import_revoked(ObjectStore& store, LeaseId import, Term last_ignored_term) {
  // The later ones start after the open marker was found absent. One empty listing can be false.
  for (int listing_count = 0; listing_count < kListingCount; ++listing_count) {
    const Result<bool> is_listed = co_await find_listed_marker(store, import, last_ignored_term, true);
    FSTORE_CO_RETURN_IF_ERROR(is_listed);
    if (*is_listed) co_return false;
  }
  co_return true;
}

}  // namespace fstore
