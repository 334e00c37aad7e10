#pragma once

#include <sys/stat.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "runtime/base/file_descriptor.h"
#include "runtime/base/result.h"

namespace fstore::transfer {

// The attributes of the input files before they are read. They tell whether the end of a file is the end of its rows.
class InputAttributes {
 public:
  // `paths` must outlive the object. "-" is stdin.
  explicit InputAttributes(std::span<const std::string> paths);

  // Returns the name of the first input that is not a regular file. It also ends when its producer fails.
  [[nodiscard]] std::optional<std::string_view> find_stream() const;
  // Duplicates the `descriptor` from which input `index` is read, since its path can later name another file.
  void track_descriptor(size_t index, int descriptor);
  // Fails if a regular file has been modified since the construction, or was replaced before it was opened.
  [[nodiscard]] Status check_files_are_unmodified() const;

 private:
  std::span<const std::string> paths_;
  std::vector<struct stat> attributes_;      // By index in `paths_`.
  std::vector<FileDescriptor> descriptors_;  // Likewise. If one is not open, the path is checked instead.
};

inline std::string_view get_input_name(std::string_view path) { return path == "-" ? "standard input" : path; }

}  // namespace fstore::transfer
