#pragma once

#include <atomic>
#include <vector>

#include "admin/transfer/file.h"
#include "admin/transfer/input_attributes.h"
#include "admin/transfer/record_parser.h"

namespace fstore::transfer {

struct InputOptions {
  std::vector<std::string> paths;    // "-" is stdin.
  std::optional<FileFormat> format;  // Otherwise each file's extension decides, or else its first character.
  FieldMapping mapping;
};

// Returns nothing for an unknown extension.
std::optional<FileFormat> find_format_by_extension(const std::string& path);

// Where a record starts.
struct Origin {
  static constexpr size_t kMaxFileCount = size_t{1} << 20;

  uint64_t line : 44 = 0;
  uint64_t file_index : 20 = 0;

  [[nodiscard]] uint64_t get_order() const { return (uint64_t{file_index} << 44) | line; }
};

std::string describe_origin(const InputOptions& options, Origin origin);

// Checks that each file is readable, and returns their total size, or 0 if it is unknown.
Result<uint64_t> measure_files(const InputOptions& options);

// Whole records of one file.
struct InputChunk {
  std::string_view text;
  Origin origin;
  std::shared_ptr<const RecordParser> parser;
  uint64_t header_hash = 0;  // With the options and the text, it determines the records.
};

// Divides the input files into chunks that threads can parse independently. The same input gives the same chunks.
class InputReader {
 public:
  // Chunks grow to `max_chunk_bytes` slowly enough to occupy `thread_count` threads.
  InputReader(const InputOptions& options, InputAttributes& attributes, size_t max_chunk_bytes, size_t thread_count,
              const std::atomic<bool>& is_interrupted)
      : options_(options),
        attributes_(attributes),
        max_chunk_bytes_(max_chunk_bytes),
        thread_count_(thread_count),
        is_interrupted_(is_interrupted) {}

  // Returns a chunk whose text is in `buffer`, or nothing at the end of the input.
  Result<std::optional<InputChunk>> read_chunk(std::string& buffer);

 private:
  Status open_next_file();
  Status read_more(std::string& buffer, size_t& length, size_t byte_count);
  Status create_parser(std::string_view& text);

  const InputOptions& options_;
  InputAttributes& attributes_;
  size_t max_chunk_bytes_;
  size_t thread_count_;
  const std::atomic<bool>& is_interrupted_;
  size_t next_file_index_ = 0;
  uint64_t total_bytes_ = 0;

  File file_;
  bool is_at_file_end_ = true;
  std::string remainder_;  // Read, but in no chunk yet.
  InputChunk next_;        // Without its text.
};

enum class GeneratedKeyForm : uint8_t { kNone, kLine, kFileAndLine };
GeneratedKeyForm get_generated_key_form(const InputOptions& options);

// Parses `chunk`. An error names the file and the line.
Status parse_chunk(const InputOptions& options, const InputChunk& chunk,
                   absl::FunctionRef<Status(const Record&, Origin)> handle_record);

}  // namespace fstore::transfer
