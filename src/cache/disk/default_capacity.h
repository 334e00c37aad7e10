#pragma once

#include <cstdint>
#include <filesystem>

namespace fstore {

inline constexpr uint64_t kDefaultCapacityPercent = 80;

// That share of the space that is free or already the cache's, on the file system that has or will have `directory`.
// It is rounded down by at most 3%, so that a restart usually gives the same value and moves no packs. It is never less
// than the existing files need.
uint64_t compute_default_capacity(const std::filesystem::path& directory);

}  // namespace fstore
