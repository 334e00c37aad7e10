#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "runtime/base/bytes.h"
#include "storage/object_store/credentials.h"
#include "tools/page_store/latency_profile.h"

namespace fstore {

class HttpServer;
struct PageStoreState;

struct PageStoreOptions {
  std::string listen_address = "127.0.0.1:7400";
  std::filesystem::path data_directory;
  LatencyProfile latency;
  // If not empty, every request must be signed with one of these.
  std::vector<Credentials> credentials;
  // Permits listening beyond loopback without credentials.
  bool allow_anonymous = false;
  size_t thread_count = 4;
  size_t max_object_size = kGiB;
  size_t total_bytes_per_second = 0;  // Of all connections in both directions; 0 is unlimited.
};

// An S3-compatible object store on a local directory, with injected latency and faults. It serves until destroyed.
class PageStore {
 public:
  static Result<std::unique_ptr<PageStore>> start_serving(PageStoreOptions options);
  ~PageStore();

  [[nodiscard]] uint16_t get_port() const;

 private:
  PageStore() = default;

  std::unique_ptr<PageStoreState> state_;
  std::unique_ptr<HttpServer> server_;
};

// Reads one ACCESS_KEY_ID:SECRET_ACCESS_KEY per line. Empty lines and lines that start with '#' are skipped.
Result<std::vector<Credentials>> read_credentials_file(const std::filesystem::path& path);

}  // namespace fstore
