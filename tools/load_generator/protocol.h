// The wire protocols of the systems that the generator drives. See docs/benchmarking.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <span>
#include <string>

#include "runtime/client/connection.h"
#include "runtime/client/connector.h"
#include "tools/load_generator/dataset.h"

namespace fstore::bench {

enum class ChannelRole : uint8_t { kReader, kWriter };

constexpr size_t kMaxPeerReplySize = 128 * kMiB;

using ReplyHandler = absl::FunctionRef<void(client::Reply)>;
using ValueSource = absl::FunctionRef<std::string_view(history::TableNumber)>;

// Encodes requests and decodes replies, with the contracts of history::CommandCodec. Has no mutable state.
class Protocol {
 public:
  Protocol() = default;
  virtual ~Protocol() = default;
  Protocol(const Protocol&) = delete;
  Protocol& operator=(const Protocol&) = delete;

  [[nodiscard]] virtual Result<Socket> open_socket(const SocketAddress& address) const {
    return client::Connector().open_socket(address);
  }
  // Appends what a new connection sends first, and returns the number of replies to it.
  virtual size_t append_handshake(std::string& /*output*/, ChannelRole /*role*/) const { return 0; }
  // Like Connection::receive_replies(), which is the default. `input` is a buffer that lasts as long as `connection`.
  virtual Status receive_replies(client::Connection& connection, std::string& /*input*/,
                                 ReplyHandler handle_reply) const {
    return connection.receive_replies(handle_reply);
  }

  virtual size_t append_write(std::string& output, std::span<history::Operation> operations,
                              ValueSource generate_value) const = 0;
  // The type of a successful write's replies before its last one.
  [[nodiscard]] virtual client::ReplyType get_intermediate_reply_type() const { return client::ReplyType::kStatus; }
  virtual void decode_write_reply(client::Reply reply, history::WriteResult& result) const = 0;
  virtual void append_read(std::string& output, const history::Read& read) const = 0;
  virtual void decode_read_reply(client::Reply reply, history::Read& read) const = 0;
};

// A peer's protocol keeps references to the arguments. Peers support only gets, puts, creates and drops, and report no
// positions.
std::unique_ptr<Protocol> create_protocol(const Options& options, const Dataset& dataset);
std::unique_ptr<Protocol> create_valkey_protocol(const Options& options, const Dataset& dataset);
std::unique_ptr<Protocol> create_string_protocol(const Options& options, const Dataset& dataset);
std::unique_ptr<Protocol> create_postgresql_protocol(const Options& options, const Dataset& dataset);
std::unique_ptr<Protocol> create_etcd_protocol(const Dataset& dataset);

// Passes each complete reply in its input to the handler, and returns their total size.
using ReplyParser = absl::FunctionRef<Result<size_t>(std::string_view, ReplyHandler)>;
// Protocol::receive_replies() for a peer that does not use RESP.
Status receive_peer_replies(client::Connection& connection, std::string& input, ReplyParser parse_replies,
                            ReplyHandler handle_reply);

// Returns kOk for a value with the checksum of `row`, or for nil if `row` may be absent; kMalformed for a wrong
// answer; and kError for an error reply.
history::Outcome check_peer_answer(const Dataset& dataset, const history::Row& row, const client::ReplyValue& answer);

}  // namespace fstore::bench
