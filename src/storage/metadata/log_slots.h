// What a log slot holds, for every reader of the log, on a store that may have lost an object or overwritten a seal.
// It uses no listing: with a history, the log of one term has millions of objects.
#pragma once

#include "storage/format/log_segment.h"
#include "storage/format/root.h"
#include "storage/object_store/object_store.h"

namespace fstore {

// Whether an object in `other` is written only after `slot` is filled. The `in_flight_count` of a seal is 0.
bool proves_slot_written(LogSlot slot, LogSlot other, uint64_t in_flight_count);

// Returns the unverified object in `slot`, or a seal if the next term has an object of the same sequence: the stored
// seal has then been lost, or overwritten with a segment that was never committed. `root` may be outdated, and is used
// only until the first suspension. See GetRequest for `max_byte_count`.
Task<Result<StoredObject>> read_log_object(ObjectStore& store, const Root& root, LogSlot slot, Priority priority,
                                           size_t max_byte_count = SIZE_MAX);

enum class LogSearch : uint8_t {
  kAdjacent,  // Reads six slots, and the others only if one of them is filled. For polling.
  kFull,      // About 100 parallel GETs for each term.
};

// `slot` was found empty. Fails with kCorrupt if objects of the terms up to `last_term` show that the log does not end
// there: its object was lost, or its term ended earlier. The slot may also have been collected, so the caller compares
// it with the floor of a newer root. `position` is that of the log before `slot`. If the object was lost,
// `last_filled_sequence` receives the highest sequence that was found after it.
Task<Status> check_log_end(ObjectStore& store, const Root& root, LogSlot slot, Position position, Term last_term,
                           LogSearch search, uint64_t* last_filled_sequence = nullptr);

}  // namespace fstore
