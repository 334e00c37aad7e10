#include "server/auth/word_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>

#include <cerrno>
#include <charconv>
#include <vector>

#include "runtime/base/bytes.h"

namespace fstore {
namespace {

constexpr size_t kMaxFileBytes = 64 * kMiB;

}  // namespace

tl::unexpected<Error> make_file_error(std::string_view action, std::string_view option,
                                      const std::filesystem::path& path) {
  return make_error(errno == ENOENT ? ErrorCode::kNotFound : ErrorCode::kInvalidArgument, "cannot {} {} {}: {}", action,
                    option, path.string(), describe_errno(errno));
}

Result<std::string> read_word_file(std::string_view option, const std::filesystem::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) return make_file_error("open", option, path);
  return read_word_file(option, path, file);
}

Result<std::string> read_word_file(std::string_view option, const std::filesystem::path& path,
                                   const FileDescriptor& file) {
  std::string text;
  std::string chunk(64 * kKiB, '\0');
  while (text.size() <= kMaxFileBytes) {
    const ssize_t byte_count = read(file.get(), chunk.data(), chunk.size());
    if (byte_count < 0) return make_file_error("read", option, path);
    if (byte_count == 0) return text;
    text.append(chunk, 0, static_cast<size_t>(byte_count));
  }
  return make_error(ErrorCode::kInvalidArgument, "{} {} exceeds the limit of {} MiB", option, path.string(),
                    kMaxFileBytes / kMiB);
}

Status parse_word_lines(std::string_view text, size_t max_word_count,
                        absl::FunctionRef<Status(std::span<const std::string>, size_t)> parse_line) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  size_t line_number = 0;
  for (const absl::string_view line : absl::StrSplit(absl::string_view(text.data(), text.size()), '\n')) {
    ++line_number;
    std::vector<std::string> words;
    for (const absl::string_view word : absl::StrSplit(line, absl::ByAnyChar(" \t\r"), absl::SkipEmpty())) {
      if (word[0] == '#' || words.size() == max_word_count) break;
      words.emplace_back(word);
    }
    if (words.empty()) continue;
    const Status status = parse_line(words, line_number);
    if (!status) return make_error(status.error().code, "line {}: {}", line_number, status.error().message);
  }
  return {};
}

Result<std::string> decode_table_prefix(std::string_view word) {
  std::string prefix;
  for (size_t index = 0; index < word.size(); ++index) {
    auto byte = static_cast<uint8_t>(word[index]);
    if (byte == '*' || byte == ',' || byte == ' ' || absl::ascii_iscntrl(byte)) {
      return make_error(ErrorCode::kInvalidArgument, "byte {} of a table prefix must be written as %{:02X}", index + 1,
                        byte);
    }
    if (byte == '%') {
      const std::string_view digits = word.substr(index + 1, 2);
      if (digits.size() != 2 || std::from_chars(digits.begin(), digits.end(), byte, 16).ptr != digits.end()) {
        return make_error(ErrorCode::kInvalidArgument, "'%' in a table prefix needs two hexadecimal digits, as in %25");
      }
      index += digits.size();
    }
    prefix.push_back(static_cast<char>(byte));
  }
  return prefix;
}

}  // namespace fstore
