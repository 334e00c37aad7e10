// The requests that write and list the objects of the log.
#pragma once

#include <optional>
#include <string>

#include "storage/format/coding.h"
#include "storage/format/types.h"
#include "storage/object_store/object_store.h"

namespace fstore {

inline constexpr const char* kLogKeyPrefix = "log/";

// The common prefix of the keys of all slots of `term`.
std::string get_log_key_prefix(Term term);
// Lists `first_slot` and all later slots, including those of later terms.
ListRequest make_log_list_request(LogSlot first_slot);
// A listing distinguishes a seal from a segment by its size.
inline bool is_seal_size(uint64_t byte_count) { return byte_count == kEnvelopeBytes; }

// A candidate's copy of a segment that a late seal may replace. It is collected with the segment.
std::string get_segment_copy_key(LogSlot slot);
std::optional<LogSlot> parse_segment_copy_key(std::string_view key);
// For a segment, a seal or a copy.
std::optional<LogSlot> parse_log_object_key(std::string_view key);

// Fails with kPreconditionFailed if `slot` is filled.
Future<Result<std::string>> create_log_object(ObjectStore& store, LogSlot slot, SharedBytes body);

}  // namespace fstore
