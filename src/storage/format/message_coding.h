// The encoding of replication messages, which evolves independently of the stored formats.
//
// A receiver skips messages of unknown types, ignores fields after those that it knows, and leaves missing fields at
// their defaults. So a compatible change appends a field, and any other change is a new type.
#pragma once

#include <vector>

#include "runtime/base/bytes.h"
#include "storage/format/coding.h"

namespace fstore {

// Values below 16 are those of ObjectType, because stored objects are sent on the same streams.
enum class MessageType : uint8_t;

// A large message is not copied again if it takes at most `reserved_bytes`.
template <typename Message>
SharedBytes encode_message(const Message& message, size_t reserved_bytes = 0) {
  std::string bytes = begin_envelope(static_cast<ObjectType>(Message::kType));
  bytes.reserve(reserved_bytes);
  Encoder{bytes}(message);
  finish_envelope(bytes);
  return share_bytes(std::move(bytes));
}

template <typename Message>
bool has_message_type(std::string_view bytes) {
  return has_object_type(bytes, static_cast<ObjectType>(Message::kType));
}

template <typename Message>
Result<Message> decode_message(std::string_view bytes) {
  const Result<Envelope> envelope = open_envelope(bytes, static_cast<ObjectType>(Message::kType));
  FSTORE_RETURN_IF_ERROR(envelope);
  Decoder decoder(envelope->payload);
  const auto read_present_fields = [&](auto&... fields) { ((decoder.is_at_end() ? void() : decoder(fields)), ...); };
  Message message;
  Message::visit_fields(message, read_present_fields);
  if (decoder.is_valid()) return message;
  return make_error(ErrorCode::kCorrupt, "malformed message of type {}", fmt::underlying(Message::kType));
}

// The messages that one end of a stream handles.
template <typename... Messages>
struct MessageSet {
  static std::vector<MessageType> list_types() { return {Messages::kType...}; }

  // Decodes `bytes` and passes the message to `handle_message`, unless its type is not in the set.
  static Status dispatch_message(std::string_view bytes, auto&& handle_message) {
    Status status;
    ((has_message_type<Messages>(bytes) ? void(status = decode_message<Messages>(bytes).map(handle_message)) : void()),
     ...);
    return status;
  }
};

}  // namespace fstore
