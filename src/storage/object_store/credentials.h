#pragma once

#include <optional>
#include <string>

#include "runtime/base/result.h"

namespace fstore {

struct Credentials {
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;  // Empty for long-term keys.

  bool operator==(const Credentials&) const = default;
};

// False if `text` has whitespace or a control character.
bool is_header_safe(std::string_view text);

// Returns an empty string if the variable is unset.
std::string get_environment_variable(const std::string& name);

// Reads <prefix>ACCESS_KEY_ID, <prefix>SECRET_ACCESS_KEY and <prefix>SESSION_TOKEN. Returns nullopt if the first two
// are unset.
Result<std::optional<Credentials>> read_credentials_from_environment(const std::string& prefix);

}  // namespace fstore
