#include "cache/memory/compact_index.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <utility>
#include <vector>

#include "runtime/base/coverage.h"

namespace fstore {
namespace {

// The page's header and filter are followed by this structure, and then by these columns:
//
//   alphabet   the distinct bytes of the keys' suffixes, unless a symbol has 8 bits
//   shapes     for each key, the length of the prefix that it shares with the previous one, and its own length
//   symbols    the suffixes, as indexes into the alphabet
//   lengths    for each child, its length in the pack and the bytes that compression saved
//   segments   for each sequence of children with consecutive ids and offsets, its size and where it starts
//   checksums  8 bytes for each child. They come last, so a load of 8 bytes may start anywhere in another column.
struct Layout {
  uint16_t page_length = 0;
  uint16_t min_key_length = UINT16_MAX;
  uint16_t symbol_count = 0;
  uint8_t alphabet_size = 0;
  uint8_t shared_length_bits = 0;
  uint8_t key_length_bits = 0;  // Of its excess over min_key_length.
  uint8_t symbol_bits = 0;
  uint8_t stored_length_bits = 0;
  uint8_t saved_length_bits = 0;
};

constexpr size_t kByteBits = 8;
constexpr size_t kByteValueCount = 256;

uint8_t count_bits(uint64_t value) { return static_cast<uint8_t>(std::bit_width(value)); }
uint64_t get_low_bits(uint64_t value, size_t bit_count) { return value & ((uint64_t{1} << bit_count) - 1); }
uint64_t encode_zigzag(uint64_t difference) { return difference << 1 ^ (0 - (difference >> 63)); }
uint64_t decode_zigzag(uint64_t value) { return value >> 1 ^ (0 - (value & 1)); }

// Appends one column of integers of up to 56 bits.
class BitWriter {
 public:
  BitWriter(std::string& output, size_t bit_count) : output_(output) {
    const size_t offset = output.size();
    output.resize(offset + (bit_count + kByteBits - 1) / kByteBits + sizeof pending_bits_);
    position_ = &output[offset];
  }
  ~BitWriter() { output_.resize(output_.size() - sizeof pending_bits_); }
  BitWriter(const BitWriter&) = delete;
  BitWriter& operator=(const BitWriter&) = delete;

  void write_value(uint64_t value, size_t bit_count) {
    const uint64_t bits = pending_bits_ | value << pending_count_;
    std::memcpy(position_, &bits, sizeof bits);
    const size_t byte_count = (pending_count_ + bit_count) / kByteBits;
    position_ += byte_count;
    pending_bits_ = bits >> byte_count * kByteBits;
    pending_count_ = (pending_count_ + bit_count) % kByteBits;
  }

 private:
  std::string& output_;
  char* position_ = nullptr;
  uint64_t pending_bits_ = 0;  // Of the byte at position_.
  size_t pending_count_ = 0;
};

struct BitColumn {
  const char* bytes = nullptr;
  size_t bit_count = 0;

  [[nodiscard]] uint64_t get_value(size_t index) const {
    const size_t bit_offset = index * bit_count;
    return get_low_bits(load_fixed<uint64_t>(bytes + bit_offset / kByteBits) >> bit_offset % kByteBits, bit_count);
  }
  [[nodiscard]] const char* get_end(size_t value_count) const {
    return bytes + (value_count * bit_count + kByteBits - 1) / kByteBits;
  }
};

// The id and the position of a child.
struct Location {
  uint64_t id = 0;
  PackId pack = 0;
  uint64_t offset = 0;

  bool operator==(const Location&) const = default;
};

Location get_location(const PageReference& child) { return {child.key.id, child.pack, child.offset}; }
Location predict_next_location(const PageReference& child) {
  return {child.key.id + 1, child.pack, uint64_t{child.offset} + child.length};
}

struct IndexEntry {
  std::string_view key;
  size_t shared_length;  // With the previous key.
  PageReference child;
};

std::vector<IndexEntry> parse_entries(PageView page) {
  std::vector<IndexEntry> entries;
  entries.reserve(page.get_entry_count());
  for (std::string_view previous_key; entries.size() < page.get_entry_count();) {
    const std::string_view key = page.get_key(entries.size());
    const char* shared_end = std::ranges::mismatch(key, std::exchange(previous_key, key)).in1;
    entries.push_back({key, static_cast<size_t>(shared_end - key.begin()), page.get_child(entries.size())});
  }
  return entries;
}

// The size of a segment, with a flag that selects its base, and the differences of its Location from that base. They
// follow a byte with their lengths, so reading them needs no branch, unlike varints.
using SegmentFields = std::array<uint64_t, 4>;
constexpr std::array<std::array<uint8_t, 4>, 4> kFieldLengths = {
    {{1, 1, 1, 2}, {1, 2, 3, 8}, {0, 1, 2, 8}, {0, 2, 3, 8}}};
constexpr size_t kLengthCodeBits = 2;

uint64_t get_low_bytes(uint64_t value, size_t byte_count) {
  const size_t half_bit_count = byte_count * kByteBits / 2;  // A shift by all 64 bits is undefined.
  return value & ((uint64_t{1} << half_bit_count << half_bit_count) - 1);
}

void write_segment_fields(const SegmentFields& fields, std::string& output) {
  const size_t codes_offset = output.size();
  output.push_back(0);
  size_t codes = 0;
  for (size_t index = 0; index < fields.size(); ++index) {
    size_t code = 0;
    while (get_low_bytes(fields[index], kFieldLengths[index].at(code)) != fields[index]) ++code;
    codes |= code << index * kLengthCodeBits;
    output.append(reinterpret_cast<const char*>(&fields[index]), kFieldLengths[index][code]);
  }
  output[codes_offset] = static_cast<char>(codes);
}

SegmentFields read_segment_fields(const char*& position) {
  const size_t codes = static_cast<uint8_t>(*position++);
  SegmentFields fields{};
  for (size_t index = 0; index < fields.size(); ++index) {
    const size_t length = kFieldLengths[index][get_low_bits(codes >> index * kLengthCodeBits, kLengthCodeBits)];
    fields[index] = get_low_bytes(load_fixed<uint64_t>(std::exchange(position, position + length)), length);
  }
  return fields;
}

// A segment starts relative to the start of the previous one, or of the one before. The latter is near if a merge has
// replaced a few children. Their ends would be nearer, but finding those takes the lengths of all their children.
void write_segments(std::span<const IndexEntry> entries, std::string& output) {
  Location last_start;
  Location earlier_start;
  for (size_t begin = 0, end = 0; begin < entries.size(); begin = end) {
    const Location start = get_location(entries[begin].child);
    Location next = start;
    while (end < entries.size() && get_location(entries[end].child) == next) {
      next = predict_next_location(entries[end++].child);
    }
    const bool uses_earlier = encode_zigzag(start.id - earlier_start.id) < encode_zigzag(start.id - last_start.id);
    const Location base = uses_earlier ? earlier_start : last_start;
    write_segment_fields({(end - begin) * 2 + (uses_earlier ? 1 : 0), encode_zigzag(start.id - base.id),
                          encode_zigzag(start.pack - base.pack), encode_zigzag(start.offset - base.offset)},
                         output);
    earlier_start = std::exchange(last_start, start);
  }
}

struct KeyShape {
  size_t shared_length;
  size_t suffix_length;
};

class IndexView {
 public:
  explicit IndexView(std::string_view bytes)
      : entry_count(PageView(bytes.data()).get_entry_count()),
        head(bytes.substr(0, PageView(bytes.data()).get_tags_offset())),
        layout(load_fixed<Layout>(&bytes[head.size()])),
        alphabet_(&bytes[head.size() + sizeof layout]),
        shapes_{alphabet_ + layout.alphabet_size, size_t{layout.shared_length_bits} + layout.key_length_bits},
        symbols_{shapes_.get_end(entry_count), layout.symbol_bits},
        lengths_{symbols_.get_end(layout.symbol_count), size_t{layout.stored_length_bits} + layout.saved_length_bits},
        checksums_(&bytes[bytes.size() - entry_count * sizeof(uint64_t)]),
        segments_(lengths_.get_end(entry_count)) {}

  [[nodiscard]] KeyShape get_key_shape(size_t index) const {
    const uint64_t shape = shapes_.get_value(index);
    const size_t shared_length = get_low_bits(shape, layout.shared_length_bits);
    return {shared_length, layout.min_key_length + (shape >> layout.shared_length_bits) - shared_length};
  }
  [[nodiscard]] char get_symbol(size_t symbol_index) const {
    const uint64_t symbol = symbols_.get_value(symbol_index);
    return layout.symbol_bits == kByteBits ? static_cast<char>(symbol) : alphabet_[symbol];
  }
  // `index` is greater than in any earlier call.
  PageReference read_child(size_t index) {
    if (index >= segment_end_index_) enter_segment(index);
    skip_children(index);
    const uint64_t lengths = lengths_.get_value(index);
    return {{location_.id, load_fixed<uint64_t>(checksums_ + index * sizeof(uint64_t))},
            location_.pack,
            static_cast<uint32_t>(location_.offset),
            static_cast<uint32_t>(get_low_bits(lengths, layout.stored_length_bits)),
            static_cast<uint32_t>(lengths >> layout.stored_length_bits)};
  }

  const size_t entry_count;
  const std::string_view head;  // The page's header and filter.
  const Layout layout;

 private:
  void skip_children(size_t end_index) {
    uint64_t byte_count = 0;
    for (size_t index = child_index_; index < end_index; ++index) {
      byte_count += get_low_bits(lengths_.get_value(index), layout.stored_length_bits);
    }
    location_.offset += byte_count;
    location_.id += end_index - std::exchange(child_index_, end_index);
  }
  // Moves to the start of the segment that has child `index`.
  void enter_segment(size_t index) {
    const char* position = segments_;
    std::array<Location, 2> starts = segment_starts_;
    size_t begin_index = 0;
    size_t end_index = segment_end_index_;
    while (index >= end_index) {
      const auto [size_and_base, id, pack, offset] = read_segment_fields(position);
      const uint64_t earlier_mask = 0 - size_and_base % 2;
      const auto advance_field = [&](uint64_t Location::* field, uint64_t difference) {
        const uint64_t base = (starts[1].*field & earlier_mask) | (starts[0].*field & ~earlier_mask);
        starts[1].*field = std::exchange(starts[0].*field, base + decode_zigzag(difference));
      };
      advance_field(&Location::id, id);
      advance_field(&Location::pack, pack);
      advance_field(&Location::offset, offset);
      begin_index = std::exchange(end_index, end_index + size_and_base / 2);
    }
    segments_ = position;
    segment_starts_ = starts;
    segment_end_index_ = end_index;
    child_index_ = begin_index;
    location_ = starts[0];
  }

  const char* alphabet_;
  BitColumn shapes_;
  BitColumn symbols_;
  BitColumn lengths_;
  const char* checksums_;
  const char* segments_;  // The next one.
  size_t child_index_ = 0;
  Location location_;  // Of child_index_.
  size_t segment_end_index_ = 0;
  std::array<Location, 2> segment_starts_;  // Of the current one, and of the one before.
};

// Sets `alphabet` too.
Layout choose_layout(std::span<const IndexEntry> entries, size_t page_length, std::string& alphabet) {
  Layout layout{.page_length = static_cast<uint16_t>(page_length)};
  std::array<bool, kByteValueCount> is_used{};
  size_t max_key_length = 0;
  for (const auto& [key, shared_length, child] : entries) {
    for (const char byte : key.substr(shared_length)) is_used[static_cast<uint8_t>(byte)] = true;
    layout.symbol_count += static_cast<uint16_t>(key.size() - shared_length);
    layout.min_key_length = std::min(layout.min_key_length, static_cast<uint16_t>(key.size()));
    max_key_length = std::max(max_key_length, key.size());
    layout.shared_length_bits = std::max(layout.shared_length_bits, count_bits(shared_length));
    layout.stored_length_bits = std::max(layout.stored_length_bits, count_bits(child.length));
    layout.saved_length_bits = std::max(layout.saved_length_bits, count_bits(child.saved_bytes));
  }
  layout.key_length_bits = count_bits(max_key_length - layout.min_key_length);
  for (size_t byte = 0; byte < kByteValueCount; ++byte) {
    if (is_used[byte]) alphabet.push_back(static_cast<char>(byte));
  }
  layout.symbol_bits = count_bits(std::max<size_t>(alphabet.size(), 1) - 1);
  if (layout.symbol_bits == kByteBits) alphabet.clear();
  layout.alphabet_size = static_cast<uint8_t>(alphabet.size());
  return layout;
}

void write_shapes(std::span<const IndexEntry> entries, Layout layout, std::string& output) {
  const size_t bit_count = layout.shared_length_bits + layout.key_length_bits;
  BitWriter writer(output, entries.size() * bit_count);
  for (const auto& [key, shared_length, child] : entries) {
    writer.write_value(shared_length | (key.size() - layout.min_key_length) << layout.shared_length_bits, bit_count);
  }
}

void write_symbols(std::span<const IndexEntry> entries, Layout layout, std::string_view alphabet, std::string& output) {
  std::array<uint8_t, kByteValueCount> symbols{};
  std::iota(symbols.begin(), symbols.end(), 0);
  for (uint8_t symbol = 0; const char byte : alphabet) symbols[static_cast<uint8_t>(byte)] = symbol++;
  BitWriter writer(output, size_t{layout.symbol_count} * layout.symbol_bits);
  for (const IndexEntry& entry : entries) {
    for (const char byte : entry.key.substr(entry.shared_length)) {
      writer.write_value(symbols[static_cast<uint8_t>(byte)], layout.symbol_bits);
    }
  }
}

void write_lengths(std::span<const IndexEntry> entries, Layout layout, std::string& output) {
  const size_t bit_count = layout.stored_length_bits + layout.saved_length_bits;
  BitWriter writer(output, entries.size() * bit_count);
  for (const IndexEntry& entry : entries) {
    writer.write_value(entry.child.length | uint64_t{entry.child.saved_bytes} << layout.stored_length_bits, bit_count);
  }
}

void write_checksums(std::span<const IndexEntry> entries, std::string& output) {
  size_t offset = output.size();
  output.resize(offset + entries.size() * sizeof(uint64_t));
  for (const IndexEntry& entry : entries) {
    std::memcpy(&output[std::exchange(offset, offset + sizeof(uint64_t))], &entry.child.key.checksum, sizeof(uint64_t));
  }
}

}  // namespace

bool encode_compact_index(std::string_view page_bytes, std::string& output) {
  FSTORE_CHECK(page_bytes.size() <= UINT16_MAX);
  const PageView page(page_bytes.data());
  if (page.has_deadlines()) return false;
  const std::vector<IndexEntry> entries = parse_entries(page);
  std::string alphabet;
  const Layout layout = choose_layout(entries, page_bytes.size(), alphabet);
  output.assign(page_bytes.substr(0, page.get_tags_offset()));
  append_fixed(output, layout);
  output.append(alphabet);
  write_shapes(entries, layout, output);
  write_symbols(entries, layout, alphabet, output);
  write_lengths(entries, layout, output);
  write_segments(entries, output);
  write_checksums(entries, output);

  // verify_page() accepts tags and flags that no writer produces, and that the encoding does not keep.
  std::string decoded_bytes(page_bytes.size(), '\0');
  decode_compact_index(output, decoded_bytes);
  return decoded_bytes == page_bytes;
}

void decode_compact_index(std::string_view encoded_bytes, std::span<char> output) {
  IndexView view(encoded_bytes);
  FSTORE_CHECK(output.size() == view.layout.page_length);
  const auto write_fixed = [](char*& position, auto value) {
    std::memcpy(std::exchange(position, position + sizeof value), &value, sizeof value);
  };
  const size_t prefix_length = load_fixed<PageView::Header>(view.head.data()).prefix_length;
  char* tags = std::ranges::copy(view.head, output.data()).out;
  char* offsets = tags + view.entry_count * sizeof(uint32_t);
  char* entries = offsets + (view.entry_count + 1) * sizeof(uint32_t);
  const char* previous_key = entries;
  for (size_t index = 0, symbol_index = 0; index < view.entry_count; ++index) {
    const auto [shared_length, suffix_length] = view.get_key_shape(index);
    const size_t key_length = shared_length + suffix_length;
    write_fixed(offsets, static_cast<uint32_t>(entries - output.data()));
    write_fixed(entries, static_cast<uint16_t>(key_length));
    std::memcpy(entries, std::exchange(previous_key, entries), shared_length);
    for (size_t offset = shared_length; offset < key_length; ++offset)
      entries[offset] = view.get_symbol(symbol_index++);
    write_fixed(tags, PageView::get_interior_tag({entries, key_length}, prefix_length));
    store_reference(entries + key_length, view.read_child(index));
    entries += key_length + kStoredReferenceBytes;
  }
  write_fixed(offsets, static_cast<uint32_t>(entries - output.data()));
}

size_t get_decoded_index_length(std::string_view encoded_bytes) { return IndexView(encoded_bytes).layout.page_length; }

IndexMatch search_compact_index(std::string_view encoded_bytes, std::string_view key) {
  record_rare_branch("compact index searched");
  IndexView view(encoded_bytes);
  // The first `count` keys are at most `key`, and the last of them shares `matched_length` bytes with it. A key that
  // shares more with that one is below `key` too, and one that shares less is above it. Only the others are compared.
  size_t count = 0;
  size_t matched_length = 0;
  for (size_t symbol_index = 0; count < view.entry_count; ++count) {
    const auto [shared_length, suffix_length] = view.get_key_shape(count);
    size_t next_symbol = std::exchange(symbol_index, symbol_index + suffix_length);
    if (shared_length > matched_length) continue;
    if (shared_length < matched_length) break;
    while (next_symbol < symbol_index && matched_length < key.size() &&
           view.get_symbol(next_symbol) == key[matched_length]) {
      ++next_symbol;
      ++matched_length;
    }
    if (next_symbol == symbol_index) {
      if (matched_length == key.size()) return {view.read_child(count), true};
    } else if (matched_length == key.size() ||
               static_cast<uint8_t>(view.get_symbol(next_symbol)) > static_cast<uint8_t>(key[matched_length])) {
      break;
    }
  }
  return {view.read_child(std::max<size_t>(count, 1) - 1), false};
}

}  // namespace fstore
