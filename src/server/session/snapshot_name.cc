#include "server/session/snapshot_name.h"

#include <array>

namespace fstore {

std::optional<SnapshotNameError> check_snapshot_name(const ReadRequest& read, const ClientState& client,
                                                     std::optional<Position> pinned_position) {
  if (read.snapshot_position == pinned_position || read.type == ReadRequest::Type::kBeginSnapshot) return std::nullopt;
  if (read.snapshot_position) {
    return SnapshotNameError{
        "EXPIRED",
        fmt::format("this connection has no snapshot at position {}; it has ended, or the client has reconnected",
                    *read.snapshot_position)};
  }
  if (client.library == ClientLibrary::kNone) return std::nullopt;
  return SnapshotNameError{"ERR",
                           fmt::format("add SNAPSHOT {} to each read of this snapshot, because a library that sends "
                                       "CLIENT SETINFO may reconnect and leave the snapshot without an error",
                                       *pinned_position)};
}

void exempt_python_client(Arguments arguments, ClientState& client) {
  constexpr auto kFirstCommand = std::to_array<std::string_view>({"INFO", "server", "snapshot"});
  if (!std::ranges::equal(arguments, kFirstCommand)) return;
  client.is_python_client = true;
  if (client.library == ClientLibrary::kRedisPy) client.library = ClientLibrary::kNone;
}

}  // namespace fstore
