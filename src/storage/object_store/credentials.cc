#include "storage/object_store/credentials.h"

#include <algorithm>
#include <cstdlib>

namespace fstore {

bool is_header_safe(std::string_view text) {
  return std::ranges::all_of(text, [](unsigned char character) { return character > ' '; });
}

std::string get_environment_variable(const std::string& name) {
  const char* value = std::getenv(name.c_str());  // NOLINT(concurrency-mt-unsafe): nothing calls setenv.
  return value != nullptr ? value : "";
}

Result<std::optional<Credentials>> read_credentials_from_environment(const std::string& prefix) {
  Credentials credentials{.access_key_id = get_environment_variable(prefix + "ACCESS_KEY_ID"),
                          .secret_access_key = get_environment_variable(prefix + "SECRET_ACCESS_KEY"),
                          .session_token = get_environment_variable(prefix + "SESSION_TOKEN")};
  if (credentials.access_key_id.empty() != credentials.secret_access_key.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "{0}ACCESS_KEY_ID and {0}SECRET_ACCESS_KEY must be set together",
                      prefix);
  }
  if (credentials.access_key_id.empty()) return std::nullopt;
  if (!is_header_safe(credentials.access_key_id + credentials.session_token)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{0}ACCESS_KEY_ID or {0}SESSION_TOKEN contains whitespace or a control character", prefix);
  }
  return credentials;
}

}  // namespace fstore
