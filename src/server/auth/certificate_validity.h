// Checks the validity periods in PEM files against the system's clock.
#pragma once

#include <string>

#include "runtime/base/result.h"

namespace fstore {

// Fails unless every certificate of the chain in `path` is valid now.
Status check_chain_validity(const std::string& path);
// Fails if no certificate in `path` is valid now. A bundle may hold expired ones beside those in use.
Status check_authority_validity(const std::string& path);

}  // namespace fstore
