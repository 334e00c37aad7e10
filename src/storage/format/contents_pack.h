#pragma once

#include "storage/format/lease.h"

namespace fstore {

// An attempt of an import has this many pack ids: enough for 32 TiB.
inline constexpr uint32_t kPacksPerAttempt = uint32_t{1} << 22;
inline constexpr uint32_t kMaxImportAttemptCount = 1023;

// The id that names the token of a resumable import. No attempt uses it, and that object is no pack.
constexpr PackId get_token_pack(LeaseId import) {
  return get_first_import_pack(import) + PackId{kMaxImportAttemptCount} * kPacksPerAttempt;
}

// The id that names the ImportContents of a staged import. That object is no pack.
constexpr PackId get_contents_pack(LeaseId import) { return get_first_import_pack(import) + UINT32_MAX; }

constexpr bool is_contents_pack(PackId pack) {
  return is_import_pack(pack) && pack == get_contents_pack(get_pack_import(pack));
}

}  // namespace fstore
