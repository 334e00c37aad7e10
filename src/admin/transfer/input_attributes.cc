#include "admin/transfer/input_attributes.h"

#include <unistd.h>

#include <algorithm>
#include <tuple>

namespace fstore::transfer {
namespace {

// All fields are 0 after an error.
struct stat read_attributes(const std::string& path) {
  struct stat attributes{};
  if ((path == "-" ? fstat(STDIN_FILENO, &attributes) : stat(path.c_str(), &attributes)) != 0) return {};
  return attributes;
}

}  // namespace

InputAttributes::InputAttributes(std::span<const std::string> paths) : paths_(paths) {
  std::ranges::transform(paths, std::back_inserter(attributes_), read_attributes);
}

std::optional<std::string_view> InputAttributes::find_stream() const {
  for (size_t index = 0; index < paths_.size(); ++index) {
    if (!S_ISREG(attributes_[index].st_mode)) return get_input_name(paths_[index]);
  }
  return std::nullopt;
}

Status InputAttributes::check_files_are_unmodified() const {
  const auto get_version = [](const struct stat& file) {
    return std::tuple(file.st_size, file.st_mtim.tv_sec, file.st_mtim.tv_nsec);
  };
  for (size_t index = 0; index < paths_.size(); ++index) {
    const struct stat& before = attributes_[index];
    const struct stat after = read_attributes(paths_[index]);
    // Deleting the file, or renaming another onto its path, does not affect a reader.
    const bool is_same_file = before.st_dev == after.st_dev && before.st_ino == after.st_ino;
    if (!S_ISREG(before.st_mode) || !is_same_file || get_version(before) == get_version(after)) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "{} was modified during the import; repeat the command when the file is complete",
                      get_input_name(paths_[index]));
  }
  return {};
}

}  // namespace fstore::transfer
