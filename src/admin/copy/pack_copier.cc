#include "admin/copy/pack_copier.h"

#include <absl/container/btree_set.h>
#include <spdlog/spdlog.h>

#include <ranges>
#include <set>

#include "runtime/base/scheduling.h"
#include "storage/object_store/confirmed_read.h"

namespace fstore::copy {
namespace {

constexpr uint64_t kChecksumBytes = sizeof(uint64_t);
constexpr size_t kMaxVerifierThreadCount = 8;

class PackCopier {
 public:
  PackCopier(ObjectStore& source, const Destination& destination, PackCopyOptions options)
      : source_(source), destination_(destination), options_(std::move(options)) {}

  Task<Result<PackCopySummary>> run(const Catalog& catalog) {
    FSTORE_CO_RETURN_IF_ERROR(co_await check_lineage(catalog));
    FSTORE_CO_RETURN_IF_ERROR(co_await choose_unread_packs(catalog));
    auto next = catalog.packs.begin();
    FSTORE_CO_RETURN_IF_ERROR(co_await inspect::run_concurrently(
        catalog.packs.size(), options_.concurrency, [&](size_t /*index*/) { return provide_pack(next++->second); }));
    FSTORE_CO_RETURN_IF_ERROR(co_await destination_.write_verified_packs(verified_));
    co_return summary_;
  }

 private:
  // A bucket that was duplicated or rolled back has the same database id, and uses the same names for other packs. One
  // process writes all packs of a term or an import, so comparing one pack of each is enough.
  Task<Status> check_lineage(const Catalog& catalog) {
    std::vector<std::vector<PackUsage>> groups;
    for (const auto& [pack, usage] : catalog.packs) {
      if (!is_verified(pack)) continue;
      if (groups.empty() || get_pack_term(groups.back().front().pack) != get_pack_term(pack)) groups.emplace_back();
      groups.back().push_back(*destination_.find_previous_pack(pack));
    }
    co_return co_await inspect::run_concurrently(groups.size(), options_.concurrency,
                                                 [&](size_t index) { return compare_group(groups[index]); });
  }

  Task<Status> compare_group(std::span<const PackUsage> packs) {
    for (const PackUsage& usage : std::views::reverse(packs)) {
      const uint64_t size = destination_.find_pack_size(usage.pack).value_or(0);
      const Result<std::string> expected = co_await read_checksum(source_, usage.pack, size);
      FSTORE_CO_RETURN_IF_ERROR(expected);
      const Result<std::string> actual = co_await read_checksum(destination_.get_store(), usage.pack, size);
      FSTORE_CO_RETURN_IF_ERROR(actual);
      if (*actual == *expected) break;
      // Either copy may be damaged, in the store or in transit.
      const Result<StoredObject> stored = co_await read_pack(destination_.get_store(), usage);
      if (!stored && inspect::is_damage(stored.error())) {
        damaged_packs_.insert(usage.pack);
        continue;
      }
      FSTORE_CO_RETURN_IF_ERROR(stored);
      const Result<std::string> repeated = co_await read_checksum(source_, usage.pack, size);
      FSTORE_CO_RETURN_IF_ERROR(repeated);
      if (has_checksum(*stored->body, *repeated)) break;
      co_return make_error(ErrorCode::kPreconditionFailed,
                           "--to holds a copy of another database with the same id, or the source is damaged: their "
                           "objects '{}' differ",
                           get_pack_key(usage.pack));
    }
    co_return Status();
  }

  [[nodiscard]] bool is_verified(PackId pack) const {
    const PackUsage* previous = destination_.find_previous_pack(pack);
    return previous != nullptr && destination_.find_pack_size(pack) > previous->total_bytes + kEnvelopeBytes &&
           !damaged_packs_.contains(pack);
  }

  // Damage on the store's drives changes no ETag, so each run also reads the packs that have been unread the longest.
  Task<Status> choose_unread_packs(const Catalog& catalog) {
    Result<std::vector<VerifiedPack>> packs = co_await destination_.read_unchanged_packs();
    FSTORE_CO_RETURN_IF_ERROR(packs);
    std::erase_if(*packs, [&](const VerifiedPack& verified) {
      return !catalog.packs.contains(verified.pack) || !is_verified(verified.pack);
    });
    std::ranges::sort(*packs, {},
                      [](const VerifiedPack& verified) { return std::pair(verified.unread_run_count, verified.pack); });
    packs->resize(packs->size() * (100 - options_.verified_percent) / 100);
    for (VerifiedPack& verified : *packs) {
      ++verified.unread_run_count;
      unread_packs_.insert(verified.pack);
    }
    summary_.kept_count = summary_.unread_count = packs->size();
    verified_.packs = std::move(*packs);
    if (options_.finished_packs != nullptr) skip_finished_packs(catalog);
    uint64_t total_bytes = 0;
    for (const auto& [pack, usage] : catalog.packs) total_bytes += unread_packs_.contains(pack) ? 0 : usage.total_bytes;
    options_.report_total(total_bytes);
    co_return Status();
  }

  void skip_finished_packs(const Catalog& catalog) {
    for (const auto& [pack, finished] : *options_.finished_packs) {
      const auto usage = catalog.packs.find(pack);
      const VerifiedPack* listed = destination_.find_listed_pack(pack);
      if (usage == catalog.packs.end() || listed == nullptr || listed->object_bytes != finished.verified.object_bytes ||
          listed->etag_hash != finished.verified.etag_hash || !unread_packs_.insert(pack).second) {
        continue;
      }
      count_finished_pack(finished, usage->second);
    }
  }

  Task<Status> provide_pack(PackUsage usage) {
    if (unread_packs_.contains(usage.pack)) co_return Status();
    if (get_pack_term(usage.pack) == get_pack_term(destination_.get_first_own_pack())) {
      const Result<StoredObject> stored = co_await read_required_pack(destination_.get_store(), usage);
      FSTORE_CO_RETURN_IF_ERROR(stored);
      count_finished_pack({{usage.pack, stored->body->size(), hash_etag(stored->etag)}, /*is_copied=*/true}, usage);
      co_return options_.report_pack(usage.total_bytes);
    }
    const VerifiedPack* listed = destination_.find_listed_pack(usage.pack);
    Result<bool> is_intact = false;
    if (listed != nullptr) is_intact = co_await verify_stored_pack(usage);
    FSTORE_CO_RETURN_IF_ERROR(is_intact);
    Result<VerifiedPack> verified = *is_intact ? *listed : VerifiedPack();
    if (!*is_intact) verified = co_await copy_pack(usage);
    FSTORE_CO_RETURN_IF_ERROR(verified);
    const FinishedPack finished{*verified, /*is_copied=*/!*is_intact};
    count_finished_pack(finished, usage);
    if (options_.finished_packs != nullptr) (*options_.finished_packs)[usage.pack] = finished;
    co_return options_.report_pack(usage.total_bytes);
  }

  void count_finished_pack(const FinishedPack& finished, const PackUsage& usage) {
    verified_.packs.push_back(finished.verified);
    ++(finished.is_copied ? summary_.copied_count : summary_.kept_count);
    if (finished.is_copied) summary_.copied_bytes += usage.total_bytes;
  }

  Task<Result<bool>> verify_stored_pack(PackUsage usage) {
    const Result<StoredObject> stored = co_await read_pack(destination_.get_store(), usage);
    if (!stored && inspect::is_damage(stored.error())) co_return false;
    FSTORE_CO_RETURN_IF_ERROR(stored);
    const Result<std::string> expected = co_await read_checksum(source_, usage.pack, stored->body->size());
    FSTORE_CO_RETURN_IF_ERROR(expected);
    co_return has_checksum(*stored->body, *expected);
  }

  Task<Result<VerifiedPack>> copy_pack(PackUsage usage) {
    const std::string key = get_pack_key(usage.pack);
    if (destination_.find_previous_pack(usage.pack) != nullptr) {
      ++summary_.repaired_count;
      spdlog::warn("'{}' is damaged in --to; replacing it",
                   destination_.get_store().get_key_namespace().qualify_key(key));
    }
    const Result<StoredObject> pack = co_await read_required_pack(source_, usage);
    if (!pack) co_return make_error(pack.error().code, "'{}' of the source: {}", key, pack.error().message);
    const Result<std::string> etag =
        co_await write_verified_object(destination_.get_store(), key, pack->body, options_.retry_timeout);
    FSTORE_CO_RETURN_IF_ERROR(etag);
    co_return VerifiedPack{usage.pack, pack->body->size(), hash_etag(*etag)};
  }

  static bool has_checksum(std::string_view pack, std::string_view checksum) {
    return pack.substr(pack.size() - kChecksumBytes) == checksum;
  }

  // That of the directory, which has the checksum of each page. It is empty if the object is shorter than `size`.
  Task<Result<std::string>> read_checksum(ObjectStore& store, PackId pack, uint64_t size) const {
    const GetRequest request{get_pack_key(pack), ByteRange{size - kChecksumBytes, kChecksumBytes}};
    const Result<StoredObject> object = co_await get_object(store, request);
    if (has_error_code(object, ErrorCode::kCorrupt) || has_error_code(object, ErrorCode::kInvalidArgument))
      co_return "";
    FSTORE_CO_RETURN_IF_ERROR(object);
    co_return *object->body;
  }

  Task<Result<StoredObject>> read_pack(ObjectStore& store, PackUsage usage) {
    const GetRequest request{get_pack_key(usage.pack)};
    for (int attempt = 1;; ++attempt) {
      const Result<StoredObject> object = co_await get_object(store, request);
      FSTORE_CO_RETURN_IF_ERROR(object);
      const inspect::PackCheck check = co_await start_check(object->body, usage);
      if (check.problems.empty()) co_return *object;
      if (attempt == inspect::kMaxCorruptReadCount)
        co_return make_error(ErrorCode::kCorrupt, "{}", check.problems.front());
    }
  }

  // For a pack that cannot be copied again if it is damaged.
  Task<Result<StoredObject>> read_required_pack(ObjectStore& store, PackUsage usage) {
    co_return co_await inspect::retry_while_unavailable(
        options_.retry_timeout, [&] { return read_pack(store, usage); }, options_.corruption_timeout);
  }

  Task<Result<StoredObject>> get_object(ObjectStore& store, const GetRequest& request) const {
    if (&store == &destination_.get_store()) return destination_.get_object(request);
    return inspect::retry_while_unavailable(options_.retry_timeout,
                                            [&] { return get_object_or_confirm_absence(store, request); });
  }

  Future<inspect::PackCheck> start_check(SharedBytes body, const PackUsage& usage) {
    const std::vector<Executor*>& executors = options_.executors;
    Executor& executor = executors.empty() ? Executor::get_current() : *executors[check_count_++ % executors.size()];
    return start_pack_check(executor, std::move(body), usage);
  }

  ObjectStore& source_;
  const Destination& destination_;
  PackCopyOptions options_;
  std::set<PackId> damaged_packs_;
  absl::btree_set<PackId> unread_packs_;
  VerifiedPackList verified_;
  size_t check_count_ = 0;
  PackCopySummary summary_;
};

}  // namespace

VerifierThreads::VerifierThreads() : loops_(std::min(count_usable_cpus(), kMaxVerifierThreadCount)) {
  for (EventLoop& loop : loops_) loop.start_thread("verifier");
}

VerifierThreads::~VerifierThreads() {
  for (EventLoop& loop : loops_) loop.stop();
}

std::vector<Executor*> VerifierThreads::list_executors() {
  std::vector<Executor*> executors;
  executors.reserve(loops_.size());
  for (EventLoop& loop : loops_) executors.push_back(&loop);
  return executors;
}

Future<inspect::PackCheck> start_pack_check(Executor& executor, SharedBytes body, const PackUsage& usage) {
  Promise<inspect::PackCheck> promise;
  executor.post(
      [promise, body = std::move(body), usage]() mutable { promise.set_value(inspect::check_pack(*body, usage, {})); });
  return promise.get_future();
}

Task<Result<PackCopySummary>> copy_packs(ObjectStore& source, const Catalog& catalog, const Destination& destination,
                                         PackCopyOptions options) {
  PackCopier copier(source, destination, std::move(options));
  co_return co_await copier.run(catalog);
}

}  // namespace fstore::copy
