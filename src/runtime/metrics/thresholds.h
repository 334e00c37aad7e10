// The limits beyond which a node logs a warning and `fstore status` reports a problem.
#pragma once

#include "runtime/base/executor.h"

namespace fstore {

inline constexpr Duration kMaxHealthyStaleness = 2s;
inline constexpr uint64_t kMaxHealthyAdoptionBacklog = 10;

}  // namespace fstore
