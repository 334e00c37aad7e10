#include "admin/client/node_verifier.h"

#include <random>

namespace fstore {
namespace {

// Returns the `integer_count` integers of the reply.
Result<std::vector<uint64_t>> call_identify(client::BlockingClient& connection,
                                            std::initializer_list<std::string_view> command, size_t integer_count) {
  std::vector<uint64_t> integers;
  std::string text;
  FSTORE_RETURN_IF_ERROR(connection.execute_command(command, [&](client::Reply reply) {
    text = reply[0].text;
    for (const client::ReplyValue& value : reply) {
      if (value.type == client::ReplyType::kInteger) integers.push_back(static_cast<uint64_t>(value.integer));
    }
  }));
  if (integers.size() == integer_count) return integers;
  ErrorCode code = ErrorCode::kUnavailable;
  if (text.starts_with("NOAUTH") || text.starts_with("NOPERM")) code = ErrorCode::kPermissionDenied;
  return make_error(code, "{} replied {}", connection.get_address(), text);
}

}  // namespace

Result<bool> NodeVerifier::verify_node(client::BlockingClient& connection) {
  const Result<std::vector<uint64_t>> node_id = call_identify(connection, {"IDENTIFY"}, 1);
  FSTORE_RETURN_IF_ERROR(node_id);
  if (verified_id_ != 0 && node_id->front() == verified_id_) return true;

  Result<Challenge> challenge = Challenge();
  if (access_ == StoreAccess::kWrite) {
    std::random_device entropy;
    challenge = runner_.run_task(write_challenge(store_, std::uniform_int_distribution<uint64_t>()(entropy)));
  }
  Result<bool> is_same_store = challenge
                                   .and_then([&](Challenge value) {
                                     return call_identify(connection, {"IDENTIFY", std::to_string(value.object_id)}, 2);
                                   })
                                   .and_then([&](const std::vector<uint64_t>& reply) {
                                     return runner_.run_task(check_challenge_response(
                                         store_, {static_cast<ChallengeResponse::Outcome>(reply[0]), reply[1]}));
                                   });
  if (is_same_store == true) verified_id_ = node_id->front();
  return is_same_store.map_error([&](const Error& error) {
    return Error{error.code, fmt::format("{} is not verified: {}", connection.get_address(), error.message)};
  });
}

}  // namespace fstore
