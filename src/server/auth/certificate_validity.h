// Checks the validity periods in PEM files against the system's clock.
#pragma once

#include <optional>
#include <string>

#include "runtime/base/result.h"
#include "runtime/net/tls_context.h"

namespace fstore {

// Fails unless the leaf of the chain in `path` is valid now. Clients may not need its other certificates, so those
// are not checked if a certificate of `previous` has expired, or expires within an hour.
Status check_chain_validity(const std::string& path, const std::optional<TlsContext>& previous);
// Fails if no certificate in `path` is valid now. A bundle may hold expired ones beside those in use.
Status check_authority_validity(const std::string& path);

}  // namespace fstore
