#include "server/auth/permissions.h"

#include <fmt/format.h>

#include "server/auth/word_file.h"

namespace fstore {
namespace {

Result<std::string> parse_prefix(std::string_view text) {
  if (!text.ends_with('*')) {
    return make_error(ErrorCode::kInvalidArgument, "a table prefix must end in '*', as in read=shop42:*");
  }
  text.remove_suffix(1);
  return decode_table_prefix(text);
}

}  // namespace

void PrefixSet::add_prefix(std::string_view prefix) {
  if (contains_name(prefix)) return;
  const auto first = std::ranges::lower_bound(prefixes_, prefix, std::less<>());
  const auto last = std::find_if(first, prefixes_.end(), [&](const auto& other) { return !other.starts_with(prefix); });
  prefixes_.emplace(prefixes_.erase(first, last), prefix);
}

const Permissions& Permissions::get_unrestricted() {
  static const Permissions kUnrestricted = [] {
    Permissions permissions;
    FSTORE_CHECK(permissions.add_right("write=*"));
    permissions.rights_.set();
    return permissions;
  }();
  return kUnrestricted;
}

// The messages omit `text`, which may be a misplaced password.
Status Permissions::add_right(std::string_view text) {
  if (const auto* name = std::ranges::find(kRightNames, text); name != kRightNames.end()) {
    rights_.set(static_cast<size_t>(name - kRightNames.begin()));
    return {};
  }
  const bool is_write = text.starts_with("write=");
  if (!is_write && !text.starts_with("read=")) {
    return make_error(ErrorCode::kInvalidArgument, "expected read=PREFIX*, write=PREFIX*, {}",
                      fmt::join(kRightNames, ", "));
  }
  const Result<std::string> prefix = parse_prefix(text.substr(text.find('=') + 1));
  FSTORE_RETURN_IF_ERROR(prefix);
  readable_tables_.add_prefix(*prefix);
  if (is_write) writable_tables_.add_prefix(*prefix);
  return {};
}

}  // namespace fstore
