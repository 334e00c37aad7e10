#pragma once

#include <string>

#include "admin/transfer/record.h"

namespace fstore::transfer {

// Formats records so that an import restores their exact bytes. Each record starts with '{' or '"' and ends with LF.
class RecordEncoder {
 public:
  explicit RecordEncoder(FileFormat format) : format_(format) {}

  // What precedes the first record.
  [[nodiscard]] std::string_view get_header() const;
  void append_record(std::string& output, const Record& record);

 private:
  void append_field(std::string& output, Field field, std::string_view bytes);
  void append_text(std::string& output, Field field, std::string_view text) const;
  void add_encoding_word(Field field, std::string_view suffix);

  FileFormat format_;
  std::string encoding_;
  std::string text_;
};

}  // namespace fstore::transfer
