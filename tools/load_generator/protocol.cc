#include "tools/load_generator/protocol.h"

#include <sys/socket.h>

#include <cerrno>

#include "tools/history/commands.h"
#include "tools/load_generator/values.h"

namespace fstore::bench {
namespace {

using client::ReplyType;
using history::Outcome;

class FstoreProtocol final : public Protocol {
 public:
  FstoreProtocol(const Options& options, const Dataset& dataset)
      : connector_(options.connector),
        reader_logins_(options.reader_logins),
        codec_(options.table_prefix, dataset.get_value_stamp(), options.name_formats) {}

  [[nodiscard]] Result<Socket> open_socket(const SocketAddress& address) const override {
    return connector_.open_socket(address);
  }
  size_t append_handshake(std::string& output, ChannelRole role) const override {
    if (role != ChannelRole::kReader || reader_logins_.empty()) return connector_.append_login(output);
    return reader_logins_[login_count_++ % reader_logins_.size()].append_login(output);
  }
  size_t append_write(std::string& output, std::span<history::Operation> operations,
                      ValueSource generate_value) const override {
    return codec_.append_write(output, operations, generate_value);
  }
  void decode_write_reply(client::Reply reply, history::WriteResult& result) const override {
    history::CommandCodec::decode_write_reply(reply, result);
  }
  void append_read(std::string& output, const history::Read& read) const override { codec_.append_read(output, read); }
  void decode_read_reply(client::Reply reply, history::Read& read) const override {
    codec_.decode_read_reply(reply, read);
  }

 private:
  client::Connector connector_;
  std::vector<client::Connector> reader_logins_;
  mutable std::atomic<size_t> login_count_ = 0;
  history::CommandCodec codec_;
};

}  // namespace

std::unique_ptr<Protocol> create_protocol(const Options& options, const Dataset& dataset) {
  if (options.peer == Peer::kValkey || options.peer == Peer::kKvrocks) return create_valkey_protocol(options, dataset);
  if (options.peer == Peer::kStrings || options.peer == Peer::kStringsWithWaitAof)
    return create_string_protocol(options, dataset);
  if (options.peer == Peer::kPostgresql) return create_postgresql_protocol(options, dataset);
  if (options.peer == Peer::kEtcd) return create_etcd_protocol(dataset);
  return std::make_unique<FstoreProtocol>(options, dataset);
}

Status receive_peer_replies(client::Connection& connection, std::string& input, ReplyParser parse_replies,
                            ReplyHandler handle_reply) {
  static thread_local std::string buffer(64 * kKiB, '\0');
  const ssize_t size = recv(connection.get_descriptor(), buffer.data(), buffer.size(), 0);
  if (size < 0 && (errno == EAGAIN || errno == EINTR)) return {};
  if (size <= 0) return make_error(ErrorCode::kUnavailable, "the connection to the peer ended");
  input.append(buffer, 0, static_cast<size_t>(size));
  const Result<size_t> parsed_size = parse_replies(input, handle_reply);
  FSTORE_RETURN_IF_ERROR(parsed_size);
  input.erase(0, *parsed_size);
  if (input.size() > kMaxPeerReplySize)
    return make_error(ErrorCode::kCorrupt, "a reply exceeds {} bytes", kMaxPeerReplySize);
  return {};
}

Outcome check_peer_answer(const Dataset& dataset, const history::Row& row, const client::ReplyValue& answer) {
  if (answer.type == ReplyType::kError) return Outcome::kError;
  const bool is_right = answer.type == ReplyType::kNil
                            ? !dataset.is_permanent_row(row)
                            : answer.type == ReplyType::kString && has_row_checksum(row, answer.text);
  return is_right ? Outcome::kOk : Outcome::kMalformed;
}

}  // namespace fstore::bench
