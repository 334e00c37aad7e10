#include "storage/metadata/database_opener.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/base/backoff.h"
#include "storage/metadata/root_check.h"
#include "storage/metadata/stored_objects.h"
#include "storage/object_store/listing.h"

namespace fstore {
namespace {

constexpr int kMaxCorruptReadCount = 4;
constexpr Duration kEmptyPrefixPollInterval = 100ms;
// A store with a failing drive can report a prefix as empty and then ignore If-None-Match, so a database is created
// only after this many consecutive pairs of a GET and a listing have found nothing.
constexpr int kMinEmptyListingCount = 3;
constexpr Duration kEmptyListingSpacing = 10ms;

bool is_intact_root(std::string_view body) { return decode_object<Root>(body).has_value(); }

// Called after the root was found missing. Succeeds if the caller should read the root again at once.
Task<Status> initialize_prefix(ObjectStore& store, RootTracker& roots, const std::optional<Root>& new_root,
                               int& empty_listing_count) {
  const Result<std::optional<std::string>> first_key = co_await find_first_key(store, {});
  FSTORE_CO_RETURN_IF_ERROR(first_key);
  if (*first_key) {
    empty_listing_count = 0;
    const auto read_root = [&](ObjectStore& /*store*/, const GetRequest& /*request*/) { return roots.read_root(); };
    // The root is created first and never deleted, so it exists by now if fstore wrote the object.
    const Result<StoredRoot> root =
        co_await read_or_confirm_absence<StoredRoot>(store, {std::string(kRootKey), {}, Priority::kControl}, read_root);
    if (has_error_code(root, ErrorCode::kUnavailable)) co_return tl::unexpected(root.error());
    if (!has_error_code(root, ErrorCode::kNotFound)) co_return Status();
    co_return make_error(ErrorCode::kInvalidArgument,
                         "the prefix is not empty and is not an fstore database: it holds '{}' but no '{}'; if the "
                         "store has lost that object, run fstore repair",
                         **first_key, kRootKey);
  }
  if (!new_root) co_return make_error(ErrorCode::kNotFound, "the prefix is empty; waiting for a primary");
  if (++empty_listing_count < kMinEmptyListingCount) {
    co_await sleep_for(kEmptyListingSpacing);
    co_return Status();
  }

  const Result<std::string> etag = co_await store.put_object({.key = std::string(kRootKey),
                                                              .body = share_bytes(encode_object(*new_root)),
                                                              .if_absent = true,
                                                              .priority = Priority::kControl});
  if (etag) spdlog::info("created database {:016x}", new_root->database_id);
  if (etag || (etag.error().code == ErrorCode::kPreconditionFailed && co_await roots.read_root())) co_return Status();
  co_return tl::unexpected(etag.error());
}

}  // namespace

Task<> open_database(ObjectStore& store, RootTracker& roots, ErrorReporter& errors, std::optional<Root> new_root) {
  Backoff backoff;
  int corrupt_read_count = 0;
  int empty_listing_count = 0;
  while (true) {
    const Result<StoredRoot> root = co_await roots.read_root();
    Error error = root ? Error() : root.error();
    if (root) {
      errors.set_key_namespace(root->root.key_namespace);
      const auto result = co_await check_root(store, root->root, {.roots = &roots, .is_reader = true});
      if (result) co_return;
      error = result.error();
    } else if (error.code == ErrorCode::kNotFound) {
      const Status status = co_await initialize_prefix(store, roots, new_root, empty_listing_count);
      if (status) continue;
      error = status.error();
    } else if (error.code == ErrorCode::kCorrupt && ++corrupt_read_count >= kMaxCorruptReadCount &&
               co_await is_damage_stored(store, std::string(kRootKey), is_intact_root)) {
      errors.report_fatal_error({error.code, "the prefix does not hold a valid fstore database: " + error.message +
                                                 "; if the store has damaged it, run fstore repair"});
    }
    empty_listing_count = 0;
    errors.report_error("opening the database", error);
    if (error.code == ErrorCode::kNotFound) {
      co_await sleep_for(kEmptyPrefixPollInterval);
    } else {
      co_await backoff.sleep();
    }
  }
}

}  // namespace fstore
