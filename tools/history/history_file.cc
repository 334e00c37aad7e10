#include "tools/history/history_file.h"

#include <xxhash.h>

#include <array>
#include <boost/endian/arithmetic.hpp>
#include <boost/mp11/algorithm.hpp>
#include <cerrno>

#include "runtime/base/bytes.h"

namespace fstore::history {
namespace {

constexpr std::string_view kSignature = "fstore history 1\n";
constexpr size_t kBlockSize = kMiB;
constexpr size_t kMaxBlockSize = 256 * kMiB;

struct BlockHeader {
  boost::endian::little_uint32_t size;
  boost::endian::little_uint64_t checksum;
};

// Lists the fields of each event once, for both directions. `Derived::transfer_varint` writes or reads one number.
template <typename Derived>
class FieldCodec {
 public:
  void transfer_event(InitialState& state) {
    transfer_delta(state.position, state_.position);
    transfer_list(state.operations);
  }

  void transfer_event(WriteRequest& request) {
    transfer_fields(request.write_id, request.connection_id);
    transfer_list(request.operations);
  }

  void transfer_event(WriteResult& result) {
    transfer_fields(result.write_id, result.outcome, result.is_schema_change, result.traffic, result.intended_time,
                    result.receive_time);
    transfer_delta(result.position, state_.position);
    is_valid_ &= static_cast<size_t>(result.outcome) < kOutcomeCount;
  }

  void transfer_event(Read& read) {
    transfer_fields(read.kind, read.outcome, read.is_latest, read.traffic, read.node, read.session,
                    read.max_staleness_ms, read.after, read.connect_time, read.intended_time, read.send_time,
                    read.receive_time, read.checkpoint_id);
    transfer_delta(read.position, state_.position);
    if (read.kind > ReadKind::kMultiGet) transfer_fields(read.table, read.from_key, read.limit);
    transfer_list(read.rows);
    is_valid_ &= read.kind <= ReadKind::kListTables && static_cast<size_t>(read.outcome) < kOutcomeCount &&
                 (read.kind != ReadKind::kGet || read.rows.size() == 1);
  }

  void transfer_event(NodeReport& report) {
    transfer_fields(report.node, report.state, report.applied_position, report.send_time, report.receive_time);
  }

 private:
  friend Derived;
  explicit FieldCodec(DeltaState& state) : state_(state) {}

  Derived& get_derived() { return static_cast<Derived&>(*this); }

  template <typename... Fields>
  void transfer_fields(Fields&... fields) {
    (transfer_field(fields), ...);
  }

  template <typename Number>
  void transfer_field(Number& field) {
    auto number = static_cast<uint64_t>(field);
    get_derived().transfer_varint(number);
    field = static_cast<Number>(number);
  }

  template <typename T>
  void transfer_field(std::optional<T>& field) {
    bool has_value = field.has_value();
    transfer_field(has_value);
    if (has_value) transfer_field(field ? *field : field.emplace());
  }

  void transfer_field(TimePoint& time) {
    auto nanoseconds = static_cast<uint64_t>(time.time_since_epoch().count());
    transfer_delta(nanoseconds, state_.time);
    time = TimePoint(Duration(nanoseconds));
  }

  void transfer_field(Row& row) {
    transfer_fields(row.table, row.value);
    transfer_delta(row.key, state_.key);
  }

  void transfer_field(Operation& operation) { transfer_fields(operation.kind, operation.row); }

  void transfer_delta(uint64_t& field, uint64_t& previous) {
    const uint64_t difference = field - previous;
    uint64_t zigzag = (difference << 1) ^ -(difference >> 63);
    get_derived().transfer_varint(zigzag);
    field = previous += (zigzag >> 1) ^ -(zigzag & 1);
  }

  template <typename List>
  void transfer_list(List& list) {
    uint64_t size = list.size();
    transfer_field(size);
    if (size != list.size()) list.clear();
    for (size_t index = 0; index < size && is_valid_; ++index) {
      transfer_field(index < list.size() ? list[index] : list.emplace_back());
    }
  }

  DeltaState& state_;
  bool is_valid_ = true;
};

class Encoder : public FieldCodec<Encoder> {
 public:
  Encoder(DeltaState& state, std::string& output) : FieldCodec(state), output_(output) {}

  void transfer_varint(uint64_t number) {
    for (; number >= 0x80; number >>= 7) output_.push_back(static_cast<char>(number | 0x80));
    output_.push_back(static_cast<char>(number));
  }

 private:
  std::string& output_;
};

class Decoder : public FieldCodec<Decoder> {
 public:
  Decoder(DeltaState& state, std::string_view input) : FieldCodec(state), input_(input) {}

  void transfer_varint(uint64_t& number) {
    number = 0;
    for (int shift = 0; shift < 64 && !input_.empty(); shift += 7) {
      const auto byte = static_cast<uint8_t>(input_.front());
      input_.remove_prefix(1);
      number |= uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) return;
    }
    is_valid_ = false;
  }

  bool decode_events(absl::FunctionRef<void(Event&&)> handle_event) {
    while (is_valid_ && !input_.empty()) {
      uint64_t type = 0;
      transfer_varint(type);
      if (type >= std::variant_size_v<Event>) return false;
      boost::mp11::mp_with_index<std::variant_size_v<Event>>(type, [&](auto index) {
        Event event(std::in_place_index<index>);
        transfer_event(std::get<index>(event));
        if (is_valid_) handle_event(std::move(event));
      });
    }
    return is_valid_;
  }

 private:
  std::string_view input_;
};

bool read_bytes(std::istream& stream, std::string& buffer, size_t size) {
  buffer.resize(size);
  return stream.read(buffer.data(), static_cast<std::streamsize>(size)).good();
}

}  // namespace

Result<HistoryWriter> HistoryWriter::create_file(const std::string& path) {
  HistoryWriter writer(path);
  if (writer.stream_ << kSignature) return writer;
  return make_error(ErrorCode::kInvalidArgument, "cannot create history file {}: {}", path, describe_errno(errno));
}

void HistoryWriter::append_event(Event& event) {
  Encoder encoder(state_, block_);
  encoder.transfer_varint(event.index());
  std::visit([&](auto& value) { encoder.transfer_event(value); }, event);
  if (block_.size() >= kBlockSize) write_block();
}

void HistoryWriter::write_block() {
  const BlockHeader header{static_cast<uint32_t>(block_.size()), XXH3_64bits(block_.data(), block_.size())};
  stream_.write(reinterpret_cast<const char*>(&header), sizeof(header)) << block_;
  block_.clear();
  state_ = {};
}

Status HistoryWriter::finish_file() {
  if (!block_.empty()) write_block();
  write_block();
  stream_.close();
  if (stream_) return {};
  return make_error(ErrorCode::kUnavailable, "cannot write history file {}: {}", path_, describe_errno(errno));
}

Status read_history_file(const std::string& path, absl::FunctionRef<void(Event&&)> handle_event) {
  std::ifstream stream(path, std::ios::binary);
  if (!stream) return make_error(ErrorCode::kNotFound, "cannot open history file {}: {}", path, describe_errno(errno));
  std::string block;
  if (!read_bytes(stream, block, kSignature.size()) || block != kSignature) {
    return make_error(ErrorCode::kUnsupported, "{} is not a history file of format version 1", path);
  }
  for (size_t offset = kSignature.size();; offset += sizeof(BlockHeader) + block.size()) {
    BlockHeader header{};
    const auto make_block_error = [&](std::string_view cause) {
      return make_error(ErrorCode::kCorrupt, "history file {}: the block at offset {} {}", path, offset, cause);
    };
    if (!stream.read(reinterpret_cast<char*>(&header), sizeof(header))) return make_block_error("is truncated");
    if (header.size > kMaxBlockSize) return make_block_error("has an invalid size");
    if (!read_bytes(stream, block, header.size)) return make_block_error("is truncated");
    if (XXH3_64bits(block.data(), block.size()) != header.checksum) return make_block_error("has a wrong checksum");
    if (block.empty()) return {};
    DeltaState state;
    if (!Decoder(state, block).decode_events(handle_event)) return make_block_error("has an invalid event");
  }
}

}  // namespace fstore::history
