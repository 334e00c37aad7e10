#include "admin/purge/standby_waiter.h"

#include <thread>

#include "storage/format/standby.h"

namespace fstore::purge {
namespace {

Result<Root> read_standby_root(DatabaseClient& standby) {
  Result<Root> root = standby.read_root();
  if (!root || is_unclaimed_standby(*root)) return root;
  return make_error(ErrorCode::kInvalidArgument, "--standby holds an independent database; purge that as --store");
}

}  // namespace

Status check_is_no_standby(const Root& root) {
  if (!is_unclaimed_standby(root)) return {};
  return make_error(ErrorCode::kInvalidArgument, "--store holds a standby; purge its source, and name it as --standby");
}

Status check_standby(DatabaseClient& standby, DatabaseClient& source) {
  const Result<Root> root = read_standby_root(standby);
  FSTORE_RETURN_IF_ERROR(root);
  const Result<Root> source_root = source.read_root();
  FSTORE_RETURN_IF_ERROR(source_root);
  if (is_standby_of(*root, *source_root)) return {};
  return make_error(ErrorCode::kInvalidArgument, "--standby holds a standby of another database");
}

Result<uint64_t> wait_for_standby(DatabaseClient& standby, uint64_t checkpoint_id, const RewriteOptions& options) {
  uint64_t copied_id = 0;
  for (TimePoint progress_time = BootClock::now();; std::this_thread::sleep_for(options.poll_interval)) {
    const Result<Root> root = read_standby_root(standby);
    FSTORE_RETURN_IF_ERROR(root);
    if (std::exchange(copied_id, root->checkpoint.id) != root->checkpoint.id) progress_time = BootClock::now();
    if (copied_id >= checkpoint_id || BootClock::now() - progress_time > options.timeout) return copied_id;
  }
}

}  // namespace fstore::purge
