#include "admin/purge/old_versions.h"

#include "admin/inspect/stored_database.h"
#include "admin/purge/deletion_waiter.h"
#include "admin/purge/needed_versions.h"
#include "storage/log/log_objects.h"
#include "storage/metadata/held_packs.h"
#include "storage/metadata/stored_objects.h"

namespace fstore::purge {
namespace {

constexpr size_t kConcurrency = 64;
constexpr size_t kReadConcurrency = 16;  // Of whole packs.

class VersionDeleter {
 public:
  VersionDeleter(ObjectStore& store, RewriteOptions options, bool is_log_complete)
      : store_(store), options_(std::move(options)), is_log_complete_(is_log_complete) {}

  Task<Result<VersionSummary>> run() {
    const Result<bool> is_versioned = co_await retry_step([&] { return store_.is_bucket_versioned(); });
    if (!is_versioned) co_return name_action("s3:GetBucketVersioning", is_versioned.error());
    if (!*is_versioned) co_return VersionSummary();
    FSTORE_CO_RETURN_IF_ERROR(co_await retry_step([&] { return read_metadata(); }));
    store_.set_key_namespace({});  // The listings have stored keys.
    Status status;
    for (const char* prefix : {"packs/", kLogKeyPrefix, "checkpoints/", "hot-set"}) {
      if (status) status = co_await delete_versions(prefix);
    }
    store_.set_key_namespace(root_.key_namespace);
    if (status) status = co_await delete_unneeded_versions();
    co_return status.map([&] { return VersionSummary{true, deleted_count_, std::move(doubtful_keys_)}; });
  }

 private:
  template <typename Function, typename Outcome = inspect::AwaitedValue<std::invoke_result_t<Function>>::Type>
  [[nodiscard]] Task<Outcome> retry_step(Function attempt) const {
    return inspect::retry_while_unavailable(options_.timeout, std::move(attempt), options_.corruption_timeout);
  }

  static tl::unexpected<Error> name_action(std::string_view action, const Error& error) {
    return make_error(error.code, "{} failed: {}", action, error.message);
  }

  Task<Status> read_metadata() {
    Result<Root> root = co_await inspect::read_root(store_);
    FSTORE_CO_RETURN_IF_ERROR(root);
    Result<Catalog> catalog = allow_retry_if_collected(co_await read_catalog(store_, *root));
    FSTORE_CO_RETURN_IF_ERROR(catalog);
    Result<HeldPacks> held_packs = allow_retry_if_collected(co_await read_held_packs(store_, *root, *catalog));
    FSTORE_CO_RETURN_IF_ERROR(held_packs);
    root_ = std::move(*root);
    catalog_ = std::move(*catalog);
    held_packs_ = std::move(*held_packs);
    co_return Status();
  }

  [[nodiscard]] bool is_erasable(const std::string& stored_key) const {
    const std::string key = KeyNamespace::split_key(stored_key).second;
    // Another namespace belongs to an unrelated database, unless `fstore copy` has written this prefix.
    const bool is_own = root_.key_namespace.qualify_key(key) == stored_key;
    if (!is_own && root_.origins.empty()) return false;
    if (const std::optional<LogSlot> slot = parse_log_object_key(key))
      return !is_own || *slot < root_.get_oldest_log_slot();
    if (const std::optional<PackId> pack = parse_pack_key(key)) return !is_own || !needs_pack(*pack);
    if (const std::optional<CheckpointName> name = parse_checkpoint_key(key))
      return !is_own || !needs_checkpoint_object(root_, *name, key);
    return is_hot_set_key(key) || key == "hot-set";
  }

  [[nodiscard]] bool needs_pack(PackId pack) const {
    return catalog_.packs.contains(pack) || held_packs_.contains(pack) ||
           (is_import_pack(pack) && !catalog_.is_import_closed(get_pack_import(pack)));
  }

  Task<Status> delete_versions(std::string prefix) {
    VersionListing previous_page;
    do {
      // The marker names a version of the previous page, so that page is deleted only after this request.
      Result<VersionListing> page =
          co_await retry_step([&] { return store_.list_noncurrent_versions(prefix, previous_page.next_marker); });
      if (!page) co_return name_action("s3:ListBucketVersions", page.error());
      FSTORE_CO_RETURN_IF_ERROR(co_await delete_erasable_versions(std::move(previous_page.versions)));
      previous_page = std::move(*page);
    } while (previous_page.next_marker);
    co_return co_await delete_erasable_versions(std::move(previous_page.versions));
  }

  Task<Status> delete_erasable_versions(std::vector<NoncurrentVersion> versions) {
    std::erase_if(versions, [&](const NoncurrentVersion& version) {
      if (is_erasable(version.stored_key)) return false;
      const std::string key = KeyNamespace::split_key(version.stored_key).second;
      if (root_.key_namespace.qualify_key(key) == version.stored_key &&
          (parse_log_object_key(key) || parse_pack_key(key) || parse_checkpoint_key(key))) {
        spared_versions_[key].push_back(version);
      }
      return true;
    });
    co_return co_await submit_deletions(std::move(versions));
  }

  Task<Status> delete_unneeded_versions() {
    VersionClassifier classifier(store_, root_, catalog_, held_packs_);
    std::vector<std::string> keys;
    keys.reserve(spared_versions_.size());
    for (const auto& [key, versions] : spared_versions_) keys.push_back(key);
    std::vector<NoncurrentVersion> unneeded;
    const auto classify_versions = [&](size_t index) { return add_if_unneeded(classifier, keys[index], unneeded); };
    FSTORE_CO_RETURN_IF_ERROR(co_await inspect::run_concurrently(keys.size(), kReadConcurrency, classify_versions));
    std::ranges::sort(doubtful_keys_);
    store_.set_key_namespace({});
    const Status status = co_await submit_deletions(std::move(unneeded));
    store_.set_key_namespace(root_.key_namespace);
    co_return status;
  }

  Task<Status> add_if_unneeded(VersionClassifier& classifier, const std::string& key,
                               std::vector<NoncurrentVersion>& unneeded) {
    const Result<VersionState> state = co_await retry_step([&] { return classifier.classify_versions(key); });
    FSTORE_CO_RETURN_IF_ERROR(state);
    const std::vector<NoncurrentVersion>& versions = spared_versions_.at(key);
    if (*state == VersionState::kUnneeded || (*state == VersionState::kAfterLog && is_log_complete_)) {
      unneeded.insert(unneeded.end(), versions.begin(), versions.end());
    } else if (*state == VersionState::kAfterLog || versions.size() > 1) {
      doubtful_keys_.push_back(versions.front().stored_key);
    }
    co_return Status();
  }

  Task<Status> submit_deletions(std::vector<NoncurrentVersion> versions) {
    const Status status = co_await inspect::run_concurrently(versions.size(), kConcurrency, [&](size_t index) {
      return retry_step([this, &version = versions[index]] {
        return store_.submit_deletion({.key = version.stored_key, .version_id = version.version_id});
      });
    });
    if (!status) co_return name_action("s3:DeleteObjectVersion", status.error());
    deleted_count_ += versions.size();
    co_return Status();
  }

  ObjectStore& store_;
  RewriteOptions options_;
  bool is_log_complete_;
  Root root_;
  Catalog catalog_;
  HeldPacks held_packs_;
  size_t deleted_count_ = 0;
  std::map<std::string, std::vector<NoncurrentVersion>> spared_versions_;  // By a key that the database needs.
  std::vector<std::string> doubtful_keys_;
};

}  // namespace

Task<Result<VersionSummary>> delete_old_versions(ObjectStore& store, RewriteOptions options, bool is_log_complete) {
  VersionDeleter deleter(store, std::move(options), is_log_complete);
  co_return co_await deleter.run();
}

}  // namespace fstore::purge
