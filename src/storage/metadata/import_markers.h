// Decides between the commit of an import and the deletion of its packs, on a store that refuses every PUT and so
// cannot log the end of the lease.
//
// The primary writes an open marker with a single request, and tells the importer the id only if that succeeds: an
// attempt that has failed may still be applied after a revocation. A commit writes a commit marker and then
// requires the open marker. A revocation deletes the open marker and then requires the commit marker to be absent.
// At most one of the two succeeds, in whichever processes they run and however long those are paused.
//
// Each term has its own commit marker. A primary that has sequenced the end of the lease knows that no commit of its
// term or an earlier one takes effect, and ignores their markers.
#pragma once

#include "storage/format/lease.h"
#include "storage/object_store/object_store.h"

namespace fstore {

// The value of Lease::max_held_pack for an import with markers. They need stored format 4.
inline constexpr PackId kRevocableImport = 0;

inline bool is_revocable_import(const Lease& lease) {
  return lease.state == Lease::State::kImporting && lease.max_held_pack == kRevocableImport;
}

std::optional<LeaseId> parse_import_marker_key(std::string_view key);

Task<Status> write_open_marker(ObjectStore& store, LeaseId import);
// After it has succeeded, the import cannot be revoked. Fails with kNotFound if it may have been.
Task<Status> prevent_revocation(ObjectStore& store, LeaseId import, Term term);
// Returns true if a commit has been attempted in any term. False proves nothing.
Task<Result<bool>> has_commit_marker(ObjectStore& store, LeaseId import);
// Returns true if no commit of the import can succeed. The markers are collected once a checkpoint has closed the
// import, so the caller must confirm afterwards that none has.
Task<Result<bool>> try_revoke_import(ObjectStore& store, LeaseId import, Term last_ignored_term);
// The same for an observer, which deletes nothing.
Task<Result<bool>> is_import_revoked(ObjectStore& store, LeaseId import, Term last_ignored_term);

}  // namespace fstore
