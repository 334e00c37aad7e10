#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/base/event_loop.h"
#include "runtime/base/file_descriptor.h"
#include "runtime/base/mutex.h"
#include "runtime/client/connector.h"
#include "runtime/net/tls_context.h"
#include "server/auth/authenticator.h"

namespace fstore {

struct SecurityOptions {
  std::string users_path;            // Empty for no authentication.
  std::string tls_certificate_path;  // Empty for no TLS. Implies replication.uses_tls.
  std::string tls_key_path;
  client::ClientOptions replication;

  // Reads the files of `replication`.
  [[nodiscard]] Result<client::Connector> create_connector() const;
};

// A node's users, certificate and replication credentials. Each is reloaded when one of its files changes, and stays
// as it was until a load, which is repeated, succeeds. Thread-safe.
class NodeSecurity {
 public:
  // Another file that is reloaded in the same way.
  struct WatchedFile {
    std::string_view name;
    std::string_view option;
    std::string path;
    std::function<Status(std::string_view text)> load;
  };

  // Loads the files and starts the threads that hash passwords and reload.
  static Result<std::unique_ptr<NodeSecurity>> create(const SecurityOptions& options,
                                                      const std::vector<WatchedFile>& other_files = {});
  ~NodeSecurity();

  // Null without a users file.
  Authenticator* get_authenticator() { return options_.users_path.empty() ? nullptr : &authenticator_; }
  [[nodiscard]] std::optional<TlsContext> get_tls_context() const;
  [[nodiscard]] client::Connector get_connector() const;
  // False while a file on disk differs from what is in use because it is invalid.
  [[nodiscard]] bool is_current() const { return is_current_; }

  // Reloads all files, changed or not, on another thread.
  void request_reload();

 private:
  struct PolledFile {
    FileDescriptor descriptor;
    std::string content_version;  // When it was opened.
  };

  // Files that are loaded together.
  struct Source {
    std::string_view name;
    std::string_view option;  // Of the only path, whose text `load` gets. If it is empty, `load` reads the paths.
    std::vector<std::string> paths;
    std::function<Status(std::string_view text)> load;
    std::string loaded_version;  // Of the last attempt.
    std::string polled_version;
    std::vector<PolledFile> polled_files;  // Those of a `polled_version` that is to be loaded.
    bool is_valid = true;
    TimePoint load_time;
  };

  explicit NodeSecurity(SecurityOptions options);

  Status load_users(std::string_view text);
  Status load_certificate();
  Status load_connector();
  // Only logs a failed check of a certificate's `validity`, until the first load of all files has ended.
  Status tolerate_at_start(Status validity) const;
  // Loads what is at the paths now.
  Status load_source(Source& source);
  Status load_text(Source& source, const std::string& version, const Result<std::string>& text);
  void load_polled_files(Source& source);
  void poll_sources();

  const SecurityOptions options_;
  EventLoop reload_loop_;
  std::array<EventLoop, 2> hashing_loops_;
  Authenticator authenticator_;
  std::vector<Source> sources_;
  bool has_started_ = false;
  std::atomic<bool> is_current_ = true;

  mutable Mutex mutex_;
  std::optional<TlsContext> tls_context_ ABSL_GUARDED_BY(mutex_);
  client::Connector connector_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace fstore
