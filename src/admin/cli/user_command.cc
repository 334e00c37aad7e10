#include "admin/cli/user_command.h"

#include <fmt/format.h>
#include <openssl/evp.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstdlib>
#include <iostream>
#include <memory>

#include "server/auth/users_file.h"

namespace fstore {
namespace {

struct UserArguments {
  std::string users_path;
  std::string name;
  std::vector<std::string> rights;
  bool generates_password = false;
  bool keeps_password = false;
};

Result<std::string> read_new_password() {
  // Has space for one excess byte, a carriage return and the terminator.
  std::array<char, kMaxPasswordBytes + 3> buffer{};
  std::string password;
  if (isatty(STDIN_FILENO) == 1) {
    if (EVP_read_pw_string(buffer.data(), buffer.size() - 1, "Password: ", 1) != 0) {
      return make_error(ErrorCode::kInvalidArgument, "the password was not confirmed");
    }
    password = buffer.data();
  } else {
    std::cin.get(buffer.data(), buffer.size());
    password.assign(buffer.data(), static_cast<size_t>(std::cin.gcount()));
    if (password.ends_with('\r')) password.pop_back();
  }
  if (password.empty() || password.size() > kMaxPasswordBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected a password of 1 to {} bytes on standard input, or --generate-password",
                      kMaxPasswordBytes);
  }
  return password;
}

tl::unexpected<Error> make_unknown_user_error(const UserArguments& arguments) {
  return make_error(ErrorCode::kNotFound, "--users-file {} has no user '{}'", arguments.users_path, arguments.name);
}

Status set_user(const UserArguments& arguments) {
  FSTORE_RETURN_IF_ERROR(validate_user_name(arguments.name));
  FSTORE_RETURN_IF_ERROR(parse_rights(arguments.rights));
  std::optional<PasswordHash> hash;
  const std::string generated_password = arguments.generates_password ? generate_password() : "";
  if (arguments.generates_password) {
    hash = PasswordHash::create(generated_password, std::nullopt);
  } else if (!arguments.keeps_password) {
    const Result<std::string> password = read_new_password();
    FSTORE_RETURN_IF_ERROR(password);
    hash = PasswordHash::create(*password, PasswordHash::ScryptCost());
  }
  return edit_users_file(arguments.users_path, arguments.name, [&](std::optional<UserEntry>& entry) -> Status {
    if (!entry && !hash) return make_unknown_user_error(arguments);
    if (!entry && arguments.rights.empty()) return make_error(ErrorCode::kInvalidArgument, "a new user needs --rights");
    if (!entry) entry.emplace();
    if (hash) entry->password_hash = *hash;
    if (!arguments.rights.empty()) entry->rights = arguments.rights;
    // Before the file changes, so that the old password stays valid if the new one cannot be delivered.
    if (arguments.generates_password && !(std::cout << generated_password << '\n' << std::flush)) {
      return make_error(ErrorCode::kUnavailable, "cannot write the password to standard output");
    }
    return {};
  });
}

Status delete_user(const UserArguments& arguments) {
  return edit_users_file(arguments.users_path, arguments.name, [&](std::optional<UserEntry>& entry) -> Status {
    if (!std::exchange(entry, std::nullopt)) return make_unknown_user_error(arguments);
    return {};
  });
}

Status list_users(const UserArguments& arguments) {
  return read_users_file(arguments.users_path).map([](const std::vector<UserEntry>& entries) {
    for (const UserEntry& entry : entries) fmt::print("{} {}\n", entry.name, fmt::join(entry.rights, " "));
  });
}

}  // namespace

void add_user_command(CLI::App& app, int& exit_code) {
  const auto arguments = std::make_shared<UserArguments>();
  CLI::App& parent = *app.add_subcommand("user", "Edit a users file");
  parent.require_subcommand(1);
  const auto add_action = [&](const char* name, const char* description, Status (*run)(const UserArguments&)) {
    CLI::App* command = parent.add_subcommand(name, description);
    command->add_option("--users-file", arguments->users_path, "The users file")->type_name("FILE")->required();
    if (run != list_users) command->add_option("name", arguments->name, "The user's name")->required();
    command->callback([arguments, run, &exit_code] {
      if (const Status status = run(*arguments); !status) {
        spdlog::error("{}", status.error().message);
        exit_code = EXIT_FAILURE;
      }
    });
    return command;
  };
  CLI::App& set =
      *add_action("set", "Add or change a user; prompts for the password, or reads standard input", set_user);
  set.add_option("--rights", arguments->rights,
                 fmt::format("Replace the user's rights: read=PREFIX*, write=PREFIX*, strings=NAME, {}",
                             fmt::join(kRightNames, ", ")))
      ->type_name("RIGHT,...")
      ->delimiter(',')
      ->allow_extra_args(false);
  set.add_flag("--generate-password", arguments->generates_password,
               "Set a random password and print it; nodes verify these without a slow hash")
      ->excludes(set.add_flag("--keep-password", arguments->keeps_password, "Change only the rights"));
  add_action("delete", "Remove a user", delete_user);
  add_action("list", "Check the file, and print each user with its rights", list_users);
}

}  // namespace fstore
