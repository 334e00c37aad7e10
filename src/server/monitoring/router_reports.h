#pragma once

#include <map>
#include <string>
#include <vector>

#include "runtime/base/executor.h"
#include "runtime/base/mutex.h"

namespace fstore {

// The last line with which each router has described itself. Thread-safe.
class RouterReports {
 public:
  static constexpr size_t kMaxReportBytes = 2048;

  // `link_id` identifies the connection that it has come from.
  void set_report(uint64_t link_id, std::string text, TimePoint now) {
    const MutexLock lock(mutex_);
    reports_[link_id] = {std::move(text), now};
  }
  void remove_report(uint64_t link_id) {
    const MutexLock lock(mutex_);
    reports_.erase(link_id);
  }
  // Without those of routers that have become silent.
  [[nodiscard]] std::vector<std::string> list_reports(TimePoint now) const {
    const MutexLock lock(mutex_);
    std::vector<std::string> texts;
    for (const auto& [link_id, report] : reports_) {
      if (now - report.time < kReportLifetime) texts.push_back(report.text);
    }
    return texts;
  }

 private:
  struct Report {
    std::string text;
    TimePoint time;
  };

  static constexpr Duration kReportLifetime = 5s;

  mutable Mutex mutex_;
  std::map<uint64_t, Report> reports_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace fstore
