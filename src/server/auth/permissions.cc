#include "server/auth/permissions.h"

#include <fmt/format.h>

#include <set>

#include "runtime/base/mutex.h"
#include "server/auth/word_file.h"
#include "storage/format/types.h"

namespace fstore {
namespace {

Result<std::string> parse_prefix(std::string_view text) {
  if (!text.ends_with('*')) {
    return make_error(ErrorCode::kInvalidArgument, "a table prefix must end in '*', as in read=shop42:*");
  }
  text.remove_suffix(1);
  return decode_table_prefix(text);
}

const StringTables& intern_string_tables(std::string_view name) {
  static Mutex mutex;
  static auto& interned = *new std::set<StringTables>();  // Threads can outlive the static objects.
  StringTables tables;
  for (size_t index = 0; index < tables.size(); ++index) tables[index] = fmt::format("{}:{}", name, index);
  const MutexLock lock(mutex);
  return *interned.insert(std::move(tables)).first;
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

const StringTables& Permissions::get_string_tables() const {
  static const StringTables& default_tables = intern_string_tables("redis");
  return string_tables_ != nullptr ? *string_tables_ : default_tables;
}

Status Permissions::set_string_tables(std::string_view text) {
  constexpr size_t kMaxNameBytes = kMaxTableNameBytes - std::string_view(":15").size();
  const Result<std::string> name = decode_table_prefix(text);
  FSTORE_RETURN_IF_ERROR(name);
  if (string_tables_ != nullptr || name->empty() || name->size() > kMaxNameBytes) {
    return make_error(ErrorCode::kInvalidArgument, "expected at most one strings=NAME, with a NAME of 1 to {} bytes",
                      kMaxNameBytes);
  }
  string_tables_ = &intern_string_tables(*name);
  return {};
}

// The messages omit `text`, which may be a misplaced password.
Status Permissions::add_right(std::string_view text) {
  if (const auto* name = std::ranges::find(kRightNames, text); name != kRightNames.end()) {
    rights_.set(static_cast<size_t>(name - kRightNames.begin()));
    return {};
  }
  if (text.starts_with("strings=")) return set_string_tables(text.substr(text.find('=') + 1));
  const bool is_write = text.starts_with("write=");
  if (!is_write && !text.starts_with("read=")) {
    return make_error(ErrorCode::kInvalidArgument, "expected read=PREFIX*, write=PREFIX*, strings=NAME, {}",
                      fmt::join(kRightNames, ", "));
  }
  const Result<std::string> prefix = parse_prefix(text.substr(text.find('=') + 1));
  FSTORE_RETURN_IF_ERROR(prefix);
  readable_tables_.add_prefix(*prefix);
  if (is_write) writable_tables_.add_prefix(*prefix);
  return {};
}

}  // namespace fstore
