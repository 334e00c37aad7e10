#include "server/resp/link_frames.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <utility>

namespace fstore {
namespace {

constexpr size_t kHeaderBytes = 8;
constexpr size_t kNumberBytes = 8;

const unsigned char* get_data(std::string_view bytes) { return reinterpret_cast<const unsigned char*>(bytes.data()); }

size_t get_number_bytes(FrameType type) { return type == FrameType::kData ? 0 : kNumberBytes; }

Frame decode_frame(std::string_view bytes) {
  Frame frame{static_cast<FrameType>(bytes[0]), boost::endian::load_little_u32(get_data(bytes) + 4)};
  if (frame.type != FrameType::kData) frame.number = boost::endian::load_little_u64(get_data(bytes) + kHeaderBytes);
  frame.bytes = bytes.substr(kHeaderBytes + get_number_bytes(frame.type));
  return frame;
}

}  // namespace

StreamBinding StreamBinding::decode(const Frame& frame) {
  const bool has_client = frame.bytes.size() >= kNumberBytes;
  return {static_cast<LoginHandle>(frame.number >> 1), (frame.number & 1) != 0 ? Protocol::kResp3 : Protocol::kResp2,
          has_client ? make_routed_client_id(boost::endian::load_little_u64(get_data(frame.bytes))) : 0};
}

Frame StreamBinding::encode(FrameType type, StreamId id, std::array<unsigned char, 8>& buffer) const {
  boost::endian::store_little_u64(buffer.data(), client);
  return {type,
          id,
          uint64_t{handle} << 1 | (protocol == Protocol::kResp3 ? 1 : 0),
          {reinterpret_cast<const char*>(buffer.data()), buffer.size()}};
}

void append_frame(std::string& output, const Frame& frame) {
  const size_t number_bytes = get_number_bytes(frame.type);
  std::array<unsigned char, kHeaderBytes + kNumberBytes> header{static_cast<unsigned char>(frame.type)};
  boost::endian::store_little_u24(&header[1], static_cast<uint32_t>(number_bytes + frame.bytes.size()));
  boost::endian::store_little_u32(&header[4], frame.id);
  boost::endian::store_little_u64(&header[kHeaderBytes], frame.number);
  output.append(reinterpret_cast<const char*>(header.data()), kHeaderBytes + number_bytes).append(frame.bytes);
}

size_t FrameReader::measure_frame(std::string_view bytes) {
  if (bytes.size() < kHeaderBytes) return kHeaderBytes;
  const size_t number_bytes = get_number_bytes(static_cast<FrameType>(bytes[0]));
  const size_t payload_bytes = boost::endian::load_little_u24(get_data(bytes) + 1);
  is_malformed_ = payload_bytes < number_bytes || payload_bytes > number_bytes + kMaxFrameBytes;
  return kHeaderBytes + (is_malformed_ ? 0 : payload_bytes);
}

std::optional<Frame> FrameReader::read_frame() {
  if (is_malformed_) return std::nullopt;
  if (incomplete_frame_.empty()) {
    const size_t frame_bytes = measure_frame(input_);
    if (is_malformed_) return std::nullopt;
    if (frame_bytes <= input_.size()) {
      return decode_frame(std::exchange(input_, input_.substr(frame_bytes)).substr(0, frame_bytes));
    }
  }
  while (const size_t missing_bytes = measure_frame(incomplete_frame_) - incomplete_frame_.size()) {
    if (input_.empty()) return std::nullopt;
    incomplete_frame_ += input_.substr(0, missing_bytes);
    input_.remove_prefix(std::min(missing_bytes, input_.size()));
  }
  if (is_malformed_) return std::nullopt;
  completed_frame_.swap(incomplete_frame_);
  incomplete_frame_.clear();
  return decode_frame(completed_frame_);
}

size_t ReceiveWindow::take_increment(size_t held_bytes, size_t max_window_bytes) {
  if (credit_bytes_ + held_bytes > std::max(window_bytes_, kInitialWindowBytes) / 2) return 0;
  window_bytes_ = std::max(std::min(2 * window_bytes_, max_window_bytes), kInitialWindowBytes);
  const size_t increment_bytes = window_bytes_ - credit_bytes_ - held_bytes;
  credit_bytes_ += increment_bytes;
  return increment_bytes;
}

}  // namespace fstore
