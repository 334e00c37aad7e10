#include "tools/commands/page_store_command.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <cstdlib>

#include "admin/cli/options.h"
#include "tools/page_store/page_store.h"

namespace fstore {
namespace {

struct PageStoreArguments {
  PageStoreOptions options;
  std::string profile_name = "page-server";
  LatencyProfile overrides;
  std::string credentials_path;
};

// A new median alone keeps the profile's ratio of p99 to median.
void override_distribution(const CLI::App& command, const std::string& option_prefix,
                           const LatencyDistribution& overrides, LatencyDistribution& target) {
  if (command.count(option_prefix + "-median") > 0) {
    const double ratio = target.median > 0s ? 1.0 * target.p99 / target.median : 1.0;
    target = {overrides.median, std::chrono::duration_cast<Duration>(ratio * overrides.median)};
  }
  if (command.count(option_prefix + "-p99") > 0) target.p99 = overrides.p99;
}

LatencyProfile select_latency_profile(const CLI::App& command, const PageStoreArguments& arguments) {
  LatencyProfile profile = get_latency_profiles().at(arguments.profile_name);
  const LatencyProfile& overrides = arguments.overrides;
  override_distribution(command, "--get", overrides.read, profile.read);
  override_distribution(command, "--put", overrides.write, profile.write);
  if (command.count("--bandwidth") > 0) profile.bytes_per_second = overrides.bytes_per_second;
  profile.cold_factor = overrides.cold_factor;
  return profile;
}

Result<std::vector<Credentials>> load_credentials(const std::string& path) {
  if (!path.empty()) return read_credentials_file(path);
  const auto credentials = read_credentials_from_environment("FSTORE_PAGE_STORE_");
  FSTORE_RETURN_IF_ERROR(credentials);
  return *credentials ? std::vector{**credentials} : std::vector<Credentials>();
}

Status run_page_store(const CLI::App& command, const PageStoreArguments& arguments) {
  PageStoreOptions options = arguments.options;
  options.latency = select_latency_profile(command, arguments);
  auto credentials = load_credentials(arguments.credentials_path);
  FSTORE_RETURN_IF_ERROR(credentials);
  options.credentials = std::move(*credentials);

  // Blocked before any thread starts, so that only sigwait() receives them.
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);

  const auto store = PageStore::start_serving(options);
  FSTORE_RETURN_IF_ERROR(store);
  spdlog::info("page store listening on {}:{}, data directory {}, latency profile {}, {} access",
               options.listen_address.substr(0, options.listen_address.rfind(':')), (*store)->get_port(),
               options.data_directory.string(), arguments.profile_name,
               options.credentials.empty() ? "anonymous" : "signed");
  int signal_number = 0;
  sigwait(&signals, &signal_number);
  spdlog::info("page store stopping on signal {}", signal_number);
  return {};
}

void add_latency_options(CLI::App& command, PageStoreArguments& arguments) {
  LatencyProfile& overrides = arguments.overrides;
  command.add_option("--latency-profile", arguments.profile_name, "Injected latency and bandwidth")
      ->check(CLI::IsMember(get_latency_profiles()))
      ->capture_default_str();
  for (CLI::Option* option : {
           add_duration_option(command, "--get-median", overrides.read.median, "Median latency of GET, HEAD and LIST"),
           add_duration_option(command, "--get-p99", overrides.read.p99, "p99 latency of GET, HEAD and LIST"),
           add_duration_option(command, "--put-median", overrides.write.median, "Median latency of PUT and DELETE"),
           add_duration_option(command, "--put-p99", overrides.write.p99, "p99 latency of PUT and DELETE"),
           add_size_option(command, "--bandwidth", overrides.bytes_per_second,
                           "Bytes per second and connection; 0 is unlimited"),
       }) {
    option->default_str("")->group("Overrides of the latency profile");
  }
  command.add_option("--cold-factor", overrides.cold_factor, "Latency multiplier of an object that is not cached")
      ->capture_default_str();
}

}  // namespace

void add_page_store_command(CLI::App& app, int& exit_code) {
  const auto arguments = std::make_shared<PageStoreArguments>();
  PageStoreOptions& options = arguments->options;
  CLI::App& command = *app.add_subcommand("page-store", "Run a local S3-compatible store with injected latency");
  command.add_option("--listen", options.listen_address, "Address to listen on")
      ->type_name("HOST:PORT")
      ->capture_default_str();
  command.add_option("--data-dir", options.data_directory, "Directory of the objects; created if missing")
      ->type_name("DIR")
      ->required();
  add_latency_options(command, *arguments);
  add_size_option(command, "--total-bandwidth", options.total_bytes_per_second,
                  "Bytes per second of all connections, in both directions together; 0 is unlimited");
  command.add_option("--threads", options.thread_count, "Network threads")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
  add_size_option(command, "--max-object-size", options.max_object_size, "Largest accepted PUT", 1);
  command
      .add_option("--credentials-file", arguments->credentials_path,
                  "Require signed requests; one ACCESS_KEY_ID:SECRET_ACCESS_KEY per line")
      ->type_name("FILE");
  command.add_flag("--allow-anonymous", options.allow_anonymous, "Listen beyond loopback without credentials");
  command.callback([&command, &exit_code, arguments] {
    if (const Status status = run_page_store(command, *arguments); !status) {
      spdlog::error("{}", status.error().message);
      exit_code = EXIT_FAILURE;
    }
  });
}

}  // namespace fstore
