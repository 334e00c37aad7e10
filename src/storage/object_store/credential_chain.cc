#include "storage/object_store/credential_chain.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/split.hpp>
#include <csignal>
#include <vector>

#include "runtime/base/bytes.h"
#include "runtime/base/executor.h"
#include "runtime/base/file_descriptor.h"
#include "storage/object_store/s3_url.h"

namespace fstore {
namespace {

constexpr Duration kTimeout = 30s;
constexpr int kStopCheckIntervalMs = 50;
constexpr size_t kMaxOutputBytes = 64 * kKiB;

constexpr auto kProviderVariables = std::to_array<std::string_view>(
    {"AWS_PROFILE", "AWS_CONFIG_FILE", "AWS_SHARED_CREDENTIALS_FILE", "AWS_WEB_IDENTITY_TOKEN_FILE",
     "AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_EC2_METADATA_SERVICE_ENDPOINT"});

// Prints the key id, the secret, the token and the expiry time on four lines, or the cause of a failure on one.
constexpr const char* kScript = R"(
try:
    import botocore.session
    source = botocore.session.Session().get_credentials()
    if source is None:
        raise LookupError("no provider has any; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or attach a role")
    key_id, secret, token = source.get_frozen_credentials()[:3]
    expiry = getattr(source, "_expiry_time", None)
    print(key_id, secret, token or "", int(expiry.timestamp()) if expiry else "", sep="\n", end="")
except ImportError as error:
    print(error, "; install python3-botocore", sep="", end="")
except Exception as error:
    print(*str(error).split(), end="")
)";

// Returns the process id. The child inherits no descriptor but `output`, and no blocked signal.
Result<pid_t> spawn_interpreter(const Environment& environment, const FileDescriptor& output) {
  std::vector<std::string> variables;
  for (const auto& [name, value] : environment) variables.push_back(fmt::format("{}={}", name, value));
  std::vector<std::string> arguments = {"python3", "-I", "-c", kScript};
  const auto list_pointers = [](std::vector<std::string>& strings) {
    std::vector<char*> pointers(strings.size() + 1);
    std::ranges::transform(strings, pointers.begin(), [](std::string& text) { return text.data(); });
    return pointers;
  };
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, output.get(), STDOUT_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, "/dev/null", O_WRONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  posix_spawnattr_setsigmask(&attributes, &no_signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETPGROUP);
  pid_t process_id = 0;
  const int error = posix_spawnp(&process_id, arguments[0].c_str(), &actions, &attributes,
                                 list_pointers(arguments).data(), list_pointers(variables).data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error == 0) return process_id;
  return make_error(ErrorCode::kUnavailable, "cannot run python3: {}; install python3-botocore", describe_errno(error));
}

Result<std::string> read_until_end(const FileDescriptor& input, const std::stop_token& stop_token) {
  std::string output(kMaxOutputBytes, '\0');
  size_t size = 0;
  for (const TimePoint deadline = BootClock::now() + kTimeout;
       BootClock::now() < deadline && !stop_token.stop_requested();) {
    pollfd event{.fd = input.get(), .events = POLLIN};
    if (poll(&event, 1, kStopCheckIntervalMs) <= 0) continue;
    const ssize_t byte_count = read(input.get(), output.data() + size, output.size() - size);
    if (byte_count <= 0) return output.substr(0, size);
    size += static_cast<size_t>(byte_count);
  }
  return make_error(ErrorCode::kUnavailable, "timeout after {} ms", to_milliseconds(kTimeout));
}

Result<std::string> run_script(const Environment& environment, const std::stop_token& stop_token) {
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0) {
    return make_error(ErrorCode::kUnavailable, "cannot create a pipe: {}", describe_errno(errno));
  }
  const FileDescriptor input(descriptors[0]);
  const Result<pid_t> process_id = spawn_interpreter(environment, FileDescriptor(descriptors[1]));
  FSTORE_RETURN_IF_ERROR(process_id);
  Result<std::string> output = read_until_end(input, stop_token);
  kill(output ? *process_id : -*process_id, SIGKILL);  // After a timeout, also a credential_process that hangs.
  waitpid(*process_id, nullptr, 0);
  return output;
}

Result<ExpiringCredentials> parse_output(const std::string& output) {
  std::vector<std::string> lines;
  boost::split(lines, output, [](char character) { return character == '\n'; });
  if (lines.size() == 1 && !output.empty()) return make_error(ErrorCode::kUnavailable, "{}", output);
  if (lines.size() != 4 || !is_header_safe(lines[0] + lines[2])) {
    return make_error(ErrorCode::kUnavailable, "the provider's output is malformed");
  }
  ExpiringCredentials result{{lines[0], lines[1], lines[2]}};
  if (const std::optional<uint64_t> seconds = parse_decimal(lines[3])) {
    result.expiry_time =
        std::chrono::system_clock::from_time_t(static_cast<time_t>(std::min<uint64_t>(*seconds, UINT32_MAX)));
  }
  return result;
}

}  // namespace

Environment read_environment() {
  Environment environment;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    const std::string_view text = *variable;
    const size_t separator = text.find('=');
    if (separator != std::string_view::npos) environment.emplace(text.substr(0, separator), text.substr(separator + 1));
  }
  return environment;
}

std::optional<Environment> select_chain_environment(Environment environment, bool is_amazon_store) {
  if (is_amazon_store) return environment;
  environment.erase("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI");
  for (const char* name : {"AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_EC2_METADATA_SERVICE_ENDPOINT"}) {
    if (!is_loopback_url(environment[name])) environment.erase(name);
  }
  if (!environment.contains("AWS_EC2_METADATA_SERVICE_ENDPOINT")) environment["AWS_EC2_METADATA_DISABLED"] = "true";
  const auto is_set = [&](std::string_view name) { return environment.contains(name); };
  return std::ranges::any_of(kProviderVariables, is_set) ? std::optional(environment) : std::nullopt;
}

Result<ExpiringCredentials> run_credential_chain(const Environment& environment, const std::stop_token& stop_token) {
  return run_script(environment, stop_token).and_then(parse_output).map_error([](const Error& error) {
    return Error{error.code, "cannot get AWS credentials: " + error.message};
  });
}

}  // namespace fstore
