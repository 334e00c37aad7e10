#include "server/session/request.h"

#include "server/session/read_parser.h"
#include "server/session/string_reads.h"

namespace fstore {
namespace {

constexpr size_t kChunkBytes = 64 * kKiB;
// With the string's terminator, the largest size that the allocator serves from slabs.
constexpr size_t kMaxReservedBytes = 14 * kKiB - 1;

Result<Position> parse_write_token(Arguments arguments) {
  if (arguments.size() != 3 || !is_keyword(arguments[1], "AFTER")) return make_arity_error("EXEC");
  return parse_unsigned_integer("AFTER", arguments[2]);
}

}  // namespace

Request::Request(Arguments request_arguments, TimePoint arrival_time)
    : arguments(request_arguments), read{.arrival_time = arrival_time} {
  parse_command();
  if (command != nullptr && command->id == CommandId::kStringCall) parse_call();
}

void Request::parse_command() {
  command = find_command(arguments.front());
  if (command == nullptr) {
    status = make_error(ErrorCode::kInvalidArgument, "unknown command {}", quote_text(arguments.front()));
    // A web page can make a browser send HTTP to this port. The lines of its body must not run as inline commands.
    closes_connection = is_keyword(arguments.front(), "POST") || is_keyword(arguments.front(), "HOST:");
  } else if (!command->accepts_argument_count(arguments.size())) {
    status = make_arity_error(std::exchange(command, nullptr)->name);
  } else if (command->group == CommandGroup::kRead) {
    Status parsed = command->is_string_command() ? parse_string_read(command->string_command, arguments, read)
                                                 : parse_read_request(command->id, arguments, read);
    if (!parsed) status = std::move(parsed);
  } else if (command->id == CommandId::kExec && arguments.size() > 1) {
    const Result<Position> token = parse_write_token(arguments);
    if (token) {
      read.options.after = *token;
    } else {
      command = nullptr;
      status = tl::unexpected(token.error());
    }
  }
}

void Request::parse_call() {
  const Result<uint8_t> database = parse_database_index(arguments[1]);
  const Result<uint64_t> wait_ms = parse_unsigned_integer("wait", arguments[2]);
  arguments = arguments.subspan(kCallArgumentCount);
  parse_command();
  if (command == nullptr) return;
  if (!database || !wait_ms || !command->is_string_command()) {
    command = nullptr;
    status = make_error(ErrorCode::kInvalidArgument, "syntax error: expected STRING.CALL database wait string-command");
    return;
  }
  call_database = *database;
  read.options.wait_timeout = std::chrono::milliseconds(std::min<uint64_t>(*wait_ms, kMaxWaitTimeout / 1ms));
}

Request::Request(Error error, bool is_fatal, TimePoint arrival_time)
    : status(tl::unexpected(std::move(error))), closes_connection(is_fatal), read{.arrival_time = arrival_time} {}

std::string_view Request::get_table() const {
  if (is_valid_read() || is_string_command()) return read.get_table();
  const bool writes_table =
      command != nullptr && command->id >= CommandId::kRowPut && command->id <= CommandId::kTableTruncate;
  return writes_table ? arguments[1] : std::string_view();
}

void ReplyElements::add_element(std::optional<std::string_view> element) {
  const size_t byte_count = element.value_or("").size() + ReadExecution::kElementOverheadBytes;
  if (buffer_.get_tail().size() + byte_count > kChunkBytes) {
    buffer_.seal_tail();
    buffer_.get_tail().reserve(std::max(byte_count, kChunkBytes));
  } else if (buffer_.get_size() == 0) {
    buffer_.get_tail().reserve(byte_count);
  }
  ReplyWriter(buffer_.get_tail(), protocol_).write_element(element);
}

void ReplyElements::add_element_part(std::string_view element, size_t offset, size_t byte_count) {
  buffer_.seal_tail();
  buffer_.get_tail().reserve(byte_count + ReadExecution::kElementOverheadBytes);
  ReplyWriter(buffer_.get_tail(), protocol_).write_string_part(element, offset, byte_count);
}

void ReplyElements::reserve_bytes(size_t byte_count) {
  buffer_.get_tail().reserve(std::min(byte_count, kMaxReservedBytes));
}

DeferredRequest::DeferredRequest(const Request& original, std::shared_ptr<MemoryPool> pool)
    : request(original), memory(std::move(pool)) {
  size_t byte_count = 0;
  for (const std::string_view argument : original.arguments) byte_count += argument.size();
  bytes_.reserve(byte_count);
  arguments_.reserve(original.arguments.size());
  ReadRequest& copy = request.read;
  for (const std::string_view argument : original.arguments) {
    const size_t offset = bytes_.size();
    const std::string_view view = arguments_.emplace_back(std::string_view(bytes_.append(argument)).substr(offset));
    const auto is_argument = [&](std::string_view field) {
      return field.data() == argument.data() && field.size() == argument.size();
    };
    if (!original.read.rows.empty()) continue;
    if (is_argument(original.read.table)) copy.table = view;
    if (is_argument(original.read.from)) copy.from = view;
    if (is_argument(original.read.pattern)) copy.pattern = view;
    if (is_argument(original.read.prefix)) copy.prefix = view;
    if (original.read.to && is_argument(*original.read.to)) copy.to = view;
  }
  request.arguments = arguments_;
  if (!copy.rows.empty()) {
    copy.rows = request.arguments.subspan(copy.rows.data() - original.arguments.data(), copy.rows.size());
  }
  memory.set_byte_count(get_memory_bytes());
}

DeferredRequest::DeferredRequest(std::string bytes, size_t argument_count, TimePoint arrival_time,
                                 MemoryReservation reservation)
    : bytes_(std::move(bytes)), request(parse_arguments(argument_count), arrival_time), memory(std::move(reservation)) {
  request.byte_count = bytes_.size();
  // Reads and writes reserve what else they need. Other commands may copy their arguments once, as ECHO does.
  const bool may_copy = request.command != nullptr && request.command->group != CommandGroup::kRead &&
                        request.command->group != CommandGroup::kWrite;
  memory.set_byte_count(get_memory_bytes() + (may_copy ? bytes_.size() : 0));
}

Arguments DeferredRequest::parse_arguments(size_t argument_count) {
  arguments_.reserve(argument_count);
  FSTORE_CHECK(RequestParser::create_for_links().parse_request(bytes_, arguments_, SIZE_MAX).outcome ==
               ParseResult::Outcome::kRequest);
  return arguments_;
}

size_t DeferredRequest::get_memory_bytes() const {
  return sizeof(DeferredRequest) + bytes_.capacity() + arguments_.capacity() * sizeof(std::string_view);
}

}  // namespace fstore
