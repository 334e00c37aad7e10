#include "admin/cli/tenants_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <map>

#include "admin/cli/units.h"
#include "server/auth/word_file.h"

namespace fstore {
namespace {

constexpr std::string_view kOption = "--tenants-file";
constexpr std::string_view kDefaultName = "*";
constexpr size_t kMaxWordCount = 64;
constexpr float kMinWeight = 0.001F;
constexpr float kMaxWeight = 1000;

Result<uint64_t> parse_limit(std::string_view name, const std::string& text) {
  if (text == "none") return kUnlimited;
  if (name.ends_with("bytes")) return parse_size(text);
  if (uint64_t count = 0; absl::SimpleAtoi(text, &count)) return count;
  return make_error(ErrorCode::kInvalidArgument, "{} must be a count per second or none, not {:?}", name, text);
}

Status parse_settings(std::span<const std::string> words, TenantSettings& settings) {
  for (const std::string& word : words) {
    const auto [name, text] =
        std::pair<std::string, std::string>(absl::StrSplit(absl::AsciiStrToLower(word), absl::MaxSplits('=', 1)));
    if (name == "weight") {
      if (absl::SimpleAtof(text, &settings.weight) && settings.weight >= kMinWeight && settings.weight <= kMaxWeight) {
        continue;
      }
      return make_error(ErrorCode::kInvalidArgument, "weight must be a number from {} to {}, not {:?}", kMinWeight,
                        kMaxWeight, text);
    }
    const auto* const known_name = std::ranges::find(kTenantLimitNames, name);
    if (known_name == kTenantLimitNames.end()) {
      return make_error(ErrorCode::kInvalidArgument, "{:?} is not SETTING=VALUE with one of the settings weight, {}",
                        word, fmt::join(kTenantLimitNames, ", "));
    }
    const Result<uint64_t> limit = parse_limit(name, text);
    FSTORE_RETURN_IF_ERROR(limit);
    settings.limits[known_name - kTenantLimitNames.begin()] = *limit;
  }
  return {};
}

Result<TenantPolicy> parse_tenants(std::string_view text, const TenantRule& rule) {
  TenantPolicy policy;
  // The other lines inherit from the default line, wherever it is.
  FSTORE_RETURN_IF_ERROR(parse_word_lines(text, kMaxWordCount, [&](std::span<const std::string> words, size_t) {
    return words[0] == kDefaultName ? parse_settings(words.subspan(1), policy.default_settings) : Status();
  }));
  std::map<std::string, size_t> line_numbers;
  const auto parse_line = [&](std::span<const std::string> words, size_t line_number) -> Status {
    if (const auto [earlier, is_new] = line_numbers.emplace(words[0], line_number); !is_new) {
      return make_error(ErrorCode::kInvalidArgument, "line {} has the same tenant", earlier->second);
    }
    if (words[0] == kDefaultName) return {};
    const Result<std::string> name = decode_table_prefix(words[0]);
    FSTORE_RETURN_IF_ERROR(name);
    if (rule.get_tenant_name(*name + rule.separator).size() < name->size()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{:?} is not a tenant; tables that start with it belong to {:?}; see --tenant-depth", *name,
                        rule.get_tenant_name(*name));
    }
    return parse_settings(words.subspan(1), policy.named_settings[get_tenant_id(*name)] = policy.default_settings);
  };
  FSTORE_RETURN_IF_ERROR(parse_word_lines(text, kMaxWordCount, parse_line));
  return policy;
}

}  // namespace

Result<TenantPolicy> parse_tenants_file(const std::filesystem::path& path, std::string_view text,
                                        const TenantRule& rule) {
  Result<TenantPolicy> policy = parse_tenants(text, rule);
  if (policy) return policy;
  return make_error(policy.error().code, "{} {}, {}", kOption, path.string(), policy.error().message);
}

}  // namespace fstore
