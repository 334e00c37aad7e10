#pragma once

#include <span>
#include <string>
#include <vector>

#include "storage/format/manifest.h"

namespace fstore::inspect {

// What a verification remembers of a page reference until it reads the pack.
struct ExpectedPage {
  explicit ExpectedPage(const Subtree& subtree);

  uint32_t offset;
  uint32_t fingerprint;  // Of the whole reference, the level and the earliest deadline.

  auto operator<=>(const ExpectedPage&) const = default;
};

struct PackCheck {
  std::vector<std::string> problems;
  bool is_directory_valid = false;        // Otherwise no page was checked.
  std::vector<uint32_t> damaged_offsets;  // Of expected pages; sorted.
  uint64_t page_count = 0;
  uint64_t expected_bytes = 0;  // Of the expected pages that the pack has.
};

// Checks the directory and every page of a pack, referenced or not, and that it has each of `expected`, which is
// sorted.
PackCheck check_pack(std::string_view bytes, const PackUsage& usage, std::span<const ExpectedPage> expected);

}  // namespace fstore::inspect
