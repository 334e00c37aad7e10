#include "cluster/primary/sweep_step.h"

#include <algorithm>

#include "engine/table/tree_reader.h"

namespace fstore {
namespace {

// These two apply to each layer of the table.
constexpr size_t kMaxScannedBytes = 256 * kKiB;
constexpr size_t kMaxCandidateCount = 256;
// The cost of visiting a row in a memtable, or of looking one up.
constexpr size_t kRowCostBytes = 128;
constexpr size_t kMaxReadAheadBytes = kMiB;
// Of the newer versions that the lookups of one step read.
constexpr size_t kMaxLookupBytes = 4 * kMiB;

// A version that has expired. A newer layer may hide it.
struct Candidate {
  std::string_view key;
  size_t layer_index;  // The memtables, the runs and the base, newest first.
  size_t byte_count;
  uint64_t deadline_ms;
};

class ExpiredRowFinder {
 public:
  ExpiredRowFinder(const Snapshot& snapshot, const SweepRange& range, PageLoader& loader)
      : snapshot_(snapshot), range_(range), loader_(loader) {
    if (const TableHandle* handle = snapshot.handles.find(range.table)) trees_ = get_table_trees(handle->descriptor);
  }

  std::optional<SweepStep> find_rows() {
    // The oldest layer is the largest, so it usually sets the end key for the others.
    const size_t memtable_count = snapshot_.memtables.size();
    for (size_t index = memtable_count + trees_.runs.size() + 1; index-- > 0;) {
      layer_ = {index};
      if (index < memtable_count) {
        scan_memtable(*snapshot_.memtables[index]);
      } else if (index < memtable_count + trees_.runs.size()) {
        scan_subtree(trees_.runs[index - memtable_count].root);
      } else if (trees_.base != nullptr) {
        scan_subtree(trees_.base->root);
      }
      step_.scanned_bytes += layer_.scanned_bytes;
    }
    if (!loader_.has_missing_pages()) verify_candidates();
    if (loader_.has_missing_pages()) return std::nullopt;
    if (end_key_) step_.end_key = *end_key_;
    return std::move(step_);
  }

 private:
  struct Layer {
    size_t index = 0;
    size_t scanned_bytes = 0;
    size_t candidate_count = 0;
    size_t missing_bytes = 0;
  };

  // Returns true if `key` belongs to a later step.
  bool try_end_before(std::string_view key, bool is_exhausted) {
    if (end_key_ && key >= *end_key_) return true;
    if (!is_exhausted || key <= range_.first_key) return false;
    end_key_ = key;
    return true;
  }

  [[nodiscard]] bool is_layer_exhausted() const {
    if (layer_.missing_bytes > 0) return layer_.missing_bytes >= kMaxReadAheadBytes;
    return layer_.scanned_bytes >= kMaxScannedBytes || layer_.candidate_count >= kMaxCandidateCount;
  }

  // Returns true if the deadline has passed. Otherwise it becomes a part of the result.
  bool note_deadline(uint64_t deadline_ms) {
    if (has_expired(deadline_ms, range_.time_ms)) return true;
    step_.min_deadline_ms = std::min(step_.min_deadline_ms, deadline_ms);
    return false;
  }

  void note_skipped_rows(uint64_t deadline_ms) {
    step_.skipped_deadline_ms = std::min(step_.skipped_deadline_ms, deadline_ms);
  }

  void add_version(const Row& row, size_t byte_count) {
    if (!note_deadline(row.deadline_ms) || row.deadline_ms < range_.min_deadline_ms) return;
    candidates_.push_back({row.key, layer_.index, byte_count, row.deadline_ms});
    ++layer_.candidate_count;
  }

  void scan_memtable(const Memtable& memtable) {
    const auto entry = memtable.get_min_deadlines().find(range_.table);
    if (entry == memtable.get_min_deadlines().end() || !note_deadline(entry->second)) return;
    for (Memtable::Cursor cursor(memtable, range_.table, snapshot_.point.position, {range_.first_key},
                                 Direction::kForward);
         cursor.get_state() != RowCursor::State::kAtEnd && !try_end_before(cursor.get_row().key, is_layer_exhausted());
         cursor.advance()) {
      layer_.scanned_bytes += kRowCostBytes;
      if (cursor.get_state() == RowCursor::State::kAtRow || cursor.load_older_version())
        add_version(cursor.get_row(), get_stored_size(cursor.get_row()));
    }
  }

  void scan_subtree(const Subtree& subtree) {
    if (!note_deadline(subtree.min_deadline_ms)) return;
    if (range_.unreadable_pages.contains(subtree.page.key)) return note_skipped_rows(subtree.min_deadline_ms);
    const PageView page = loader_.find_page(subtree.page);
    // An interior page stands for many leaves.
    if (!page) layer_.missing_bytes += subtree.level > 0 ? kMaxReadAheadBytes : subtree.page.get_plain_length();
    if (!page) return;
    layer_.scanned_bytes += subtree.page.get_plain_length();
    size_t index = page.is_leaf() ? page.count_keys_below(range_.first_key) : page.find_child_index(range_.first_key);
    for (; index < page.get_entry_count() && !try_end_before(page.get_key(index), is_layer_exhausted()); ++index) {
      const Row entry = page.get_row(index);
      if (page.is_leaf()) {
        add_version(entry, get_stored_size(entry));
      } else if (const Subtree child = get_child_subtree(page, index); !child.is_large_leaf()) {
        scan_subtree(child);
      } else if (entry.key >= range_.first_key) {
        add_version(entry, child.page.get_plain_length());
      }
    }
  }

  void verify_candidates() {
    std::ranges::sort(candidates_, {}, &Candidate::key);
    for (const Candidate& candidate : candidates_) {
      if (try_end_before(candidate.key, lookup_bytes_ >= kMaxLookupBytes)) return;
      step_.scanned_bytes += kRowCostBytes;
      if (may_have_newer_version(candidate)) continue;
      step_.expired_keys.emplace_back(candidate.key);
      step_.expired_bytes += candidate.byte_count + kRowCostBytes;
    }
  }

  // The result is meaningless if it notes missing pages.
  bool may_have_newer_version(const Candidate& candidate) {
    const HashedKey key(candidate.key);
    const size_t memtable_count = std::min(candidate.layer_index, snapshot_.memtables.size());
    for (size_t index = 0; index < memtable_count; ++index) {
      if (snapshot_.memtables[index]->find_row(range_.table, key, snapshot_.point.position)) return true;
    }
    TableQuery query{{trees_.runs.first(candidate.layer_index - memtable_count)}, key};
    find_table_rows({&query, 1}, loader_);
    const auto missing_pages = loader_.get_missing_pages().last(query.result.missing_page_count);
    const auto is_unreadable = [&](const PageReference& page) { return range_.unreadable_pages.contains(page.key); };
    if (std::ranges::any_of(missing_pages, is_unreadable)) {
      std::vector<PageReference> pages = loader_.take_missing_pages();
      pages.resize(pages.size() - query.result.missing_page_count);
      for (const PageReference& page : pages) loader_.note_missing_page(page);
      note_skipped_rows(candidate.deadline_ms);
      return true;
    }
    for (const PageReference& page : missing_pages) lookup_bytes_ += page.get_plain_length();
    if (query.result.row) lookup_bytes_ += query.result.row->value.size();
    return query.result.row.has_value();
  }

  const Snapshot& snapshot_;
  const SweepRange& range_;
  PageLoader& loader_;
  TableTrees trees_;
  Layer layer_;
  std::optional<std::string_view> end_key_;
  std::vector<Candidate> candidates_;
  size_t lookup_bytes_ = 0;
  SweepStep step_;
};

}  // namespace

std::optional<SweepStep> find_expired_rows(const Snapshot& snapshot, const SweepRange& range, PageLoader& loader) {
  return ExpiredRowFinder(snapshot, range, loader).find_rows();
}

}  // namespace fstore
