#pragma once

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include "server/monitoring/info.h"
#include "server/resp/reply_writer.h"

namespace fstore {

// Builds a section. Each number becomes an INFO field and a metric; text is only an INFO field.
class SectionBuilder {
 public:
  explicit SectionBuilder(std::string_view name) : section_{name} {}

  template <typename T>
  void add_text(std::string name, const T& value) {
    section_.fields.push_back({std::move(name), to_single_line(fmt::format("{}", value))});
  }

  void add_metric(Metric metric) {
    metric.name.insert(0, "fstore_");
    section_.metrics.push_back(std::move(metric));
  }

  // A `name` that ends in "_total" is a counter.
  void add_number(const std::string& name, uint64_t value, std::string_view help) {
    add_text(name, value);
    add_metric({name, help, static_cast<double>(value)});
  }

  // `name` has the unit "_us" or "_ms", to which the field is rounded up. The metric is in seconds.
  void add_duration(const std::string& name, Duration value, std::string_view help) {
    const Duration unit = name.find("_ms") != std::string::npos ? 1ms : 1us;
    add_text(name, divide_rounding_up(value, unit));
    add_metric({absl::StrReplaceAll(name, {{"_us", "_seconds"}, {"_ms", "_seconds"}}), help,
                std::chrono::duration<double>(value).count()});
  }

  void add_histogram(const std::string& name, const HistogramCounts& counts, std::string_view help) {
    add_text(name, format_histogram(counts));
    add_metric({name + "_seconds", help, counts});
  }

  // Adds the fields NAME_us_total, NAME_us_p99 and NAME_us_max, and the histogram NAME_duration_seconds.
  void add_statistics(const std::string& name, const DurationSummary& summary, std::string_view help) {
    add_text(name + "_us_total", divide_rounding_up(summary.total, 1us));
    add_text(name + "_us_p99", divide_rounding_up(summary.p99, 1us));
    add_text(name + "_us_max", divide_rounding_up(summary.max, 1us));
    add_metric({name + "_duration_seconds", help, summary.histogram});
  }

  // Adds the fields NAME_CODE_total and NAME_total, and the metric NAME_total with a label for the code.
  void add_error_counts(std::string_view name, std::span<const std::string_view> codes,
                        absl::FunctionRef<uint64_t(size_t)> get_count, std::string_view help) {
    uint64_t total_count = 0;
    for (size_t index = 0; index < codes.size(); ++index) {
      const std::string code(codes[index]);
      const uint64_t count = get_count(index);
      add_text(fmt::format("{}_{}_total", name, absl::AsciiStrToLower(code)), count);
      add_metric({fmt::format("{}_total", name), help, static_cast<double>(count), {{"code", code}}});
      total_count += count;
    }
    add_text(fmt::format("{}_total", name), total_count);
  }

  void add_queue(std::string_view resource, const QueueStatistics& queue) {
    const std::string prefix = fmt::format("{}_queue_", resource);
    add_number(prefix + "length", queue.queued_count, "Requests that wait for the resource.");
    add_number(prefix + "admitted_total", queue.admitted_count, "Requests that the queue has let through.");
    add_number(prefix + "shed_total", queue.shed_count, "Requests refused for overload.");
    add_number(prefix + "expired_total", queue.expired_count, "Requests whose deadline passed in the queue.");
    add_number(prefix + "cancelled_total", queue.cancelled_count, "Requests withdrawn from the queue.");
    add_histogram(prefix + "wait_duration", queue.wait_durations,
                  "Waits of the requests that were queued and admitted.");
  }

  InfoSection take_section() { return std::move(section_); }

 private:
  static int64_t divide_rounding_up(Duration value, Duration unit) { return (value + unit - 1ns) / unit; }

  InfoSection section_;
};

}  // namespace fstore
