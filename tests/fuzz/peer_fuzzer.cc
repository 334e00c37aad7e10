// Parses the input as every message of the peer protocol.
#include "cache/peer/peer_protocol.h"

namespace fstore {
namespace {

template <typename Message>
void check_round_trip(std::string_view bytes) {
  const Result<Message> message = decode_peer_message<Message>(bytes);
  if (!message) return;
  const SharedBytes encoded = encode_peer_message(*message);
  FSTORE_CHECK(*encode_peer_message(decode_peer_message<Message>(*encoded).value()) == *encoded);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  check_round_trip<PeerHello>(bytes);
  check_round_trip<PeerHelloReply>(bytes);
  check_round_trip<PeerDamageReport>(bytes);
  std::string_view records = bytes;
  while (const Result<PeerRequest> request = take_peer_request(records)) {
    FSTORE_CHECK(request->length <= kMaxPeerRangeBytes);
  }
  records = bytes;
  while (const auto reply = take_peer_reply(records)) {
    FSTORE_CHECK(reply->second.size() == reply->first.length && reply->second.end() <= bytes.end());
  }
  return 0;
}

}  // namespace fstore
