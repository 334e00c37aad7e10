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

// The tables that hold the keys of the string commands, by the number that SELECT takes.
using StringTables = std::array<std::string, 16>;

// What a user may do. The default is nothing.
class Permissions {
 public:
  // What every client of a node without users may do.
  static const Permissions& get_unrestricted();

  // `text` is read=PREFIX*, write=PREFIX*, strings=NAME or one of kRightNames. A prefix or a name may contain %XX
  // escapes.
  Status add_right(std::string_view text);

  [[nodiscard]] bool can_read(std::string_view table) const { return readable_tables_.contains_name(table); }
  [[nodiscard]] bool can_write(std::string_view table) const { return writable_tables_.contains_name(table); }
  [[nodiscard]] bool has_right(Right right) const { return rights_[static_cast<size_t>(right)]; }
  [[nodiscard]] const PrefixSet& get_readable_tables() const { return readable_tables_; }

  // NAME:0, NAME:1 and so on. They are never freed, so a request can refer to them while its user changes.
  [[nodiscard]] const StringTables& get_string_tables() const;

  bool operator==(const Permissions&) const = default;

 private:
  Status set_string_tables(std::string_view text);

  // Includes the writable ones, since ROW.CAS and TABLE.RENAME would reveal their rows anyway.
  PrefixSet readable_tables_;
  PrefixSet writable_tables_;
  std::bitset<kRightNames.size()> rights_;
  const StringTables* string_tables_ = nullptr;  // Null for the default.
};

}  // namespace fstore
