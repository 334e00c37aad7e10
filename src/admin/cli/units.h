// Sizes and durations as text.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "runtime/base/executor.h"
#include "runtime/base/result.h"

namespace fstore {

// Parses a byte count such as 4096, 512MiB or 1.5GB, in any letter case. KB, MB, GB and TB are powers of 1000;
// KiB, MiB, GiB and TiB, or K, M, G and T, are powers of 1024.
Result<size_t> parse_size(std::string_view text);
// Parses a duration such as 250ms, 1.5s or 5m. The unit (ns, us, ms, s, m, h or d) is optional only for 0.
Result<Duration> parse_duration(std::string_view text);

// Return the shortest exact text that the parsers above accept.
std::string format_size(size_t byte_count);
std::string format_duration(Duration duration);

}  // namespace fstore
