// The frames of a router's link to a node, which carries many RESP streams. See docs/architecture.md.
//
// A frame has a header of 8 bytes: its type (1), the size of its payload (3) and an id (4), in little-endian order. The
// payload of kData is RESP. Every other payload starts with a number of 8 bytes.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "runtime/base/bytes.h"
#include "server/resp/reply_writer.h"

namespace fstore {

// The router chooses both kinds of id.
using StreamId = uint32_t;
using LoginHandle = uint32_t;
// Identifies a connection to a router, on all its streams. It differs from the ids of a node's own clients.
using RoutedClientId = uint64_t;
// Stands for the rights of a connection that has sent no AUTH.
inline constexpr LoginHandle kAnonymousHandle = 0;

enum class FrameType : uint8_t {
  kData,    // Bytes of a stream, within the sender's window.
  kWindow,  // The receiver may send `number` more bytes on the stream.
  // From the router. See StreamBinding.
  kOpen,
  kRebind,  // Passes a stream without requests in progress to another client.
  // Cancels the stream. From the node, `number` is how many of the stream's bytes it has passed on for execution.
  kClose,
  kRefuse,  // Like the node's kClose, because the login of the stream's handle is rejected.
  // From the router. The id is a new handle, `number` the size of the user's name, and `bytes` the name and the
  // password. Streams can use the handle at once, and wait until the node has verified it.
  kLogin,
  kAccept,        // The node has verified the handle.
  kLogout,        // Ends a handle. From the node, `number` is a LogoutReason.
  kPing,          // From the router. The node sends it back.
  kDrain,         // The node is stopping, and closes each stream once it has answered its requests.
  kShortenWaits,  // From the router. The stream's client may be gone, so its reads get at most the default WAIT.
  kReport,        // From the router, once a second. `bytes` describe it, for INFO and `fstore status`.
  kSaturation,    // From the node, after a change. `number` is 1 while the link's thread or socket has no idle time.
  kClientHost,    // From the router. `bytes` are the IP address of the stream's client, until the next kRebind.
  kKill,          // From the node. CLIENT KILL has matched the RoutedClientId `number` with the user `bytes`.
  kProgress,      // From the router, while it withholds the window. The stream's client has received `number` bytes.
  kReplySize,     // From the node, ahead of a large reply. The stream has `number` more bytes to send.
};

enum class LogoutReason : uint8_t { kRejected, kRevoked, kUnverified };

// The window with which a stream starts, in each direction.
inline constexpr size_t kInitialWindowBytes = 64 * kKiB;
inline constexpr size_t kMaxWindowBytes = 4 * kMiB;
// Senders divide more data into several frames, between which those of other streams can pass.
inline constexpr size_t kMaxFrameBytes = 32 * kKiB;

struct Frame {
  FrameType type = FrameType::kData;
  uint32_t id = 0;
  uint64_t number = 0;
  std::string_view bytes{};
};

// The result is below 2^53, which every client library can represent.
constexpr RoutedClientId make_routed_client_id(uint64_t number) {
  constexpr uint64_t kMinId = uint64_t{1} << 52;
  return kMinId + number % kMinId;
}

// The payload of kOpen and kRebind.
struct StreamBinding {
  static StreamBinding decode(const Frame& frame);
  // `buffer` gets the bytes of the result.
  [[nodiscard]] Frame encode(FrameType type, StreamId id, std::array<unsigned char, 8>& buffer) const;

  LoginHandle handle = kAnonymousHandle;
  Protocol protocol = Protocol::kResp2;
  RoutedClientId client = 0;  // 0 from a router of 0.5.0.
};

// `frame.bytes` has at most kMaxFrameBytes.
void append_frame(std::string& output, const Frame& frame);

// Divides received bytes into frames. It copies only a frame that spans several calls of set_input().
class FrameReader {
 public:
  // `bytes` stays valid until read_frame() has returned nothing. Invalidates the earlier frames.
  void set_input(std::string_view bytes) { input_ = bytes; }
  // Returns nothing at the end of the input, and once is_malformed().
  std::optional<Frame> read_frame();
  [[nodiscard]] bool is_malformed() const { return is_malformed_; }

 private:
  // The size of the frame that starts with `bytes`, or that of a header if `bytes` is shorter or invalid.
  size_t measure_frame(std::string_view bytes);

  std::string_view input_;
  std::string incomplete_frame_;
  std::string completed_frame_;
  bool is_malformed_ = false;
};

// The receiver's account of one stream's window. The window doubles while the stream transfers much.
class ReceiveWindow {
 public:
  // Returns false if the sender has exceeded the window.
  [[nodiscard]] bool try_receive_bytes(size_t byte_count) {
    if (byte_count > credit_bytes_) return false;
    credit_bytes_ -= byte_count;
    return true;
  }
  // The number for a kWindow frame, or 0 if none is due. `held_bytes` are received, but not consumed yet.
  size_t take_increment(size_t held_bytes, size_t max_window_bytes);
  // The stream passes to another client.
  void restart_growth() { window_bytes_ = kInitialWindowBytes / 2; }

 private:
  size_t credit_bytes_ = kInitialWindowBytes;
  size_t window_bytes_ = kInitialWindowBytes / 2;  // The next increment doubles it.
};

}  // namespace fstore
