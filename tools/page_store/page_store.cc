#include "tools/page_store/page_store.h"

#include <boost/algorithm/string/trim.hpp>
#include <fstream>

#include "runtime/base/address.h"
#include "runtime/http/server.h"
#include "tools/page_store/request_handler.h"

namespace fstore {
namespace {

// Concurrent fsync calls share one journal commit, so many writers cost little more than one.
constexpr size_t kWriteThreadCount = 32;
constexpr size_t kReadThreadCount = 16;

}  // namespace

Result<std::unique_ptr<PageStore>> PageStore::start_serving(PageStoreOptions options) {
  FSTORE_RETURN_IF_ERROR(options.latency.validate());
  if (options.max_object_size > kGiB) {
    return make_error(ErrorCode::kInvalidArgument, "maximum object size {} exceeds 1GiB", options.max_object_size);
  }
  const auto address = resolve_address(options.listen_address);
  FSTORE_RETURN_IF_ERROR(address);
  if (!address->is_loopback() && options.credentials.empty() && !options.allow_anonymous) {
    return make_error(ErrorCode::kInvalidArgument,
                      "refusing to listen on {} without credentials; pass --credentials-file or --allow-anonymous",
                      options.listen_address);
  }
  auto listener = listen_on_address(options.listen_address);
  FSTORE_RETURN_IF_ERROR(listener);
  auto directory = ObjectDirectory::open_directory(options.data_directory);
  FSTORE_RETURN_IF_ERROR(directory);

  std::unique_ptr<PageStore> store(new PageStore());
  store->state_ = std::make_unique<PageStoreState>();
  PageStoreState& state = *store->state_;
  state.options = std::move(options);
  state.directory = std::move(*directory);
  state.read_pool.emplace(kReadThreadCount);
  state.write_pool.emplace(kWriteThreadCount);
  store->server_ = std::make_unique<HttpServer>(
      std::move(*listener), HttpServerOptions{.thread_name = "page-store", .thread_count = state.options.thread_count},
      std::bind_front(handle_page_store_request, std::ref(state)));
  return store;
}

// Jobs refer to suspended handlers, so they end after the handlers stop and before those are destroyed.
PageStore::~PageStore() {
  server_->stop();
  state_->read_pool.reset();
  state_->write_pool.reset();
}

uint16_t PageStore::get_port() const { return server_->get_port(); }

Result<std::vector<Credentials>> read_credentials_file(const std::filesystem::path& path) {
  std::ifstream file(path);
  if (!file) return make_file_error("open credentials file", path);
  std::vector<Credentials> credentials;
  std::string line;
  for (size_t line_number = 1; std::getline(file, line); ++line_number) {
    boost::trim(line);
    if (line.empty() || line.starts_with('#')) continue;
    const size_t colon = line.find(':');
    if (colon == std::string::npos || colon == 0 || colon + 1 == line.size()) {
      return make_error(ErrorCode::kInvalidArgument, "{}:{}: expected ACCESS_KEY_ID:SECRET_ACCESS_KEY", path.string(),
                        line_number);
    }
    credentials.push_back({boost::trim_copy(line.substr(0, colon)), boost::trim_copy(line.substr(colon + 1))});
  }
  if (credentials.empty()) return make_error(ErrorCode::kInvalidArgument, "{} holds no credentials", path.string());
  return credentials;
}

}  // namespace fstore
