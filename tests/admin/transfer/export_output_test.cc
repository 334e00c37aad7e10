#include "admin/transfer/export_output.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <random>

#include "admin/transfer/input_reader.h"
#include "admin/transfer/record_encoder.h"
#include "support/temporary_directory.h"

namespace fstore::transfer {
namespace {

// Returns the number of records.
Result<size_t> parse_text(FileFormat format, std::string_view text) {
  const FieldMapping mapping;
  uint64_t line = 1;
  const auto parser = format == FileFormat::kCsv ? create_csv_parser(mapping, std::nullopt, text, line)
                                                 : create_json_lines_parser(mapping);
  FSTORE_RETURN_IF_ERROR(parser);
  size_t count = 0;
  const auto count_record = [&](const Record& /*record*/) {
    ++count;
    return Status();
  };
  return (*parser)->parse_records(text, line, count_record).map([&] { return count; });
}

TEST(ExportOutputTest, AnUnfinishedStreamNeverParses) {
  constexpr size_t kRecordCount = 60;
  constexpr std::string_view kAlphabet = "\n\",}{a";
  const std::atomic<bool> is_interrupted = false;
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() / "pipe";
  ASSERT_EQ(mkfifo(path.c_str(), 0600), 0);
  const File pipe = File::open_file(path, O_RDWR | O_NONBLOCK).value();
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const FileFormat format = seed % 2 == 0 ? FileFormat::kCsv : FileFormat::kJsonLines;
    const std::unique_ptr<ExportOutput> output = ExportOutput::open_output(path, is_interrupted).value();
    RecordEncoder encoder(format);
    std::string received;
    const auto receive_bytes = [&] {
      std::string buffer(65536, '\0');
      const size_t count = pipe.read_some(buffer).value_or(0);
      received.append(buffer, 0, count);
      return count > 0;
    };
    std::string text(encoder.get_header());
    for (size_t index = 0; index < kRecordCount; ++index) {
      std::string value(random() % (random() % 8 == 0 ? 5000 : 100), '=');
      for (char& byte : value) byte = seed % 4 < 2 ? kAlphabet[random() % kAlphabet.size()] : byte;
      encoder.append_record(text, {"table", "key", value});
      ASSERT_TRUE(output->write_records(std::exchange(text, {})));
      if (receive_bytes()) ASSERT_FALSE(parse_text(format, received));
    }
    ASSERT_TRUE(output->finish_output());
    receive_bytes();
    EXPECT_EQ(parse_text(format, received).value(), kRecordCount);
  }
}

}  // namespace
}  // namespace fstore::transfer
