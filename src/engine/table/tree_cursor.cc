#include "engine/table/tree_cursor.h"

#include <algorithm>

#include "cache/memory/compressed_leaf.h"

namespace fstore {
namespace {

constexpr size_t kMaxScanPrefetchBytes = 2 * kKiB;
constexpr size_t kPrefetchedRowCount = 4;
constexpr size_t kMaxReadAheadBytes = kMiB;
// A scan that skips deleted rows reads this multiple of them ahead, so its rounds grow geometrically.
constexpr size_t kSkippedBytesFactor = 4;
// Rows vary in size, so this fraction is added to their count.
constexpr size_t kRowMarginDivisor = 4;
// A scan that needs more usually continues below the next parent.
constexpr size_t kMinLongScanBytes = 512 * kKiB;

// An entry of about 64 bytes stands for a leaf of about 8 KiB.
size_t estimate_leaf_bytes(const Subtree& subtree) {
  constexpr size_t kBytesPerEntryByte = 128;
  constexpr size_t kMaxLevel = 2;  // Such a subtree exceeds any window.
  size_t byte_count = subtree.page.get_plain_length();
  for (size_t level = 0; level < std::min<size_t>(subtree.level, kMaxLevel); ++level) byte_count *= kBytesPerEntryByte;
  return byte_count;
}

}  // namespace

TreeCursor::TreeCursor(const Tree& tree, const KeyRange& range, Direction direction, PageLoader& loader)
    : tree_(tree),
      range_(range),
      is_forward_(direction == Direction::kForward),
      step_(is_forward_ ? 1 : SIZE_MAX),
      loader_(loader) {
  if (try_stop_before_root()) return;
  for (PageReference reference = tree.root.page; push_page(reference); reference = get_current_child().page) {
    Frame& frame = path_.back();
    frame.index = find_start_index(frame.page);
    if (frame.page.is_leaf() || (frame.page.get_level() == 1 && !starts_inside_leaf())) {
      move_to_valid_row();
      return;
    }
  }
}

// A run of one leaf mostly has the newest keys of its table, which few scans reach.
bool TreeCursor::try_stop_before_root() {
  if (!is_forward_ || tree_.root.level > 0 || loader_.is_page_pinned(tree_.root.page.key)) return false;
  const CachedPage* leaf = loader_.find_encoded_entry(tree_.root.page.key);
  if (leaf == nullptr) return false;
  const std::string_view first_key = decompress_first_key(leaf->get_bytes());
  if (first_key < range_.lower) return false;
  loader_.peek_entry(tree_.root.page.key);  // Counts the hit.
  state_ = State::kAtKey;
  row_ = {first_key};
  return true;
}

void TreeCursor::advance() {
  // The row after that of a large leaf is in the next leaf.
  if (state_ == State::kAtKey && !load_row(/*needs_value=*/false)) return;
  Frame& frame = path_.back();
  frame.index += step_;
  if (state_ == State::kAtKey || frame.index >= frame.page.get_entry_count()) return move_to_valid_row();
  if (const size_t index = frame.index + kPrefetchedRowCount * step_; index < frame.page.get_entry_count()) {
    frame.page.prefetch_entries(index, index + 1, kMaxScanPrefetchBytes / kPrefetchedRowCount);
  }
  row_ = frame.page.get_row(frame.index);
}

bool TreeCursor::load_row(bool needs_value) {
  if (!needs_value && get_current_child().is_large_leaf()) return true;
  if (!push_page(get_current_child().page)) return false;
  move_to_valid_row();
  return true;
}

// Enters the page at its first entry in the cursor's direction.
bool TreeCursor::push_page(const PageReference& reference) {
  const CachedPage* entry = loader_.peek_entry(reference.key);
  if (entry == nullptr) {
    state_ = State::kMissingPage;
    return false;
  }
  if (entry->is_encoded()) prefetch_bytes(entry->get_bytes().data(), entry->get_bytes().size());
  const PageView page = entry->is_encoded() ? decode_to_section_buffer(*entry) : entry->get_view();
  if (page.is_leaf() && !entry->is_encoded()) {
    const std::string_view bytes = entry->get_bytes();
    const size_t byte_count = std::min(bytes.size(), kMaxScanPrefetchBytes);
    prefetch_bytes(&bytes[is_forward_ ? 0 : bytes.size() - byte_count], byte_count);
  }
  path_.push_back({page, is_forward_ ? 0 : page.get_entry_count() - 1, entry});
  return true;
}

// Returns false, with the state set, if the cursor stops before the current child.
bool TreeCursor::enter_child() {
  const Subtree child = get_current_child();
  const bool stops_at_key =
      child.is_large_leaf() || (child.level == 0 && is_forward_ && !loader_.is_page_pinned(child.page.key));
  if (!stops_at_key && push_page(child.page)) return true;
  const auto& [parent, index, entry] = path_.back();
  if (is_child_past_end(parent, index, get_range_end())) {
    state_ = State::kAtEnd;
  } else if (stops_at_key) {
    state_ = State::kAtKey;
    row_ = {.key = parent.get_key(index), .deadline_ms = child.min_deadline_ms};  // Exact for a large leaf.
  }
  return false;
}

size_t TreeCursor::find_start_index(PageView page) const {
  if (is_forward_) return page.is_leaf() ? page.count_keys_below(range_.lower) : page.find_child_index(range_.lower);
  if (!range_.upper) return page.get_entry_count() - 1;
  return page.is_leaf() ? page.count_keys_below(*range_.upper) - 1 : page.find_child_index(*range_.upper);
}

// True if the current child has to be searched for the first row. Otherwise the cursor moves to the child that the
// range starts with.
bool TreeCursor::starts_inside_leaf() {
  Frame& parent = path_.back();
  const std::string_view first_key = parent.page.get_key(parent.index);
  const bool is_before_range = is_forward_ ? first_key < range_.lower : range_.upper && first_key >= *range_.upper;
  if (is_before_range == is_forward_ && !get_current_child().is_large_leaf()) return true;
  if (is_before_range) parent.index += step_;
  return false;
}

void TreeCursor::move_to_valid_row() {
  while (true) {
    const Frame& frame = path_.back();
    if (frame.index >= frame.page.get_entry_count()) {
      path_.pop_back();
      if (path_.empty()) {
        state_ = State::kAtEnd;
        return;
      }
      path_.back().index += step_;
    } else if (frame.page.is_leaf()) {
      state_ = State::kAtRow;
      row_ = frame.page.get_row(frame.index);
      return;
    } else if (!enter_child()) {
      return;
    }
  }
}

bool TreeCursor::is_child_past_end(PageView parent, size_t index, EndKey end_key) const {
  if (!end_key) return false;
  if (is_forward_) return parent.get_key(index) >= *end_key;
  return index + 1 < parent.get_entry_count() && parent.get_key(index + 1) <= *end_key;
}

const TreeCursor::Frame* TreeCursor::find_leaf_parent() const {
  const auto parent = std::ranges::find(path_, 1, [](const Frame& frame) { return frame.page.get_level(); });
  return state_ != State::kAtEnd && parent != path_.end() ? &*parent : nullptr;
}

bool TreeCursor::is_before_whole_leaf() const {
  const auto& [parent, index, entry] = path_.back();
  if (is_forward_) return parent.get_key(index) >= range_.lower;
  return !range_.upper || (index + 1 < parent.get_entry_count() && parent.get_key(index + 1) <= *range_.upper);
}

void TreeCursor::pin_decoded_pages() const {
  for (const Frame& frame : path_) {
    if (frame.entry->is_encoded()) loader_.pin_decoded_page(frame.entry->get_key(), frame.page);
  }
}

void TreeCursor::request_pages(std::span<const TreeCursor> cursors, const ScanStatistics& scan) {
  bool is_missing_interior_page = false;
  for (const TreeCursor& cursor : cursors) {
    if (cursor.state_ != State::kMissingPage) continue;
    const Subtree missing = cursor.get_current_child();
    is_missing_interior_page = is_missing_interior_page || missing.level > 0;
    cursor.loader_.note_missing_page(missing.page);
  }
  if (try_request_windows(cursors, scan)) return;
  // Another round follows in any case, and can estimate better.
  if (is_missing_interior_page) return;
  // No tree is needed beyond the key at which another one has enough rows.
  const bool is_forward = cursors.front().is_forward_;
  const auto estimate_end = [&](Estimate estimate) {
    EndKey end_key = cursors.front().get_range_end();
    for (const TreeCursor& cursor : cursors) {
      const EndKey key = cursor.estimate_scan_end(scan, estimate);
      if (key && (!end_key || (*key < *end_key) == is_forward)) end_key = key;
    }
    return end_key;
  };
  const EndKey nearest_end = estimate_end(Estimate::kNearest);
  const EndKey furthest_end = estimate_end(Estimate::kFurthest);
  for (const TreeCursor& cursor : cursors) cursor.request_leaves(nearest_end, furthest_end, scan.needs_values);
}

TreeCursor::EndKey TreeCursor::estimate_scan_end(const ScanStatistics& scan, Estimate estimate) const {
  const Frame* parent = find_leaf_parent();
  if (parent == nullptr) return std::nullopt;
  size_t row_count = std::min(scan.remaining_row_count - 1, kMaxReadAheadBytes);  // Keeps the product in range.
  size_t byte_count = 0;
  if (const Frame& leaf = path_.back(); state_ == State::kAtRow) {
    row_count -= std::min(row_count, is_forward_ ? leaf.page.get_entry_count() - leaf.index - 1 : leaf.index);
  } else if (estimate == Estimate::kNearest) {
    byte_count = get_current_child().page.get_plain_length();
  } else if (is_before_whole_leaf()) {
    // Otherwise the scan may start at the leaf's last row.
    byte_count = get_current_child().page.get_plain_length();
    if (!get_current_child().is_large_leaf()) row_count += row_count / kRowMarginDivisor;
  }
  const size_t mean_row_bytes = std::max<size_t>(tree_.get_mean_row_bytes(), scan.mean_row_bytes);
  const size_t row_bytes = std::min(row_count * mean_row_bytes, kMaxReadAheadBytes);
  const size_t max_bytes = std::min(row_bytes + kSkippedBytesFactor * scan.skipped_bytes, kMaxReadAheadBytes);
  for (size_t index = parent->index + step_; index < parent->page.get_entry_count(); index += step_) {
    const Subtree child = get_child_subtree(parent->page, index);
    const bool has_enough_bytes = byte_count >= max_bytes;
    byte_count += child.page.get_plain_length();
    // A large leaf is read ahead only where such rows are usual.
    if (has_enough_bytes || (child.is_large_leaf() && byte_count > row_bytes)) {
      return parent->page.get_key(is_forward_ ? index : index + 1);
    }
  }
  return std::nullopt;
}

void TreeCursor::request_leaves(EndKey nearest_end, EndKey furthest_end, bool needs_values) const {
  const Frame* parent = find_leaf_parent();
  if (parent == nullptr) return;
  PageReference last_missing = state_ == State::kMissingPage ? get_current_child().page : PageReference();
  for (size_t index = parent->index + (state_ == State::kAtKey ? 0 : step_);
       index < parent->page.get_entry_count() && !is_child_past_end(parent->page, index, furthest_end);
       index += step_) {
    const Subtree child = get_child_subtree(parent->page, index);
    // Otherwise the page that another tree is missing may hide the row.
    if (child.is_large_leaf() && (state_ != State::kMissingPage || !needs_values)) continue;
    // Most scans end before such a leaf. It is worth a request of its own only if another round would be slow.
    const bool is_adjacent =
        child.page.pack == last_missing.pack && child.page.offset == last_missing.offset + last_missing.length;
    if (!is_adjacent && is_child_past_end(parent->page, index, nearest_end) && !loader_.needs_store(child.page))
      continue;
    if (loader_.peek_entry(child.page.key) != nullptr) continue;
    loader_.note_missing_page(child.page);
    last_missing = child.page;
  }
}

bool TreeCursor::try_request_windows(std::span<const TreeCursor> cursors, const ScanStatistics& scan) {
  if (scan.read_ahead_bytes == 0) return false;
  const size_t mean_row_bytes = std::max<size_t>(cursors.back().tree_.get_mean_row_bytes(), scan.mean_row_bytes);
  const size_t max_bytes = std::max(scan.read_ahead_bytes, kMaxReadAheadBytes);
  const size_t expected_bytes = std::min(scan.remaining_row_count - 1, max_bytes) * mean_row_bytes;
  if (expected_bytes < kMinLongScanBytes) return false;
  // The oldest tree is the largest, and no other is needed beyond its window.
  EndKey end_key = cursors.front().get_range_end();
  for (size_t index = cursors.size(); index-- > 0;) {
    end_key = cursors[index].request_window(std::min(expected_bytes, max_bytes), end_key, scan.needs_values);
  }
  return true;
}

TreeCursor::EndKey TreeCursor::request_window(size_t max_bytes, EndKey end_key, bool needs_values) const {
  if (state_ == State::kAtEnd) return end_key;
  // Otherwise the page that another tree is missing may hide a large row.
  Window window{max_bytes, end_key, state_ == State::kMissingPage && needs_values};
  if (state_ == State::kMissingPage && get_current_child().level > 0)
    window.byte_count = estimate_leaf_bytes(get_current_child());
  for (auto frame = path_.rbegin(); frame != path_.rend(); ++frame) {
    const bool includes_current_child = state_ == State::kAtKey && frame == path_.rbegin();
    if (!frame->page.is_leaf() &&
        !request_children(frame->page, frame->index + (includes_current_child ? 0 : step_), window))
      break;
  }
  return window.leaf_end_key ? window.leaf_end_key : end_key;
}

bool TreeCursor::request_children(PageView parent, size_t first_index, Window& window) const {
  for (size_t index = first_index; index < parent.get_entry_count(); index += step_) {
    if (window.byte_count >= 2 * window.max_bytes || is_child_past_end(parent, index, window.end_key)) return false;
    const Subtree child = get_child_subtree(parent, index);
    if (child.level == 0) {
      request_leaf(child, parent.get_key(index), window);
    } else if (const PageView page = loader_.find_page(child.page); page) {
      if (!request_children(page, is_forward_ ? 0 : page.get_entry_count() - 1, window)) return false;
    } else {
      if (!window.leaf_end_key && window.byte_count + estimate_leaf_bytes(child) > window.max_bytes)
        window.leaf_end_key = parent.get_key(index);
      window.byte_count += estimate_leaf_bytes(child);
    }
  }
  return true;
}

void TreeCursor::request_leaf(const Subtree& leaf, std::string_view first_key, Window& window) const {
  window.byte_count += leaf.page.get_plain_length();
  if (window.leaf_end_key) return;
  const bool is_missing =
      (window.includes_large_leaves || !leaf.is_large_leaf()) && loader_.peek_entry(leaf.page.key) == nullptr;
  // The reader's own thread decodes the pages from a disk, so a larger round would only delay its other clients.
  if (is_missing && window.byte_count > kMaxReadAheadBytes && !loader_.needs_store(leaf.page))
    window.max_bytes = window.byte_count - 1;
  if (window.byte_count > window.max_bytes) {
    window.leaf_end_key = first_key;
  } else if (is_missing) {
    loader_.note_missing_page(leaf.page);
  }
}

}  // namespace fstore
