#include "cluster/checkpoint/sparse_packs.h"

#include <algorithm>
#include <functional>

#include "storage/format/pack.h"

namespace fstore {
namespace {

// Packs are rewritten, sparsest first, while they total more than this multiple of their live bytes.
constexpr double kMaxSpaceAmplification = 1.35;
// Young packs are exempt while their garbage is within this fraction of all live bytes, or within a few packs.
constexpr double kMaxYoungGarbageRatio = 0.1;
constexpr size_t kMinYoungGarbagePackCount = 4;
// Packs with little live data are combined regardless, which bounds the object count.
constexpr size_t kSmallPackDivisor = 32;
constexpr size_t kMinSmallPackCount = 16;
// Limits per checkpoint. Between them, as much is read as the last checkpoint wrote, so that reclaiming keeps pace.
constexpr size_t kMaxChosenPackCount = 64;
constexpr size_t kMinReadLimitPackCount = 16;

Status split_pack(const PackUsage& usage, const SharedBytes& body, SparsePacks& output) {
  const auto get_tail = [&](size_t offset) { return std::string_view(*body).substr(std::min(offset, body->size())); };
  const auto directory = decode_object<PackDirectory>(get_tail(usage.total_bytes));
  FSTORE_RETURN_IF_ERROR(directory);
  std::map<TableId, RelocatedPages> tables;
  std::string buffer;
  uint32_t offset = 0;
  for (const PackEntry& entry : directory->entries) {
    const Result<std::string_view> page =
        open_page(get_tail(offset).substr(0, entry.length), entry.get_reference(usage.pack, offset), buffer);
    FSTORE_RETURN_IF_ERROR(page);
    tables[entry.table].add_page(entry.key, *page);
    offset += entry.length;
  }
  output.packs.insert(usage.pack);
  output.bodies.emplace(usage.pack, body);
  for (auto& [table, pages] : tables) output.pages[table].append_pages(std::move(pages));
  return {};
}

// Without this limit, the exempt garbage would depend on the write rate and the retention, not on the database's size.
PackId find_first_exempt_pack(const Catalog& catalog, PackId first_young_pack, size_t pack_bytes) {
  double live_bytes = 0;
  for (const auto& [pack, usage] : catalog.packs) live_bytes += usage.live_bytes;
  double remaining_bytes =
      std::max(kMaxYoungGarbageRatio * live_bytes, static_cast<double>(kMinYoungGarbagePackCount * pack_bytes));
  for (auto entry = std::make_reverse_iterator(catalog.packs.lower_bound(kFirstImportPack));
       entry != catalog.packs.rend() && entry->first >= first_young_pack; ++entry) {
    remaining_bytes -= entry->second.total_bytes - entry->second.live_bytes;
    if (remaining_bytes < 0) return entry->first + 1;
  }
  return first_young_pack;
}

}  // namespace

StoredPage SparsePacks::get_stored_page(const PageReference& reference) const {
  const std::string_view body = *bodies.at(reference.pack);
  return {body.substr(std::min<size_t>(reference.offset, body.size()), reference.length), reference.saved_bytes};
}

std::vector<PackUsage> choose_sparse_packs(const Catalog& catalog, PackId first_young_pack,
                                           const std::set<PackId>& excluded_packs, size_t pack_bytes,
                                           size_t written_pack_count) {
  const auto is_small = [&](const PackUsage& usage) { return usage.live_bytes < pack_bytes / kSmallPackDivisor; };
  const auto get_density = [](const PackUsage& usage) {
    return static_cast<double>(usage.live_bytes) / usage.total_bytes;
  };
  const PackId first_exempt_pack = find_first_exempt_pack(catalog, first_young_pack, pack_bytes);
  std::vector<PackUsage> candidates;
  double excess_bytes = 0;
  for (const auto& [pack, usage] : catalog.packs) {
    if (excluded_packs.contains(pack)) continue;
    const bool is_exempt = pack >= first_exempt_pack && !is_import_pack(pack);
    // The garbage in exempt packs has its own limit, and must not force dense old packs to be rewritten.
    excess_bytes += (is_exempt ? usage.live_bytes : usage.total_bytes) - kMaxSpaceAmplification * usage.live_bytes;
    if (!is_exempt && (is_small(usage) || get_density(usage) * kMaxSpaceAmplification < 1)) candidates.push_back(usage);
  }
  const auto get_rank = [&](const PackUsage& usage) { return std::pair(get_density(usage), usage.pack); };
  if (candidates.size() > kMaxChosenPackCount) {
    // Beyond the sparsest, only small packs can be chosen. Sorting all candidates of 4 TB would take 0.1 s.
    const auto rest = candidates.begin() + kMaxChosenPackCount;
    std::ranges::partial_sort(candidates, rest, {}, get_rank);
    candidates.erase(std::remove_if(rest, candidates.end(), std::not_fn(is_small)), candidates.end());
  }
  std::ranges::sort(candidates, {}, get_rank);
  const bool combines_small_packs =
      static_cast<size_t>(std::ranges::count_if(candidates, is_small)) >= kMinSmallPackCount;

  const size_t read_limit_bytes = std::max(kMinReadLimitPackCount, written_pack_count) * pack_bytes;
  std::vector<PackUsage> chosen;
  size_t chosen_bytes = 0;
  for (const PackUsage& usage : candidates) {
    if (chosen.size() == kMaxChosenPackCount || chosen_bytes >= read_limit_bytes) break;
    if (excess_bytes <= 0 && !(combines_small_packs && is_small(usage))) continue;
    chosen.push_back(usage);
    chosen_bytes += usage.total_bytes;
    excess_bytes -= usage.total_bytes - usage.live_bytes;
  }
  return chosen;
}

Task<SparsePacks> read_sparse_packs(const CheckpointContext& context, std::vector<PackUsage> packs,
                                    std::set<PackId>& unreadable_packs) {
  std::vector<Future<Result<StoredObject>>> objects;
  objects.reserve(packs.size());
  for (const PackUsage& usage : packs) objects.push_back(context.store.get_object({get_pack_key(usage.pack)}));
  SparsePacks result;
  for (size_t index = 0; index < packs.size(); ++index) {
    const Result<StoredObject> object = co_await objects[index];
    const Status status =
        object.and_then([&](const StoredObject& pack) { return split_pack(packs[index], pack.body, result); });
    if (status) continue;
    context.errors.report_error("reading " + get_pack_key(packs[index].pack), status.error());
    if (status.error().code != ErrorCode::kUnavailable) unreadable_packs.insert(packs[index].pack);
  }
  co_return result;
}

}  // namespace fstore
