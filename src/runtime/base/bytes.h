#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <utility>

namespace fstore {

// An immutable buffer that threads share without copying.
using SharedBytes = std::shared_ptr<const std::string>;

inline SharedBytes share_bytes(std::string bytes) { return std::make_shared<const std::string>(std::move(bytes)); }

inline constexpr size_t kKiB = size_t{1} << 10;
inline constexpr size_t kMiB = size_t{1} << 20;
inline constexpr size_t kGiB = size_t{1} << 30;

}  // namespace fstore
