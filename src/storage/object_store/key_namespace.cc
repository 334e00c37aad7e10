#include "storage/object_store/key_namespace.h"

#include <algorithm>
#include <charconv>

namespace fstore {
namespace {

constexpr uint64_t kMinNamespaceId = 100'000'000'000;
constexpr size_t kNamespaceDigits = 12;
constexpr size_t kTermDigits = 10;
constexpr size_t kNumberDigits = 16;

bool is_decimal(std::string_view text) { return text.find_first_not_of("0123456789") == std::string_view::npos; }

bool ends_with_qualified_directory(std::string_view text) {
  if (text.ends_with("hot-sets")) return true;
  if (text.size() <= kTermDigits || text[text.size() - kTermDigits - 1] != '/') return false;
  const std::string_view term = text.substr(text.size() - kTermDigits);
  return is_decimal(term) && term != "0000000000";
}

// Returns the offset of the first name after `offset` that is in a qualified directory and has `digit_count` digits.
size_t find_name(std::string_view text, size_t offset, size_t digit_count) {
  while ((offset = text.find('/', offset)) != std::string_view::npos) {
    const std::string_view directory = text.substr(0, offset++);
    const size_t end = std::min(text.find_first_not_of("0123456789abcdef", offset), text.size());
    if (end - offset == digit_count && ends_with_qualified_directory(directory)) break;
  }
  return offset;
}

}  // namespace

KeyNamespace KeyNamespace::from_random_bits(uint64_t random_bits) {
  return {kMinNamespaceId + random_bits % (9 * kMinNamespaceId)};
}

std::pair<KeyNamespace, std::string> KeyNamespace::split_key(std::string stored_key) {
  KeyNamespace key_namespace;
  const size_t dot_offset = stored_key.find('/') == std::string::npos ? stored_key.rfind('.') : std::string::npos;
  const bool has_suffix = dot_offset != std::string::npos && stored_key.size() - dot_offset == kNamespaceDigits + 1;
  const size_t offset = has_suffix ? dot_offset + 1 : find_name(stored_key, 0, kNamespaceDigits + kNumberDigits);
  if (offset != std::string::npos && stored_key[offset] != '0' &&
      is_decimal(std::string_view(stored_key).substr(offset, kNamespaceDigits))) {
    std::from_chars(&stored_key[offset], &stored_key[offset + kNamespaceDigits], key_namespace.id);
    stored_key.erase(offset, kNamespaceDigits);
    if (has_suffix) stored_key.pop_back();
  }
  return {key_namespace, std::move(stored_key)};
}

std::string KeyNamespace::qualify_key(std::string key) const {
  if (id == 0 || key == "root" || key == "copy" || key == "hot-set") return key;
  if (key.find('/') == std::string::npos) return key + "." + std::to_string(id);
  return qualify_keys_in_text(std::move(key));
}

std::string KeyNamespace::qualify_keys_in_text(std::string text) const {
  if (id == 0) return text;
  for (size_t offset = 0; (offset = find_name(text, offset, kNumberDigits)) != std::string::npos;) {
    text.insert(offset, std::to_string(id));
  }
  return text;
}

}  // namespace fstore
