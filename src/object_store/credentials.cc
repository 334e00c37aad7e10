#include "object_store/credentials.h"

#include <algorithm>
#include <cstdlib>

namespace fstore {

std::string get_environment_variable(const char* name) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): the process never changes its environment.
  return value != nullptr ? value : "";
}

Result<std::optional<Credentials>> read_credentials_from_environment() {
  Credentials credentials{.access_key_id = get_environment_variable("AWS_ACCESS_KEY_ID"),
                          .secret_access_key = get_environment_variable("AWS_SECRET_ACCESS_KEY"),
                          .session_token = get_environment_variable("AWS_SESSION_TOKEN")};
  if (credentials.access_key_id.empty() != credentials.secret_access_key.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY must be set together");
  }
  if (credentials.access_key_id.empty()) return std::nullopt;
  const auto is_space_or_control = [](unsigned char character) { return character <= ' '; };
  if (std::ranges::any_of(credentials.access_key_id + credentials.session_token, is_space_or_control)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "AWS_ACCESS_KEY_ID or AWS_SESSION_TOKEN contains whitespace or a control character");
  }
  return credentials;
}

}  // namespace fstore
