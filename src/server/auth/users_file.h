// The users file: one line `NAME HASH RIGHT...` per user. See docs/security.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "server/auth/password_hash.h"
#include "server/auth/permissions.h"

namespace fstore {

inline constexpr size_t kMaxUserNameBytes = 255;

struct UserEntry {
  std::string name;
  PasswordHash password_hash;
  std::vector<std::string> rights;  // As written.
  Permissions permissions;
  size_t line_index = 0;
};

Status validate_user_name(std::string_view name);
// An error names the first invalid right by its number.
Result<Permissions> parse_rights(std::span<const std::string> rights);

// An error names the line, and quotes nothing from it.
Result<std::vector<UserEntry>> parse_users(std::string_view text);
// The same, and an error also names `path`.
Result<std::vector<UserEntry>> parse_users_file(const std::filesystem::path& path, std::string_view text);
Result<std::vector<UserEntry>> read_users_file(const std::filesystem::path& path);

// Passes the entry of `name`, if any, to `edit_entry`, and atomically writes the file with the result, which is empty
// to delete the user. Other lines, the owner and the mode are kept; a new file is private. Concurrent calls, also of
// other processes, are serialized. Refuses to delete the last user, since nodes would not load the result.
Status edit_users_file(const std::filesystem::path& path, std::string_view name,
                       absl::FunctionRef<Status(std::optional<UserEntry>&)> edit_entry);

}  // namespace fstore
