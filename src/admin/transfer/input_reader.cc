#include "admin/transfer/input_reader.h"

#include <absl/strings/ascii.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <filesystem>

#include "admin/transfer/text.h"
#include "runtime/base/bytes.h"
#include "storage/format/coding.h"

namespace fstore::transfer {
namespace {

constexpr size_t kMinChunkBytes = kMiB;
// A value of 16 MiB in which every byte is a six-byte JSON escape.
constexpr size_t kMaxRecordBytes = 100 * kMiB;

struct Signature {
  std::string_view bytes;
  std::string_view description;
};

constexpr std::string_view kUtf16Description = "UTF-16; save it as UTF-8, or convert it with iconv -f UTF-16 -t UTF-8";
constexpr std::array<Signature, 7> kForeignSignatures = {{
    {"\xFF\xFE", kUtf16Description},
    {"\xFE\xFF", kUtf16Description},
    {"\x1F\x8B", "compressed with gzip; pipe it through zcat"},
    {"\x28\xB5\x2F\xFD", "compressed with zstd; pipe it through zstdcat"},
    {"PK\x03\x04", "a ZIP archive or a spreadsheet; save it as CSV"},
    {"PGCOPY\n", "in the binary format of PostgreSQL; use COPY with (FORMAT csv, HEADER)"},
    {"PGDMP", "an archive of pg_dump; use COPY with (FORMAT csv, HEADER)"},
}};

FileFormat choose_format(const std::string& path, std::string_view text) {
  const size_t start = text.find_first_not_of(" \t\r\n");
  const bool is_json = start != std::string_view::npos && (text[start] == '{' || text[start] == '[');
  return find_format_by_extension(path).value_or(is_json ? FileFormat::kJsonLines : FileFormat::kCsv);
}

bool is_total_label(std::string_view key) {
  constexpr std::array<std::string_view, 4> kLabels = {"total", "totals", "grand total", "sum"};
  return std::ranges::any_of(kLabels, [&](std::string_view label) { return equals_ignoring_case(key, label); });
}

// The marker is not UTF-8, so `text` would be refused anyway, but for a misleading reason.
Status check_export_is_complete(std::string_view text) {
  if (text.find(kIncompleteExportMarker) == std::string_view::npos) return {};
  return make_error(ErrorCode::kInvalidArgument, "the input is an export that failed or is still running");
}

// The numbers have a fixed width, so that the keys sort in the order of the input.
Status generate_key(const InputOptions& options, std::string_view prefix, Origin origin, std::string& key) {
  key = prefix;
  if (options.mapping.has_key_field()) key += options.mapping.key_separator;
  if (get_generated_key_form(options) == GeneratedKeyForm::kFileAndLine) {
    fmt::format_to(std::back_inserter(key), "{:07}-", uint64_t{origin.file_index} + 1);
  }
  fmt::format_to(std::back_inserter(key), "{:012}", uint64_t{origin.line});
  if (key.size() <= kMaxKeyBytes) return {};
  return make_error(ErrorCode::kInvalidArgument, "the generated key has {} bytes; the limit is {}", key.size(),
                    kMaxKeyBytes);
}

tl::unexpected<Error> make_input_error(const InputOptions& options, Origin origin, const Error& error) {
  return make_error(error.code, "{}: {}", describe_origin(options, origin), error.message);
}

}  // namespace

std::optional<FileFormat> find_format_by_extension(const std::string& path) {
  const std::string extension = absl::AsciiStrToLower(std::filesystem::path(path).extension().string());
  if (extension == ".csv" || extension == ".tsv") return FileFormat::kCsv;
  if (extension == ".jsonl" || extension == ".ndjson" || extension == ".json") return FileFormat::kJsonLines;
  return std::nullopt;
}

GeneratedKeyForm get_generated_key_form(const InputOptions& options) {
  if (!options.mapping.generates_keys) return GeneratedKeyForm::kNone;
  return options.paths.size() > 1 ? GeneratedKeyForm::kFileAndLine : GeneratedKeyForm::kLine;
}

std::string describe_origin(const InputOptions& options, Origin origin) {
  return fmt::format("{} line {}", get_input_name(options.paths.at(origin.file_index)), uint64_t{origin.line});
}

Result<uint64_t> measure_files(const InputOptions& options) {
  if (options.paths.size() > Origin::kMaxFileCount) {
    return make_error(ErrorCode::kInvalidArgument, "one import takes at most {} files", Origin::kMaxFileCount);
  }
  uint64_t total_bytes = 0;
  bool is_known = true;
  for (const std::string& path : options.paths) {
    if (path != "-" && access(path.c_str(), R_OK) != 0) return File({}, path).make_errno_error("read");
    std::error_code error;
    total_bytes += std::filesystem::file_size(path == "-" ? "/dev/stdin" : path, error);
    is_known &= !error;
  }
  return is_known ? total_bytes : 0;
}

Status InputReader::open_next_file() {
  const std::string& path = options_.paths[next_file_index_];
  // Without O_NONBLOCK, opening a FIFO that has no writer would not notice an interrupt.
  Result<File> file = path == "-" ? File(FileDescriptor(dup(STDIN_FILENO)), "standard input")
                                  : File::open_file(path, O_RDONLY | O_NONBLOCK);
  FSTORE_RETURN_IF_ERROR(file);
  file_ = std::move(*file);
  attributes_.track_descriptor(next_file_index_, file_.get_descriptor());
  is_at_file_end_ = false;
  next_ = {.origin = {.line = 1, .file_index = next_file_index_++}};
  return {};
}

Status InputReader::read_more(std::string& buffer, size_t& length, size_t byte_count) {
  const size_t end = length + byte_count;
  if (buffer.size() < end) buffer.resize(end);
  while (length < end && !is_at_file_end_) {
    FSTORE_RETURN_IF_ERROR(file_.wait_for_events(POLLIN, is_interrupted_));
    const Result<size_t> count = file_.read_some({&buffer[length], end - length});
    FSTORE_RETURN_IF_ERROR(count);
    length += *count;
    is_at_file_end_ = *count == 0;
  }
  return {};
}

Status InputReader::create_parser(std::string_view& text) {
  const std::string_view file_start = text;
  FSTORE_RETURN_IF_ERROR(check_export_is_complete(text));
  for (const auto& [bytes, description] : kForeignSignatures) {
    if (text.starts_with(bytes)) return make_error(ErrorCode::kInvalidArgument, "the input is {}", description);
  }
  if (text.substr(0, 2).find('\0') != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument, "the input is binary or {}", kUtf16Description);
  }
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  const std::string& path = options_.paths[next_.origin.file_index];
  if (text.find_first_not_of(" \t\r\n") == std::string_view::npos && is_at_file_end_) {
    return make_error(ErrorCode::kInvalidArgument, "the input is empty");
  }
  if (options_.format.value_or(choose_format(path, text)) == FileFormat::kJsonLines) {
    next_.parser = create_json_lines_parser(options_.mapping);
    return {};
  }
  uint64_t line = 1;
  Result<std::unique_ptr<RecordParser>> parser = create_csv_parser(options_.mapping, options_.format, text, line);
  next_.origin.line = line;
  FSTORE_RETURN_IF_ERROR(parser);
  if (line > 2) spdlog::info("the rows start at {}", describe_origin(options_, next_.origin));
  next_.parser = std::move(*parser);
  next_.header_hash = compute_hash(file_start.substr(0, file_start.size() - text.size()));
  return {};
}

Result<std::optional<InputChunk>> InputReader::read_chunk(std::string& buffer) {
  if (is_at_file_end_) {
    if (next_file_index_ == options_.paths.size()) return std::nullopt;
    FSTORE_RETURN_IF_ERROR(open_next_file());
  }
  size_t length = remainder_.size();
  buffer.replace(0, length, remainder_);
  const size_t chunk_bytes = std::clamp<size_t>(total_bytes_ / thread_count_, kMinChunkBytes, max_chunk_bytes_);
  FSTORE_RETURN_IF_ERROR(read_more(buffer, length, chunk_bytes));
  std::string_view text(buffer.data(), length);
  if (!next_.parser) {
    if (const Status status = create_parser(text); !status)
      return make_input_error(options_, next_.origin, status.error());
  }
  const size_t start = length - text.size();
  size_t end = 0;
  while ((end = is_at_file_end_ ? text.size() : next_.parser->find_last_record_end(text)) == 0 && !is_at_file_end_) {
    if (text.size() >= kMaxRecordBytes) {
      const auto error = make_error(ErrorCode::kInvalidArgument,
                                    "the record exceeds the limit of {} MiB, or has a quote that is never closed",
                                    kMaxRecordBytes / kMiB);
      return make_input_error(options_, next_.origin, error.value());
    }
    FSTORE_RETURN_IF_ERROR(read_more(buffer, length, std::min(length, kMaxRecordBytes - text.size())));
    text = std::string_view(buffer).substr(start, length - start);
  }
  InputChunk chunk = next_;
  chunk.text = text.substr(0, end);
  remainder_ = text.substr(end);
  next_.origin.line += count_byte(chunk.text, chunk.parser->get_line_end());
  total_bytes_ += end;
  return chunk;
}

Status parse_chunk(const InputOptions& options, const InputChunk& chunk,
                   absl::FunctionRef<Status(const Record&, Origin)> handle_record) {
  uint64_t line = chunk.origin.line;
  const auto get_origin = [&] { return Origin{line, chunk.origin.file_index}; };
  std::string generated_key;
  const auto check_and_handle_record = [&](Record record) -> Status {
    if (options.mapping.table && !options.mapping.key_columns.empty() && is_total_label(record.key)) {
      spdlog::warn("{}: the key {} looks like a sum below the rows, but is imported",
                   describe_origin(options, get_origin()), quote_for_message(record.key));
    }
    if (options.mapping.generates_keys) {
      FSTORE_RETURN_IF_ERROR(generate_key(options, record.key, get_origin(), generated_key));
      record.key = generated_key;
    }
    return handle_record(record, get_origin());
  };
  Status status = check_export_is_complete(chunk.text).and_then([&] { return check_utf8(chunk.text); });
  if (status) {
    status = chunk.parser->parse_records(chunk.text, line, check_and_handle_record);
  } else {
    line += count_byte(chunk.text.substr(0, find_invalid_utf8(chunk.text)), chunk.parser->get_line_end());
  }
  return status ? status : make_input_error(options, get_origin(), status.error());
}

}  // namespace fstore::transfer
