#include "server/resp/reply_writer.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <algorithm>

#include "storage/format/types.h"

namespace fstore {

std::string quote_text(std::string_view text) {
  return fmt::format("'{}'{}", absl::CHexEscape(std::string(text.substr(0, kMaxTableNameBytes))),
                     text.size() > kMaxTableNameBytes ? "..." : "");
}

std::string to_single_line(std::string_view text) {
  std::string line(text);
  std::ranges::replace_if(line, absl::ascii_iscntrl, ' ');
  return line;
}

void ReplyWriter::write_text(std::string_view text) {
  if (protocol_ == Protocol::kResp2) return write_string(text);
  constexpr std::string_view kFormat = "txt:";
  output_.append(Line('=', kFormat.size() + text.size()).get_text()).append(kFormat).append(text).append("\r\n");
}

}  // namespace fstore
