#include "cache/disk/pack_scrubber.h"

#include "cache/disk/pack_trailer.h"
#include "runtime/base/coverage.h"

namespace fstore {
namespace {

constexpr uint64_t kReadBytes = 256 * kKiB;
constexpr size_t kSuspectsPerDamagedPack = 4;

}  // namespace

void PackScrubber::add_suspect(PackId pack) {
  if (index_.find_pack(pack) && suspects_.insert(pack).second) suspect_added_.notify_all();
}

Task<> PackScrubber::run() {
  while (true) {
    while (suspects_.empty()) co_await suspect_added_.wait();
    const PackId pack = suspects_.extract(suspects_.begin()).value();
    const std::optional<PackState> state = index_.find_pack(pack);
    if (!state || !state->is_in_use() || !state->is_stored() || state->is_damaged) continue;
    const Status status = co_await verify_pack(pack, *state);
    if (!has_error_code(status, ErrorCode::kCorrupt) || !index_.mark_damaged(pack, state->extents)) continue;
    record_rare_branch("damaged pack found by the scrubber");
    health_.report_error(status.error());
    add_further_suspects();
  }
}

Task<Status> PackScrubber::verify_pack(PackId pack, PackState state) {
  const RequestContext request{.priority = Priority::kBackground, .tenant = kFillTenant};
  std::string bytes;
  bytes.reserve(state.stored_bytes);
  const auto append_bytes = [&](std::string_view part) { bytes.append(part); };
  while (bytes.size() < state.stored_bytes) {
    const ByteRange range{bytes.size(), std::min(kReadBytes, state.stored_bytes - bytes.size())};
    FSTORE_CO_RETURN_IF_ERROR(co_await source_.read_stored_bytes(pack, range, request, append_bytes));
  }
  FSTORE_CO_RETURN_IF_ERROR(co_await verify_pack_copy(pack, share_bytes(std::move(bytes)), state.total_bytes, store_));
  co_return Status();
}

void PackScrubber::add_further_suspects() {
  for (size_t count = 0; count < PackIndex::kShardCount && unvisited_packs_.size() < kSuspectsPerDamagedPack; ++count) {
    index_.visit_shard(next_shard_index_++ % PackIndex::kShardCount, [&](PackId pack, const PackState& state) {
      if (state.is_stored() && !state.is_damaged) unvisited_packs_.push_back(pack);
    });
  }
  for (size_t count = 0; count < kSuspectsPerDamagedPack && !unvisited_packs_.empty(); ++count) {
    suspects_.insert(unvisited_packs_.back());
    unvisited_packs_.pop_back();
  }
}

}  // namespace fstore
