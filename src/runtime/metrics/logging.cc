#include "runtime/metrics/logging.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <poll.h>
#include <pthread.h>
#include <spdlog/sinks/sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <atomic>
#include <boost/json/serialize.hpp>
#include <cerrno>
#include <condition_variable>
#include <csignal>
#include <memory>
#include <thread>
#include <vector>

#include "runtime/base/bytes.h"
#include "runtime/base/executor.h"
#include "runtime/base/mutex.h"

namespace fstore {
namespace {

constexpr size_t kMaxQueuedRecordCount = 1024;
constexpr size_t kMaxMessageBytes = 8 * kKiB;
constexpr Duration kFlushTimeout = 2s;

struct Event {
  std::string_view name;
  const boost::json::object& fields;
};

// Passes an event from log_event() to the sink, which spdlog calls on the same thread.
thread_local const Event* current_event = nullptr;
// That thread writes its own records directly, or the count of dropped records could itself be dropped.
thread_local bool is_log_thread = false;

void write_to_stderr(std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t byte_count = write(STDERR_FILENO, bytes.data(), bytes.size());
    if (byte_count >= 0) {
      bytes.remove_prefix(static_cast<size_t>(byte_count));
    } else if (pollfd request{STDERR_FILENO, POLLOUT, 0}; errno == EAGAIN) {
      poll(&request, 1, -1);
    } else if (errno != EINTR) {
      return;
    }
  }
}

// It is never destroyed, because its thread may be blocked in write() when the process exits.
class LogWriter {
 public:
  static LogWriter& get_instance() {
    static auto* const kInstance = new LogWriter();
    return *kInstance;
  }

  void write_line(std::string line) {
    if (!is_queueing_ || is_log_thread) return write_to_stderr(line);
    const MutexLock lock(mutex_);
    if (queue_.size() == kMaxQueuedRecordCount) {
      ++dropped_count_;
      return;
    }
    ++pending_count_;
    queue_.push_back(std::move(line));
    queued_.notify_one();
  }

  void start_queueing() {
    if (!std::exchange(has_thread_, true)) start_thread();
    is_queueing_ = true;
  }

  // After a timeout it keeps queueing, since a direct write would block too.
  void stop_queueing() {
    for (const TimePoint deadline = BootClock::now() + kFlushTimeout; pending_count_ > 0;) {
      if (BootClock::now() >= deadline) return;
      std::this_thread::sleep_for(1ms);
    }
    is_queueing_ = false;
  }

  [[nodiscard]] uint64_t get_dropped_count() const { return dropped_count_; }

 private:
  LogWriter() = default;

  // The thread inherits a full signal mask, so that it receives no signal that is meant for the process.
  void start_thread() {
    sigset_t all_signals;
    sigset_t previous_mask;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
    std::thread([this] { write_queued_lines(); }).detach();
    pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
  }

  std::vector<std::string> take_queued_lines() {
    MutexLock lock(mutex_);
    while (queue_.empty()) queued_.wait(lock);
    return std::exchange(queue_, {});
  }

  [[noreturn]] void write_queued_lines() {
    pthread_setname_np(pthread_self(), "log");
    is_log_thread = true;
    for (uint64_t reported_count = 0;;) {
      for (const std::string& line : take_queued_lines()) {
        write_to_stderr(line);
        --pending_count_;
      }
      if (const uint64_t count = dropped_count_ - reported_count; count > 0) {
        reported_count += count;
        log_event(spdlog::level::warn, "log_records_dropped", "stderr was too slow", {{"record_count", count}});
      }
    }
  }

  Mutex mutex_;  // Never held during a write.
  std::vector<std::string> queue_ ABSL_GUARDED_BY(mutex_);
  std::condition_variable_any queued_;
  std::atomic<size_t> pending_count_ = 0;
  std::atomic<uint64_t> dropped_count_ = 0;
  std::atomic<bool> is_queueing_ = false;
  bool has_thread_ = false;
};

// Formats on the calling thread, and has no state that would need a lock.
class LineSink final : public spdlog::sinks::sink {
 public:
  explicit LineSink(LogFormat format) : format_(format) {}

  void log(const spdlog::details::log_msg& record) override {
    const std::string_view payload(record.payload.data(), record.payload.size());
    const std::string message =
        escape_unprintable(payload.substr(0, kMaxMessageBytes)) + (payload.size() > kMaxMessageBytes ? "..." : "");
    const std::string time = format_time(record.time);
    const spdlog::string_view_t level = spdlog::level::to_string_view(record.level);
    boost::json::object object;
    if (format_ == LogFormat::kJson) {
      object = {{"time", time}, {"level", std::string_view(level.data(), level.size())}, {"message", message}};
    }
    add_event_fields(object);
    std::string line = format_ == LogFormat::kJson ? serialize(object) : fmt::format("{} {} {}", time, level, message);
    if (format_ == LogFormat::kText) {
      for (const auto& [name, value] : object) line += fmt::format(" {}={}", std::string_view(name), serialize(value));
    }
    LogWriter::get_instance().write_line(std::move(line) + '\n');
  }
  void flush() override {}
  void set_pattern(const std::string& /*pattern*/) override {}
  void set_formatter(std::unique_ptr<spdlog::formatter> /*formatter*/) override {}

 private:
  // Not with gmtime_r(), which takes the C library's time zone lock.
  static std::string format_time(spdlog::log_clock::time_point time) {
    const auto day = std::chrono::floor<std::chrono::days>(time);
    const std::chrono::year_month_day date(day);
    const std::chrono::hh_mm_ss clock(std::chrono::floor<std::chrono::milliseconds>(time - day));
    return fmt::format("{}-{:02}-{:02}T{:02}:{:02}:{:02}.{:03}Z", int{date.year()}, unsigned{date.month()},
                       unsigned{date.day()}, clock.hours().count(), clock.minutes().count(), clock.seconds().count(),
                       clock.subseconds().count());
  }

  static void add_event_fields(boost::json::object& object) {
    if (current_event == nullptr) return;
    object["event"] = current_event->name;
    for (const auto& [name, value] : current_event->fields) {
      object[name] = value.is_string() ? boost::json::value(escape_unprintable(value.get_string())) : value;
    }
  }

  LogFormat format_;
};

}  // namespace

void install_logger(LogFormat format) {
  auto logger = std::make_shared<spdlog::logger>("fstore", std::make_shared<LineSink>(format));
  logger->set_level(spdlog::get_level());
  spdlog::set_default_logger(std::move(logger));
}

void log_event(spdlog::level::level_enum level, std::string_view event, std::string_view message,
               const boost::json::object& fields) {
  const Event record{event, fields};
  current_event = &record;
  spdlog::log(level, "{}", message);
  current_event = nullptr;
}

std::string escape_unprintable(std::string_view text) {
  const std::string quoted = fmt::format("{:?}", text);
  // Quotes and backslashes stay as they are, since many messages hold text that is escaped already.
  return absl::StrReplaceAll(quoted.substr(1, quoted.size() - 2), {{R"(\\)", R"(\)"}, {R"(\")", R"(")"}});
}

BackgroundLogging::BackgroundLogging() { LogWriter::get_instance().start_queueing(); }

BackgroundLogging::~BackgroundLogging() { LogWriter::get_instance().stop_queueing(); }

uint64_t get_dropped_log_record_count() { return LogWriter::get_instance().get_dropped_count(); }

}  // namespace fstore
