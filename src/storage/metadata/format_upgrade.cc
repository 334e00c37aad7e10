#include "storage/metadata/format_upgrade.h"

#include <utility>

namespace fstore {

Root migrate_root(Root root, std::string_view location) {
  if (root.stored_format >= kOldestWritableFormat) return root;
  root.stored_format = kOldestWritableFormat;
  if (root.location.empty()) root.location = location;
  return root;
}

Status check_format_is_writable(const Root& root) {
  if (root.stored_format >= kOldestWritableFormat) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the database has stored format {}, which this version only reads; start a primary of this "
                    "version, which migrates it to format {}, or use the tools of the version that wrote it",
                    fmt::underlying(root.stored_format), fmt::underlying(kOldestWritableFormat));
}

Status check_settings_are_writable(const Root& root) {
  return root.stored_format >= StoredFormat::k4 ? Status() : check_format_is_writable(root);
}

Task<Status> raise_stored_format(RootTracker& roots, Term term, StoredFormat format) {
  while (true) {
    Result<StoredRoot> current = co_await roots.read_root();
    FSTORE_CO_RETURN_IF_ERROR(current);
    Root root = current->root;
    if (root.stored_format >= format) co_return Status();
    if (root.term != term) {
      co_return make_error(ErrorCode::kPreconditionFailed, "{} took over in term {} during the upgrade; run it again",
                           root.primary_address, root.term);
    }
    root.stored_format = format;
    if (co_await roots.replace_root(std::move(*current), std::move(root))) co_return Status();
  }
}

Task<Status> set_history_window(RootTracker& roots, Duration window) {
  const auto window_ms = static_cast<uint64_t>(to_milliseconds(window));
  while (true) {
    Result<StoredRoot> current = co_await roots.read_root();
    FSTORE_CO_RETURN_IF_ERROR(current);
    Root root = current->root;
    if (std::exchange(root.history_window_ms, window_ms) == window_ms) co_return Status();
    if (co_await roots.replace_root(std::move(*current), std::move(root))) co_return Status();
  }
}

}  // namespace fstore
