#include "server/auth/users_file.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <cerrno>
#include <cstdlib>

#include "runtime/base/file_descriptor.h"
#include "server/auth/word_file.h"

namespace fstore {
namespace {

constexpr std::string_view kOption = "--users-file";
constexpr size_t kMaxRightCount = 4096;

Status replace_file(const std::filesystem::path& path, const FileDescriptor& directory, std::string_view text) {
  std::string temporary_path = path.string() + ".XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file.is_open()) return make_file_error("write next to", kOption, path);
  struct stat previous{};
  bool is_written = stat(path.c_str(), &previous) != 0 || (fchown(file.get(), previous.st_uid, previous.st_gid) == 0 &&
                                                           fchmod(file.get(), previous.st_mode) == 0);
  while (is_written && !text.empty()) {
    const ssize_t byte_count = write(file.get(), text.data(), text.size());
    is_written = byte_count > 0;
    if (is_written) text.remove_prefix(static_cast<size_t>(byte_count));
  }
  if (is_written && fsync(file.get()) == 0 && rename(temporary_path.c_str(), path.c_str()) == 0 &&
      fsync(directory.get()) == 0) {
    return {};
  }
  const tl::unexpected<Error> error = make_file_error("replace", kOption, path);
  unlink(temporary_path.c_str());
  return error;
}

Result<UserEntry> parse_entry(std::span<const std::string> words) {
  FSTORE_RETURN_IF_ERROR(validate_user_name(words[0]));
  Result<PasswordHash> hash = PasswordHash::parse_text(words.size() > 1 ? words[1] : "");
  FSTORE_RETURN_IF_ERROR(hash);
  Result<Permissions> permissions = parse_rights(words.subspan(2));
  FSTORE_RETURN_IF_ERROR(permissions);
  return UserEntry{words[0], std::move(*hash), {words.begin() + 2, words.end()}, std::move(*permissions)};
}

}  // namespace

Status validate_user_name(std::string_view name) {
  if (name.empty() || name.size() > kMaxUserNameBytes || name.starts_with('#') ||
      !std::ranges::all_of(name, absl::ascii_isgraph)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a user name has 1 to {} printable ASCII characters, no space and no leading '#'",
                      kMaxUserNameBytes);
  }
  return {};
}

Result<Permissions> parse_rights(std::span<const std::string> rights) {
  if (rights.size() > kMaxRightCount) {
    return make_error(ErrorCode::kInvalidArgument, "{} rights exceed the limit of {}", rights.size(), kMaxRightCount);
  }
  Permissions permissions;
  for (size_t index = 0; index < rights.size(); ++index) {
    if (const Status status = permissions.add_right(rights[index]); !status) {
      return make_error(status.error().code, "right {}: {}", index + 1, status.error().message);
    }
  }
  return permissions;
}

Result<std::vector<UserEntry>> parse_users(std::string_view text) {
  std::vector<UserEntry> entries;
  absl::flat_hash_map<std::string, size_t> line_numbers;
  const auto parse_line = [&](std::span<const std::string> words, size_t line_number) -> Status {
    Result<UserEntry> entry = parse_entry(words);
    FSTORE_RETURN_IF_ERROR(entry);
    if (const auto [earlier, is_new] = line_numbers.emplace(entry->name, line_number); !is_new) {
      return make_error(ErrorCode::kInvalidArgument, "line {} has the same user", earlier->second);
    }
    entry->line_index = line_number - 1;
    entries.push_back(std::move(*entry));
    return {};
  };
  FSTORE_RETURN_IF_ERROR(parse_word_lines(text, kMaxRightCount + 3, parse_line));
  return entries;
}

Result<std::vector<UserEntry>> parse_users_file(const std::filesystem::path& path, std::string_view text) {
  Result<std::vector<UserEntry>> entries = parse_users(text);
  if (entries) return entries;
  return make_error(entries.error().code, "--users-file {}, {}", path.string(), entries.error().message);
}

Result<std::vector<UserEntry>> read_users_file(const std::filesystem::path& path) {
  return read_word_file(kOption, path).and_then([&](const std::string& text) { return parse_users_file(path, text); });
}

Status edit_users_file(const std::filesystem::path& path, std::string_view name,
                       absl::FunctionRef<Status(std::optional<UserEntry>&)> edit_entry) {
  // A symbolic link stays, and its target is replaced. If the path cannot be resolved, open() fails below.
  std::error_code error;
  const std::filesystem::path target = std::filesystem::weakly_canonical(std::filesystem::absolute(path, error), error);
  const FileDescriptor directory(open(target.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_open() || flock(directory.get(), LOCK_EX) != 0)
    return make_file_error("lock the directory of", kOption, path);

  Result<std::string> text = read_word_file(kOption, target);
  if (has_error_code(text, ErrorCode::kNotFound)) text = "";
  FSTORE_RETURN_IF_ERROR(text);
  const Result<std::vector<UserEntry>> entries = parse_users_file(path, *text);
  FSTORE_RETURN_IF_ERROR(entries);
  const auto previous = std::ranges::find(*entries, name, &UserEntry::name);
  std::optional<UserEntry> entry = previous != entries->end() ? std::optional(*previous) : std::nullopt;
  FSTORE_RETURN_IF_ERROR(edit_entry(entry));
  if (!entry && previous != entries->end() && entries->size() == 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot delete '{}', the last user of {} {}: nodes reject a file without users, and would keep "
                      "accepting this one; add another user first, or replace its password with `fstore user set`",
                      name, kOption, path.string());
  }

  if (!text->empty() && !text->ends_with('\n')) text->push_back('\n');
  std::vector<std::string> lines = absl::StrSplit(*text, '\n');
  auto line = lines.end() - 1;  // Empty.
  if (previous != entries->end()) line = lines.erase(lines.begin() + static_cast<ptrdiff_t>(previous->line_index));
  if (entry) {
    lines.insert(line, fmt::format("{} {}{}{}", name, entry->password_hash.format_text(),
                                   entry->rights.empty() ? "" : " ", fmt::join(entry->rights, " ")));
  }
  return replace_file(target, directory, absl::StrJoin(lines, "\n"));
}

}  // namespace fstore
