// A standby is a duplicate that `fstore copy --follow` keeps current. See journal/standby.md.
#pragma once

#include "storage/format/root.h"

namespace fstore {

// Precedes the source's location in the root of a standby. No bucket name has a space, so the root is that of a
// duplicate wherever it is read, even in a bucket that has the name of the source's.
inline constexpr std::string_view kStandbyLocationPrefix = "standby of ";

// Holds until a primary has sealed the copied log, which is after its claim.
inline bool is_standby(const Root& root) { return root.location.starts_with(kStandbyLocationPrefix); }
// False from the first claim on, after which no `fstore copy` can replace the root.
inline bool is_unclaimed_standby(const Root& root) { return is_standby(root) && root.primary_address.empty(); }

inline std::string get_standby_location(const Root& source) {
  return std::string(kStandbyLocationPrefix) + source.location;
}
// Two duplicates with one location differ only in their first positions.
inline bool is_standby_of(const Root& standby, const Root& source) {
  return standby.database_id == source.database_id && standby.duplicate_id == source.duplicate_id &&
         standby.skip_position_gap(0) == source.skip_position_gap(0) &&
         standby.location == get_standby_location(source);
}

}  // namespace fstore
