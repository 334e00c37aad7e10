#include "cache/disk/pack_scrubber.h"

#include <algorithm>
#include <ranges>

#include "cache/disk/pack_trailer.h"
#include "runtime/base/coverage.h"
#include "runtime/base/task_group.h"
#include "storage/format/lease.h"
#include "storage/format/object_keys.h"

namespace fstore {
namespace {

constexpr uint64_t kReadBytes = 256 * kKiB;
constexpr size_t kSuspectsPerDamagedPack = 4;
constexpr size_t kComparisonCount = 32;  // At a time.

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

Task<Result<std::string>> PackScrubber::read_copy(PackId pack, uint64_t offset, uint64_t end) {
  const RequestContext request{.priority = Priority::kBackground, .tenant = kFillTenant};
  std::string bytes;
  bytes.reserve(end - offset);
  const auto append_bytes = [&](std::string_view part) { bytes.append(part); };
  while (offset + bytes.size() < end) {
    const ByteRange range{offset + bytes.size(), std::min(kReadBytes, end - offset - bytes.size())};
    FSTORE_CO_RETURN_IF_ERROR(co_await source_.read_stored_bytes(pack, range, request, append_bytes));
  }
  co_return bytes;
}

Task<Status> PackScrubber::verify_pack(PackId pack, PackState state) {
  Result<std::string> bytes = co_await read_copy(pack, 0, state.stored_bytes);
  FSTORE_CO_RETURN_IF_ERROR(bytes);
  FSTORE_CO_RETURN_IF_ERROR(co_await verify_pack_copy(pack, share_bytes(std::move(*bytes)), state.total_bytes, store_));
  co_return Status();
}

void PackScrubber::record_inherited_packs() {
  for (size_t shard_index = 0; shard_index < PackIndex::kShardCount; ++shard_index) {
    index_.visit_shard(shard_index, [&](PackId pack, const PackState& state) {
      // Histories diverge at the start of a term, so they share the first one.
      if (state.is_stored() && (is_import_pack(pack) || get_pack_term(pack) > 1)) inherited_packs_.push_back(pack);
    });
  }
}

Task<Status> PackScrubber::remove_foreign_packs(std::vector<PackId>& packs, PackFile& file) {
  while (!packs.empty()) {
    const size_t first_index = packs.size() - std::min(packs.size(), kComparisonCount);
    TaskGroup tasks;
    std::vector<Future<Status>> results;
    for (const PackId pack : std::span(packs).subspan(first_index)) {
      results.push_back(tasks.spawn(remove_if_foreign(pack, file)));
    }
    for (Future<Status>& result : results) FSTORE_CO_RETURN_IF_ERROR(co_await result);
    packs.resize(first_index);
  }
  co_return Status();
}

Task<Status> PackScrubber::remove_packs_of_other_history(PackFile& file) {
  std::vector<PackId> packs = inherited_packs_;
  std::ranges::sort(packs);
  const auto get_state = [&](PackId pack) { return index_.find_pack(pack).value_or(PackState()); };
  const auto is_live = [&](PackId pack) { return get_state(pack).use == PackState::Use::kLive; };
  std::vector<PackId> samples;
  const auto first_import = std::ranges::lower_bound(packs, kFirstImportPack);
  for (const PackId pack : std::span(packs.begin(), first_import) | std::views::reverse) {
    if (is_live(pack)) {
      samples.push_back(pack);
      break;
    }
    file.remove_pack(pack);  // A later checkpoint of another history could use its id.
  }
  const auto imports = std::span(first_import, packs.end()) | std::views::reverse;
  if (const auto pack = std::ranges::find_if(imports, is_live); pack != imports.end()) samples.push_back(*pack);
  for (const PackId pack : samples) {
    const Extents extents = get_state(pack).extents;
    FSTORE_CO_RETURN_IF_ERROR(co_await remove_if_foreign(pack, file));
    if (is_live(pack) && get_state(pack).extents != extents) co_return co_await remove_foreign_packs(packs, file);
  }
  co_return Status();
}

// It compares the offsets and checksums of the last pages, because reading a whole disk would exceed a purge's timeout.
Task<Status> PackScrubber::remove_if_foreign(PackId pack, PackFile& file) {
  const PackState state = index_.find_pack(pack).value_or(PackState());
  if (!state.is_stored() || state.use != PackState::Use::kLive) co_return Status();
  const Result<StoredObject> object = co_await store_.get_object({.key = get_pack_key(pack),
                                                                  .range = ByteRange{state.total_bytes, kMaxPackBytes},
                                                                  .priority = Priority::kBackground,
                                                                  .allows_short_range = true});
  if (has_error_code(object, ErrorCode::kUnavailable)) co_return tl::unexpected(object.error());
  const Result<PackDirectory> directory =
      object.and_then([](const StoredObject& stored) { return decode_object<PackDirectory>(*stored.body); });
  // The copy of a pack that the store has lost or damaged may be the only one.
  if (!directory || directory->entries.empty()) co_return Status();
  const uint64_t tail_bytes = std::max<uint64_t>(kReadBytes, directory->entries.back().length);
  const auto offset = static_cast<uint32_t>(state.total_bytes - std::min<uint64_t>(state.total_bytes, tail_bytes));
  const Result<std::string> bytes = co_await read_copy(pack, std::min(offset, state.stored_bytes), state.stored_bytes);
  if (index_.find_pack(pack).value_or(PackState()).extents != state.extents) co_return Status();
  if (has_error_code(bytes, ErrorCode::kUnavailable)) co_return tl::unexpected(bytes.error());
  if (!bytes || !matches_directory(pack, *bytes, offset, *directory)) file.remove_pack(pack);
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
