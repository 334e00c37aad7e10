// Configuration files with one entry of whitespace-separated words per line.
#pragma once

#include <absl/functional/function_ref.h>

#include <filesystem>
#include <span>
#include <string>
#include <string_view>

#include "runtime/base/file_descriptor.h"
#include "runtime/base/result.h"

namespace fstore {

// Describes errno. `option` is the one that names the file.
tl::unexpected<Error> make_file_error(std::string_view action, std::string_view option,
                                      const std::filesystem::path& path);
Result<std::string> read_word_file(std::string_view option, const std::filesystem::path& path);
// Reads the rest of `file`, which was opened at `path`.
Result<std::string> read_word_file(std::string_view option, const std::filesystem::path& path,
                                   const FileDescriptor& file);

// Calls `parse_line` with the words and the number of each line that has words before a '#' comment, and adds that
// number to its error. A line is cut after `max_word_count` words.
Status parse_word_lines(std::string_view text, size_t max_word_count,
                        absl::FunctionRef<Status(std::span<const std::string>, size_t)> parse_line);

// Replaces the %XX escapes, which '*', ',', '%', spaces and control characters require.
Result<std::string> decode_table_prefix(std::string_view word);

}  // namespace fstore
