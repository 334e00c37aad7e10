// The process's log: one line per record on stderr, so that stdout holds only results. Code logs through spdlog, or
// through log_event().
#pragma once

#include <spdlog/common.h>

#include <boost/json/object.hpp>
#include <cstdint>
#include <string>
#include <string_view>

namespace fstore {

enum class LogFormat : uint8_t { kText, kJson };

// Replaces spdlog's default logger, keeping its level. Called before any other thread logs.
void install_logger(LogFormat format);

// Logs a record that programs can match by `event` and whose `fields` they can read.
void log_event(spdlog::level::level_enum level, std::string_view event, std::string_view message,
               const boost::json::object& fields = {});

// Returns `text` as printable UTF-8 on one line: control characters and invalid bytes become escape sequences.
std::string escape_unprintable(std::string_view text);

// While an instance exists, logging never waits for stderr: records go through a queue to a thread that writes them.
// When stderr is too slow and the queue is full, records are dropped and counted. One instance at a time.
class BackgroundLogging {
 public:
  BackgroundLogging();
  // Waits up to 2 s for the queued records to be written.
  ~BackgroundLogging();
  BackgroundLogging(const BackgroundLogging&) = delete;
  BackgroundLogging& operator=(const BackgroundLogging&) = delete;
};

uint64_t get_dropped_log_record_count();

}  // namespace fstore
