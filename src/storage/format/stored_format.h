#pragma once

#include <cstdint>

namespace fstore {

// What the writers of a database may store. It is in the root, and only `fstore upgrade` raises it. Readers need not
// consult it: each object and page has its own version, and a database holds those of earlier formats indefinitely.
enum class StoredFormat : uint8_t {
  k1 = 1,
  k2 = 2,  // Adds compressed pages, and a merge policy for large rows and deletions.
  k3 = 3,  // Adds the history, the times of segments, and the origins of a copy.
  k4 = 4,  // Adds version 4 of the root.
  k5 = 5,  // Adds version 5 of the root.
};

inline constexpr StoredFormat kNewestStoredFormat = StoredFormat::k5;

constexpr bool is_known_format(StoredFormat format) {
  return format >= StoredFormat::k1 && format <= kNewestStoredFormat;
}

}  // namespace fstore
