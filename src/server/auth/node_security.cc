#include "server/auth/node_security.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "runtime/base/scheduling.h"
#include "server/auth/certificate_validity.h"
#include "server/auth/word_file.h"

namespace fstore {
namespace {

constexpr Duration kPollInterval = 250ms;
// A load can fail for a lack of descriptors or memory, and a certificate becomes valid without a change.
constexpr Duration kRetryInterval = 1s;

// Changes whenever one of the files is written, replaced or given another mode, also behind a symbolic link.
std::string read_version(const std::vector<std::string>& paths) {
  std::string version;
  for (const std::string& path : paths) {
    struct stat status{};
    stat(path.c_str(), &status);
    version += fmt::format("{} {} {} {} {};", status.st_dev, status.st_ino, status.st_size, status.st_ctim.tv_sec,
                           status.st_ctim.tv_nsec);
  }
  return version;
}

// Changes when `file` is written, but not when it is renamed or deleted.
std::string read_content_version(const FileDescriptor& file) {
  struct stat status{};
  if (file.is_open()) fstat(file.get(), &status);
  return fmt::format("{} {} {}", status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
}

void log_reload(std::string_view name, const Status& status, bool logs_failure = true) {
  if (status) {
    spdlog::info("reloaded the {}", name);
  } else if (logs_failure) {
    spdlog::error("keeping the previous {}: {}", name, status.error().message);
  }
}

}  // namespace

Result<client::Connector> SecurityOptions::create_connector() const {
  client::ClientOptions options = replication;
  options.uses_tls = options.uses_tls || !tls_certificate_path.empty();
  return client::Connector::create(options);
}

NodeSecurity::NodeSecurity(SecurityOptions options)
    : options_(std::move(options)), authenticator_({&hashing_loops_.front(), &hashing_loops_.back()}) {
  if (!options_.users_path.empty())
    sources_.push_back(
        {"users", "--users-file", {options_.users_path}, [this](std::string_view text) { return load_users(text); }});
  if (!options_.tls_certificate_path.empty()) {
    sources_.push_back(
        {"certificate", {}, {options_.tls_certificate_path, options_.tls_key_path}, [this](std::string_view) {
           return load_certificate();
         }});
  }
  sources_.push_back({"replication credentials",
                      {},
                      {options_.replication.password_path, options_.replication.tls_ca_path},
                      [this](std::string_view) { return load_connector(); }});
}

Result<std::unique_ptr<NodeSecurity>> NodeSecurity::create(const SecurityOptions& options,
                                                           const std::vector<WatchedFile>& other_files) {
  std::unique_ptr<NodeSecurity> security(new NodeSecurity(options));
  for (const WatchedFile& file : other_files)
    security->sources_.push_back({file.name, file.option, {file.path}, file.load});
  for (Source& source : security->sources_) FSTORE_RETURN_IF_ERROR(security->load_source(source));
  security->has_started_ = true;
  const auto start_loop = [](EventLoop& loop, std::string thread_name) {
    loop.post(lower_current_thread_priority);
    loop.enable_time_slicing();
    loop.start_thread(std::move(thread_name));
  };
  security->reload_loop_.post([self = security.get()] { self->poll_sources(); });
  start_loop(security->reload_loop_, "reload");
  if (!options.users_path.empty()) {
    for (EventLoop& loop : security->hashing_loops_) start_loop(loop, "password-hash");
  }
  return security;
}

NodeSecurity::~NodeSecurity() {
  reload_loop_.stop();
  for (EventLoop& loop : hashing_loops_) loop.stop();
}

std::optional<TlsContext> NodeSecurity::get_tls_context() const {
  const MutexLock lock(mutex_);
  return tls_context_;
}

client::Connector NodeSecurity::get_connector() const {
  const MutexLock lock(mutex_);
  return connector_;
}

void NodeSecurity::request_reload() {
  reload_loop_.post([this] {
    for (Source& source : sources_) log_reload(source.name, load_source(source));
  });
}

Status NodeSecurity::load_users(std::string_view text) {
  Result<std::vector<UserEntry>> entries = parse_users_file(options_.users_path, text);
  FSTORE_RETURN_IF_ERROR(entries);
  if (entries->empty()) {
    return make_error(ErrorCode::kInvalidArgument, "--users-file {} has no user; add one with `fstore user set`",
                      options_.users_path);
  }
  authenticator_.replace_users(std::move(*entries));
  return {};
}

Status NodeSecurity::load_certificate() {
  const Result<TlsContext> context =
      TlsContext::create_for_server(options_.tls_certificate_path, options_.tls_key_path);
  FSTORE_RETURN_IF_ERROR(context);
  FSTORE_RETURN_IF_ERROR(tolerate_at_start(check_chain_validity(options_.tls_certificate_path, get_tls_context())));
  const MutexLock lock(mutex_);
  tls_context_ = *context;
  return {};
}

Status NodeSecurity::load_connector() {
  Result<client::Connector> connector = options_.create_connector();
  FSTORE_RETURN_IF_ERROR(connector);
  if (const std::string& path = options_.replication.tls_ca_path; !path.empty()) {
    FSTORE_RETURN_IF_ERROR(tolerate_at_start(check_authority_validity(path)));
  }
  const MutexLock lock(mutex_);
  std::swap(connector_, *connector);
  return {};
}

// The node's own clock may be wrong, and a renewed certificate needs no restart.
Status NodeSecurity::tolerate_at_start(Status validity) const {
  if (validity || has_started_) return validity;
  spdlog::error("{}", validity.error().message);
  return {};
}

Status NodeSecurity::load_source(Source& source) {
  source.polled_files.clear();  // They may be older.
  const std::string version = read_version(source.paths);
  return load_text(source, version, source.option.empty() ? "" : read_word_file(source.option, source.paths.front()));
}

Status NodeSecurity::load_text(Source& source, const std::string& version, const Result<std::string>& text) {
  source.loaded_version = version;
  Status status = text.and_then(source.load);
  source.is_valid = status.has_value();
  source.load_time = reload_loop_.get_time();
  is_current_ = std::ranges::all_of(sources_, &Source::is_valid);
  return status;
}

// A file that nobody has written since the previous poll is complete. Its path may name an incomplete one by now.
void NodeSecurity::load_polled_files(Source& source) {
  const std::vector<PolledFile> files = std::exchange(source.polled_files, {});
  const bool is_retry = source.polled_version == source.loaded_version;
  const bool has_text = !source.option.empty() && files.front().descriptor.is_open();
  const Result<std::string> text =
      has_text ? read_word_file(source.option, source.paths.front(), files.front().descriptor) : "";
  const auto is_unchanged = [](const PolledFile& file) {
    return read_content_version(file.descriptor) == file.content_version;
  };
  if (!std::ranges::all_of(files, is_unchanged)) return;
  if (has_text) return log_reload(source.name, load_text(source, source.polled_version, text), !is_retry);
  // The latter reports why a file cannot be opened.
  if (source.option.empty() || read_version(source.paths) == source.polled_version) {
    log_reload(source.name, load_source(source), !is_retry);
  }
}

void NodeSecurity::poll_sources() {
  for (Source& source : sources_) {
    if (!source.polled_files.empty()) load_polled_files(source);
    source.polled_version = read_version(source.paths);
    const bool is_retry_due = !source.is_valid && reload_loop_.get_time() - source.load_time >= kRetryInterval;
    if (source.polled_version == source.loaded_version && !is_retry_due) continue;
    for (const std::string& path : source.paths) {
      FileDescriptor descriptor(
          open(path.c_str(), (source.option.empty() ? O_PATH : O_RDONLY | O_NONBLOCK) | O_CLOEXEC));
      std::string content_version = read_content_version(descriptor);
      source.polled_files.push_back({std::move(descriptor), std::move(content_version)});
    }
  }
  reload_loop_.start_timer(reload_loop_.get_time() + kPollInterval, [this] { poll_sources(); });
}

}  // namespace fstore
