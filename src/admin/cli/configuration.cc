#include "admin/cli/configuration.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>
#include <fmt/core.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <fstream>
#include <map>
#include <optional>
#include <set>
#include <sstream>

#include "runtime/base/bytes.h"
#include "runtime/base/result.h"

namespace fstore {
namespace {

constexpr size_t kMaxFileBytes = kMiB;
constexpr const char* kConfigName = "config";

using Path = std::vector<std::string>;

struct Setting {
  std::vector<std::string> values;
  std::string origin;  // For error messages.
};

// Keyed by the names of the section's subcommands, followed by the option's name.
using FileSettings = std::map<Path, Setting>;

std::string normalize_name(const std::string& name) {
  return absl::StrReplaceAll(absl::AsciiStrToLower(name), {{"_", "-"}});
}

std::string format_variable_name(const std::string& option_name) {
  return "FSTORE_" + absl::StrReplaceAll(absl::AsciiStrToUpper(option_name), {{"-", "_"}});
}

// Returns `command` and its subcommands at every depth.
std::vector<CLI::App*> list_commands(CLI::App& command) {
  std::vector<CLI::App*> commands{&command};
  for (size_t index = 0; index < commands.size(); ++index) {
    std::ranges::copy(commands[index]->get_subcommands({}), std::back_inserter(commands));
  }
  return commands;
}

Path get_command_path(const CLI::App* command) {
  Path path;
  for (; command->get_parent() != nullptr; command = command->get_parent()) {
    if (!command->get_name().empty()) path.insert(path.begin(), command->get_name());
  }
  return path;
}

// Positional arguments have no long name, and --help, --version and --config are not configurable.
std::vector<CLI::Option*> list_configurable_options(CLI::App& command) {
  return command.get_options(
      [](const CLI::Option* option) { return option->get_configurable() && !option->get_lnames().empty(); });
}

bool is_flag(const CLI::Option& option) { return option.get_items_expected_max() == 0; }

// Returns the paths of the keys that can set `option`, highest precedence first.
std::vector<Path> list_key_paths(const CLI::App& command, const CLI::Option& option) {
  std::vector<Path> paths;
  for (Path section = get_command_path(&command);; section.pop_back()) {
    paths.emplace_back(section).push_back(option.get_lnames().front());
    if (section.empty()) return paths;
  }
}

std::optional<Setting> read_variable(const std::string& option_name) {
  const std::string variable = format_variable_name(option_name);
  const char* value = std::getenv(variable.c_str());  // NOLINT(concurrency-mt-unsafe): no other thread runs yet.
  if (value == nullptr || *value == '\0') return std::nullopt;
  return Setting{{value}, variable};
}

std::string read_file(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  std::string text(kMaxFileBytes + 1, '\0');
  file.read(text.data(), std::ssize(text));
  if (!file && !file.eof()) {
    throw CLI::ConfigError(fmt::format("cannot read --config {}: {}", path, describe_errno(errno)));
  }
  text.resize(file.gcount());
  if (text.size() > kMaxFileBytes) throw CLI::ConfigError(fmt::format("--config {} is larger than 1 MiB", path));
  return std::string(absl::StripPrefix(text, "\xEF\xBB\xBF"));
}

// Checks the names in every section, so that a misspelled key is found on the first node that starts.
FileSettings parse_file(CLI::App& app, const std::string& path) {
  std::map<Path, const CLI::Option*> options;
  for (CLI::App* command : list_commands(app)) {
    for (const CLI::Option* option : list_configurable_options(*command)) {
      for (Path& key_path : list_key_paths(*command, *option)) options.emplace(std::move(key_path), option);
    }
  }

  FileSettings settings;
  std::istringstream text(read_file(path));
  for (CLI::ConfigItem& item : CLI::ConfigTOML().from_config(text)) {
    if (item.name == "++" || item.name == "--") continue;  // The parser's markers of a section's start and end.
    Path key_path;
    std::ranges::transform(item.parents, std::back_inserter(key_path), normalize_name);
    key_path.push_back(normalize_name(item.name));
    // A line without `=` is parsed as a name, and its other words could be a secret.
    const std::string name = item.fullname().substr(0, item.fullname().find_first_of(" \t:"));
    const std::string origin = fmt::format("{}: key '{}'", path, name);
    if (name != item.fullname()) throw CLI::ConfigError(origin + " is not followed by '='");
    if (!options.contains(key_path)) throw CLI::ConfigError(origin + " is not an option; see --help");
    // The parser gives a key without `=` the value "true".
    if (item.inputs.empty() || item.inputs[0].empty() || (item.inputs[0] == "true" && !is_flag(*options[key_path]))) {
      throw CLI::ConfigError(origin + " needs a value");
    }
    // The parser starts a comment at any `#`, even between quotes.
    if (std::ranges::any_of(item.inputs, [](const std::string& value) { return value.find_first_of("\"'") == 0; })) {
      throw CLI::ConfigError(origin + " has an unterminated quote; a value cannot contain '#'");
    }
    if (!settings.emplace(std::move(key_path), Setting{std::move(item.inputs), origin}).second) {
      throw CLI::ConfigError(origin + " is set twice");
    }
  }
  return settings;
}

std::optional<Setting> find_setting(const CLI::App& command, const CLI::Option& option, const FileSettings& settings) {
  if (auto setting = read_variable(option.get_lnames().front())) return setting;
  // FSTORE_PASSWORD is not an option, but like any variable it overrides the file.
  if (option.check_lname("password-file") && read_variable("password")) return std::nullopt;
  for (const Path& key_path : list_key_paths(command, option)) {
    if (const auto entry = settings.find(key_path); entry != settings.end()) return entry->second;
  }
  return std::nullopt;
}

void apply_setting(CLI::Option& option, const Setting& setting) {
  if (setting.values.size() > 1 && option.get_items_expected_max() <= 1) {
    throw CLI::ConfigError(setting.origin + " takes one value, set once; quote a value that has a comma or a space");
  }
  try {
    if (!is_flag(option)) {
      option.add_result(setting.values);
    } else {
      bool is_set = false;
      if (!absl::SimpleAtob(setting.values.front(), &is_set)) throw CLI::ConversionError("expected true or false");
      if (!is_set) return;  // Some flags are only counted.
      option.add_result(option.get_flag_value(option.get_lnames().front(), ""));
    }
    option.run_callback();
  } catch (const CLI::ParseError& error) {
    throw CLI::ConfigError(fmt::format("{}: {}", setting.origin, error.what()));
  }
}

void remove_variables(CLI::App& app) {
  std::set<std::string> names{kConfigName};
  for (CLI::App* command : list_commands(app)) {
    for (const CLI::Option* option : list_configurable_options(*command)) names.insert(option->get_lnames().front());
  }
  for (const std::string& name : names) {
    if (name == "user" || name == "password-file" || name.starts_with("log-")) continue;
    unsetenv(format_variable_name(name).c_str());  // NOLINT(concurrency-mt-unsafe): no other thread runs yet.
  }
}

void apply_configuration(CLI::App& app) {
  std::vector<CLI::App*> selected = list_commands(app);
  std::erase_if(selected, [](const CLI::App* command) { return !command->parsed(); });

  std::optional<Setting> file = read_variable(kConfigName);
  for (const CLI::App* command : selected) {
    if (command->get_help_ptr() != nullptr && !command->get_help_ptr()->empty()) return;
    const CLI::Option* option = command->get_option_no_throw("--config");
    if (option != nullptr && !option->empty()) file = Setting{option->results()};
  }
  const FileSettings settings = file ? parse_file(app, file->values.back()) : FileSettings();

  for (CLI::App* command : selected) {
    // The options of `fstore bench` do not apply to `fstore bench null-server`.
    if (command != &app && !command->get_subcommands().empty()) continue;
    for (CLI::Option* option : list_configurable_options(*command)) {
      if (!option->empty()) continue;
      if (const auto setting = find_setting(*command, *option, settings)) apply_setting(*option, *setting);
    }
  }
  remove_variables(app);
}

}  // namespace

// CLI11's own set_config() and envname() are not used: they rank the file above the environment, accept a file only
// before the subcommand, and do not name the source of an invalid value.
void add_configuration_sources(CLI::App& app) {
  for (CLI::App* command : list_commands(app)) {
    if (command->get_name().empty()) continue;
    command->add_option("--config")
        ->description("Read options from this file of `name = value` lines")
        ->type_name("FILE")
        ->group("Options")
        ->configurable(false);
  }
  // CLI11 runs the callbacks of the root's options first, and checks required options last.
  app.add_flag_function("--apply-configuration", [&app](int64_t /*count*/) { apply_configuration(app); })
      ->group("")
      ->configurable(false)
      ->default_str("1")
      ->force_callback();
}

}  // namespace fstore
