#pragma once

#include <optional>
#include <string>
#include <vector>

#include "engine/reads/pending_read.h"
#include "server/resp/output_buffer.h"
#include "server/resp/reply_writer.h"
#include "server/session/commands.h"

namespace fstore {

// Whether a read may start. Reads are checked only under overload, or if a tenant has a limit.
enum class Verdict : uint8_t {
  kUnchecked,
  kAdmitted,
  kSheddable,
  kShed,
  kShedUnlessCached,
  kOverReadLimit,
  kOverByteLimit
};

// A parsed request. Its views point into the input, or into its DeferredRequest.
struct Request {
  // Identifies the command and, for a read, parses its arguments.
  Request(Arguments request_arguments, TimePoint arrival_time);
  // For input that is no request.
  Request(Error error, bool is_fatal, TimePoint arrival_time);

  // The position of EXEC's option AFTER, or 0.
  [[nodiscard]] Position get_write_token() const { return read.options.after.value_or(0); }
  [[nodiscard]] bool is_valid_read() const {
    return command != nullptr && command->group == CommandGroup::kRead && status;
  }
  [[nodiscard]] bool is_valid_get() const {
    return is_valid_read() && read.type == ReadRequest::Type::kGet && read.row_result == ReadRequest::RowResult::kValue;
  }
  [[nodiscard]] bool is_string_command() const { return command != nullptr && command->is_string_command(); }
  [[nodiscard]] bool is_refused() const { return verdict >= Verdict::kShed; }
  // The first table that it reads or writes, whose tenant it belongs to. Empty if there is none.
  [[nodiscard]] std::string_view get_table() const;

  const Command* command = nullptr;  // Null if it is unknown or does not accept the number of arguments.
  Arguments arguments;
  Status status;  // Why `command` is null, or why the arguments of a read are invalid.
  // Present if it came inside STRING.CALL. `command` and `arguments` are then those of the string command.
  std::optional<uint8_t> call_database;
  bool closes_connection = false;
  Verdict verdict = Verdict::kUnchecked;
  bool are_bytes_charged = false;  // To the limit `read-bytes`.
  uint32_t limited_row_index = 0;  // Of the tenant whose limit has refused a multi-get.
  // Owns `read.value_sizes`. Null unless limits apply and the read names several tenants.
  std::shared_ptr<std::vector<uint32_t>> value_sizes;
  size_t byte_count = 0;  // In the input.
  // Its arrival time is set for every request. The session sets the table of every string command.
  ReadRequest read;

 private:
  void parse_command();
  void parse_call();
};

// The elements of a read's reply, in chunks that are passed to the output without a copy.
class ReplyElements final : public ResultBuffer {
 public:
  explicit ReplyElements(Protocol protocol) : protocol_(protocol) {}

  void add_element(std::optional<std::string_view> element) override;
  void add_element_part(std::string_view element, size_t offset, size_t byte_count) override;
  void add_encoded_elements(std::string_view bytes) override { buffer_.get_tail().append(bytes); }
  void reserve_bytes(size_t byte_count) override;
  [[nodiscard]] size_t get_byte_count() const override { return buffer_.get_size(); }
  void clear() override {
    if (buffer_.get_size() > 0) buffer_ = {};
  }
  OutputBuffer& get_buffer() { return buffer_; }

 private:
  Protocol protocol_;
  OutputBuffer buffer_;
};

// A request that could not execute at once, and therefore owns its bytes.
class DeferredRequest {
 public:
  struct Read {
    Read(ReadService& service, const ReadRequest& request, RequestContext context, Protocol protocol)
        : elements(protocol), pending(service, request, std::move(context), elements) {}

    ReplyElements elements;
    PendingRead pending;
  };

  // Copies a small request.
  DeferredRequest(const Request& original, std::shared_ptr<MemoryPool> pool);
  // Takes the `bytes` of a large one, with `argument_count` arguments, and the `reservation` for both.
  DeferredRequest(std::string bytes, size_t argument_count, TimePoint arrival_time, MemoryReservation reservation);
  DeferredRequest(const DeferredRequest&) = delete;
  DeferredRequest& operator=(const DeferredRequest&) = delete;

 private:
  Arguments parse_arguments(size_t argument_count);
  [[nodiscard]] size_t get_memory_bytes() const;

  std::string bytes_;
  std::vector<std::string_view> arguments_;

 public:
  Request request;
  MemoryReservation memory;
  bool is_examined = false;  // For a prefetch.
  std::optional<Read> read;
};

}  // namespace fstore
