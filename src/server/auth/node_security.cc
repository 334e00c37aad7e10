#include "server/auth/node_security.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "runtime/base/scheduling.h"
#include "server/auth/certificate_validity.h"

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

std::pair<FileDescriptor, off_t> open_with_size(const std::string& path) {
  FileDescriptor file(open(path.c_str(), O_PATH | O_CLOEXEC));
  struct stat status{};
  if (file.is_open()) fstat(file.get(), &status);
  return {std::move(file), status.st_size};
}

// `file` is still open, so no other file has its inode number. It was complete if it still has `size`.
bool was_complete_file_replaced(const FileDescriptor& file, off_t size, const std::string& path) {
  struct stat previous{};
  struct stat current{};
  return fstat(file.get(), &previous) == 0 && previous.st_size == size && stat(path.c_str(), &current) == 0 &&
         (previous.st_dev != current.st_dev || previous.st_ino != current.st_ino);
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
    sources_.push_back({"users", {options_.users_path}, [this] { return load_users(); }});
  if (!options_.tls_certificate_path.empty()) {
    sources_.push_back(
        {"certificate", {options_.tls_certificate_path, options_.tls_key_path}, [this] { return load_certificate(); }});
  }
  sources_.push_back({"replication credentials",
                      {options_.replication.password_path, options_.replication.tls_ca_path},
                      [this] { return load_connector(); }});
}

Result<std::unique_ptr<NodeSecurity>> NodeSecurity::create(const SecurityOptions& options,
                                                           const std::vector<WatchedFile>& other_files) {
  std::unique_ptr<NodeSecurity> security(new NodeSecurity(options));
  for (const WatchedFile& file : other_files) security->sources_.push_back({file.name, {file.path}, file.load});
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
    for (Source& source : sources_) reload_source(source);
  });
}

Status NodeSecurity::load_users() {
  Result<std::vector<UserEntry>> entries = read_users_file(options_.users_path);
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
  source.loaded_version = read_version(source.paths);
  Status status = source.load();
  source.is_valid = status.has_value();
  source.load_time = reload_loop_.get_time();
  is_current_ = std::ranges::all_of(sources_, &Source::is_valid);
  return status;
}

void NodeSecurity::reload_source(Source& source, bool logs_failure) {
  if (const Status status = load_source(source)) {
    spdlog::info("reloaded the {}", source.name);
  } else if (logs_failure) {
    spdlog::error("keeping the previous {}: {}", source.name, status.error().message);
  }
}

// A version is loaded once two polls have seen it, so that a file is not read while it is being written in place.
// That wait would not end while complete files are renamed to the path between all polls.
void NodeSecurity::poll_sources() {
  for (Source& source : sources_) {
    const std::string version = read_version(source.paths);
    const auto files = std::exchange(source.polled_files, {});
    bool is_complete = std::exchange(source.polled_version, version) == version || version == source.loaded_version;
    for (size_t index = 0; index < files.size(); ++index) {
      is_complete =
          is_complete || was_complete_file_replaced(files[index].first, files[index].second, source.paths[index]);
    }
    if (!is_complete) {
      for (const std::string& path : source.paths) source.polled_files.push_back(open_with_size(path));
      continue;
    }
    if (version != source.loaded_version) {
      reload_source(source);
    } else if (!source.is_valid && reload_loop_.get_time() - source.load_time >= kRetryInterval) {
      reload_source(source, /*logs_failure=*/false);
    }
  }
  reload_loop_.start_timer(reload_loop_.get_time() + kPollInterval, [this] { poll_sources(); });
}

}  // namespace fstore
