#include "storage/format/coding.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#if defined(__x86_64__) && __has_include(<xxh_x86dispatch.h>)
#define FSTORE_HAS_XXH3_DISPATCH
// XXH3_64bits() with the widest vectors that the CPU has. Its header cannot be combined with XXH_INLINE_ALL.
extern "C" uint64_t XXH3_64bits_dispatch(const void* input, size_t length);  // NOLINT(readability-identifier-naming)
#endif

namespace fstore {
namespace {
constexpr std::string_view kMagic = "FSTR";
constexpr size_t kVersionOffset = 4;
constexpr size_t kTypeOffset = 5;
constexpr size_t kPayloadOffset = 6;
}  // namespace

uint64_t compute_hash(std::string_view bytes) {
#ifdef FSTORE_HAS_XXH3_DISPATCH
  if (bytes.size() > XXH3_MIDSIZE_MAX) return XXH3_64bits_dispatch(bytes.data(), bytes.size());
#endif
  return XXH3_64bits(bytes.data(), bytes.size());
}

uint64_t Decoder::read_integer() {
  uint64_t value = 0;
  for (int shift = 0; shift < 64 && !input_.empty(); shift += 7) {
    const auto byte = static_cast<uint8_t>(input_.front());
    input_.remove_prefix(1);
    if (shift == 63 && byte > 1) break;
    value |= uint64_t{byte & 0x7FU} << shift;
    if (byte < 0x80) return value;
  }
  invalidate();
  return 0;
}

std::string_view Decoder::read_bytes(uint64_t length) {
  if (length > input_.size()) {
    invalidate();
    return {};
  }
  const std::string_view bytes = input_.substr(0, length);
  input_.remove_prefix(length);
  return bytes;
}

void Decoder::invalidate() {
  is_valid_ = false;
  input_ = {};
}

std::string begin_envelope(ObjectType type, uint8_t version) {
  std::string bytes(kMagic);
  append_fixed(bytes, version);
  append_fixed(bytes, type);
  return bytes;
}

void finish_envelope(std::string& bytes) { append_fixed(bytes, compute_hash(bytes)); }

Result<Envelope> open_envelope(std::string_view bytes, ObjectType type, uint8_t newest_version) {
  if (bytes.size() < kEnvelopeBytes || !bytes.starts_with(kMagic)) {
    return make_error(ErrorCode::kCorrupt, "not an fstore object ({} bytes without the magic number)", bytes.size());
  }
  const std::string_view covered = bytes.substr(0, bytes.size() - sizeof(uint64_t));
  const auto expected = load_fixed<uint64_t>(bytes.data() + covered.size());
  const auto version = static_cast<uint8_t>(bytes[kVersionOffset]);
  if (const uint64_t actual = compute_hash(covered); actual != expected) {
    return make_error(ErrorCode::kCorrupt, "checksum mismatch (format version {}): expected {:016x}, actual {:016x}",
                      version, expected, actual);
  }
  if (!has_object_type(bytes, type)) {
    return make_error(ErrorCode::kCorrupt, "object type {}, expected {}", static_cast<uint8_t>(bytes[kTypeOffset]),
                      fmt::underlying(type));
  }
  if (version > newest_version) {
    return make_error(ErrorCode::kUnsupported,
                      "format version {} needs a newer fstore; this one reads up to version {}", version,
                      newest_version);
  }
  return Envelope{version, covered.substr(kPayloadOffset)};
}

bool has_object_type(std::string_view bytes, ObjectType type) {
  return bytes.size() > kTypeOffset && static_cast<ObjectType>(bytes[kTypeOffset]) == type;
}

}  // namespace fstore
