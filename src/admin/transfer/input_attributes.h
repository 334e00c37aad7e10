#pragma once

#include <absl/container/flat_hash_map.h>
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
  // Follows the file of the `descriptor` from which input `index` is read, since its path can later name another file.
  void track_descriptor(size_t index, int descriptor);
  // Fails if a regular file has been modified since the construction, or was replaced before it was opened.
  [[nodiscard]] Status check_files_are_unmodified();

 private:
  void watch_file(size_t index, int descriptor);
  void read_events();

  std::span<const std::string> paths_;
  std::vector<struct stat> attributes_;      // By index in `paths_`.
  std::vector<FileDescriptor> descriptors_;  // Likewise. If one is not open, the path is checked instead.
  // The files without a descriptor are watched, because a rename or a deletion changes what their path names.
  FileDescriptor inotify_;
  absl::flat_hash_map<size_t, int> watches_;        // By index in `paths_`.
  absl::flat_hash_map<int, uint32_t> event_masks_;  // By watch.
};

inline std::string_view get_input_name(std::string_view path) { return path == "-" ? "standard input" : path; }

}  // namespace fstore::transfer
