// The form of a pack on a disk and between peers: its pages, a trailer with their checksum, and possibly zeros. The
// member that downloads the pack adds the trailer, so every later copy is verified without the store.
#pragma once

#include "runtime/base/task.h"
#include "storage/format/pack.h"
#include "storage/object_store/object_store.h"

namespace fstore {

inline constexpr uint32_t kPackTrailerBytes = 16;

// `bytes` are the pages, or the whole object, whose directory then becomes the zeros. The result is kPackTrailerBytes
// longer in both cases.
SharedBytes add_pack_trailer(PackId pack, std::string_view bytes);

// `bytes` are a copy of `pack` from `offset` on. Returns false if the pages in them
// or the offset of the trailer differ from `directory`.
bool matches_directory(PackId pack, std::string_view bytes, uint32_t offset, const PackDirectory& directory);

// Returns `bytes` if their trailer is correct. A copy without one, as version 0.2.0 stored them, is compared with the
// directory in `store` instead, and its first `byte_count` bytes are returned with a trailer. Fails with kCorrupt if
// the copy is damaged.
Task<Result<SharedBytes>> verify_pack_copy(PackId pack, SharedBytes bytes, uint32_t byte_count, ObjectStore& store);

}  // namespace fstore
