#include "admin/cli/logging_options.h"

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include "runtime/metrics/logging.h"

namespace fstore {

void configure_logging() {
  install_logger(LogFormat::kText);
  spdlog::cfg::load_env_levels();
}

void add_logging_options(CLI::App& app) {
  const auto set_format = [](const std::string& name) {
    install_logger(name == "json" ? LogFormat::kJson : LogFormat::kText);
  };
  const auto set_level = [](const std::string& name) { spdlog::set_level(spdlog::level::from_str(name)); };
  for (CLI::App* command : app.get_subcommands({})) {
    command->add_option_function<std::string>("--log-format", set_format, "Format of the log on stderr")
        ->transform(CLI::IsMember({"text", "json"}, CLI::ignore_case))
        ->default_str("text")
        ->group("Logging");
    command->add_option_function<std::string>("--log-level", set_level, "Lowest level that is logged")
        ->transform(CLI::IsMember({"debug", "info", "warning", "error"}, CLI::ignore_case))
        ->default_str("info")
        ->group("Logging");
  }
}

}  // namespace fstore
