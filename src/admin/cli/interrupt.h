#pragma once

#include <atomic>

namespace fstore {

// Returns a flag that the first SIGINT or SIGTERM sets. A second one ends the process.
const std::atomic<bool>& install_interrupt_handlers();

}  // namespace fstore
