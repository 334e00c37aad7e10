// Translation between history events and the client protocol.
#pragma once

#include <absl/functional/function_ref.h>
#include <fmt/format.h>

#include <span>
#include <string>

#include "runtime/client/resp.h"
#include "tools/history/event.h"
#include "tools/history/key_format.h"
#include "tools/history/value_stamp.h"

namespace fstore::history {

// Appends the argument that consists of `prefix` and `number`, padded with zeros to `digit_count` digits.
void append_name(std::string& output, std::string_view prefix, uint64_t number, size_t digit_count);

struct NameFormats {
  // If true, table 12 is named PREFIX00000001:4, so each 8 tables are a tenant. Otherwise it is PREFIX00000012.
  bool has_tenants = false;
  KeyFormat keys = KeyFormat::kDecimal;
};

class CommandCodec {
 public:
  static constexpr size_t kTableDigitCount = 8;
  static constexpr size_t kKeyDigitCount = 12;

  explicit CommandCodec(std::string table_prefix, std::optional<ValueStamp> stamp = {}, NameFormats formats = {})
      : table_prefix_(std::move(table_prefix)), stamp_(stamp), formats_(formats) {}

  [[nodiscard]] fmt::memory_buffer format_table(TableNumber table) const;

  // Appends one command, or a transaction if `operations` need several, and returns the number of replies to expect.
  // Takes the value of each put from `generate_value` and stores its hash in the operation. For a ROW.CAS that
  // expects a value, `generate_value` first returns that value.
  size_t append_write(std::string& output, std::span<Operation> operations,
                      absl::FunctionRef<std::string_view(TableNumber)> generate_value) const;
  // Sets `outcome` and `position` from the last reply of a write.
  static void decode_write_reply(client::Reply reply, WriteResult& result);

  void append_read(std::string& output, const Read& read) const;
  // Sets `outcome`, `position`, `checkpoint_id` and `rows`.
  void decode_read_reply(client::Reply reply, Read& read) const;

 private:
  void append_table(std::string& output, TableNumber table) const;
  void append_key(std::string& output, KeyNumber key) const;
  void append_value(std::string& output, std::string_view value, Row& row) const;
  void append_compare_and_set(std::string& output, const Row& expected, Row& row,
                              absl::FunctionRef<std::string_view(TableNumber)> generate_value) const;
  void append_write_command(std::string& output, std::span<Operation> operations,
                            absl::FunctionRef<std::string_view(TableNumber)> generate_value) const;
  bool parse_table(const client::ReplyValue& name, TableNumber& table) const;
  bool decode_value(const client::ReplyValue& value, Row& row) const;
  bool decode_result(client::Reply result, Read& read) const;

  std::string table_prefix_;
  std::optional<ValueStamp> stamp_;
  NameFormats formats_;
};

}  // namespace fstore::history
