#include "cluster/primary/condition_reader.h"

#include "cluster/primary/row_update.h"
#include "engine/core/reads.h"
#include "runtime/base/coverage.h"

namespace fstore {
namespace {

constexpr size_t kMaxRoundBytes = 16 * kMiB;
constexpr size_t kMaxPinnedBytes = kMiB;
// A client can have thousands of prefetches, and no memory is reserved for their results.
constexpr size_t kMaxPrefetchedValueBytes = kKiB;

uint64_t compute_row_hash(TableId table, std::string_view key) { return compute_hash(key) + table; }

bool needs_only_existence(const Mutation& condition) {
  using enum RowUpdate::Action;
  const RowUpdate& update = condition.update;
  return condition.type == Mutation::Type::kExpectAbsent ||
         (condition.type == Mutation::Type::kUpdateRow && !update.returns_value &&
          (update.action == kDelete || update.action == kPut || update.action == kPutKeepingDeadline));
}

}  // namespace

void RowVersions::record_commit(const LogRecord& record) {
  if (entries_.empty()) return;
  for (const Operation& operation : record) {
    const auto entry = entries_.find(compute_row_hash(operation.table, operation.key));
    if (entry != entries_.end()) ++entry->second.version;
  }
}

ConditionReader::~ConditionReader() {
  for (const auto& [condition, result] : known_results_) forget_result(result);
}

ConditionResult ConditionReader::check_condition(const Snapshot& snapshot, TableId table, const Mutation& condition,
                                                 const WriteTime& time) {
  if (const auto entry = known_results_.find(&condition); entry != known_results_.end()) {
    const KnownResult& known = entry->second;
    const OldRow& row = known.result.old_row;
    if (known.table == table && known.version == versions_.entries_.at(known.row_hash).version &&
        !has_expired(row.deadline_ms, time.log_time_ms) &&
        (is_prefetch_ || row.value.size() == row.value_bytes || !needs_old_value(condition, row, time))) {
      return known.result;
    }
    forget_result(known);
    known_results_.erase(entry);
  }
  const SectionBuffer::Scope decoded_row;
  const ValueLookup lookup = get_row_value(snapshot, table, condition.key, loader_, !needs_only_existence(condition));
  if (lookup.is_missing_page) {
    collect_missing_pages();
    return {ConditionResult::Verdict::kMissingPages};
  }
  ConditionResult result =
      evaluate_condition(condition, {condition.key, lookup.value.value_or(""), !lookup.value, lookup.deadline_ms}, time,
                         get_max_copied_bytes());
  if (remembers_results_) remember_result(table, condition, result);
  return result;
}

size_t ConditionReader::get_max_copied_bytes() const { return is_prefetch_ ? kMaxPrefetchedValueBytes : SIZE_MAX; }

void ConditionReader::remember_result(TableId table, const Mutation& condition, const ConditionResult& result) {
  const uint64_t row_hash = compute_row_hash(table, condition.key);
  RowVersions::Entry& entry = versions_.entries_[row_hash];
  ++entry.reader_count;
  known_results_.emplace(&condition, KnownResult{table, row_hash, entry.version, result});
  has_new_results_ = true;
}

void ConditionReader::forget_result(const KnownResult& result) {
  const auto entry = versions_.entries_.find(result.row_hash);
  if (--entry->second.reader_count == 0) versions_.entries_.erase(entry);
  if (versions_.entries_.empty()) versions_.entries_.rehash(0);
}

void ConditionReader::collect_missing_pages() {
  for (const PageReference& reference : loader_.get_missing_pages()) {
    if (missing_pages_.emplace(reference.key, reference).second) missing_bytes_ += reference.get_plain_length();
  }
  loader_.forget_missing_pages();
}

bool ConditionReader::is_round_full() const { return missing_bytes_ >= kMaxRoundBytes; }

size_t ConditionReader::finish_round() {
  // Only after progress, so that a row that needs several rounds keeps its pages.
  if (std::exchange(has_new_results_, false)) {
    record_rare_branch("conditions released their pages");
    loader_.release_pages();
  }
  for (const auto& [key, reference] : std::exchange(missing_pages_, {})) loader_.note_missing_page(reference);
  const size_t pinned_bytes = loader_.get_pinned_bytes();
  const size_t missing_bytes = std::exchange(missing_bytes_, 0);
  remembers_results_ = remembers_results_ || pinned_bytes + missing_bytes > kMaxPinnedBytes;
  if (!memory_) memory_ = std::make_shared<MemoryReservation>(pool_);
  memory_->set_byte_count(std::min(memory_->get_byte_count(), pinned_bytes));
  return pinned_bytes + 2 * missing_bytes;  // The response and the page.
}

Task<bool> ConditionReader::reserve_memory(MemoryOwner owner, TimePoint deadline) {
  const size_t byte_count = finish_round();
  // All writes have the same timeout, so their deadlines are in the order of their arrival.
  co_return memory_->try_grow(byte_count, owner) ||
      co_await memory_->wait_to_grow(byte_count, owner, deadline, deadline);
}

Task<Status> ConditionReader::fetch_missing_pages(RequestContext request) {
  request.reservation = memory_;
  return loader_.fetch_missing_pages(std::move(request));
}

Task<bool> ConditionReader::prefetch_missing_pages(RequestContext request) {
  lacks_prefetch_memory_ = false;
  if (!missing_pages_.empty()) {
    remembers_results_ = true;
    const size_t byte_count = finish_round();
    if (byte_count <= kMaxSmallReservationBytes) {
      lacks_prefetch_memory_ = !memory_->try_grow(byte_count);
      if (!lacks_prefetch_memory_ && co_await fetch_missing_pages(std::move(request))) co_return true;
    }
  }
  loader_.forget_missing_pages();
  loader_.release_pages();
  memory_.reset();
  co_return false;
}

}  // namespace fstore
