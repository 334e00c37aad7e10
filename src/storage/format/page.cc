#include "storage/format/page.h"

#include <algorithm>
#include <array>
#include <vector>

#include "storage/format/object_keys.h"

namespace fstore {
namespace {

using Header = PageView::Header;

// Returns the first index in [begin, end) at which `is_before` is false.
size_t find_partition_point(size_t begin, size_t end, auto is_before) {
  size_t length = end - begin;
  if (length == 0) return begin;
  for (; length > 1; length -= length / 2) begin += is_before(begin + length / 2 - 1) ? length / 2 : 0;
  return begin + (is_before(begin) ? 1 : 0);
}

// `output` has the header and the tags.
void append_offsets_and_entries(std::span<const Row> rows, std::string& output) {
  size_t offset = output.size() + (rows.size() + 1) * sizeof(uint32_t);
  for (const Row& row : rows) {
    append_fixed(output, static_cast<uint32_t>(offset));
    offset += sizeof(uint16_t) + row.key.size() + get_deadline_bytes(row.deadline_ms) + row.value.size();
  }
  append_fixed(output, static_cast<uint32_t>(offset));
  output.reserve(offset);
  for (const Row& row : rows) {
    append_fixed(output, static_cast<uint16_t>(row.key.size() | (row.is_deleted ? PageView::kDeletedBit : 0) |
                                               (row.has_deadline() ? PageView::kDeadlineBit : 0)));
    output.append(row.key);
    if (row.has_deadline()) {
      append_fixed<uint64_t>(output, row.deadline_ms);
      output[offsetof(Header, version)] = 2;
    }
    output.append(row.value);
  }
}

bool has_valid_structure(std::string_view bytes) {
  const auto header = load_fixed<Header>(bytes.data());
  if (header.version == 0 || header.version > kNewestPageVersion) return false;
  const size_t entry_count = header.entry_count;
  const size_t offsets_begin = sizeof(Header) + size_t{header.filter_word_count} * sizeof(uint64_t) +
                               entry_count * PageView::get_tag_bytes(header.level);
  size_t begin = offsets_begin + (entry_count + 1) * sizeof(uint32_t);
  if (entry_count == 0 || begin > bytes.size() || load_fixed<uint32_t>(&bytes[offsets_begin]) != begin) return false;
  if (header.level == 0 && entry_count > 1 && bytes.size() > kMaxSharedLeafBytes) return false;
  for (size_t index = 1; index <= entry_count; ++index) {
    const size_t end = load_fixed<uint32_t>(&bytes[offsets_begin + index * sizeof(uint32_t)]);
    if (end > bytes.size() || end < begin + sizeof(uint16_t)) return false;
    const auto key_field = load_fixed<uint16_t>(&bytes[begin]);
    const size_t key_length = key_field & PageView::kKeyLengthMask;
    const size_t key_end = begin + sizeof(uint16_t) + key_length;
    const bool has_deadline = (key_field & PageView::kDeadlineBit) != 0;
    const size_t value_begin = key_end + (has_deadline ? sizeof(uint64_t) : 0);
    if (value_begin > end || key_length < header.prefix_length) return false;
    if (header.level > 0 && end - value_begin != kStoredReferenceBytes) return false;
    if (has_deadline && (header.version < 2 || (key_field & PageView::kDeletedBit) != 0 ||
                         load_fixed<uint64_t>(&bytes[key_end]) > kMaxDeadlineMs)) {
      return false;
    }
    begin = end;
  }
  return begin == bytes.size();
}

}  // namespace

uint64_t PageView::find_min_deadline_ms() const {
  uint64_t min_deadline_ms = kNoDeadlineMs;
  for (size_t index = 0; has_deadlines() && index < get_entry_count(); ++index) {
    min_deadline_ms = std::min<uint64_t>(min_deadline_ms, get_row(index).deadline_ms);
  }
  return min_deadline_ms;
}

size_t PageView::count_keys_below(std::string_view key) const {
  return find_partition_point(0, get_entry_count(), [&](size_t index) { return get_key(index) < key; });
}

size_t PageView::find_child_index(std::string_view key) const {
  const Header header = get_header();
  const int prefix_order = key.substr(0, header.prefix_length).compare(get_key(0).substr(0, header.prefix_length));
  if (prefix_order != 0) return prefix_order < 0 ? 0 : header.entry_count - 1;
  const uint32_t tag = get_interior_tag(key, header.prefix_length);
  const char* tags = get_tags();
  const size_t count = find_partition_point(0, header.entry_count, [&](size_t index) {
    const auto entry_tag = load_fixed<uint32_t>(tags + index * sizeof(uint32_t));
    return entry_tag == tag ? get_key(index) <= key : entry_tag < tag;
  });
  return std::max<size_t>(count, 1) - 1;
}

bool is_valid_page(std::string_view bytes) { return bytes.size() >= sizeof(Header) && has_valid_structure(bytes); }

Status verify_page(std::string_view bytes, const PageReference& reference) {
  const auto describe_page = [&] {
    return fmt::format("page at offset {} of {}", reference.offset, get_pack_key(reference.pack));
  };
  if (const uint64_t actual = compute_hash(bytes); actual != reference.key.checksum) {
    return make_error(ErrorCode::kCorrupt, "{}: checksum mismatch: expected {:016x}, actual {:016x}", describe_page(),
                      reference.key.checksum, actual);
  }
  if (!is_valid_page(bytes)) {
    return make_error(ErrorCode::kCorrupt, "{}: not a page of a version up to {}", describe_page(), kNewestPageVersion);
  }
  return {};
}

void build_leaf_page(std::span<const Row> rows, std::string& output) {
  output.clear();
  append_fixed(output, Header{1, 0, 0, static_cast<uint32_t>(rows.size()), 0});
  for (const Row& row : rows) output.push_back(PageView::get_leaf_tag(compute_hash(row.key)));
  append_offsets_and_entries(rows, output);
}

void build_interior_page(uint8_t level, std::span<const ChildEntry> children, std::span<const Row> filter_rows,
                         std::string& output) {
  std::vector<uint64_t> filter(count_filter_words(filter_rows.size()));
  for (const Row& row : filter_rows) {
    const uint64_t hash = compute_hash(row.key);
    filter[get_filter_word_index(hash, filter.size())] |= get_filter_mask(hash);
  }
  const std::string& first_key = children.front().first_key;
  const auto prefix_length =
      static_cast<uint16_t>(std::ranges::mismatch(first_key, children.back().first_key).in1 - first_key.begin());

  output.clear();
  append_fixed(output, Header{1, level, prefix_length, static_cast<uint32_t>(children.size()),
                              static_cast<uint32_t>(filter.size())});
  for (const uint64_t word : filter) append_fixed(output, word);
  std::vector<Row> entries;
  entries.reserve(children.size());
  std::vector<std::array<char, kStoredReferenceBytes>> references(children.size());
  for (const ChildEntry& child : children) {
    append_fixed(output, PageView::get_interior_tag(child.first_key, prefix_length));
    char* reference = references[entries.size()].data();
    store_reference(reference, child.page);
    entries.push_back({child.first_key, {reference, kStoredReferenceBytes}, false, child.min_deadline_ms});
  }
  append_offsets_and_entries(entries, output);
}

void replace_child(std::string& interior_page, size_t index, const PageReference& child) {
  store_reference(&interior_page[PageView(interior_page.data()).get_child_offset(index)], child);
}

}  // namespace fstore
