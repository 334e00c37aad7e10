#include "admin/inspect/verifier.h"

#include <spdlog/spdlog.h>

#include "admin/inspect/catalog_walker.h"
#include "admin/inspect/history_verifier.h"
#include "admin/inspect/pack_check.h"

namespace fstore::inspect {
namespace {

constexpr Duration kProgressInterval = 10s;

// Verifies the packs of one catalog in passes. A pass walks the trees to collect the references to as many packs as
// the memory allows, and then reads each of those packs once, whole.
class PackVerifier {
 public:
  PackVerifier(ObjectStore& store, const VerifyOptions& options, Catalog catalog, Verification& result)
      : store_(store), options_(options), catalog_(std::move(catalog)), result_(result), findings_(result.findings) {
    for (const auto& [pack, usage] : catalog_.packs) remaining_packs_.insert(remaining_packs_.end(), pack);
  }

  Task<Status> verify_packs() {
    const size_t pack_count = remaining_packs_.size();
    while (true) {
      FSTORE_CO_RETURN_IF_ERROR(co_await run_pass(pack_count));
      if (remaining_packs_.empty() && missing_packs_.empty()) break;
      // A pass can take longer than the retention time.
      Result<Catalog> catalog = co_await read_newest_catalog(store_);
      FSTORE_CO_RETURN_IF_ERROR(catalog);
      catalog_ = std::move(*catalog);
      const auto is_replaced = [&](PackId pack) { return !catalog_.packs.contains(pack); };
      result_.collected_pack_count +=
          std::erase_if(missing_packs_, is_replaced) + std::erase_if(remaining_packs_, is_replaced);
      for (const PackId pack : std::exchange(missing_packs_, {})) {
        findings_.add_missing_object(get_pack_key(pack));
        unreadable_packs_.insert(pack);
        checked_packs_.insert(pack);
      }
      if (remaining_packs_.empty()) break;
    }
    if (unreadable_packs_.empty() && damaged_pages_.empty()) co_return Status();
    co_return co_await find_affected_tables();
  }

  // Not those that left the catalog before they were read, which the history may still need.
  std::set<PackId> take_checked_packs() { return std::move(checked_packs_); }

 private:
  Task<Status> run_pass(size_t total_pack_count) {
    ++result_.pass_count;
    for (const PackId pack : remaining_packs_)
      expected_pages_.emplace_hint(expected_pages_.end(), pack, std::vector<ExpectedPage>());
    reference_bytes_ = 0;
    const auto visit = [this](TableId /*table*/, const Subtree& subtree) { add_reference(subtree); };
    walker_.emplace(store_, catalog_, findings_, visit);
    FSTORE_CO_RETURN_IF_ERROR(co_await walker_->walk_trees());

    std::vector<PackId> packs;
    packs.reserve(expected_pages_.size());
    for (const auto& [pack, pages] : expected_pages_) packs.push_back(pack);
    const Status status = co_await run_concurrently(packs.size(), options_.pack_concurrency, [&](size_t index) {
      report_progress(total_pack_count);
      return verify_pack(catalog_.packs.at(packs[index]));
    });
    walker_.reset();
    co_return status;
  }

  void add_reference(const Subtree& subtree) {
    const PackId pack = subtree.page.pack;
    const auto entry = expected_pages_.find(pack);
    if (entry == expected_pages_.end()) {
      if (walker_->is_on_first_catalog() && !catalog_.packs.contains(pack) && unreadable_packs_.insert(pack).second) {
        findings_.add_problem(get_pack_key(pack), "it has referenced pages, but the catalog counts it as garbage");
      }
      return;
    }
    std::vector<ExpectedPage>& pages = entry->second;
    reference_bytes_ -= pages.capacity() * sizeof(ExpectedPage);
    pages.emplace_back(subtree);
    reference_bytes_ += pages.capacity() * sizeof(ExpectedPage);
    while (reference_bytes_ > options_.reference_memory_bytes && expected_pages_.size() > 1) {
      const auto last = std::prev(expected_pages_.end());
      reference_bytes_ -= last->second.capacity() * sizeof(ExpectedPage);
      expected_pages_.erase(last);
    }
  }

  Task<Status> verify_pack(PackUsage usage) {
    remaining_packs_.erase(usage.pack);
    std::vector<ExpectedPage> expected = std::move(expected_pages_.extract(usage.pack).mapped());
    std::ranges::sort(expected);
    if (!walker_->is_on_first_catalog()) expected.erase(std::ranges::unique(expected).begin(), expected.end());

    const std::string key = get_pack_key(usage.pack);
    PackCheck check;
    size_t byte_count = 0;
    const Status status = co_await check_object(store_, {key}, [&](const SharedBytes& bytes) -> Status {
      check = check_pack(*bytes, usage, expected);
      byte_count = bytes->size();
      if (check.problems.empty()) return {};
      return make_error(ErrorCode::kCorrupt, "{}", check.problems.front());
    });
    if (has_error_code(status, ErrorCode::kNotFound)) {
      missing_packs_.insert(usage.pack);
      co_return Status();
    }
    FSTORE_CO_RETURN_IF_ERROR(findings_.record_check(key, status));
    checked_packs_.insert(usage.pack);
    ++findings_.object_count;
    findings_.byte_count += byte_count;
    result_.page_count += check.page_count;
    for (std::string& problem : check.problems) findings_.add_problem(key, std::move(problem));
    if (!check.is_directory_valid) unreadable_packs_.insert(usage.pack);
    for (const uint32_t offset : check.damaged_offsets) damaged_pages_.emplace(usage.pack, offset);
    if (status && (check.expected_bytes > usage.live_bytes ||
                   check.expected_bytes < walker_->get_min_visited_bytes(usage.pack))) {
      findings_.add_problem(key, fmt::format("the catalog counts {} live bytes, but its referenced pages have {}",
                                             usage.live_bytes, check.expected_bytes));
    }
    co_return Status();
  }

  Task<Status> find_affected_tables() {
    const auto visit = [this](TableId table, const Subtree& subtree) {
      const PageReference& page = subtree.page;
      if (table != kNoTable &&
          (unreadable_packs_.contains(page.pack) || damaged_pages_.contains({page.pack, page.offset}))) {
        findings_.damaged_objects.at(get_pack_key(page.pack)).tables.insert(catalog_.tables.at(table).name);
      }
    };
    co_return co_await CatalogWalker(store_, catalog_, findings_, visit).walk_trees();
  }

  void report_progress(size_t total_pack_count) {
    if (get_current_time() - progress_time_ < kProgressInterval) return;
    progress_time_ = get_current_time();
    spdlog::info("verified {} of {} packs, {} MiB; {} damaged objects", total_pack_count - remaining_packs_.size(),
                 total_pack_count, findings_.byte_count / kMiB, findings_.damaged_objects.size());
  }

  ObjectStore& store_;
  VerifyOptions options_;
  Catalog catalog_;
  Verification& result_;
  Findings& findings_;
  std::set<PackId> remaining_packs_;
  std::set<PackId> checked_packs_;
  std::set<PackId> missing_packs_;  // Collected or lost; the next catalog tells which.
  std::set<PackId> unreadable_packs_;
  std::set<std::pair<PackId, uint32_t>> damaged_pages_;  // With their offsets.
  TimePoint progress_time_ = get_current_time();

  // Of the current pass.
  std::optional<CatalogWalker> walker_;
  std::map<PackId, std::vector<ExpectedPage>> expected_pages_;
  size_t reference_bytes_ = 0;
};

}  // namespace

Task<Result<Verification>> verify_database(ObjectStore& store, VerifyOptions options) {
  Verification result;
  Result<std::optional<StoredDatabase>> database =
      co_await read_database(store, MetadataScope::kRetained, result.findings);
  FSTORE_CO_RETURN_IF_ERROR(database);
  if (!*database) {
    result.findings.notes.emplace_back("no pack was checked, because the root or the catalog is damaged");
    co_return result;
  }
  StoredDatabase& stored = **database;
  result.checkpoint = stored.root.checkpoint;
  result.log_end_position = stored.log.end_position;
  stored.include_attachments();
  PackVerifier verifier(store, options, std::move(stored.catalog), result);
  FSTORE_CO_RETURN_IF_ERROR(co_await verifier.verify_packs());
  FSTORE_CO_RETURN_IF_ERROR(
      co_await verify_history(store, stored.root, verifier.take_checked_packs(), options, result));
  co_return result;
}

}  // namespace fstore::inspect
