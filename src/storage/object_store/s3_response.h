// Interpretation of S3 responses. The error kUnavailable means that the request should be retried.
#pragma once

#include <optional>
#include <string>

#include "runtime/http/message.h"
#include "storage/object_store/object_store.h"

namespace fstore {

Result<StoredObject> parse_get_response(HttpResponse response, const std::optional<ByteRange>& range,
                                        bool allows_short_range = false);
// Returns the ETag.
Result<std::string> parse_put_response(const HttpResponse& response, bool has_if_match);
// Removes `key_prefix` from the keys.
Result<ObjectListing> parse_list_response(const HttpResponse& response, std::string_view key_prefix);
Status parse_delete_response(const HttpResponse& response);
// An object that has been deleted is no error.
Status parse_tagging_response(const HttpResponse& response);
// Returns true if versioning is enabled or suspended.
Result<bool> parse_versioning_response(const HttpResponse& response);
// Removes `key_prefix` from the keys, except from that of the marker.
Result<VersionListing> parse_version_list_response(const HttpResponse& response, std::string_view key_prefix);
// Returns a Unix time in milliseconds.
std::optional<uint64_t> parse_time_header(const HttpResponse& response, std::string_view name);
// True if the request arrived after its own expiry, as opposed to that of its credentials.
bool reports_expired_request(const HttpResponse& response);
// True if the time of the request's signature is too far from the store's clock.
bool reports_clock_skew(const HttpResponse& response);
// True if the store may have refused a request only because it is presigned.
bool may_reject_presigning(const HttpResponse& response);
// True if the credentials are unknown or expired, and false if they only lack a right.
bool rejects_credentials(const HttpResponse& response);
// True if `request` is a conditional PUT, and its object exists but may not be durable yet.
bool may_precede_sync(const HttpRequestHead& request, const HttpResponse& response);
bool reports_missing_bucket(const HttpResponse& response);

}  // namespace fstore
