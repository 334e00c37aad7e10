#pragma once

#include <string>
#include <string_view>

#include "runtime/base/result.h"

namespace fstore::transfer {

inline constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

// Maps each letter, of any script, to one of its cases.
std::string fold_case(std::string_view text);
bool equals_ignoring_case(std::string_view left, std::string_view right);

inline bool is_blank(std::string_view text) { return text.find_first_not_of(" \t") == std::string_view::npos; }

size_t count_byte(std::string_view bytes, char byte);

// Returns the offset of the first sequence that is not UTF-8, or npos.
size_t find_invalid_utf8(std::string_view bytes);
Status check_utf8(std::string_view bytes);
// Whether `bytes` is UTF-8 with no control character below U+0020 other than tab, CR and LF.
bool is_plain_text(std::string_view bytes);

// Appends UTF-8 `text` as a JSON string, with its quotes.
void append_json_string(std::string& output, std::string_view text);

// Returns the start of `bytes` in quotes, escaped for a log line.
std::string quote_for_message(std::string_view bytes);

}  // namespace fstore::transfer
