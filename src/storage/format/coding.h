// Primitives of the stored formats, and the envelope around every object and replication message.
#pragma once

#include <fmt/format.h>

#include <bit>
#include <concepts>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "runtime/base/result.h"

namespace fstore {

static_assert(std::endian::native == std::endian::little);

uint64_t compute_hash(std::string_view bytes);

template <typename T>
T load_fixed(const char* bytes) {
  T value;
  std::memcpy(&value, bytes, sizeof value);
  return value;
}

template <typename T>
void append_fixed(std::string& output, const T& value) {
  static_assert(std::has_unique_object_representations_v<T>);
  output.append(reinterpret_cast<const char*>(&value), sizeof value);
}

// Encoder and Decoder accept the same field lists, so each structure states its layout once:
//
//   static void visit_fields(auto& self, auto& archive) { archive(self.first, self.second); }
//
// Integers, booleans and enumerations are LEB128. Strings and vectors start with their length. A structure that
// declares kIsFixedWidth is stored as its little-endian bytes. A field that was added later is visited only if
// archive.get_version(), the version of the enclosing object, is high enough.
template <typename T>
concept FixedWidth = T::kIsFixedWidth;
template <typename T>
concept Scalar = std::unsigned_integral<T> || std::is_enum_v<T>;

class Encoder {
 public:
  explicit Encoder(std::string& output, uint8_t version = 1) : output_(output), version_(version) {}

  void operator()(const auto&... fields) { (write_field(fields), ...); }

  [[nodiscard]] uint8_t get_version() const { return version_; }

 private:
  template <typename T>
  void write_field(const T& field) {
    if constexpr (Scalar<T>) {
      auto value = static_cast<uint64_t>(field);
      for (; value >= 0x80; value >>= 7) output_.push_back(static_cast<char>(value | 0x80));
      output_.push_back(static_cast<char>(value));
    } else if constexpr (std::convertible_to<T, std::string_view>) {
      write_field(field.size());
      output_.append(field);
    } else if constexpr (FixedWidth<T>) {
      append_fixed(output_, field);
    } else if constexpr (requires { field.begin(); }) {
      write_field(field.size());
      for (const auto& element : field) write_field(element);
    } else {
      T::visit_fields(field, *this);
    }
  }

  std::string& output_;
  uint8_t version_;
};

// After the first malformed field, is_valid() is false and the remaining fields are empty. Decoded string views point
// into the input.
class Decoder {
 public:
  explicit Decoder(std::string_view input, uint8_t version = 1) : input_(input), version_(version) {}

  void operator()(auto&... fields) { (read_field(fields), ...); }

  [[nodiscard]] uint8_t get_version() const { return version_; }
  [[nodiscard]] bool is_valid() const { return is_valid_; }
  [[nodiscard]] bool is_at_end() const { return input_.empty(); }
  void invalidate();

 private:
  template <typename T>
  void read_field(T& field) {
    if constexpr (Scalar<T>) {
      const uint64_t value = read_integer();
      field = static_cast<T>(value);
      if (static_cast<uint64_t>(field) != value) invalidate();
    } else if constexpr (std::convertible_to<T, std::string_view>) {
      field = read_bytes(read_integer());
    } else if constexpr (FixedWidth<T>) {
      if (const std::string_view bytes = read_bytes(sizeof(T)); is_valid_) field = load_fixed<T>(bytes.data());
    } else if constexpr (requires { field.begin(); }) {
      const uint64_t count = read_integer();
      if (count > input_.size()) return invalidate();
      field.reserve(count);
      while (field.size() < count && is_valid_) read_field(field.emplace_back());
    } else {
      T::visit_fields(field, *this);
    }
  }

  uint64_t read_integer();
  std::string_view read_bytes(uint64_t length);

  std::string_view input_;
  uint8_t version_;
  bool is_valid_ = true;
};

template <typename T>
std::string encode_value(const T& value, uint8_t version = 1) {
  std::string bytes;
  Encoder{bytes, version}(value);
  return bytes;
}

template <typename T>
std::optional<T> decode_value(std::string_view bytes, uint8_t version = 1) {
  T value{};
  Decoder decoder(bytes, version);
  decoder(value);
  if (!decoder.is_valid() || !decoder.is_at_end()) return std::nullopt;
  if constexpr (requires { value.is_valid(); }) {
    if (!value.is_valid()) return std::nullopt;
  }
  return value;
}

// For bytes that encode_value() made or that decode_value() has accepted.
template <typename T>
T decode_valid_value(std::string_view bytes) {
  T value{};
  Decoder decoder(bytes);
  decoder(value);
  FSTORE_CHECK(decoder.is_valid());
  return value;
}

// Values from 16 on belong to replication messages, which share a stream with segments and roots.
enum class ObjectType : uint8_t {
  kRoot = 1,
  kSegment = 2,
  kSeal = 3,
  kManifest = 4,
  kPageList = 5,
  kPackDirectory = 6,
  kHotSet = 7,
  kImportContents = 9,  // The argument of IMPORT.COMMIT.
  kMembers = 10,
  kSampledKeys = 11,
  kHeldPackList = 12,
  kNodes = 14,
  kCopyClaim = 15,
  kVerifiedPacks = 251,
  kPurgeDeadlines = 252,
  kLogDiskHeader = 240,  // This and the next only on the disks of log nodes.
  kLogFrame = 241,
  kLeaseTimers = 253,
  kPendingErasure = 254,
  kHotPages = 255,  // Only on local disks.
};

// Each object type has its own version. A type with more than one declares kNewestVersion and get_version(), which
// returns the oldest version that can express the object, so that older programs read whatever they are able to.
template <typename T>
constexpr uint8_t get_newest_version() {
  if constexpr (requires { T::kNewestVersion; }) return T::kNewestVersion;
  return 1;
}

template <typename T>
uint8_t get_object_version(const T& object) {
  if constexpr (get_newest_version<T>() > 1) return object.get_version();
  return 1;
}

struct Envelope {
  uint8_t version;
  std::string_view payload;
};

// The envelope is the magic "FSTR", the version, the type, the payload, and the XXH3-64 of all that.
inline constexpr size_t kEnvelopeBytes = 14;
std::string begin_envelope(ObjectType type, uint8_t version = 1);
void finish_envelope(std::string& bytes);
// Fails with kUnsupported if the envelope is intact and its version is above `newest_version`, otherwise with kCorrupt.
Result<Envelope> open_envelope(std::string_view bytes, ObjectType type, uint8_t newest_version = 1);
// Verifies nothing; it selects the decoder.
bool has_object_type(std::string_view bytes, ObjectType type);

template <typename T>
std::string encode_object(const T& object) {
  const uint8_t version = get_object_version(object);
  std::string bytes = begin_envelope(T::kType, version);
  Encoder{bytes, version}(object);
  finish_envelope(bytes);
  return bytes;
}

template <typename T>
Result<T> decode_object(std::string_view bytes) {
  const Result<Envelope> envelope = open_envelope(bytes, T::kType, get_newest_version<T>());
  FSTORE_RETURN_IF_ERROR(envelope);
  std::optional<T> object = decode_value<T>(envelope->payload, envelope->version);
  if (!object || get_object_version(*object) > envelope->version) {
    return make_error(ErrorCode::kCorrupt, "malformed payload of object type {}", fmt::underlying(T::kType));
  }
  return std::move(*object);
}

}  // namespace fstore
