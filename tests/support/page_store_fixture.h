#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/json.hpp>
#include <thread>

#include "runtime/base/task_runner.h"
#include "storage/object_store/listing.h"
#include "storage/object_store/s3_client.h"
#include "support/raw_http.h"
#include "support/temporary_directory.h"
#include "tools/page_store/page_store.h"

namespace fstore {

template <typename Predicate>
void wait_until(Predicate is_satisfied) {
  const TimePoint deadline = BootClock::now() + 60s;
  while (!is_satisfied()) {
    FSTORE_CHECK(BootClock::now() < deadline);
    std::this_thread::sleep_for(200us);
  }
}

template <typename T>
T wait_for_value(Future<T> future) {
  wait_until([&] { return future.is_ready(); });
  return future.take_value();
}

template <typename T>
testing::AssertionResult has_error(const Result<T>& result, ErrorCode code, std::string_view message_part = "") {
  if (result) return testing::AssertionFailure() << "the result is a success";
  if (result.error().code == code && result.error().message.find(message_part) != std::string::npos) {
    return testing::AssertionSuccess();
  }
  return testing::AssertionFailure() << "code " << static_cast<int>(result.error().code) << ": "
                                     << result.error().message;
}

// An in-process page store, and an S3 client for its path /bucket/prefix.
class PageStoreFixture : public testing::Test {
 protected:
  void SetUp() override { restart_server(); }

  // Applies server_options_ and client_options_.
  void restart_server() {
    server_.reset();
    auto started = PageStore::start_serving(server_options_);
    ASSERT_TRUE(started) << started.error().message;
    server_ = std::move(*started);
    client_options_.url = fmt::format("http://127.0.0.1:{}/bucket/prefix", server_->get_port());
    reopen_client();
  }

  void reopen_client() { client_ = open_s3_store(client_options_).value(); }

  Result<std::string> put_object(std::string key, std::string body, bool if_absent = false,
                                 std::optional<std::string> if_match_etag = std::nullopt) {
    return wait_for_value(client_->put_object(
        {std::move(key), share_bytes(std::move(body)), if_absent, std::move(if_match_etag), Priority::kControl}));
  }

  Result<StoredObject> get_object(std::string key, std::optional<ByteRange> range = std::nullopt) {
    return wait_for_value(client_->get_object({std::move(key), range, Priority::kRead}));
  }

  Result<std::vector<ObjectSummary>> list_prefix(std::string prefix) {
    return TaskRunner("listing").run_task(list_objects(*client_, {std::move(prefix)}));
  }

  // Returns the error message on failure.
  std::string get_body(std::string key, std::optional<ByteRange> range = std::nullopt) {
    const auto object = get_object(std::move(key), range);
    return object ? *object->body : object.error().message;
  }

  std::string send_request(std::string_view request_line, std::string_view body = "",
                           std::string_view header_lines = "") {
    return send_raw_request(server_->get_port(), request_line, body, header_lines);
  }

  void set_fault_rule(std::string_view rule) {
    ASSERT_THAT(send_request("PUT /_faults", fmt::format(R"({{"seed":1,"rules":[{}]}})", rule)),
                testing::StartsWith("HTTP/1.1 200"));
  }

  int64_t get_json_integer(const std::string& path, std::string_view pointer) {
    return boost::json::parse(get_response_body(send_request("GET " + path))).at_pointer(pointer).as_int64();
  }
  int64_t get_injected_count() { return get_json_integer("/_faults", "/rules/0/injected_count"); }

  TemporaryDirectory directory_;
  PageStoreOptions server_options_{
      .listen_address = "127.0.0.1:0", .data_directory = directory_.get_path(), .thread_count = 2};
  // No request is duplicated unless a test enables it, however loaded the machine is.
  S3Options client_options_{
      .use_environment = false, .stall_timeout = 60s, .request_timeout = 60s, .use_hedging = false};
  std::unique_ptr<PageStore> server_;
  std::unique_ptr<ObjectStore> client_;
};

}  // namespace fstore
