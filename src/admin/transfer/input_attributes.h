#pragma once

#include <sys/stat.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "runtime/base/result.h"

namespace fstore::transfer {

// The attributes of the input files before they are read. They tell whether the end of a file is the end of its rows.
class InputAttributes {
 public:
  // `paths` must outlive the object. "-" is stdin.
  explicit InputAttributes(std::span<const std::string> paths);

  // Returns the name of the first input that is not a regular file. It also ends when its producer fails.
  [[nodiscard]] std::optional<std::string_view> find_stream() const;
  // Fails if a regular file has been modified since the construction.
  [[nodiscard]] Status check_files_are_unmodified() const;

 private:
  std::span<const std::string> paths_;
  std::vector<struct stat> attributes_;  // By index in `paths_`.
};

inline std::string_view get_input_name(std::string_view path) { return path == "-" ? "standard input" : path; }

}  // namespace fstore::transfer
