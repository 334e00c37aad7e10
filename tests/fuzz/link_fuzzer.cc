// Reads the frames of a link at once and in fragments. Both must give frames that encode to a prefix of the input.
#include <vector>

#include "runtime/base/result.h"
#include "server/resp/link_frames.h"

namespace fstore {
namespace {

std::string copy_frames(std::string_view stream, size_t fragment_bytes) {
  FrameReader reader;
  std::string output;
  for (size_t offset = 0; offset < stream.size(); offset += fragment_bytes) {
    // A new allocation of the exact size, so that AddressSanitizer reports stale views and reads past the end.
    const std::string_view fragment = stream.substr(offset, fragment_bytes);
    const std::vector<char> buffer(fragment.begin(), fragment.end());
    reader.set_input({buffer.data(), buffer.size()});
    while (const std::optional<Frame> frame = reader.read_frame()) append_frame(output, *frame);
  }
  return output;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  if (size == 0) return 0;
  const std::string_view stream(data + 1, size - 1);
  const std::string frames = copy_frames(stream, size);
  FSTORE_CHECK(stream.starts_with(frames) && frames == copy_frames(stream, 1 + static_cast<uint8_t>(*data) % 16));
  return 0;
}

}  // namespace fstore
