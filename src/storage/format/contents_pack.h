#pragma once

#include "storage/format/lease.h"

namespace fstore {

// The id that names the ImportContents of a staged import. That object is no pack.
constexpr PackId get_contents_pack(LeaseId import) { return get_first_import_pack(import) + UINT32_MAX; }

constexpr bool is_contents_pack(PackId pack) {
  return is_import_pack(pack) && pack == get_contents_pack(get_pack_import(pack));
}

}  // namespace fstore
