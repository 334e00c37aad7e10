#include "admin/cli/options.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "storage/metadata/history_policy.h"

namespace fstore {
namespace {

template <typename T>
CLI::Option* add_quantity_option(CLI::App& app, const std::string& name, T& target, const std::string& description,
                                 T minimum, Result<T> (*parse)(std::string_view), std::string (*format)(T)) {
  const auto store_value = [=, &target](const std::string& text) {
    const Result<T> value = parse(text);
    if (!value) throw CLI::ValidationError(name, value.error().message);
    if (*value < minimum) {
      throw CLI::ValidationError(name, fmt::format("'{}' is below the minimum of {}", text, format(minimum)));
    }
    target = *value;
  };
  return app.add_option_function<std::string>(name, store_value, description)->default_str(format(target));
}

Result<Duration> parse_history_window(std::string_view text) {
  Result<Duration> window = parse_duration(text);
  FSTORE_RETURN_IF_ERROR(window);
  if (absl::StripAsciiWhitespace({text.data(), text.size()}).back() == 'M') {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is ambiguous; write 30d for a month, or 1m for a minute",
                      text);
  }
  if (*window == 0s || (*window >= 1s && *window <= kMaxHistoryWindow)) return window;
  return make_error(ErrorCode::kInvalidArgument, "'{}' must be 0, or from 1s to {}", text,
                    format_duration(kMaxHistoryWindow));
}

}  // namespace

void add_store_option(CLI::App& app, std::string& url) {
  app.add_option("--store", url, "The database: s3://BUCKET[/PREFIX] or http(s)://HOST:PORT/BUCKET[/PREFIX]")
      ->type_name("URL")
      ->required();
}

CLI::Option* add_size_option(CLI::App& app, const std::string& name, size_t& target, const std::string& description,
                             size_t minimum) {
  return add_quantity_option(app, name, target, description, minimum, parse_size, format_size)->type_name("SIZE");
}

CLI::Option* add_duration_option(CLI::App& app, const std::string& name, Duration& target,
                                 const std::string& description, Duration minimum) {
  return add_quantity_option(app, name, target, description, minimum, parse_duration, format_duration)
      ->type_name("DURATION");
}

CLI::Option* add_history_window_option(CLI::App& app, const std::string& name, Duration& target,
                                       const std::string& description) {
  return add_quantity_option(app, name, target, description, Duration::zero(), parse_history_window, format_duration)
      ->type_name("DURATION");
}

CLI::Option* add_cpu_list_option(CLI::App& app, const std::string& name, CpuList& target,
                                 const std::string& description) {
  const auto store_value = [=, &target](const std::string& text) {
    for (const std::string& range : std::vector<std::string>(absl::StrSplit(text, ','))) {
      const size_t dash = range.find('-');
      size_t first = 0;
      size_t last = 0;
      if (!absl::SimpleAtoi(range.substr(0, dash), &first) ||
          !absl::SimpleAtoi(dash == std::string::npos ? range : range.substr(dash + 1), &last) || last < first) {
        throw CLI::ValidationError(name, fmt::format("'{}' is not a list of CPUs such as 0-3,8", text));
      }
      for (size_t cpu = first; cpu <= last; ++cpu) {
        if (const Status status = check_cpu_is_usable(cpu); !status)
          throw CLI::ValidationError(name, status.error().message);
        target.push_back(cpu);
      }
    }
  };
  return app.add_option_function<std::string>(name, store_value, description)->type_name("CPUS");
}

}  // namespace fstore
