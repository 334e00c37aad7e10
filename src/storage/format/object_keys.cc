#include "storage/format/object_keys.h"

#include <fmt/core.h>

#include <charconv>
#include <utility>

namespace fstore {
namespace {

constexpr size_t kTermDigits = 10;
constexpr size_t kNumberDigits = 16;

std::string format_key(std::string_view directory, Term term, uint64_t number, std::string_view suffix = "") {
  return fmt::format("{}{:0{}}/{:0{}}{}", directory, term, kTermDigits, number, kNumberDigits, suffix);
}

// Parses `key` as the output of format_key(), with any suffix.
std::optional<std::pair<Term, uint64_t>> parse_key(std::string_view directory, std::string_view key) {
  if (key.size() < directory.size() + kTermDigits + 1 + kNumberDigits) return std::nullopt;
  Term term = 0;
  uint64_t number = 0;
  const char* digits = key.data() + directory.size();
  std::from_chars(digits, digits + kTermDigits, term);
  digits += kTermDigits + 1;
  std::from_chars(digits, digits + kNumberDigits, number);
  if (key.substr(0, key.find('.')) != format_key(directory, term, number) ||
      key.find('/', digits - key.data()) != std::string_view::npos) {
    return std::nullopt;
  }
  return std::pair(term, number);
}

bool has_hexadecimal_name(std::string_view prefix, std::string_view key) {
  return key.starts_with(prefix) && key.size() == prefix.size() + kNumberDigits &&
         key.find_first_not_of("0123456789abcdef", prefix.size()) == std::string_view::npos;
}

}  // namespace

std::string get_log_key(LogSlot slot) { return format_key("log/", slot.term, slot.sequence); }

std::string get_pack_key(PackId pack) { return format_key("packs/", get_pack_term(pack), static_cast<uint32_t>(pack)); }

std::string get_pack_key_prefix(PackId pack) {
  const std::string key = get_pack_key(pack);
  return key.substr(0, key.size() - kNumberDigits);
}

std::string get_manifest_key(CheckpointName checkpoint) {
  return format_key("checkpoints/", checkpoint.term, checkpoint.id, ".manifest");
}

std::string get_page_list_key(CheckpointName checkpoint) {
  return format_key("checkpoints/", checkpoint.term, checkpoint.id, ".pages");
}

std::string get_catalog_shard_key(CheckpointName checkpoint, uint32_t shard_index) {
  return format_key("checkpoints/", checkpoint.term, checkpoint.id, fmt::format(".catalog-{}", shard_index));
}

std::string get_held_pack_list_key(Term term, uint64_t root_version, uint64_t serial) {
  return format_key(kHistoryKeyPrefix, term, root_version, fmt::format(".packs-{}", serial));
}

std::string get_challenge_key(uint64_t object_id) { return fmt::format("{}{:016x}", kChallengeKeyPrefix, object_id); }

bool is_challenge_key(std::string_view key) { return has_hexadecimal_name(kChallengeKeyPrefix, key); }

bool is_hot_set_key(std::string_view key) { return has_hexadecimal_name(kHotSetKeyPrefix, key); }

std::optional<LogSlot> parse_log_key(std::string_view key) {
  const auto fields = parse_key("log/", key);
  if (!fields) return std::nullopt;
  const LogSlot slot{fields->first, fields->second};
  return get_log_key(slot) == key ? std::optional(slot) : std::nullopt;
}

std::optional<PackId> parse_pack_key(std::string_view key) {
  const auto fields = parse_key("packs/", key);
  if (!fields) return std::nullopt;
  const PackId pack = make_pack_id(fields->first, static_cast<uint32_t>(fields->second));
  return get_pack_key(pack) == key ? std::optional(pack) : std::nullopt;
}

std::optional<CheckpointName> parse_checkpoint_key(std::string_view key) {
  const auto fields = parse_key("checkpoints/", key);
  if (!fields) return std::nullopt;
  return CheckpointName{fields->first, fields->second};
}

std::optional<std::pair<Term, uint64_t>> parse_held_pack_list_key(std::string_view key) {
  return parse_key(kHistoryKeyPrefix, key);
}

}  // namespace fstore
