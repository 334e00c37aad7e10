#include "cli/options.h"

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

}  // namespace

CLI::Option* add_size_option(CLI::App& app, const std::string& name, size_t& target, const std::string& description,
                             size_t minimum) {
  return add_quantity_option(app, name, target, description, minimum, parse_size, format_size)->type_name("SIZE");
}

CLI::Option* add_duration_option(CLI::App& app, const std::string& name, Duration& target,
                                 const std::string& description, Duration minimum) {
  return add_quantity_option(app, name, target, description, minimum, parse_duration, format_duration)
      ->type_name("DURATION");
}

}  // namespace fstore
