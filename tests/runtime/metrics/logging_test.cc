#include "runtime/metrics/logging.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <boost/json/parse.hpp>
#include <random>
#include <thread>

#include "runtime/base/file_descriptor.h"

namespace fstore {
namespace {

using testing::EndsWith;
using testing::MatchesRegex;

// Redirects stderr to a pipe, and installs the logger.
class LoggingTest : public testing::Test {
 public:
  ~LoggingTest() override { dup2(saved_stderr_.get(), STDERR_FILENO); }

 protected:
  LoggingTest() {
    std::array<int, 2> descriptors{};
    EXPECT_EQ(pipe2(descriptors.data(), O_CLOEXEC), 0);
    output_ = FileDescriptor(descriptors[0]);
    dup2(FileDescriptor(descriptors[1]).get(), STDERR_FILENO);
    spdlog::set_level(spdlog::level::info);
    install_logger(LogFormat::kJson);
  }

  [[nodiscard]] std::string read_line() const {
    std::string line;
    for (char byte = 0; read(output_.get(), &byte, 1) == 1 && byte != '\n';) line += byte;
    return line;
  }

  FileDescriptor saved_stderr_{dup(STDERR_FILENO)};
  FileDescriptor output_;
};

TEST(EscapeUnprintable, KeepsPrintableText) {
  EXPECT_EQ(escape_unprintable("caf\xc3\xa9 \"a\" 'b' \\x00 \\\" {}"), "caf\xc3\xa9 \"a\" 'b' \\x00 \\\" {}");
  EXPECT_EQ(escape_unprintable("a\r\n\x1b[2J\xff\xe2\x80\xa8"), R"(a\r\n\x1b[2J\xff\u2028)");
}

TEST_F(LoggingTest, TextRecordIsOneLine) {
  install_logger(LogFormat::kText);
  log_event(spdlog::level::warn, "name", "first\nsecond {}", {{"count", 3}, {"text", "a b=\"c\""}});
  const std::string line = read_line();
  EXPECT_THAT(line, MatchesRegex("20[0-9]{2}-[0-9]{2}-[0-9]{2}T[0-9:]{8}\\.[0-9]{3}Z warning .*"));
  EXPECT_THAT(line, EndsWith(R"( first\nsecond {} event="name" count=3 text="a b=\"c\"")"));
}

TEST_F(LoggingTest, AnyBytesGiveValidJson) {
  std::mt19937 random(1);
  for (int round = 0; round < 3000; ++round) {
    std::string text(random() % 12, '\0');
    for (char& byte : text) byte = static_cast<char>(random() % 3 == 0 ? 0x80 + random() % 64 : random());
    log_event(spdlog::level::info, "name", text, {{"field", text}});
    const boost::json::value record = boost::json::parse(read_line());  // It rejects invalid UTF-8.
    ASSERT_EQ(record.at("message"), record.at("field"));
    ASSERT_EQ(record.at("level"), "info");
  }
}

TEST_F(LoggingTest, BlockedStderrDropsRecordsInsteadOfBlocking) {
  constexpr uint64_t kRecordsPerThread = 2000;
  const uint64_t earlier_dropped_count = get_dropped_log_record_count();
  const BackgroundLogging logging;
  const auto log_records = [] {
    for (uint64_t index = 0; index < kRecordsPerThread; ++index) spdlog::info("record {}", index);
  };
  {
    const std::jthread thread(log_records);
    log_records();
  }
  const uint64_t dropped_count = get_dropped_log_record_count() - earlier_dropped_count;
  ASSERT_GT(dropped_count, 0U);

  uint64_t written_count = 0;
  uint64_t reported_count = 0;
  while (written_count + dropped_count < 2 * kRecordsPerThread || reported_count < dropped_count) {
    const boost::json::object record = boost::json::parse(read_line()).as_object();
    record.contains("event") ? reported_count += record.at("record_count").to_number<uint64_t>() : ++written_count;
  }
  EXPECT_EQ(reported_count, dropped_count);
}

}  // namespace
}  // namespace fstore
