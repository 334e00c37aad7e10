// The JSON gateway of etcd, over HTTP/1.1. A row is the key TABLE/KEY, and a table is the range of those keys.
//
// Each operation is one request. Its reply is reduced to one value: an error, else the value of a range, else a status.
#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

#include "tools/load_generator/protocol.h"
#include "tools/load_generator/values.h"

namespace fstore::bench {
namespace {

namespace http = boost::beast::http;

using client::ReplyType;

constexpr std::string_view kValueField = R"("value":")";

void append_request(std::string& output, std::string_view method, std::string_view body) {
  output += fmt::format("POST /v3/kv/{} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}\r\n\r\n{}", method,
                        body.size(), body);
}

std::string encode_key(const history::Row& row) { return absl::Base64Escape(fmt::format("{}/{}", row.table, row.key)); }

// Passes each complete reply in `input` to `handle_reply`, and returns their total size.
Result<size_t> parse_replies(std::string_view input, ReplyHandler handle_reply) {
  for (size_t parsed_size = 0;;) {
    http::response_parser<http::string_body> parser;
    size_t offset = parsed_size;
    while (!parser.is_done()) {
      if (offset == input.size()) return parsed_size;
      boost::beast::error_code error;
      offset += parser.put(boost::asio::buffer(input.substr(offset)), error);
      if (error == http::error::need_more) return parsed_size;
      if (error) return make_error(ErrorCode::kCorrupt, "a reply of etcd is not HTTP: {}", error.message());
    }
    parsed_size = offset;
    const std::string_view body = parser.get().body();
    client::ReplyValue reply{.type = ReplyType::kStatus};
    std::string value;
    if (parser.get().result() != http::status::ok) {
      reply = {.type = ReplyType::kError, .text = body};
    } else if (const size_t field_offset = body.find(kValueField); field_offset != std::string_view::npos) {
      const std::string_view rest = body.substr(field_offset + kValueField.size());
      absl::Base64Unescape(std::string(rest.substr(0, rest.find('"'))),
                           &value);  // An invalid value fails its checksum.
      reply = {.type = ReplyType::kString, .text = value};
    }
    handle_reply({&reply, 1});
  }
}

class EtcdProtocol final : public Protocol {
 public:
  explicit EtcdProtocol(const Dataset& dataset) : dataset_(dataset) {}

  Status receive_replies(client::Connection& connection, std::string& input, ReplyHandler handle_reply) const override {
    return receive_peer_replies(connection, input, parse_replies, handle_reply);
  }

  size_t append_write(std::string& output, std::span<history::Operation> operations,
                      ValueSource generate_value) const override {
    for (const history::Operation& operation : operations) {
      const history::Row& row = operation.row;
      if (operation.is_schema_change()) {
        // '0' follows '/' in ASCII.
        append_request(
            output, "deleterange",
            fmt::format(R"({{"key":"{}","range_end":"{}"}})", absl::Base64Escape(fmt::format("{}/", row.table)),
                        absl::Base64Escape(fmt::format("{}0", row.table))));
      } else {
        append_request(output, "put",
                       fmt::format(R"({{"key":"{}","value":"{}"}})", encode_key(row),
                                   absl::Base64Escape(add_row_checksum(row, generate_value(row.table)))));
      }
    }
    return operations.size();
  }

  void decode_write_reply(client::Reply reply, history::WriteResult& result) const override {
    result.outcome = reply[0].type == ReplyType::kError ? history::Outcome::kError : history::Outcome::kOk;
  }

  void append_read(std::string& output, const history::Read& read) const override {
    append_request(output, "range", fmt::format(R"({{"key":"{}","serializable":true}})", encode_key(read.rows[0])));
  }

  void decode_read_reply(client::Reply reply, history::Read& read) const override {
    const bool is_absent = reply[0].type == ReplyType::kStatus;
    read.outcome = check_peer_answer(dataset_, read.rows[0], is_absent ? client::ReplyValue{} : reply[0]);
  }

 private:
  const Dataset& dataset_;
};

}  // namespace

std::unique_ptr<Protocol> create_etcd_protocol(const Dataset& dataset) {
  return std::make_unique<EtcdProtocol>(dataset);
}

}  // namespace fstore::bench
