#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/base/result.h"

namespace fstore {

// The table names that start with one of several prefixes.
class PrefixSet {
 public:
  void add_prefix(std::string_view prefix);

  [[nodiscard]] bool contains_name(std::string_view name) const {
    const auto successor = std::ranges::upper_bound(prefixes_, name, std::less<>());
    return successor != prefixes_.begin() && name.starts_with(*std::prev(successor));
  }
  // In byte order. None starts with another, so their ranges of names are disjoint.
  [[nodiscard]] std::span<const std::string> get_prefixes() const { return prefixes_; }

  bool operator==(const PrefixSet&) const = default;

 private:
  std::vector<std::string> prefixes_;
};

// The rights that do not depend on a table name.
enum class Right : uint8_t { kMonitor, kReplicate, kPromote, kImport, kExport, kPurge };
inline constexpr std::array<std::string_view, 6> kRightNames = {"monitor", "replicate", "promote",
                                                                "import",  "export",    "purge"};

// What a user may do. The default is nothing.
class Permissions {
 public:
  // What every client of a node without users may do.
  static const Permissions& get_unrestricted();

  // `text` is read=PREFIX*, write=PREFIX* or one of kRightNames. A prefix may contain %XX escapes.
  Status add_right(std::string_view text);

  [[nodiscard]] bool can_read(std::string_view table) const { return readable_tables_.contains_name(table); }
  [[nodiscard]] bool can_write(std::string_view table) const { return writable_tables_.contains_name(table); }
  [[nodiscard]] bool has_right(Right right) const { return rights_[static_cast<size_t>(right)]; }
  [[nodiscard]] const PrefixSet& get_readable_tables() const { return readable_tables_; }

  bool operator==(const Permissions&) const = default;

 private:
  // Includes the writable ones, since ROW.CAS and TABLE.RENAME would reveal their rows anyway.
  PrefixSet readable_tables_;
  PrefixSet writable_tables_;
  std::bitset<kRightNames.size()> rights_;
};

}  // namespace fstore
