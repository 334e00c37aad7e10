#include "tools/page_store/request_handler.h"

#include <boost/json.hpp>

#include "storage/object_store/signature_v4.h"
#include "tools/page_store/operation_runner.h"

namespace fstore {
namespace {

constexpr size_t kMaxControlBodySize = 64 * kKiB;

S3Result<void> authenticate_request(const PageStoreState& state, const HttpRequestHead& head,
                                    std::string_view payload_hash) {
  const auto now = std::chrono::system_clock::now();
  auto verified = verify_expiry(head, now);
  if (verified && !state.options.credentials.empty())
    verified = verify_signature(head, payload_hash, state.options.credentials, now);
  if (verified) return {};
  return make_s3_error(403, verified.error().code, verified.error().message);
}

HttpResponse make_json_response(const std::string& json) {
  return {.headers = {{"content-type", "application/json"}}, .body = json + '\n'};
}

std::string format_statistics(const PageStoreState& state) {
  boost::json::object requests;
  for (size_t index = 0; index < kS3MethodNames.size(); ++index) {
    requests[kS3MethodNames[index]] = state.request_counts[index].load();
  }
  const ObjectTotals totals = state.directory->get_totals();
  return boost::json::serialize(boost::json::object{{"requests", std::move(requests)},
                                                    {"cold_read_count", state.cold_read_count.load()},
                                                    {"bytes_received", state.bytes_received.load()},
                                                    {"bytes_sent", state.bytes_sent.load()},
                                                    {"pack_bytes_sent", state.pack_bytes_sent.load()},
                                                    {"object_count", totals.object_count},
                                                    {"stored_bytes", totals.stored_bytes}});
}

S3Result<HttpResponse> execute_control_request(PageStoreState& state, const HttpRequestHead& head,
                                               const std::string& body) {
  // curl --aws-sigv4 signs the body's hash without sending it in a header.
  const bool is_unsigned_payload = get_field(head.headers, kPayloadHashHeader) == kUnsignedPayload;
  FSTORE_RETURN_IF_ERROR(
      authenticate_request(state, head, is_unsigned_payload ? kUnsignedPayload : compute_sha256(body)));

  if (head.path == "/_stats") {
    if (head.method != "GET") return make_s3_error(405, "MethodNotAllowed", "use GET");
    return make_json_response(format_statistics(state));
  }
  if (head.method == "PUT") {
    if (const Status status = state.faults.set_rules(body); !status) return make_s3_error(status.error());
  } else if (head.method == "DELETE") {
    state.faults.clear_rules();
  } else if (head.method != "GET") {
    return make_s3_error(405, "MethodNotAllowed", "use GET, PUT or DELETE");
  }
  return make_json_response(state.faults.format_rules());
}

S3Result<S3Operation> admit_operation(const PageStoreState& state, const HttpRequestHead& head) {
  const std::string_view payload_hash = get_field(head.headers, kPayloadHashHeader);
  if (payload_hash.empty() && !state.options.credentials.empty() && head.headers.contains("authorization")) {
    return make_s3_error(400, "InvalidRequest", "the x-amz-content-sha256 header is missing");
  }
  FSTORE_RETURN_IF_ERROR(authenticate_request(state, head, payload_hash));
  return parse_s3_operation(head, state.options.max_object_size);
}

}  // namespace

Task<> handle_page_store_request(PageStoreState& state, const HttpRequestHead& head, HttpServerConnection& connection) {
  S3Result<HttpResponse> response;
  if (head.path == "/_faults" || head.path == "/_stats") {
    const auto body = co_await connection.read_body(kMaxControlBodySize);
    if (!connection.is_open()) co_return;
    response = body ? execute_control_request(state, head, *body) : make_s3_error(body.error());
  } else if (const auto operation = admit_operation(state, head); !operation) {
    response = tl::unexpected(operation.error());
  } else if (operation->method != S3Method::kCheckBucket) {
    co_await run_s3_operation(state, head, *operation, connection);
    co_return;
  }
  co_await connection.send_response(response ? *response : response.error());
}

}  // namespace fstore
